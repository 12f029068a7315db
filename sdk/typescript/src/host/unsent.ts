import { asHost } from "../core/origin.js";

/** A write costs some 25 µs, so this adds at most a fortieth for each connection. */
const MAX_WAIT = 1;

interface Sender {
  flush(): void;
}

/**
 * The connections that have frames to write. Those of one turn of the event loop share a system call, unless the turn is long:
 * a room whose timers send for 5 ms, and whose handlers then run for 5 more, would have all that added to each message's latency.
 */
export class Unsent {
  readonly #now: () => number;
  #senders: Sender[] = [];
  #dueAt = Number.POSITIVE_INFINITY;
  #scheduled = false;

  constructor(now: () => number) {
    this.#now = now;
  }

  /** Hears that a connection has been given a frame. */
  add(sender: Sender): void {
    if (!this.#senders.includes(sender)) this.#senders.push(sender);
    const now = this.#now();
    this.#dueAt = Math.min(this.#dueAt, now + MAX_WAIT);
    this.#flushIfDue(now);
    if (this.#scheduled) return;
    this.#scheduled = true;
    asHost(() => setImmediate(this.#endTurn));
  }

  /** Comes before work that may be long. */
  check(): void {
    if (this.#senders.length > 0) this.#flushIfDue(this.#now());
  }

  #flushIfDue(now: number): void {
    if (now >= this.#dueAt) asHost(this.#flush);
  }

  readonly #endTurn = (): void => {
    this.#scheduled = false;
    this.#flush();
  };

  readonly #flush = (): void => {
    const senders = this.#senders;
    this.#senders = [];
    this.#dueAt = Number.POSITIVE_INFINITY;
    for (const sender of senders) sender.flush();
  };
}
