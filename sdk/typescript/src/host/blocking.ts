import { asHost } from "../core/origin.js";
import type { Clock } from "./clock.js";

/** The longest that the event loop stops for one page, and for the pages of one of its turns. A lease must outlast two of those. */
const [LONGEST_MISS, LONGEST_RUN] = [100, 200];
/** Of all time. Many misses that are each quick enough could otherwise leave a host none for its other actors. */
const SHARE = 0.25;

/** Says how long a host may stop its event loop to wait for a page. */
export class BlockingBudget {
  readonly #now: Clock;
  #runEnds: number | undefined;
  /** When it will have paid for its waits so far. */
  #paidAt = 0;

  constructor(now: Clock) {
    this.#now = now;
  }

  /** Returns until when a wait may last, if one may begin. A handler that cannot simply be run again may exceed the share. */
  deadline(insists: boolean): number | undefined {
    const now = this.#now();
    if (this.#runEnds === undefined) {
      this.#runEnds = now + LONGEST_RUN;
      asHost(() => setImmediate(() => (this.#runEnds = undefined)));
    }
    if (now >= this.#runEnds || (!insists && this.#paidAt - now >= LONGEST_RUN / SHARE)) return undefined;
    return Math.min(now + LONGEST_MISS, this.#runEnds + LONGEST_MISS / 2);
  }

  waitedSince(began: number): void {
    this.#paidAt = Math.min(
      Math.max(this.#paidAt, began) + (this.#now() - began) / SHARE,
      began + (2 * LONGEST_RUN) / SHARE,
    );
  }
}
