import { create } from "@bufbuild/protobuf";
import { BerthError } from "../errors.js";
import * as wire from "../wire/messages.js";
import { type ActorTask, NEVER } from "./task.js";
import { callTask } from "./task-calls.js";

/** A task that waits for another asks after it at least this often, and this often if it will not be told. */
export const [ASK_EVERY, ASK_OFTEN] = [600_000, 1000];
/** Bounds the keys and IDs of the tasks that are told of one task's end. */
const MAX_BYTES = 32 << 10;
const OVERHEAD = 16;
/** A waiter that is out of reach is tried again only while its task's actor has no more than so many that are not closed. */
const MAX_OPEN_TASKS = 256;

/** The tasks that wait for one task's end. They are saved in its record. */
export class Waiters {
  /** When to try again those that could not be told, or 0. */
  #tellAt = 0n;
  #unanswered = 0;

  constructor(private readonly task: ActorTask) {}

  get outOfReach(): boolean {
    return this.#tellAt !== 0n;
  }

  get due(): bigint {
    return this.outOfReach && this.#unanswered === 0 ? this.#tellAt : NEVER;
  }

  /** Reports whether the waiter will be told. */
  add({ key, id }: wire.TaskRef): boolean {
    const { waiters } = this.task.record;
    if (waiters.some((other) => other.key === key && other.id === id)) return true;
    const waiter = create(wire.TaskRefSchema, { key, id }); // without unknown fields, which are not counted
    if ([...waiters, waiter].reduce((sum, w) => sum + Buffer.byteLength(w.key + w.id) + OVERHEAD, 0) > MAX_BYTES)
      return false;
    waiters.push(waiter);
    this.task.change();
    return true;
  }

  /** Forgets each once it has been told, or never can be. Until then a crash has the next generation tell it. */
  tell(): void {
    const { all, record } = this.task;
    if (this.#unanswered > 0 || record.waiters.length === 0 || this.#tellAt > all.rungAt) return;
    this.#unanswered = record.waiters.length;
    all.onceSaved(() => {
      for (const waiter of record.waiters) callTask(all, waiter, undefined, ({ error }) => this.#onTold(waiter, error));
    });
  }

  /** Keeps one that is out of reach, until it must have asked by itself. */
  #onTold(waiter: wire.TaskRef, error: wire.Error | undefined): void {
    const { all, record } = this.task;
    const passes = error && new BerthError(error.code, error.detail).retryable;
    if (passes && all.after(0) < record.endedAt + BigInt(ASK_EVERY) && all.open.length <= MAX_OPEN_TASKS)
      this.#tellAt = all.after(ASK_OFTEN);
    else record.waiters = record.waiters.filter((other) => other !== waiter);
    if (record.waiters.length === 0) this.#tellAt = 0n;
    this.#unanswered--;
    this.task.change();
  }
}
