import { Chain } from "./chain.js";
import { MAX_TIMEOUT, TICK_EVERY } from "./host.js";
import type { Turn } from "./turn.js";

/** A host is ticked, so a longer gap between two checks means that its event loop was not turning. */
const LONGEST_GAP = TICK_EVERY * 1.5;
/** Bounds the time that a handler is given back for code that blocked the event loop, which may have been its own. */
const MAX_BLOCKED = 3000;
/** No lease outlasts a gap as long as this. */
const LONGEST_LEASE = 3000;
/**
 * Bounds the time that a handler is given back for shorter gaps. Code that blocks without computing, as `execSync` does,
 * looks like a pause. It would otherwise hold its actor for ever, or outlast its request and be run again and again.
 */
const MAX_SHORT_GAPS = MAX_TIMEOUT - TICK_EVERY;

/**
 * Gives running handlers back the time in which their host did not run, or ran only another handler's code.
 * A pause would otherwise give their callers a final error, close their sockets, and drop the writes of their close hooks.
 */
export class Pauses {
  readonly #now: () => number;
  readonly #cpuTime: () => number;
  readonly #pausedTime: () => number;
  readonly #running = new Chain<Turn>();
  #checkedAt: number;
  #cpuAtTick: number;
  /** Not set until a hook for a destroy first meets a gap, since `pausedTime` costs a thread. */
  #pausedAtTick: number | undefined;

  /** `cpuTime` and `pausedTime` return the milliseconds for which the process has computed, and has been paused. */
  constructor(now: () => number, cpuTime: () => number, pausedTime: () => number) {
    this.#now = now;
    this.#cpuTime = cpuTime;
    this.#pausedTime = pausedTime;
    this.#checkedAt = now();
    this.#cpuAtTick = cpuTime();
  }

  /** Comes before a turn's deadline is set, or compared with the time that this returns. */
  check(): number {
    const since = this.#checkedAt;
    const now = this.#now();
    this.#checkedAt = now;
    if (now - since > LONGEST_GAP) this.#giveBack(since, now - since);
    return now;
  }

  #giveBack(since: number, gap: number): void {
    const cpuTime = this.#cpuTime();
    const blocked = cpuTime - this.#cpuAtTick >= gap / 2;
    this.#cpuAtTick = cpuTime;
    const paused = Math.min(this.#takePaused(), gap);
    // Node does not say whose code has blocked it. If only one handler is running, it is taken to be that one's.
    const running = this.#running.list();
    const maxBlocked = running.length === 1 ? 0 : MAX_BLOCKED;
    for (const turn of running) {
      let pause = blocked ? Math.min(gap, Math.max(maxBlocked - turn.blockedFor, 0)) : gap;
      if (gap < LONGEST_LEASE) pause = Math.min(pause, Math.max(MAX_SHORT_GAPS - turn.extended, 0));
      if (blocked) turn.blockedFor += pause;
      // Nothing repeats a hook that a destroy has skipped, so those bounds must not apply to a real pause.
      if (turn.task.destroying) {
        this.#pausedAtTick ??= this.#pausedTime();
        turn.paused ||= paused > TICK_EVERY / 2;
        pause = Math.max(pause, paused);
      }
      if (since < turn.deadline) turn.extend(pause);
    }
  }

  tick(): void {
    this.check();
    this.#cpuAtTick = this.#cpuTime();
    this.#takePaused();
  }

  add(turn: Turn): void {
    this.#running.add(turn);
  }

  delete(turn: Turn): void {
    this.#running.delete(turn);
  }

  /** Returns for how long the process is known to have been paused since the last tick or gap. */
  #takePaused(): number {
    const before = this.#pausedAtTick;
    if (before === undefined) return 0;
    this.#pausedAtTick = this.#pausedTime();
    return this.#pausedAtTick - before;
  }
}
