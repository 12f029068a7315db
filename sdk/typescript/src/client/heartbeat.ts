// A browser cannot see a WebSocket's pings. So a node that is asked to sends heartbeats as messages: see docs/openapi.yaml.

/** Starts each heartbeat. A node doubles it at the start of a text that is the actor's. */
const MARK = "\0";
const CHECK_EVERY = 1000;
/** A node is never idle for more than 2 s. */
const MAX_SILENCE = 6000;
/** Nothing shows of a message until all of it has come, so one that is announced gets time to come this slowly. */
const SLOWEST_BYTES_PER_MS = 8;

/** Offering this subprotocol has a node send long messages in pieces, so that it cannot vanish unnoticed during one. */
export const PIECES = "berth.pieces";

/** Takes the heartbeats out of one connection's messages, and notices when its node falls silent. */
export class Heartbeats {
  readonly #timer: ReturnType<typeof setInterval>;
  #patience = MAX_SILENCE;
  #partial: { readonly text: boolean; readonly bytes: Uint8Array<ArrayBuffer>; filled: number } | undefined;

  constructor(onSilence: () => void) {
    // It counts checks and reads no clock. If this process was blocked or suspended, its messages may only be waiting.
    this.#timer = setInterval(() => {
      this.#patience -= CHECK_EVERY;
      if (this.#patience < 0) onSilence();
    }, CHECK_EVERY);
  }

  /** Returns the actor's message, or nothing for a heartbeat or a piece that is not the last. */
  take(data: string | ArrayBuffer): string | ArrayBuffer | undefined {
    this.#patience = MAX_SILENCE;
    if (typeof data !== "string") return this.#assemble(data);
    if (data[0] !== MARK) return data;
    const rest = data.slice(1);
    if (rest[0] === MARK) return rest;
    if (rest[0] === "t" || rest[0] === "b")
      this.#partial = { text: rest[0] === "t", bytes: new Uint8Array(Number(rest.slice(1))), filled: 0 };
    else this.#patience += (Number(rest) || 0) / SLOWEST_BYTES_PER_MS;
    return undefined;
  }

  stop(): void {
    clearInterval(this.#timer);
  }

  #assemble(data: ArrayBuffer): string | ArrayBuffer | undefined {
    const partial = this.#partial;
    if (!partial) return data;
    partial.bytes.set(new Uint8Array(data), partial.filled);
    partial.filled += data.byteLength;
    if (partial.filled < partial.bytes.length) return undefined;
    this.#partial = undefined;
    return partial.text ? new TextDecoder("utf-8", { ignoreBOM: true }).decode(partial.bytes) : partial.bytes.buffer;
  }
}
