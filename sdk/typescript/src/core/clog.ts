import type { Shard } from "./shard.js";

/** Gives handlers that only wait for a slow service time to return. */
const CLOGGED_AFTER = 60_000;

/**
 * Tells when a host should end: it has hung handlers, and so little memory that it serves nobody.
 * Only the end of its process frees what they hold.
 */
export class Clog {
  #since: number | undefined;

  /** Reports whether the host should end. A full one takes no new actors. */
  check(shards: readonly Shard[], now: number, full: boolean): boolean {
    const stuck =
      full &&
      shards.some((shard) => shard.runaways.hung.size > 0) &&
      shards.every((shard) => shard.awake === 0 || shard.host.outOfMemory);
    this.#since = stuck ? (this.#since ?? now) : undefined;
    return now - (this.#since ?? now) >= CLOGGED_AFTER;
  }
}
