// One side's part in a connection's pings. Whatever follows an echo was sent after the ping that it echoes,
// so the newest echo bounds the age of every frame. See docs/host-protocol.md.

import { create } from "@bufbuild/protobuf";
import { type Encoder, MAX_FRAME_AGE, toMilliseconds, toNanoseconds } from "./frame.js";
import { type Ping, PingSchema } from "./messages.js";

const PING_EVERY = 200;
/** Each side may hold a client's ping, or its echo, for half of this. */
const MAX_HELD = 500;

export class Pings {
  /** Whatever is read next was sent after this. */
  #echoed: number;
  #lastPing: number;
  /** The node's last ping, if that is yet to be echoed. */
  #pinged: bigint | undefined;
  /** When that was read. */
  #pingedAt = 0;
  #roundTrip = 0;
  #bestRoundTrip = Number.POSITIVE_INFINITY;

  /** The node says nothing until it has heard from us, which is after now. */
  constructor(now: number) {
    this.#echoed = now;
    this.#lastPing = now;
  }

  /** Whether the next frame may be older than MAX_FRAME_AGE. */
  stale(now: number): boolean {
    return now - this.#echoed >= MAX_FRAME_AGE;
  }

  /** How long a client's pings now wait in queues: how much longer the last round trip was than the best, or how long the next echo is overdue. */
  lag(now: number): number {
    return Math.max(this.#roundTrip, now - this.#echoed - MAX_HELD) - Math.min(this.#bestRoundTrip, this.#roundTrip);
  }

  /** Adds a ping and an echo if they are due. An echo vouches for what follows it, so call this just before writing. */
  addTo(encoder: Encoder, now: number): void {
    if (now - this.#lastPing < PING_EVERY) return;
    const held = toNanoseconds(now - this.#pingedAt);
    if (this.#pinged) encoder.add(0, create(PingSchema, { sentAt: this.#pinged, echo: true, held }));
    encoder.add(0, create(PingSchema, { sentAt: toNanoseconds(now) }));
    [this.#pinged, this.#lastPing] = [undefined, now];
  }

  received(ping: Ping, now: number): void {
    if (!ping.echo) {
      [this.#pinged, this.#pingedAt] = [ping.sentAt, now];
      return;
    }
    this.#echoed = Math.min(toMilliseconds(ping.sentAt), now);
    this.#roundTrip = Math.max(now - this.#echoed - toMilliseconds(ping.held), 0);
    this.#bestRoundTrip = Math.min(this.#bestRoundTrip, this.#roundTrip);
  }
}
