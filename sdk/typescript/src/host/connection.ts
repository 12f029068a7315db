// One TLS connection to a node. It delivers no frame that may have been sent over MAX_FRAME_AGE ago, however
// long that waited in the socket while this process was frozen or busy. See docs/host-protocol.md.

import { performance } from "node:perf_hooks";
import { checkServerIdentity, connect, type SecureContext, type TLSSocket } from "node:tls";
import { create } from "@bufbuild/protobuf";
import {
  Decoder,
  type Frame,
  MAX_FRAME,
  MAX_FRAME_AGE,
  type Message,
  OLDEST_PROTOCOL,
  PROTOCOL,
  toNanoseconds,
} from "../wire/frame.js";
import { Hello_Role, HelloSchema, type Ping, type Welcome } from "../wire/messages.js";
import { Pings } from "../wire/pings.js";
import { now } from "./clock.js";
import { Outlet } from "./outlet.js";
import { PeerClock } from "./peer-clock.js";
import { Unsent } from "./unsent.js";

const SERVER_NAME = "node.berth.internal";
const BARRED = "its certificate is that of a node which has been removed";
const GREET_TIMEOUT = 2500;
/** How long a closed connection has to get its last frames across. */
const LINGER = 500;
const MAX_UNSENT = 3 * MAX_FRAME;

const unsent = new Unsent(() => performance.now());

export interface Listener {
  /** The names of the nodes that have been removed, whose certificates are not to be trusted. */
  readonly removed: ReadonlySet<string>;
  welcomed(welcome: Welcome): void;
  /** See PeerClock for the time. */
  received(frame: Frame, inStepSince: number): void;
}

export class Connection {
  /** Resolves once the connection has ended, with the reason if it broke. */
  readonly ended: Promise<Error | undefined>;

  readonly #socket: TLSSocket;
  readonly #listener: Listener;
  readonly #decoder = new Decoder();
  readonly #outlet: Outlet;
  readonly #nodeClock = new PeerClock();
  #phase: "greeting" | "open" | "closed" = "greeting";
  #timer: NodeJS.Timeout;
  /** The name in the node's certificate. */
  #peer = "";
  /** They ride with other frames. A host's heartbeats come often enough to carry them. */
  readonly #pings = new Pings(now());

  constructor(address: string, secureContext: SecureContext, addr: bigint, token: string, listener: Listener) {
    this.#listener = listener;
    this.#socket = connect({
      ...parseAddress(address),
      secureContext,
      servername: SERVER_NAME,
      checkServerIdentity: (name, certificate) => {
        this.#peer = String(certificate.subject?.CN);
        return this.barred ? new Error(BARRED) : checkServerIdentity(name, certificate);
      },
    }).setNoDelay();
    this.#outlet = new Outlet(this.#socket);
    this.#timer = setTimeout(() => this.#break("the node did not answer"), GREET_TIMEOUT);
    this.ended = new Promise((resolve) => {
      let cause: Error | undefined;
      this.#socket.on("error", (error) => {
        cause ??= error;
      });
      this.#socket.on("close", () => {
        this.#phase = "closed";
        clearTimeout(this.#timer);
        resolve(cause);
      });
    });
    this.#socket.on("data", (chunk) => this.#read(chunk));
    const speaks = { protocol: PROTOCOL, oldestProtocol: OLDEST_PROTOCOL };
    const sentAt = toNanoseconds(now());
    this.#outlet.add(0, create(HelloSchema, { ...speaks, role: Hello_Role.HOST, addr, token, sentAt }));
    this.#outlet.flush();
  }

  get barred(): boolean {
    return this.#listener.removed.has(this.#peer);
  }

  /** Loses the message if the connection is closed or far behind. Whoever waits for it asks again. */
  send(shard: number, message: Message): void {
    if (this.#phase !== "open" || this.#outlet.size >= MAX_UNSENT) return;
    this.#outlet.add(shard, message);
    unsent.add(this);
  }

  /** Ends the connection if the node has been silent for too long. */
  check(): void {
    if (this.#pings.stale(now())) this.#break(`nothing fresh heard for ${MAX_FRAME_AGE} ms`);
  }

  close(): void {
    if (this.#phase === "closed") return;
    if (this.#phase === "open") this.#outlet.flush(Number.POSITIVE_INFINITY);
    this.#phase = "closed";
    this.#socket.end();
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#socket.destroy(), LINGER);
  }

  #break(why: string): void {
    this.#phase = "closed";
    this.#socket.destroy(new Error(why));
  }

  /** Writes what has been sent, and a ping if one is due. */
  flush(): void {
    if (this.#phase !== "open") return;
    this.#pings.addTo(this.#outlet.encoder, now());
    this.#outlet.flush();
  }

  #read(chunk: Buffer): void {
    let frames: Frame[];
    try {
      frames = [...this.#decoder.frames(chunk)];
    } catch (error) {
      this.#break(`the node makes no sense: ${error}`);
      return;
    }
    for (const frame of frames) {
      unsent.check();
      this.check(); // for each, since the last may have started a handler that blocked
      if (this.#phase === "closed") return;
      // A later welcome says why the node is closing the connection, or else brings news of the nodes.
      const dismissed = frame.message.$typeName === "berth.v1.Welcome" && frame.message.error;
      if (this.#phase === "greeting" || dismissed) this.#greet(frame.message);
      else if (frame.message.$typeName === "berth.v1.Ping") this.#notePing(frame.message);
      else this.#deliver(frame);
    }
  }

  #deliver(frame: Frame): void {
    const { message } = frame;
    if (message.$typeName === "berth.v1.Request") {
      this.#nodeClock.watch(message.timeoutFrom, now()); // a ping may only follow it
      message.timeoutFrom = this.#nodeClock.translate(message.timeoutFrom);
    }
    this.#listener.received(frame, this.#nodeClock.inStepSince);
  }

  #greet(message: Message): void {
    if (message.$typeName !== "berth.v1.Welcome") {
      this.#break(`the node began with ${message.$typeName}`);
    } else if (message.error) {
      this.#break(`refused: ${message.error}`);
    } else {
      clearTimeout(this.#timer);
      this.#phase = "open";
      this.#nodeClock.observe(message.sentAt, now());
      this.#listener.welcomed(message);
    }
  }

  #notePing(ping: Ping): void {
    this.#pings.received(ping, now());
    if (!ping.echo) this.#nodeClock.observe(ping.sentAt, now());
  }
}

export function parseAddress(address: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.+?)\]?:(\d{1,5})$/.exec(address) ?? [];
  if (!host || address.includes("/")) throw new TypeError(`a node's address is host:port, not "${address}"`);
  return { host, port: Number(port) };
}
