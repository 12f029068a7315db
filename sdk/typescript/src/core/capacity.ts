const LEAST = 0.1;
/** A host regains all of its capacity in this time, from none. Each relapse makes that four times as long. */
const REGAIN_TIME = 300_000;
const MAX_RELAPSES = 2;
/** Steps that are closer together than this are for one spell of slowness. */
const SPELL_GAP = 30_000;

/**
 * What a host has learned that it can do, beside a peer that has never been slow. Without it a host that is well again,
 * or is only small, would look underused, and be given back the load that made it slow.
 */
export class Capacity {
  #value = 1;
  #loweredAt = 0;
  /** Spells of slowness that began before it was whole again. */
  #relapses = 0;

  lower(now: number, to: number): void {
    if (this.#value === 1) this.#relapses = 0;
    else if (now - this.#loweredAt > SPELL_GAP) this.#relapses = Math.min(this.#relapses + 1, MAX_RELAPSES);
    [this.#value, this.#loweredAt] = [Math.min(this.#value, Math.max(LEAST, to)), now];
  }

  /** Returns the capacity after some more time. */
  regain(elapsed: number): number {
    this.#value = Math.min(1, this.#value + elapsed / (REGAIN_TIME * 4 ** this.#relapses));
    return this.#value;
  }
}
