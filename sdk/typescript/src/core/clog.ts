import { bytesOf } from "./relief.js";
import type { Shard } from "./shard.js";

/** Gives handlers that only wait for a slow service time to return. */
const CLOGGED_AFTER = 60_000;
/** Allows for a state that takes several times its saved size. */
const LITTLE_SHARE = 0.1;

/**
 * Tells when a host should end: it has hung handlers and is full, and either serves nobody or has little of its memory in actors.
 * Only the end of its process frees what they hold.
 */
export class Clog {
  #fullSince: number | undefined;
  #uselessSince: number | undefined;

  /** Reports whether the host should end. A full one takes no new actors. */
  check(shards: readonly Shard[], now: number, full: boolean, liveBytes: number): boolean {
    const stuck = full && shards.some((shard) => shard.runaways.hung.size > 0);
    const useless = stuck && shards.every((shard) => shard.awake === 0 || shard.host.outOfMemory);
    this.#fullSince = stuck ? (this.#fullSince ?? now) : undefined;
    this.#uselessSince = useless ? (this.#uselessSince ?? now) : undefined;
    if (now - (this.#uselessSince ?? now) >= CLOGGED_AFTER) return true;
    if (now - (this.#fullSince ?? now) < CLOGGED_AFTER) return false;
    this.#fullSince = now;
    let bytes = 0;
    for (const shard of shards) for (const actor of shard.actors) if (actor.phase !== "over") bytes += bytesOf(actor);
    return bytes < LITTLE_SHARE * liveBytes;
  }
}
