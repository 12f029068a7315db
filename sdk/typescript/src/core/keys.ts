// How a handler reads its actor's keys, whether or not those are loaded on demand.

import { type Bytes, successor } from "./bytes.js";
import { FIRST_KEY, isLazyKey, KEYS_END, MAX_HELD, Span } from "./cache.js";
import { Failure } from "./host.js";
import { Miss } from "./pages.js";
import { growthOf } from "./quota.js";
import { type Range, StateFreed } from "./table.js";
import type { Turn } from "./turn.js";

/** No entry has a longer key. */
const MAX_ENTRY_KEY = 2 << 10;

export const PAGE_LATE = new Failure("timeout", "the handler was given up on, because a key could not be read at once");
const HELD_TOO_MUCH = new Failure(
  "too_large",
  `the handler reads over ${MAX_HELD} bytes of keys without letting the host do anything else: split the work among calls, or for SQL await execAsync or queryAsync`,
);

const onward = (from: Bytes): Range => ({ from, to: KEYS_END, reverse: false });

export function readKey({ draft, actor }: Turn, key: Bytes): Bytes | undefined | Miss {
  if (!actor.pages || draft.writes?.get(key) !== undefined || key.length > MAX_ENTRY_KEY) return draft.get(key);
  const found = actor.pages.cache.reach(onward(key));
  return found instanceof Span ? found.get(key) : new Miss(found);
}

/** Returns the next entry of a range, and takes out of the range all that it has passed, even if it then misses. */
export function nextEntry({ draft, actor }: Turn, left: Range): [key: Bytes, value: Bytes] | undefined | Miss {
  left.from = left.from > FIRST_KEY ? (left.from.slice(0, MAX_ENTRY_KEY + 1) as Bytes) : FIRST_KEY;
  left.to = left.to.slice(0, MAX_ENTRY_KEY + 1) as Bytes;
  while (left.from < left.to) {
    const span = actor.pages?.cache.reach(left);
    if (span && !(span instanceof Span)) return new Miss(span);
    const from = span && span.from > left.from ? span.from : left.from;
    const to = span && span.to < left.to ? span.to : left.to;
    const entry = draft.first({ from, to, reverse: left.reverse }, span);
    if (left.reverse) left.to = entry ? entry[0] : from;
    else left.from = entry ? successor(entry[0]) : to;
    if (entry) return entry;
  }
  return undefined;
}

/** Blocks the host until a read that has missed is worth trying again. If that would take too long, the handler is given up on. */
export function demand(turn: Turn, miss: Miss): void {
  const { pages, phase, runner } = turn.actor;
  const gone = !pages || phase === "over";
  // Giving up would break a stream, or close an instance's sockets.
  if (!gone && pages.fetchNow(miss, Boolean(turn.call?.stream ?? turn.instance))) return;
  turn.failedReads++;
  if (gone) throw new StateFreed();
  // The turn ends first, since the handler may catch what is thrown and take the key for absent.
  if (!turn.over && pages.cache.heldBytes > MAX_HELD) {
    runner.fail(turn, HELD_TOO_MUCH);
  } else if (!turn.over) {
    runner.runAgain(turn, PAGE_LATE);
    pages.cache.hold();
    void pages.fetch(miss);
  }
  throw new StateFreed(PAGE_LATE.detail);
}

/** Reads so many entries of a range into memory without blocking the host, and keeps them there until the turn ends. */
export async function prefetch(turn: Turn, left: Range, limit: number): Promise<void> {
  const { pages } = turn.actor;
  for (let count = 0; pages && !turn.over && count < limit && pages.cache.heldBytes < MAX_HELD / 2; ) {
    pages.cache.hold();
    const next = nextEntry(turn, left);
    if (next instanceof Miss) await pages.fetch(next);
    else if (next) count++;
    else return;
  }
}

/** Finds how much the writes of a handler that has returned add to its actor's lazy keys. Quotas need that. */
export async function measureWrites(turn: Turn): Promise<void> {
  const [{ pages, key, shard }, { job }] = [turn.actor, turn.task];
  if (!pages) return;
  const writes = [...(turn.timelyWrites ?? [])].filter(([key]) => isLazyKey(key));
  // Where room is short, a hook for waking needs none for the values that it only puts back.
  if (job.type === "hook" && job.name === "$wake" && shard.quotas.hooksNeedRoom(key)) {
    for (const [key] of writes) {
      while (!turn.over && !pages.cache.find(key)) await pages.fetch(new Miss(pages.cache.reach(onward(key)) as Range));
    }
  }
  const sizes = { keys: [] as Bytes[], done: 0, growth: 0 };
  for (const [key, value] of writes) {
    const span = pages.cache.find(key);
    sizes.growth += growthOf(key, span?.get(key), value);
    if (!span) sizes.keys.push(key);
  }
  sizes.keys.sort();
  while (!turn.over && sizes.done < sizes.keys.length) {
    await pages.fetch(new Miss(onward(sizes.keys[sizes.done] as Bytes), sizes));
  }
  turn.lazyGrowth = sizes.growth;
}
