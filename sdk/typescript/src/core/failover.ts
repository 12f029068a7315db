import { toMilliseconds } from "../wire/frame.js";
import type { Lease } from "../wire/messages.js";
import type { Host } from "./host.js";

/**
 * An actor that fails over may be given to another datacenter once its home has lost touch with the others. So besides the
 * shard's lease it needs this one, under the number that came with its state. See journal/automatic-failover.md.
 */
export class FailoverLease {
  readonly #host: Host;
  #number = 0n;
  #until = 0;
  #running = false; // as far as takeLapse has seen
  #replaced = false;

  constructor(host: Host) {
    this.#host = host;
  }

  /** Whether an actor with that number may run. One with 0 does not fail over. */
  covers(number: bigint): boolean {
    return number === 0n || (number === this.#number && this.#host.now() < this.#until);
  }

  /** Reports whether some actor may have lost its lease since this was last called. */
  takeLapse(): boolean {
    const running = this.covers(this.#number);
    const lapsed = this.#replaced || (this.#running && !running);
    [this.#running, this.#replaced] = [running, false];
    return lapsed;
  }

  /** Reports whether some actor may have been waiting for this. */
  extend({ askedAt, failoverLease, failoverDuration }: Lease): boolean {
    if (failoverDuration <= 0n || failoverLease < this.#number) return false;
    const resumed = !this.covers(failoverLease);
    if (failoverLease > this.#number) [this.#number, this.#until, this.#replaced] = [failoverLease, 0, true];
    this.#running = true;
    this.#until = Math.max(this.#until, toMilliseconds(askedAt + failoverDuration));
    return resumed;
  }
}
