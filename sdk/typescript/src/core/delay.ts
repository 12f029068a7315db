import { HEARTBEAT_EVERY, TICK_EVERY } from "./host.js";

/** How many heartbeats' samples are averaged, and how many of those make a round. */
const SAMPLES = 16;
const RECENT_SAMPLES = 4;
/** The delay is at most this many times that of the last round. So it takes seconds to rise, but falls with its cause. */
const MAX_OVER_RECENT = 2;

const sumOf = (values: readonly number[]) => values.reduce((sum, value) => sum + value, 0);
const meanOf = (values: readonly number[]) => sumOf(values) / Math.max(1, values.length);

/**
 * Measures how long work waits for the event loop, by how late the host's ticks come. Stolen or throttled cores show in that,
 * and so does whatever else keeps the loop busy, such as tasks.
 */
export class Delay {
  #tickedAt: number | undefined;
  #sampledAt = 0;
  /** Since the last sample. */
  #waits: number[] = [];
  /** In seconds, the latest last. */
  #samples: number[] = [];

  /** An interval's next tick is due a period after its last began. */
  tick(now: number): void {
    if (this.#tickedAt !== undefined) this.#waits.push(Math.max(0, now - this.#tickedAt - TICK_EVERY));
    this.#tickedAt = now;
  }

  /** Is called at each heartbeat. All the waits since the last are one sample, since one pause may have caused them all. */
  sample(now: number): void {
    if (now - this.#sampledAt < HEARTBEAT_EVERY - TICK_EVERY) return;
    this.#samples = [...this.#samples, meanOf(this.#waits) / 1000].slice(-SAMPLES);
    [this.#waits, this.#sampledAt] = [[], now];
  }

  /** Returns the mean in seconds, and its standard error. */
  estimate(): { delay: number; delayError: number } {
    const [all, n] = [meanOf(this.#samples), this.#samples.length];
    if (n < RECENT_SAMPLES || all === 0) return { delay: 0, delayError: 0 };
    const squares = sumOf(this.#samples.map((sample) => (sample - all) ** 2));
    const delay = Math.min(all, MAX_OVER_RECENT * meanOf(this.#samples.slice(-RECENT_SAMPLES)));
    return { delay, delayError: (Math.sqrt(squares / (n * (n - 1))) * delay) / all };
  }
}
