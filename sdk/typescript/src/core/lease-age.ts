import { toMilliseconds } from "../wire/frame.js";
import type { Lease } from "../wire/messages.js";

/**
 * Says whether the leases were asked for after the host's clock may last have stood still. A machine that is paused with
 * its clocks wakes with leases that still seem good. See journal/bugs/outside-the-assumptions.md.
 */
export class LeaseAge {
  #needed = 0;
  /** When each lease was last asked for. */
  #shard = 0;
  #failovers = 0;

  /** Reports whether a heartbeat must be sent for it. */
  need(since: number): boolean {
    if (since <= this.#needed) return false;
    this.#needed = since;
    return this.#shard < since;
  }

  /** Reports whether some actor may have been waiting for this. */
  note({ askedAt, failoverDuration }: Lease): boolean {
    const resumed = !this.covers(failoverDuration > 0n);
    this.#shard = Math.max(this.#shard, toMilliseconds(askedAt));
    if (failoverDuration > 0n) this.#failovers = Math.max(this.#failovers, toMilliseconds(askedAt));
    return resumed;
  }

  covers(failsOver: boolean): boolean {
    return this.#shard >= this.#needed && (!failsOver || this.#failovers >= this.#needed);
  }
}
