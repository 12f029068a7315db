import type { Shard } from "./shard.js";
import type { Turn } from "./turn.js";

/** An actor is reported once handlers of its that were given up on have run on for this long. */
const HUNG_AFTER = 5000;
/** While memory is short, such an actor waits after each further handler that is given up on, for twice as long each time. */
const [FIRST_WAIT, LONGEST_WAIT] = [1000, 600_000];

interface OfKey {
  count: number;
  /** Those that can still read their state. One that waits for a promise which nothing can settle is collected. */
  readers: { turn: WeakRef<Turn>; givenUpAt: number }[];
  wait: number;
  waitUntil: number;
}

/**
 * Counts the handlers that were given up on and have not returned, by their actor's key.
 *
 * They are reported, and no limit is set on them: they may never return, and only running the next handler can show
 * whether what they wait for works again. But each keeps memory. So that other actors are not refused for that,
 * they lose their state while memory is short, and their own actor runs its next ones ever more seldom.
 */
export class Runaways {
  /** The keys that are to be reported, the latest last. */
  readonly hung = new Set<string>();
  readonly #shard: Shard;
  readonly #byKey = new Map<string, OfKey>();
  /** Those that have readers. */
  readonly #reading = new Set<OfKey>();

  constructor(shard: Shard) {
    this.#shard = shard;
  }

  get empty(): boolean {
    return this.#byKey.size === 0;
  }

  add(turn: Turn): void {
    const { key, kind } = turn.actor;
    const { host, timers } = this.#shard;
    const now = host.now();
    const runaways = this.#byKey.get(key) ?? { count: 0, readers: [], wait: 0, waitUntil: 0 };
    runaways.readers.push({ turn: new WeakRef(turn), givenUpAt: now });
    this.#reading.add(runaways);
    if (!this.hung.has(key) || !host.shortOfMemory) {
      runaways.wait = runaways.waitUntil = 0;
    } else if (now >= runaways.waitUntil) {
      // Calls that were queued before the wait must not lengthen it.
      runaways.wait = Math.min(Math.max(2 * runaways.wait, FIRST_WAIT), LONGEST_WAIT);
      runaways.waitUntil = now + runaways.wait;
    }
    if (runaways.count++ > 0) return;
    this.#byKey.set(key, runaways);
    timers.set(now + HUNG_AFTER, () => {
      if (runaways.count === 0) return;
      this.hung.add(key);
      kind?.hung(key, runaways.count);
    });
  }

  returned(turn: Turn): void {
    const { key } = turn.actor;
    const runaways = this.#byKey.get(key);
    if (!runaways) return;
    this.#keepReaders(runaways, (reader) => reader !== turn);
    if (--runaways.count > 0) return;
    this.#byKey.delete(key);
    this.hung.delete(key);
  }

  /** Whether an actor must take no call for now. */
  waits(key: string): boolean {
    const { host } = this.#shard;
    return host.shortOfMemory === true && host.now() < (this.#byKey.get(key)?.waitUntil ?? 0);
  }

  /** Frees the state of ended generations that only hung handlers keep, if memory is short. */
  dropState(): void {
    const { host } = this.#shard;
    if (!host.shortOfMemory) return;
    const now = host.now();
    for (const runaways of this.#reading) {
      this.#keepReaders(runaways, (turn, givenUpAt) => {
        const drop = turn.actor.phase === "over" && now >= givenUpAt + HUNG_AFTER;
        if (drop) turn.dropState();
        return !drop;
      });
    }
  }

  #keepReaders(runaways: OfKey, keep: (turn: Turn, givenUpAt: number) => boolean): void {
    runaways.readers = runaways.readers.filter((reader) => {
      const turn = reader.turn.deref();
      return turn !== undefined && keep(turn, reader.givenUpAt);
    });
    if (runaways.readers.length === 0) this.#reading.delete(runaways);
  }
}
