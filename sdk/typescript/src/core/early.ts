// A socket's messages are separate calls, and one may overtake another. To refuse it makes its gateway wait for every answer, and then
// send one at a time. Where a Save is slow, that left a socket with about one message for each Save. So it first waits a moment for its turn.

import type { SocketEvent } from "../wire/messages.js";
import type { Call } from "./call.js";
import { Failure } from "./host.js";
import type { Queue } from "./queue.js";

/** Of one actor. */
const MAX_EARLY = 256;
const MAX_WAIT = 200;

/** Refuses a message that is not its connection's next. */
export class OutOfTurn extends Failure {
  constructor(readonly event: SocketEvent) {
    super("out_of_order", "an earlier message is missing");
  }
}

/** Those that wait, oldest first. */
export class EarlyMessages {
  #waiting: { call: Call; event: SocketEvent; since: number }[] = [];
  readonly #waited = new WeakSet<Call>();

  constructor(private readonly queued: Queue<Call>) {}

  /** Takes the first queued call, which has been found out of turn, unless it has waited before. It reports whether it did. */
  setAside(call: Call, { event }: OutOfTurn, now: number): boolean {
    if (this.#waited.has(call) || event.oldest === 0n || event.oldest >= event.number) return false;
    if (this.#waiting.length === MAX_EARLY) return false;
    this.#waited.add(call);
    this.queued.shift();
    this.#waiting.push({ call, event, since: now });
    return true;
  }

  /** Queues again the message that follows one that has been handled. */
  resumeAfter({ connection, number }: SocketEvent): void {
    this.#waiting = this.#waiting.filter(({ call, event }) => {
      const next = event.number === number + 1n && event.connection === connection;
      if (next) this.queued.push(call);
      return !next;
    });
  }

  /** Queues again those that have waited for long enough. */
  resumeOverdue(now: number): void {
    for (let first = this.#waiting[0]; first && now - first.since >= MAX_WAIT; first = this.#waiting[0]) {
      this.#waiting.shift();
      this.queued.push(first.call);
    }
  }
}
