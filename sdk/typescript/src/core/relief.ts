import type { Actor } from "./actor.js";
import type { Bytes } from "./bytes.js";
import type { Shard } from "./shard.js";
import { USER } from "./storage.js";

/** About what an awake actor takes besides its state. */
const ACTOR_OVERHEAD = 3 << 10;

/**
 * Puts a host's least recently used actors to sleep, until a fraction of the actors' memory is on its way to being freed.
 *
 * An actor whose task is at work is rung again at once, and starts its step anew. So those are stopped only for the `overflow`, which
 * leaves the host full. The latest go first, and the earliest never, so that some work is finished.
 */
export function sleepLeastRecentlyUsed(shards: readonly Shard[], fraction: number, overflow = 0): void {
  const [idle, working]: [Candidate[], Candidate[]] = [[], []];
  let [total, freed] = [0, 0];
  for (const shard of shards) {
    for (const actor of shard.actors) {
      if (actor.phase === "over") continue;
      const { pages, storage } = actor;
      const state = pages ? pages.cache.bytes + (storage.entries.get(USER as Bytes)?.length ?? 0) : storage.stateBytes;
      const bytes = state + ACTOR_OVERHEAD;
      total += bytes;
      if (actor.leaving) freed += bytes;
      else if (storage.tasks?.keepAwake) working.push({ actor, bytes, at: storage.tasks.since });
      else if (!shard.busy.has(actor)) idle.push({ actor, bytes, at: actor.calls.lastUsed });
    }
  }
  const free = (wanted: number, candidates: Candidate[]) => {
    for (const { actor, bytes } of candidates) {
      if (freed >= wanted * total) return;
      freed += bytes;
      actor.sleepSoon();
    }
  };
  free(
    fraction,
    idle.sort((a, b) => a.at - b.at),
  );
  free(overflow, working.sort((a, b) => b.at - a.at).slice(0, -1));
}

interface Candidate {
  readonly actor: Actor;
  readonly bytes: number;
  /** When it was last used, or began its work. */
  readonly at: number;
}
