// An actor is a suspect if its last host died while it owed that actor an answer. Whatever may have caused that runs in a
// trial: the home is told first, and no other suspect runs on this host meanwhile. If this host dies too, the home knows
// which actor to quarantine. Actors that are not suspects never wait for any of this.
//
// Most suspects are innocent, so their wait is bounded. One that has waited too long, or is slow while others wait,
// runs on without a trial. If it then kills the host, nobody is blamed, and both bounds are longer on the next host.

import { create } from "@bufbuild/protobuf";
import { MAX_FRAME_AGE } from "../wire/frame.js";
import { type Trial as TrialMessage, TrialSchema } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import type { Call } from "./call.js";
import { MAX_TIMEOUT, TICK_EVERY } from "./host.js";
import type { Task } from "./turn.js";

/** A trial is cut short after this if other suspects need one. It doubles with the second crash, and then quadruples until it covers any handler. */
const FIRST_LENGTH = 50;
/** A suspect waits this long for its trial. It is four times as long with each further crash. */
const FIRST_WAIT = 750;
const MAX_DOUBLINGS = 5;
const LONGEST_LAST_TRY_WAIT = 3_600_000;
/** No repeat of a call that was sent to the last host can arrive later than this. */
const SUSPECT_FOR = MAX_TIMEOUT + MAX_FRAME_AGE;

export class Suspect {
  readonly doublings: number;
  readonly #until: number;
  /** A call has started in a trial. */
  tried = false;
  /** The methods that have streamed in a trial. */
  readonly streamed = new Set<string>();
  readonly #wokeAt: number;

  constructor(
    readonly actor: Actor,
    crashes: number,
  ) {
    this.doublings = Math.min(crashes - 1, MAX_DOUBLINGS);
    this.#until = actor.shard.host.now() + SUSPECT_FOR;
    this.#wokeAt = actor.shard.host.wall();
  }

  /** Reports whether a call may be the one that killed the last host. The hook for a destroy has no call. */
  suspicious(call?: Call, task?: Task): boolean {
    // However late it comes, since a quarantine may have put it off.
    if (task?.job.type === "alarm" && task.job.alarm.saved.due <= this.#wokeAt) return true;
    // A stream that is opened again is not marked as a repeat, and comes whenever its caller likes.
    if (call?.request.stream && !this.streamed.has(call.request.method)) return true;
    return this.actor.shard.host.now() < this.#until && (!call || !this.tried || call.request.repeat);
  }
}

interface Trial {
  readonly suspect: Suspect;
  readonly number: bigint;
  readonly method: string;
  /** The last to have needed it. */
  call?: Call | undefined;
  /** When that call's turn came. */
  calledAt?: number;
  /** The home knows of it. */
  begun: boolean;
  ended: boolean;
  passed: boolean;
  /** Of the wait for the home, or once it has begun, of its guaranteed length. */
  deadline: number;
  sendAt: number;
}

/** Holds one trial at a time, for all of a host's shards. */
export class Trials {
  readonly #now: () => number;
  /** In order of arrival. */
  readonly #waiting = new Map<Suspect, { method: string; until: number }>();
  #current: Trial | undefined;
  #number = 0n;
  // A suspect that runs without a trial could kill the host during another's, which would then get the blame.
  // So no trial starts just after one has been let go, and none is long for as long as its handler may run.
  #closedUntil = 0;
  #shortUntil = 0;
  #lastTriesUntil = 0;

  constructor(now: () => number) {
    this.#now = now;
  }

  /** Reports whether a call, and any hook before it, may start now. If not, the actor is advanced when it may. */
  admits(suspect: Suspect, call?: Call, task?: Task): boolean {
    const now = this.#now();
    const trial = this.#current;
    if (trial?.suspect === suspect && !trial.ended) {
      if (trial.begun && suspect.suspicious(call, task)) {
        trial.call = call;
        trial.calledAt = now;
        suspect.tried = true;
        if (call?.request.stream) suspect.streamed.add(call.request.method);
      }
      return trial.begun;
    }
    if (!suspect.suspicious(call, task)) return true;
    if (!this.#waiting.has(suspect)) {
      const method = !call ? "$destroy" : call.ring ? "$alarm" : call.request.method;
      // It never waits for more than half of the time that its call has left.
      const spare = call ? (call.expires - now) / 2 : 1000;
      this.#waiting.set(suspect, { method, until: now + Math.min(FIRST_WAIT * 4 ** suspect.doublings, spare) });
    }
    return false;
  }

