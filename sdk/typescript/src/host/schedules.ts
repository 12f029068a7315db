// A schedule is an alarm that is set again together with the writes of its run. The core knows nothing of it.

import { getAlarm, type NamedAlarm, SCHEDULE_PREFIX, setAlarm } from "../core/alarms.js";
import { view } from "../core/bytes.js";
import { NO_REPLY } from "../core/host.js";
import type { Turn } from "../core/turn.js";
import type { Schedule } from "../definition.js";

/** The time of the alarm of a schedule that has had its last run. The alarm stays for the sake of its payload. */
const NEVER = Date.UTC(9999, 11, 31);

/** How many answers of a schedule's function show how much they differ. */
const JITTER_SAMPLES = 32;

/** Bounds the search for a time about which a schedule's function gives a usable answer. */
const LONGEST_SKIP = 72 * 3_600_000;

export const isSchedule = (alarm: string): boolean => alarm.startsWith(SCHEDULE_PREFIX);

export class Schedules<C> {
  readonly #byName: Map<string, Schedule<C>>;

  constructor(kind: string, all: Readonly<Record<string, Schedule<C>>> = {}) {
    this.#byName = new Map(Object.entries(all));
    for (const [name, { next, run }] of this.#byName) {
      if (!/^[\w.-]{1,64}$/.test(name) || typeof next !== "function" || typeof run !== "function") {
        throw new Error(`${kind}: the schedule "${name}" needs a next, a run, and a name such as a method has`);
      }
      this.#next(name, Date.now());
    }
  }

  get empty(): boolean {
    return this.#byName.size === 0;
  }

  /** Sets each alarm that is missing, or is later than a deploy now wants it. */
  onWake(turn: Turn): void {
    for (const name of this.#byName.keys()) {
      const set = getAlarm(turn.draft, SCHEDULE_PREFIX + name)?.saved;
      const payload = set?.payload ?? NO_REPLY; // when the last run was due
      const [ran, now] = [Number(view(payload).toString()) || 0, turn.actor.shard.host.wall()];
      // Only another answer to the same question shows a deploy. Asked afresh, as in the hour that repeats when summer time ends,
      // an unchanged function may give an earlier time than it did.
      const asked = Number(set?.countedFrom) || ran;
      if (asked && asked <= Math.ceil(now) && !this.#nowEarlier(name, asked, Number(set?.at))) continue;
      const from = Math.max(now, ran); // a clock that is behind would ask for that run again
      // If the alarm is set, its run will report a function that is of no use, and calls need not fail meanwhile.
      const next = set ? this.#seek(name, from) : this.#next(name, from);
      if (next !== undefined && next > from && (!set || next < set.at))
        setAlarm(turn, SCHEDULE_PREFIX + name, next, payload, BigInt(Math.ceil(from)));
    }
  }

  /** It lets the alarm of a schedule that the kind no longer has lapse. */
  ring(turn: Turn, c: C, alarm: NamedAlarm): unknown {
    const [name, at, now] = [
      alarm.name.slice(SCHEDULE_PREFIX.length),
      Number(alarm.saved.at),
      turn.actor.shard.host.wall(),
    ];
    // Counting from the time that was due keeps an interval from drifting.
    let [from, next] = [at, this.#seek(name, at)];
    if (next !== undefined && next <= now) [from, next] = [now, this.#next(name, now)];
    if (this.#byName.has(name))
      setAlarm(turn, alarm.name, next ?? NEVER, Buffer.from(String(at)), BigInt(Math.ceil(from)));
    return this.#byName.get(name)?.run(c, at);
  }

  /** Whether its function no longer gives as late a time as it did. One with jitter must fall short by more than its answers differ. */
  #nowEarlier(name: string, after: number, gave: number): boolean {
    let [earliest, latest] = [Number.POSITIVE_INFINITY, 0];
    for (let i = 0; i < JITTER_SAMPLES; i++) {
      const next = Math.ceil(Number(this.#byName.get(name)?.next(after)));
      [earliest, latest] = [Math.min(earliest, next), Math.max(latest, next)];
      if (!(next > after) || 2 * latest - earliest >= gave) return false;
    }
    return true;
  }

  /** Refuses a time that would have the alarm ring for ever. */
  #next(name: string, after: number): number | undefined {
    const time = this.#seek(name, after);
    if (time === undefined || time > after) return time;
    const given = this.#byName.get(name)?.next(after);
    throw new RangeError(`the schedule "${name}" gives ${given} as its next time after ${after}`);
  }

  /** Some cron libraries give a past time around a change of the clocks, so it asks about ever later times. If none will do, it returns `after`. */
  #seek(name: string, after: number): number | undefined {
    for (let skip = 0; skip < LONGEST_SKIP; skip += 1000 * Math.max(1, Math.floor(skip / 8000))) {
      const next = this.#byName.get(name)?.next(after + skip);
      if (next === undefined || next === null) return undefined;
      const time = new Date(Math.ceil(Number(next))).getTime();
      if (time > after + skip) return time;
    }
    return after;
  }
}
