import type { Call } from "./call.js";
import { SOCKET_METHOD } from "./sockets.js";

/** How long an actor's handlers have lately taken. */
export class Pace {
  #copyAsked: number | undefined;
  /** When the first handler began. */
  #since: number | undefined;
  #began = 0;
  #ended = 0;
  #last = 0;
  #before = 0;

  /** The actor waits for a copy of the state that it woke with. */
  awaitCopy(now: number): void {
    this.#copyAsked ??= now;
  }

  begin(now: number): void {
    this.#began = now;
  }

  sinceBegin(now: number): number {
    return now - (this.#began || now);
  }

  /** Returns how long the handler has taken. */
  end(now: number): number {
    this.#since ??= this.#began;
    this.#before = this.#last;
    this.#last = now - this.#began;
    this.#ended = now;
    return this.#last;
  }

  /**
   * Whether a call has waited so long behind others that it must be refused. Several gateways send an actor calls, each by
   * its own guess of the actor's speed. If a call stayed until its time was up, it would end in doubt, and so would each one
   * after it. It must start with a quarter of its time left, or with more if the actor's handlers need that.
   * That quarter leaves out the time before the actor began on its calls, in which they waited for its state or a copy of that.
   * However late that was, a thirty-second of the whole is kept for the Save and the reply.
   *
   * An actor that has ended no handler since the call came is stuck, and not overloaded. Socket events have their own repeats.
   */
  tooLate({ attempts: [first], request, expires }: Call, now: number): boolean {
    if (!first || request.method === SOCKET_METHOD || this.#ended <= first.arrived) return false;
    const whole = expires - first.arrived;
    const quarter = Math.min(whole, expires - (this.#since ?? 0)) / 4;
    const needed = (Math.min(this.#last, this.#before) * 5) / 4;
    return expires - now < Math.min(Math.max(needed, quarter, whole / 32), (whole * 3) / 4);
  }

  /** The queue is blamed on a wait for a copy, until the actor has had as long to work it off as it had to pile up. */
  blamesCopy(now: number): boolean {
    const since = this.#since ?? now;
    return now - since < since - (this.#copyAsked ?? since);
  }
}
