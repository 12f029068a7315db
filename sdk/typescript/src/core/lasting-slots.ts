// The slots of work that Berth repeats: see lasting.ts.

import { type Bytes, fromArray, NO_BYTES } from "./bytes.js";
import type { Call } from "./call.js";
import { NO_REPLY } from "./host.js";
import type { Run } from "./receipt-index.js";
import { type Receipt, WORK_MARK } from "./slots.js";

/** Its run has its receipts. */
export interface LastingSlot extends Run {
  readonly work: Bytes;
}

/** Divides some calls' receipts among slots, and begins each of repeated work with its mark. */
export function byWork(calls: readonly Call[]): Map<Bytes, Receipt[]> {
  const slots = new Map<Bytes, Receipt[]>();
  for (const { request, remembered } of calls) {
    const work = request.work.length > 0 ? fromArray(request.work) : NO_BYTES;
    if (!slots.has(work))
      slots.set(work, work ? [{ idempotencyKey: (WORK_MARK + work) as Bytes, reply: NO_REPLY }] : []);
    slots.get(work)?.push(remembered);
  }
  return slots;
}

/** Has them by the second of the age in which to ask about each. They are loaded in any order, and never sorted. */
export class LastingSlots {
  readonly #bySecond = new Map<number, LastingSlot[]>();
  /** Those that are being asked about. */
  readonly #taken = new Set<LastingSlot>();
  /** None is due before this age. */
  #firstDue = Number.POSITIVE_INFINITY;

  add(slot: LastingSlot, askAt: number): void {
    const second = Math.ceil(askAt / 1000) * 1000;
    if (!this.#bySecond.get(second)?.push(slot)) this.#bySecond.set(second, [slot]);
    this.#firstDue = Math.min(this.#firstDue, second);
    this.#taken.delete(slot);
  }

  /** Returns one that is due. It must be added again, or deleted. */
  take(age: number): LastingSlot | undefined {
    if (age < this.#firstDue) return undefined;
    let first = Number.POSITIVE_INFINITY;
    for (const [second, slots] of this.#bySecond) {
      const slot = second <= age ? slots.pop() : undefined;
      first = Math.min(first, second);
      if (!slot) continue;
      if (slots.length === 0) this.#bySecond.delete(second);
      this.#taken.add(slot);
      return slot;
    }
    this.#firstDue = first;
    return undefined;
  }

  delete(taken: LastingSlot): void {
    this.#taken.delete(taken);
  }

  *[Symbol.iterator](): Iterator<LastingSlot> {
    for (const slots of [this.#taken, ...this.#bySecond.values()]) yield* slots;
  }
}
