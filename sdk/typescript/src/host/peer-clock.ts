// Translates readings of a node's clock into this host's, so that a call's deadline keeps running while its frame
// waits in a socket. See "Deadlines" in docs/host-protocol.md.

import { MAX_FRAME_AGE, toNanoseconds } from "../wire/frame.js";

/** More than clocks drift between two pings, and less than a lease's margin for drift. */
const MIN_LEAP = 50;

const later = (a: bigint, b: bigint): bigint => (a > b ? a : b);

/**
 * A ping's time less the time at which it was read is the offset between the clocks, less however long the ping took.
 * The highest such sample is the best. Clocks drift, so samples expire; but a host that thaws reads only delayed
 * pings, so each sample is kept for longer than a connection can outlive a freeze.
 */
export class PeerClock {
  /** The highest sample of this period, and of the one before. */
  #samples: { current: bigint; previous: bigint; periodStart: number } | undefined;
  /** The time from which our clock is known to have kept up with the node's. */
  inStepSince = 0;

  /** Notes a reading that lies ahead of what the samples allow, as it does once this machine has been paused with its clocks. */
  watch(theirs: bigint, ours: number): void {
    if (theirs === 0n) return;
    if (!this.#samples || this.translate(theirs) > toNanoseconds(ours + MIN_LEAP)) this.inStepSince = ours;
  }

  /** Takes a reading that the node made when it sent a frame, and ours from after we had read that frame. */
  observe(theirs: bigint, ours: number): void {
    if (theirs === 0n) return;
    this.watch(theirs, ours);
    const sample = theirs - toNanoseconds(ours);
    const old = this.#samples;
    if (old && ours - old.periodStart < MAX_FRAME_AGE) old.current = later(old.current, sample);
    else this.#samples = { current: sample, previous: old?.current ?? sample, periodStart: ours };
  }

  /** Returns our reading for one of the node's, in nanoseconds. Zero stands for none, in both. */
  translate(theirs: bigint): bigint {
    if (theirs === 0n || !this.#samples) return 0n;
    return later(1n, theirs - later(this.#samples.current, this.#samples.previous));
  }
}
