import type { Call } from "./call.js";
import { SOCKET_METHOD } from "./sockets.js";

/** How long an actor's handlers have lately taken. */
export class Pace {
  #began = 0;
  #ended = 0;
  #last = 0;
  #before = 0;

  begin(now: number): void {
    this.#began = now;
  }

  end(now: number): void {
    this.#before = this.#last;
    this.#last = now - this.#began;
    this.#ended = now;
  }

  /**
   * Whether a call has waited so long behind others that it must be refused. Several gateways send an actor calls, each by
   * its own guess of the actor's speed. If a call stayed until its time was up, it would end in doubt, and so would each one
   * after it. It must start with a quarter of its time left, or with more if the actor's handlers need that.
   *
   * An actor that has ended no handler since the call came is stuck, and not overloaded. Socket events have their own repeats.
   */
  tooLate({ attempts: [first], request, expires }: Call, now: number): boolean {
    if (!first || request.method === SOCKET_METHOD || this.#ended <= first.arrived) return false;
    const quarter = (expires - first.arrived) / 4;
    const needed = (Math.min(this.#last, this.#before) * 5) / 4;
    return expires - now < Math.min(Math.max(needed, quarter), 3 * quarter);
  }
}
