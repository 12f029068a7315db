// A browser cannot see a WebSocket's pings. So a node that is asked to sends heartbeats as messages: see docs/openapi.yaml.

/** Starts each heartbeat. A node doubles it at the start of a text that is the actor's. */
const MARK = "\0";
const CHECK_EVERY = 1000;
/** A node is never idle for more than 2 s. */
const MAX_SILENCE = 6000;
/** Nothing shows of a message until all of it has come, so one that is announced gets time to come this slowly. */
const SLOWEST_BYTES_PER_MS = 8;

/** Takes the heartbeats out of one connection's messages, and notices when its node falls silent. */
export class Heartbeats {
  readonly #timer: ReturnType<typeof setInterval>;
  #patience = MAX_SILENCE;

  constructor(onSilence: () => void) {
    // It counts checks and reads no clock. If this process was blocked or suspended, its messages may only be waiting.
    this.#timer = setInterval(() => {
      this.#patience -= CHECK_EVERY;
      if (this.#patience < 0) onSilence();
    }, CHECK_EVERY);
  }

  /** Returns the actor's message, or nothing for a heartbeat. */
  take(data: string | ArrayBuffer): string | ArrayBuffer | undefined {
    this.#patience = MAX_SILENCE;
    if (typeof data !== "string" || data[0] !== MARK) return data;
    const rest = data.slice(1);
    if (rest[0] === MARK) return rest;
    this.#patience += (Number(rest) || 0) / SLOWEST_BYTES_PER_MS;
    return undefined;
  }

  stop(): void {
    clearInterval(this.#timer);
  }
}
