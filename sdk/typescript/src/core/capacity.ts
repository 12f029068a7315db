import type { Concurrency } from "../wire/messages.js";

const LEAST = 0.1;
/** A host regains all of its capacity in this time, from none. */
const REGAIN_TIME = 300_000;
/** Steps that are closer together than this are for one spell of slowness. */
const SPELL_GAP = 30_000;
/** How much of the concurrency that made a host slow it may draw back. */
const SAFE_PART = 0.5;

/**
 * What a host has learned that it can do, beside a peer that has never been slow. Without it a host that is well again,
 * or is only small, would look underused, and be given back the load that made it slow.
 */
export class Capacity {
  #value = 1;
  #loweredAt = 0;
  /** Its concurrency as its last spell of slowness began. */
  #tooMuch = 0;

  lower(now: number, to: number, concurrency: number): void {
    if (this.#value === 1 || now - this.#loweredAt > SPELL_GAP) this.#tooMuch = concurrency;
    [this.#value, this.#loweredAt] = [Math.min(this.#value, Math.max(LEAST, to)), now];
  }

  /**
   * Returns the capacity after some more time. That grows only while the host surely has far less than made it slow,
   * or bears more. If time alone gave it back, a host that is small for good would be filled and emptied for ever.
   */
  regain(elapsed: number, { mean, error }: Pick<Concurrency, "mean" | "error">): number {
    if (mean + 2 * error < SAFE_PART * this.#tooMuch || mean - 2 * error > this.#tooMuch) {
      this.#value = Math.min(1, this.#value + elapsed / REGAIN_TIME);
    }
    return this.#value;
  }
}
