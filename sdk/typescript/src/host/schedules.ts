// A schedule is an alarm that is set again together with the writes of its run. The core knows nothing of it.

import { getAlarm, type NamedAlarm, SCHEDULE_PREFIX, setAlarm } from "../core/alarms.js";
import { view } from "../core/bytes.js";
import { NO_REPLY } from "../core/host.js";
import type { Turn } from "../core/turn.js";
import type { Schedule } from "../definition.js";

/** The time of the alarm of a schedule that has had its last run. The alarm stays for the sake of its payload. */
const NEVER = Date.UTC(9999, 11, 31);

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
      const set = getAlarm(turn.draft, SCHEDULE_PREFIX + name);
      // The payload is when the last run was due. A clock that is behind would otherwise ask for that run again.
      const ran = set?.saved.payload ?? NO_REPLY;
      const next = this.#next(name, Math.max(turn.actor.shard.host.wall(), Number(view(ran).toString()) || 0));
      if (next !== undefined && (!set || next < set.saved.at)) setAlarm(turn, SCHEDULE_PREFIX + name, next, ran);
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
    let next = this.#next(name, at);
    if (next !== undefined && next <= now) next = this.#next(name, now);
    if (this.#byName.has(name)) setAlarm(turn, alarm.name, next ?? NEVER, Buffer.from(String(at)));
    return this.#byName.get(name)?.run(c, at);
  }

  #next(name: string, after: number): number | undefined {
    const next = this.#byName.get(name)?.next(after);
    if (next === undefined || next === null) return undefined;
    const time = new Date(Math.ceil(Number(next))).getTime();
    if (time > after) return time;
    throw new RangeError(`the schedule "${name}" gives ${next} as its next time after ${after}`);
  }
}
