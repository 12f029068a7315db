// An actor is a suspect if its last host died while it owed that actor an answer. Whatever may have caused that runs in a
// trial: the home is told first, and no other suspect runs on this host meanwhile. If this host dies too, the home knows
// which actor to quarantine. Actors that are not suspects never wait for any of this.
//
// Most suspects are innocent, so their wait is bounded. One that has waited too long, or is slow while others wait,
// runs on without a trial: see untried.ts. If it then kills the host, nobody is blamed, and both bounds are longer on the next host.

import { create } from "@bufbuild/protobuf";
import { MAX_FRAME_AGE } from "../wire/frame.js";
import { type Trial as TrialMessage, TrialSchema } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import type { Call } from "./call.js";
import { MAX_TIMEOUT, TICK_EVERY } from "./host.js";
import type { Task } from "./turn.js";
import { Untried } from "./untried.js";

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
  /** A call has started in a trial, or in place of one. */
  #tried = false;
  /** The methods that have streamed so. */
  readonly #streamed = new Set<string>();
  readonly #wokeAt: number;
  /** It has been let go. */
  free = false;

  /** Of the last work to have needed a trial. */
  method = "";
  /** Of that, once it has started. */
  call: Call | undefined;
  /** When its turn came. */
  #calledAt = 0;
  /** To the home, as a stream that is untried. */
  reported = false;

  constructor(
    readonly actor: Actor,
    readonly crashes: number,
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
    if (call?.request.stream && !this.#streamed.has(call.request.method)) return true;
    return this.actor.shard.host.now() < this.#until && (!call || !this.#tried || call.request.repeat);
  }

  /** Hears that such a call waits to start. */
  expect(call?: Call): void {
    this.method = !call ? "$destroy" : call.ring ? "$alarm" : call.request.method;
    this.call = undefined;
    this.reported = false;
  }

  start(call?: Call): void {
    this.expect(call);
    this.call = call;
    this.#calledAt = this.actor.shard.host.now();
    this.#tried = true;
    if (call?.request.stream) this.#streamed.add(call.request.method);
  }

  get finished(): boolean {
    return this.call?.answered === true || this.actor.phase === "stopped" || !this.actor.shard.busy.has(this.actor);
  }

  /**
   * Whether the call is a stream that has outlasted any other handler. Nothing repeats it,
   * and it may go on for minutes, in which any death of the host would be blamed on it.
   */
  get streamedEnough(): boolean {
    return this.call?.stream?.started === true && this.actor.shard.host.now() >= this.#calledAt + MAX_TIMEOUT;
  }
}

interface Trial {
  readonly suspect: Suspect;
  readonly number: bigint;
  readonly method: string;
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
  /** Until when, in order of arrival. */
  readonly #waiting = new Map<Suspect, number>();
  readonly #untried = new Untried();
  #current: Trial | undefined;
  #number = 0n;
  // A suspect that runs without a trial could kill the host during another's, which would then get the blame.
  // So no trial starts just after one has been let go, and none is long while likelier work runs.
  #closedUntil = 0;
  #lastTriesUntil = 0;

  constructor(now: () => number) {
    this.#now = now;
  }

  /** Reports whether a call, and any hook before it, may start now. If not, the actor is advanced when it may. */
  admits(suspect: Suspect, call?: Call, task?: Task): boolean {
    const now = this.#now();
    const trial = this.#current;
    const held = trial?.suspect === suspect && !trial.ended;
    if (held && !trial.begun) return false;
    if (held || this.#untried.has(suspect)) {
      if (suspect.suspicious(call, task)) suspect.start(call);
      return true;
    }
    if (!suspect.suspicious(call, task)) return true;
    if (!this.#waiting.has(suspect)) {
      suspect.expect(call);
      // It never waits for more than half of the time that its call has left.
      const spare = call ? (call.expires - now) / 2 : 1000;
      // One that was let go waits only for the trial that is under way, which could get the blame for it.
      this.#waiting.set(suspect, suspect.free ? now : now + Math.min(FIRST_WAIT * 4 ** suspect.doublings, spare));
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
    const likeliest = this.#untried.watch(this.#now, !this.#current && this.#waiting.size === 0);
    if (likeliest) this.#begin(likeliest, this.#now()).begun = true; // it is running already, and has had its time
    const trial = this.#current;
    if (!trial || this.#now() < trial.sendAt) return;
    trial.sendAt = this.#now() + TICK_EVERY;
    const { shard, key, id, generation } = trial.suspect.actor;
    const { number, method, ended, passed } = trial;
    const longStream = trial.suspect.streamedEnough;
    shard.send(shard.leader, create(TrialSchema, { key, id, generation, number, method, ended, passed, longStream }));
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
    } else if (suspect.finished) {
      this.#end(trial, trial.begun);
    } else if (now >= trial.deadline && (!trial.begun || this.#waiting.size > 0 || !this.#untried.accuses(suspect))) {
      this.#end(trial, false);
      this.#letGo(suspect);
    }
  }

  #end(trial: Trial, passed: boolean): void {
    Object.assign(trial, { ended: true, passed, deadline: this.#now() + FIRST_WAIT, sendAt: 0 });
  }

  /** Starts the trial of the first suspect that waits. Those that have waited too long are let go instead. */
  #start(): void {
    const now = this.#now();
    const overdue: Suspect[] = [];
    for (const [suspect, until] of this.#waiting) {
      if (!suspect.finished && now < until) continue;
      this.#waiting.delete(suspect);
      if (!suspect.finished) overdue.push(suspect);
    }
    if (overdue.length > 0) {
      this.#closedUntil = now + FIRST_LENGTH;
      for (const suspect of overdue) this.#letGo(suspect);
    }
    // The likeliest culprit goes first, or it could always wait too long behind the others, and run without a trial.
    let [first] = this.#waiting;
    for (const other of this.#waiting) if (first && other[0].doublings > first[0].doublings) first = other;
    if (!first || now < this.#closedUntil) return;
    this.#waiting.delete(first[0]);
    this.#begin(first[0], now + FIRST_WAIT);
  }

  #begin(suspect: Suspect, deadline: number): Trial {
    const [number, { method }] = [++this.#number, suspect];
    this.#current = { suspect, number, method, begun: false, ended: false, passed: false, deadline, sendAt: 0 };
    return this.#current;
  }

  /** Has a suspect's work go on, or start, outside a trial. */
  #letGo(suspect: Suspect): void {
    suspect.free ||= !suspect.streamedEnough;
    this.#untried.add(suspect);
    suspect.actor.advance();
  }
}
