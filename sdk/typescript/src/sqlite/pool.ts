import { Connection } from "./connection.js";
import { loaded, memoryUsed } from "./library.js";
import { snapshot } from "./overflow.js";

/** A process keeps connections open up to so many bytes in all. */
const MAX_IDLE_MEMORY = 32 << 20;

/** The connections that are not in use. */
export class Pool {
  /** By their actors' IDs, the least recently used first. Each has the stamp of the file that its cache is of. */
  readonly #kept = new Map<string, { stamp: string; connection: Connection }>();
  #restoreHeap = () => {};

  constructor() {
    void loaded.then(() => {
      this.#restoreHeap = snapshot();
    });
  }

  /** Ends every connection, whether or not it is in use, without SQLite's help. */
  reset(): void {
    this.#kept.clear();
    this.#restoreHeap();
  }

  /** Returns the actor's connection if that has last seen this content of the file, or else a new one. */
  take(actorId: string, stamp: string | undefined): Connection {
    const kept = this.#kept.get(actorId);
    this.#kept.delete(actorId);
    if (kept && kept.stamp === stamp) return kept.connection;
    kept?.connection.close();
    return new Connection();
  }

  put(actorId: string, stamp: string | undefined, connection: Connection): void {
    if (stamp === undefined) connection.close();
    else this.#kept.set(actorId, { stamp, connection });
    for (const [oldest, kept] of this.#kept) {
      if (memoryUsed() <= MAX_IDLE_MEMORY) return;
      this.#kept.delete(oldest);
      kept.connection.close();
    }
  }
}
