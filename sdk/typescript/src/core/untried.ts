// A suspect's work is untried if it needed a trial, and runs without one or has outlasted it. Its host keeps telling
// the home of it until it is answered, so that work which is slow to kill is still found out.

import { create } from "@bufbuild/protobuf";
import { TrialSchema } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import type { Call } from "./call.js";
import { MAX_TIMEOUT, TICK_EVERY } from "./host.js";

/** Lets two reports be lost before the home's evidence is too old. */
const REPORT_EVERY = 3 * TICK_EVERY;

/** What a suspect does that may have killed its last host. */
export interface Work {
  readonly method: string;
  /** The last to have needed a trial. */
  call?: Call | undefined;
  /** When that call's turn came. */
  calledAt?: number | undefined;
}

export class Untried {
  readonly #work = new Map<Actor, Work & { reportAt: number }>();
  #watchAt = 0;

  /** Starts the reports of an actor's work, or has those that are under way go on until this call is answered. */
  run(actor: Actor, { method, call, calledAt }: Work, now: number): void {
    this.#watch(actor, now);
    this.#work.set(actor, { method, reportAt: 0, ...this.#work.get(actor), call, calledAt });
    this.#watch(actor, now);
  }

  has(actor: Actor): boolean {
    return this.#work.has(actor);
  }

  advance(now: number): void {
    if (now < this.#watchAt) return;
    this.#watchAt = now + TICK_EVERY;
    for (const actor of this.#work.keys()) this.#watch(actor, now);
  }

  get empty(): boolean {
    return this.#work.size === 0;
  }

  #watch(actor: Actor, now: number): void {
    const work = this.#work.get(actor);
    if (!work) return;
    const running = !work.call?.answered && hasWork(actor);
    if (!running) this.#work.delete(actor);
    else if (now < work.reportAt) return;
    work.reportAt = now + REPORT_EVERY;
    const { shard, key, id, generation } = actor;
    const passed = !running || streamedEnough(work, now);
    const { method } = work;
    shard.send(shard.leader, create(TrialSchema, { key, id, generation, method, ended: true, running, passed }));
  }
}

/**
 * Whether the work's call is a stream that has outlasted any other handler. Nothing repeats it,
 * and it may go on for minutes, in which any death of the host would be blamed on it.
 */
export const streamedEnough = ({ call, calledAt = 0 }: Work, now: number): boolean =>
  call?.stream?.started === true && now >= calledAt + MAX_TIMEOUT;

export const hasWork = (actor: Actor): boolean => actor.phase !== "stopped" && actor.shard.busy.has(actor);
