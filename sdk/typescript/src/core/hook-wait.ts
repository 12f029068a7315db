/**
 * How long the hook for a socket's message or close may wait for other actors in all, on top of its limit.
 * It outlasts the longest lease. So a silence of the leader either fits in it, or is noticed and has the hook run again.
 * With the longest limit it makes 15 s, which must stay under the 20 s after which a gateway closes a stalled socket.
 */
const MAX_HOOK_WAIT = 5000;

/**
 * Keeps a hook's waits for other actors from counting against its limit.
 * When a wait begins the hook is lent all that is left of MAX_HOOK_WAIT, and when it ends it gives back what it has not used.
 */
export class HookWait {
  #calls = 0;
  #left = MAX_HOOK_WAIT;
  #lent = 0;
  #lentAt = 0;

  /** Counts a call, and returns the time to lend. A hook that has already overrun gets none. */
  begin(now: number, inTime: boolean): number {
    if (this.#calls++ > 0) return 0;
    this.#lent = inTime ? this.#left : 0;
    this.#lentAt = now;
    return this.#lent;
  }

  /** Counts the end of a call, and returns the time to take back. */
  end(now: number): number {
    if (--this.#calls > 0) return 0;
    const used = Math.min(now - this.#lentAt, this.#lent);
    this.#left -= used;
    return this.#lent - used;
  }
}