  /** Returns how long a task must wait, so as to have the host to itself among those on their last tries for some time. */
  reserveLastTry(length: number): number {
    const now = this.#now();
    const wait = Math.max(this.#lastTriesUntil - now, 0) % LONGEST_LAST_TRY_WAIT;
    this.#lastTriesUntil = now + wait + length;
    return wait;
  }

  onEcho({ number, ended }: TrialMessage): void {
    const trial = this.#current;
    if (!trial || trial.number !== number || trial.ended !== ended) return;
    if (ended) {
      this.#current = undefined;
    } else if (!trial.begun) {
      trial.begun = true;
      trial.deadline =
        this.#now() + Math.min(FIRST_LENGTH * 2 ** Math.max(2 * trial.suspect.doublings - 1, 0), MAX_TIMEOUT);
      trial.suspect.actor.advance();
    }
  }

  /** Comes last in every event, since it advances actors other than the one that the event was for. */
  advance(): void {
    if (this.#current) this.#watch(this.#current);
    if (!this.#current && this.#waiting.size > 0) this.#start();
    const trial = this.#current;
    if (!trial || this.#now() < trial.sendAt) return;
    trial.sendAt = this.#now() + TICK_EVERY;
    const { shard, key, id, generation } = trial.suspect.actor;
    const { number, method, ended, passed } = trial;
    shard.send(shard.leader, create(TrialSchema, { key, id, generation, number, method, ended, passed }));
  }

  /**
   * Ends a trial that is over or out of time. The next starts only once the home has heard of the end,
   * or it could kill the host while this suspect still stood to get the blame.
   */
  #watch(trial: Trial): void {
    const now = this.#now();
    const { suspect } = trial;
    if (trial.ended) {
      if (now >= trial.deadline) this.#current = undefined;
    } else if (trial.call?.answered || streamedEnough(trial, now) || !hasWork(suspect)) {
      this.#end(trial, trial.begun);
    } else if (now >= trial.deadline && (!trial.begun || this.#waiting.size > 0 || now < this.#shortUntil)) {
      this.#end(trial, false);
      this.#shortUntil = Math.max(this.#shortUntil, Math.min(trial.call?.expires ?? 0, now + MAX_TIMEOUT));
      letGo(suspect);
    }
  }

  #end(trial: Trial, passed: boolean): void {
    Object.assign(trial, { ended: true, passed, deadline: this.#now() + FIRST_WAIT, sendAt: 0 });
  }

  /** Starts the trial of the first suspect that waits. Those that have waited too long are let go instead. */
  #start(): void {
    const now = this.#now();
    const overdue: Suspect[] = [];
    for (const [suspect, { until }] of this.#waiting) {
      if (hasWork(suspect) && now < until) continue;
      this.#waiting.delete(suspect);
      if (hasWork(suspect)) overdue.push(suspect);
    }
    if (overdue.length > 0) {
      this.#closedUntil = now + FIRST_LENGTH;
      this.#shortUntil = now + MAX_TIMEOUT;
      for (const suspect of overdue) letGo(suspect);
    }
    // The likeliest culprit goes first, or it could always wait too long behind the others, and run without a trial.
    let [first] = this.#waiting;
    for (const other of this.#waiting) if (first && other[0].doublings > first[0].doublings) first = other;
    if (!first || now < this.#closedUntil) return;
    const [suspect, { method }] = first;
    this.#waiting.delete(suspect);
    const [number, deadline] = [++this.#number, now + FIRST_WAIT];
    this.#current = { suspect, number, method, begun: false, ended: false, passed: false, deadline, sendAt: 0 };
  }
}

/**
 * Whether the trial's call is a stream that has outlasted any other handler. Nothing repeats it,
 * and it may go on for minutes, in which any death of the host would be blamed on it.
 */
const streamedEnough = ({ call, calledAt = 0 }: Trial, now: number): boolean =>
  call?.stream?.started === true && now >= calledAt + MAX_TIMEOUT;

const hasWork = ({ actor }: Suspect): boolean => actor.phase !== "stopped" && actor.shard.busy.has(actor);

/** Has a suspect run like any other actor from now on. */
function letGo({ actor }: Suspect): void {
  actor.suspect = undefined;
  actor.advance();
}
