// internal/sdkcore/throttle's Window in TypeScript, which explains the rules. Times are in milliseconds.

import type { Reply } from "../wire/messages.js";

/** What a request adds to the load, beyond its body. */
const REQUEST_COST = 4 << 10;
/** A limit grows by this part of itself, and by half a request, for each GROW_EVERY in which it is reached. */
const GROWTH = 12;
const GROW_EVERY = 50;
/** A limit is lifted once it has not been reached for this long. */
const LIFE = 1000;
/** It is also lifted this long after the last warning. A caller that sends in bursts reaches it too seldom to grow it back. */
const LONGEST_LIMIT = 2000;
/** A warning keeps a limit from growing for at most this long. If slow calls fill the window, no reply comes to withdraw it. */
const WARNING_LIFE = 250;

/** A client's share of one gateway's limit, for one namespace. It shrinks when a reply says that the gateway is congested or full. */
export class Window {
  #load = 0;
  #limit = 0;
  #setAt = Number.NEGATIVE_INFINITY;
  #warnedAt = Number.NEGATIVE_INFINITY;
  /** Until when the last reply's warning holds. */
  #warnedUntil = Number.NEGATIVE_INFINITY;

  limited(now: number): boolean {
    return now < Math.min(this.#setAt + LIFE, this.#warnedAt + LONGEST_LIMIT);
  }

  admits(now: number): boolean {
    if (!this.limited(now) || this.#load < this.#limit) return true;
    if (now - this.#setAt < GROW_EVERY) return false;
    // Replies come in bunches, one for each commit. Growing between those would undo their warnings.
    if (now >= this.#warnedUntil) this.#limit += this.#limit / GROWTH + REQUEST_COST / 2;
    this.#setAt = now;
    return false;
  }

  sent(bodyBytes: number): void {
    this.#load += REQUEST_COST + bodyBytes;
  }

  /** Takes an attempt out of the window, and heeds what its reply, if it had one, says of the gateway. */
  ended(now: number, bodyBytes: number, reply: Reply | undefined): void {
    const [cost, full] = [REQUEST_COST + bodyBytes, reply?.error?.full ?? false];
    this.#load -= cost;
    const warned = full || (reply?.congested ?? false);
    this.#warnedUntil = warned ? now + WARNING_LIFE : Number.NEGATIVE_INFINITY;
    if (!warned) return;
    // A refusal shows that the rest are all that there is room for. A window's worth of warnings takes half off.
    const room = full ? this.#load : this.#load + cost;
    const limit = this.limited(now) ? Math.min(room, this.#limit) : room;
    this.#limit = Math.max(full ? limit : limit - cost / 2, 1);
    this.#setAt = this.#warnedAt = now;
  }
}
