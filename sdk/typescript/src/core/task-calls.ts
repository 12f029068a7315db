// Tasks' calls to other actors: those of their steps, and those by which one task waits for another.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import * as wire from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { unlessGarbled } from "./garbled.js";
import { Failure, MAX_TIMEOUT, type Outcome } from "./host.js";
import { asHandler, failHost, type Origin } from "./origin.js";
import type { Tasks } from "./tasks.js";

/** The method by which hosts tell each other of tasks that wait for other tasks. */
export const TASK_METHOD = "$task";

const NO_SUCH_TASK = "the actor has no such task: it never had, has lost its state, or keeps it no longer";

/** Stands in for a turn, as the maker of some calls. All that those may show was saved before their step began. */
export class TaskCalls implements Origin {
  readonly actor: Actor;
  readonly call = undefined;
  readonly task = undefined;
  readonly deadline = Number.POSITIVE_INFINITY;
  readonly returned = false;
  over = false;
  heldUp = false;
  metHold = false;
  uncaughtErrors = 0;

  readonly #tasks: Tasks;
  #underWay = 0;
  #controller: AbortController | undefined;

  constructor(
    tasks: Tasks,
    /** The same in every try of its step. */
    readonly outerKey = "",
    /** See `repeatedWork`. */
    readonly work?: string,
  ) {
    this.#tasks = tasks;
    this.actor = tasks.actor;
  }

  get maySpeak(): boolean {
    return this.actor.leased;
  }

  get signal(): AbortSignal {
    if (!this.#controller) {
      this.#controller = new AbortController();
      if (this.over) this.#controller.abort();
    }
    return this.#controller.signal;
  }

  beginWait(): void {
    if (this.over) return;
    this.#underWay++;
    this.#tasks.callers.add(this);
    this.actor.shard.busy.add(this.actor);
  }

  endWait(): void {
    if (--this.#underWay === 0) this.#tasks.callers.delete(this);
  }

  end(): void {
    this.over = true;
    this.#tasks.callers.delete(this);
    this.actor.shard.outgoing.abandon(this);
    this.actor.shard.host.stepWindow?.abandon(this);
    // The signal's listeners are the user's code, which must not run in the middle of the host's.
    if (this.#controller) queueMicrotask(() => asHandler(this, () => this.#controller?.abort()));
  }
}

/** Makes a call of TASK_METHOD. It needs no idempotency key, since a repeat changes nothing. */
export function callTask(
  tasks: Tasks,
  { key, id }: Pick<wire.TaskRef, "key" | "id">,
  waiter: Pick<wire.TaskRef, "key" | "id"> | undefined,
  done: (reply: wire.Reply) => void,
): TaskCalls {
  const { actor } = tasks;
  const calls = new TaskCalls(tasks);
  const body = toBinary(wire.TaskCallSchema, create(wire.TaskCallSchema, { id, waiter }));
  const chain = [actor.id]; // by which a gateway knows it for a host's
  const request = create(wire.RequestSchema, {
    op: wire.Op.CALL,
    key,
    method: TASK_METHOD,
    body,
    noCreate: true,
    chain,
  });
  calls.beginWait();
  const answered = (reply: wire.Reply) => {
    if (calls.over) return;
    calls.end();
    done(reply);
    actor.advance();
  };
  actor.shard.outgoing.ask(calls, request, MAX_TIMEOUT).then(answered).catch(failHost);
  return calls;
}

/** Returns the outcome of the task that a reply is about, or nothing if the reply shows nothing. */
export function outcomeOf({ error, body }: wire.Reply): Outcome | "running" | "untold" | undefined {
  if (error?.code === "not_found" || error?.code === "bad_request") return new Failure("not_found", NO_SUCH_TASK);
  const outcome = error ? undefined : unlessGarbled(() => fromBinary(wire.TaskOutcomeSchema, body));
  if (!outcome?.ended) return outcome && (outcome.untold ? "untold" : "running");
  return outcome.error ? new Failure(outcome.error.code, outcome.error.detail) : outcome.result;
}

/** Whether a call is of TASK_METHOD, and must wait until a result has been read. */
export function awaitsResult(actor: Actor, { method, body }: wire.Request): boolean {
  const call = method === TASK_METHOD ? unlessGarbled(() => fromBinary(wire.TaskCallSchema, body)) : undefined;
  const task = call && actor.storage.tasks?.byId.get(call.id);
  const unread = task?.record.status === wire.TaskRecord_Status.COMPLETED ? task.unread : undefined;
  unread?.want();
  return unread !== undefined;
}

/** Answers a call of TASK_METHOD. It runs no handler. */
export function answerTaskCall(actor: Actor, body: Uint8Array): Uint8Array {
  const call = unlessGarbled(() => fromBinary(wire.TaskCallSchema, body));
  const task = call && actor.storage.tasks?.byId.get(call.id);
  let outcome = create(wire.TaskOutcomeSchema);
  if (!task)
    outcome = create(wire.TaskOutcomeSchema, { ended: true, error: { code: "not_found", detail: NO_SUCH_TASK } });
  else if (!call.waiter) task.nudge((step) => step.spec.task !== undefined);
  else if (task.ended) outcome = { ...outcome, ended: true, result: task.view.result, error: task.record.error };
  else outcome.untold = !task.waiters.add(call.waiter);
  return toBinary(wire.TaskOutcomeSchema, outcome);
}
