import type { Shard } from "./shard.js";

/** An actor is reported once handlers of its that were given up on have run on for this long. */
const HUNG_AFTER = 5000;

/**
 * Counts the handlers that were given up on and have not returned, by their actor's key.
 *
 * They are reported, and nothing is refused for them: they may never return, and only running the next
 * handler can show whether what they wait for works again.
 */
export class Runaways {
  /** The keys that are to be reported, the latest last. */
  readonly hung = new Set<string>();
  readonly #shard: Shard;
  readonly #byKey = new Map<string, { count: number }>();

  constructor(shard: Shard) {
    this.#shard = shard;
  }

  add(key: string, onHung: (handlers: number) => void): void {
    const runaways = this.#byKey.get(key) ?? { count: 0 };
    if (runaways.count++ > 0) return;
    this.#byKey.set(key, runaways);
    this.#shard.timers.set(this.#shard.host.now() + HUNG_AFTER, () => {
      if (runaways.count === 0) return;
      this.hung.add(key);
      onHung(runaways.count);
    });
  }

  returned(key: string): void {
    const runaways = this.#byKey.get(key);
    if (!runaways || --runaways.count > 0) return;
    this.#byKey.delete(key);
    this.hung.delete(key);
  }
}
