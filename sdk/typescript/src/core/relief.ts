import type { Bytes } from "./bytes.js";
import type { Shard } from "./shard.js";
import { USER } from "./storage.js";

/** About what an awake actor takes besides its state. */
const ACTOR_OVERHEAD = 3 << 10;

/** Puts a host's least recently used actors to sleep, until a fraction of the actors' memory is on its way to being freed. */
export function sleepLeastRecentlyUsed(shards: readonly Shard[], fraction: number): void {
  const idle = [];
  let wanted = 0;
  for (const shard of shards) {
    for (const actor of shard.actors) {
      if (actor.phase === "over") continue;
      const { pages, storage } = actor;
      const state = pages ? pages.cache.bytes + (storage.entries.get(USER as Bytes)?.length ?? 0) : storage.stateBytes;
      const bytes = state + ACTOR_OVERHEAD;
      wanted += fraction * bytes;
      // A task's work counts as use, or it would be interrupted before any idle actor went to sleep.
      const lastUsed = actor.storage.tasks?.keepAwake ? shard.host.now() : actor.calls.lastUsed;
      if (actor.leaving) wanted -= bytes;
      else if (!shard.busy.has(actor)) idle.push({ actor, bytes, lastUsed });
    }
  }
  for (const { actor, bytes } of idle.sort((a, b) => a.lastUsed - b.lastUsed)) {
    if (wanted <= 0) return;
    wanted -= bytes;
    actor.sleepSoon();
  }
}
