import type { Pacer } from "../core/pacer.js";

/**
 * Has one run's steps return one at a time, in the order in which their outcomes were saved.
 * A later run finds them all saved at once, and would otherwise catch another failure of a `Promise.all` than the first run did.
 */
export class OutcomeOrder {
  readonly #pacer: Pacer;
  /** Sorted. */
  readonly #waiting: { order: number; resume: () => void }[] = [];

  constructor(pacer: Pacer) {
    this.#pacer = pacer;
  }

  add(order: number, resume: () => void): void {
    if (this.#waiting.length === 0) this.#onceAtRest();
    this.#waiting.splice(this.#waiting.findLastIndex((other) => other.order <= order) + 1, 0, { order, resume });
  }

  /** A tick that a microtask asks for comes after the last microtask, and so once the task has begun every step that it can. */
  #onceAtRest(): void {
    queueMicrotask(() => process.nextTick(() => this.#next()));
  }

  #next(): void {
    // A replay of thousands of steps would otherwise keep the event loop for as long as it took.
    if (this.#pacer.spent) this.#pacer.later(() => this.#release());
    else this.#release();
  }

  #release(): void {
    this.#waiting.shift()?.resume();
    if (this.#waiting.length > 0) this.#onceAtRest();
  }
}
