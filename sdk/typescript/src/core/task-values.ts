// A large lazy actor wakes with its tasks' records, and without their values: inputs, results, steps and events.
// All the values of one task are read when something first needs any. Until then none is written, so those pages cannot be stale.

import type { Page } from "../wire/messages.js";
import { type Bytes, fromArray } from "./bytes.js";
import { garbled } from "./garbled.js";
import { failHost } from "./origin.js";
import { Miss, MOST_READ, SMALL_ENTRY } from "./pages.js";
import type { ActorTask } from "./task.js";

/** How far the values of a task have been read. */
export class UnreadValues {
  /** To ask for. */
  bytes = SMALL_ENTRY;
  readonly #task: ActorTask;
  readonly #prefix: string;
  readonly #waiters: (() => void)[] = [];
  #from: Bytes;
  #wanted = false;

  constructor(task: ActorTask, prefix: string) {
    this.#task = task;
    this.#prefix = prefix;
    this.#from = prefix as Bytes;
  }

  get miss(): Miss {
    return new Miss({ from: this.#from, to: `${this.#prefix}\xff` as Bytes, reverse: false }, undefined, this);
  }

  /** Has them read without blocking the host, and then calls `next`, unless the generation ends first. */
  want(next?: () => void): void {
    if (next) this.#waiters.push(next);
    if (!this.#wanted) this.#readAll().catch(failHost);
    this.#wanted = true;
  }

  take(page: Page): void {
    const { storage } = this.#task.all.actor;
    const { stateBytes } = storage;
    for (const entry of page.entries) {
      storage.garbled ||= garbled(entry);
      if (!storage.garbled) this.#task.loadValue(fromArray(entry.key).slice(this.#prefix.length) as Bytes, entry.value);
    }
    storage.stateBytes = stateBytes; // the home's count included them
    this.#from = fromArray(page.to);
    this.bytes = Math.max(Math.min(2 * this.bytes, MOST_READ), page.nextBytes);
    if (page.nextBytes === 0) this.#task.unread = undefined;
  }

  async #readAll(): Promise<void> {
    const { actor } = this.#task.all;
    while (this.#task.unread && actor.phase !== "over") await actor.pages?.fetch(this.miss);
    if (actor.phase === "over") return;
    for (const next of this.#waiters) next();
    if (this.#task.ended && !this.#task.record.closed) this.#task.windUp();
    actor.advance();
  }
}
