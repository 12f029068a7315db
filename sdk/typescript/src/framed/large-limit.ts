// internal/sdkcore/throttle's LargeLimit in TypeScript, which explains the rules. Times are in milliseconds.

/** A call with a body of this size counts towards the limit. */
export const MIN_LARGE_BODY = 64 << 10;
/** A machine that is short of processors can still serve this much well within a call's deadline. */
const MIN_LIMIT = 4 << 20;
/** A ping that is sent behind the last calls has been echoed in this long, unless it is in a queue. */
const ROUND = 500;
/** A node that keeps a ping waiting for this long is behind. */
const MAX_LAG = 100;

/** Bounds the bytes of one client's large calls. It doubles while it is reached and the nodes keep up, and halves when they do not. */
export class LargeLimit {
  #load = 0;
  #limit = MIN_LIMIT;
  /** When the round began, and the most load and lag in it. */
  #began = 0;
  #peak = 0;
  #lag = 0;
  /** Whether the nodes lagged in the round before. A starved machine has a prompt round now and then. */
  #lagged = false;

  /** Reports whether there is room for a call, and if so counts it until `release`. */
  take(now: number, bodyBytes: number): boolean {
    if (this.#load >= this.#limit) return false;
    this.#load += bodyBytes;
    // Pings from before the limit was reached do not show that the nodes can carry so much.
    if (this.#peak < this.#limit && this.#load >= this.#limit) this.#began = now;
    this.#peak = Math.max(this.#peak, this.#load);
    return true;
  }

  release(bodyBytes: number): void {
    this.#load -= bodyBytes;
  }

  /** Call it many times in a round, with the longest that any node has lately kept a ping waiting. */
  review(now: number, lag: number): void {
    this.#lag = Math.max(this.#lag, lag);
    if (now - this.#began < ROUND) return;
    if (this.#lag >= MAX_LAG || this.#peak < this.#limit / 2) this.#limit = Math.max(this.#limit / 2, MIN_LIMIT);
    else if (this.#peak >= this.#limit && !this.#lagged) this.#limit *= 2;
    this.#lagged = this.#lag >= MAX_LAG;
    [this.#began, this.#peak, this.#lag] = [now, this.#load, 0];
  }
}
