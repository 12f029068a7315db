import type { Writable } from "node:stream";
import { Encoder, type Message } from "../wire/frame.js";

/** How much a socket is given beyond what the kernel has taken. No frame can pass that. */
const ALLOWANCE = 256 << 10;

/** What a connection has yet to write. Heartbeats pass the rest, or a backlog of large replies would cost the host its leases. */
export class Outlet {
  /** Pings go here too, since an echo must follow every frame that was sent before it. */
  readonly encoder = new Encoder();

  readonly #socket: Writable;
  readonly #heartbeats = new Encoder();
  /** Each has whole frames. */
  readonly #waiting: Buffer[] = [];
  #waitingBytes = 0;

  constructor(socket: Writable) {
    this.#socket = socket;
    socket.on("drain", () => this.#write(ALLOWANCE));
  }

  get size(): number {
    return this.#socket.writableLength + this.#waitingBytes + this.encoder.size + this.#heartbeats.size;
  }

  add(shard: number, message: Message): void {
    // The last heartbeat ends the session that the Saves before it need.
    const passes = message.$typeName === "berth.v1.Heartbeat" && !message.gone;
    (passes ? this.#heartbeats : this.encoder).add(shard, message);
    if (this.encoder.size >= ALLOWANCE) this.#cut();
  }

  /** Writes the heartbeats, and as much of the rest as the allowance lets it. */
  flush(allowance = ALLOWANCE): void {
    this.#cut();
    const shares = this.#heartbeats.size > 0;
    if (shares) {
      this.#socket.cork(); // so that all leave in one packet
      this.#socket.write(this.#heartbeats.take());
    }
    this.#write(allowance);
    if (shares) this.#socket.uncork();
  }

  #cut(): void {
    if (this.encoder.size === 0) return;
    this.#waitingBytes += this.encoder.size;
    this.#waiting.push(this.encoder.take());
  }

  #write(allowance: number): void {
    // It stops only if the socket will say "drain".
    while (this.#waiting.length > 0 && (this.#socket.writableLength < allowance || !this.#socket.writableNeedDrain)) {
      if (!this.#socket.writable) return;
      const chunk = this.#waiting.shift() as Buffer;
      this.#waitingBytes -= chunk.length;
      this.#socket.write(chunk);
    }
  }
}
