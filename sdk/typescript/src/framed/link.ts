// One connection from a client to a node: frames in a WebSocket, on the node's HTTP port.

import type { Socket } from "node:net";
import { create } from "@bufbuild/protobuf";
import { now } from "../host/clock.js";
import { keyScope } from "../token.js";
import { Decoder, Encoder, MAX_FRAME, type Message, OLDEST_PROTOCOL, PROTOCOL, toNanoseconds } from "../wire/frame.js";
import { Hello_Role, HelloSchema, type Reply, type Status, type Welcome } from "../wire/messages.js";
import { Pings } from "../wire/pings.js";
import { WebSocket } from "./ws.js";

const GREET_TIMEOUT = 2500;
/** Three missed pings, after which a node is taken to be frozen. */
const MAX_SILENCE = 750;
/** A node whose shard has elected another leader is given up after one missed ping. Its peers have already judged it. */
const MAX_SILENCE_IF_REPLACED = 350;
const MAX_UNSENT = 3 * MAX_FRAME;

export interface LinkListener {
  /** For the first welcome, and each later one that brings news of the nodes. */
  welcomed(link: Link, welcome: Welcome): void;
  statusChanged(): void;
  replied(reply: Reply): void;
}

export class Link {
  /** Resolves once the connection has ended. It is true if the node or a proxy refused it, as opposed to being out of reach. */
  readonly ended: Promise<boolean>;
  readonly url: string;
  /** That of its first token. A node takes no refresh that would change it. */
  readonly keyScope: string;
  /** The node's address in the cluster, once it has said. */
  node: bigint | undefined;
  /** Which shards the node leads, and whether it is slow. */
  status: Status | undefined;
  silent = false;
  closed = false;

  readonly #socket: WebSocket;
  readonly #listener: LinkListener;
  readonly #decoder = new Decoder();
  readonly #encoder = new Encoder();
  readonly #pings = new Pings(now());
  /** What lies beneath the WebSocket, and how much had been read from it at the last tick. */
  #stream: Socket | undefined;
  #bytesRead = 0;
  #heard = now();
  #flushDue = false;
  #refused = false;
  /** The node would not take its token. */
  unauthenticated = false;

  constructor(url: string, token: string | undefined, listener: LinkListener) {
    this.url = url;
    this.keyScope = keyScope(token);
    this.#listener = listener;
    this.#socket = new WebSocket(`${url.replace(/^http/, "ws")}/v1/frames`, {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      perMessageDeflate: false,
      // A client has no close method, so only its requests may keep the process alive.
      finishRequest: (request) => request.on("socket", (socket) => socket.unref()).end(),
    });
    this.ended = new Promise((resolve) => {
      this.#socket.on("close", () => {
        this.closed = true;
        resolve(this.#refused);
      });
    });
    this.#socket.on("error", () => {}); // a close follows
    this.#socket.on("unexpected-response", (_, { statusCode = 0 }) => {
      this.#refused = statusCode < 502 || statusCode > 504; // those are a proxy's words for a node that is down
      this.unauthenticated = statusCode === 401;
      this.close();
    });
    this.#socket.on("upgrade", ({ socket }) => {
      this.#stream = socket;
    });
    this.#socket.on("open", () => {
      const speaks = { protocol: PROTOCOL, oldestProtocol: OLDEST_PROTOCOL };
      this.#encoder.add(0, create(HelloSchema, { ...speaks, role: Hello_Role.CLIENT, sentAt: toNanoseconds(now()) }));
      this.#socket.send(this.#encoder.take());
    });
    this.#socket.on("message", (chunk) => this.#read(chunk as Buffer));
  }

  /** Whether to send it a request. After the whole process was frozen, a connection is stale before `tick` has seen that. */
  usable(time: number): boolean {
    return !this.closed && !this.silent && !this.#pings.stale(time);
  }

  /** Queues a frame, to leave with all others of this turn of the event loop. If it returns false, the frame never will. */
  send(shard: number, message: Message): boolean {
    if (this.closed || this.#socket.bufferedAmount + this.#encoder.size >= MAX_UNSENT) return false;
    this.#encoder.add(shard, message);
    if (!this.#flushDue) setImmediate(this.#flush);
    this.#flushDue = true;
    return true;
  }

  /** Notices silence, and keeps a quiet connection alive. */
  tick(time: number, others: readonly Link[]): void {
    // Over a slow link, one large message can take longer than MAX_SILENCE to arrive. Each retry would then be given up too.
    const bytesRead = this.#stream?.bytesRead ?? 0;
    if (this.node !== undefined && bytesRead !== this.#bytesRead) this.#heard = time;
    this.#bytesRead = bytesRead;
    const quiet = time - this.#heard;
    const frozen = quiet > MAX_SILENCE || (quiet > MAX_SILENCE_IF_REPLACED && this.#replacedBy(others));
    this.silent = this.node !== undefined && frozen;
    if (this.node === undefined ? quiet > GREET_TIMEOUT : this.#pings.stale(time)) this.close();
    else if (this.node !== undefined) this.#flush();
  }

  /** How long the node keeps pings waiting, or 0 if it leads nothing, and so is sent next to nothing. */
  lag(time: number, others: readonly Link[]): number {
    const leads = this.status?.leads.some((term) => term > 0n) && !this.#replacedBy(others);
    return leads ? this.#pings.lag(time) : 0;
  }

  close(): void {
    this.closed = true;
    this.#socket.terminate();
  }

  /** Whether the node last said that it leads a shard which another now leads in a later term. */
  #replacedBy(others: readonly Link[]): boolean {
    const leads = this.status?.leads ?? [];
    return leads.some((term, shard) => term > 0n && others.some(({ status }) => (status?.leads[shard] ?? 0n) > term));
  }

  readonly #flush = (): void => {
    this.#flushDue = false;
    if (this.closed) return;
    this.#pings.addTo(this.#encoder, now());
    if (this.#encoder.size > 0) this.#socket.send(this.#encoder.take());
  };

  #read(chunk: Buffer): void {
    const time = now();
    this.#heard = time;
    this.silent = false;
    let frames: { message: Message }[];
    try {
      frames = [...this.#decoder.frames(chunk)];
    } catch {
      this.close(); // the node makes no sense, and the cure is another connection
      return;
    }
    for (const { message } of frames) {
      if (this.#pings.stale(time)) this.close();
      if (this.closed) return;
      this.#deliver(message, time);
    }
  }

  #deliver(message: Message, time: number): void {
    switch (message.$typeName) {
      case "berth.v1.Reply":
        this.#listener.replied(message);
        break;
      case "berth.v1.Ping":
        this.#pings.received(message, time);
        break;
      case "berth.v1.Status":
        this.status = message;
        this.#listener.statusChanged();
        break;
      case "berth.v1.Welcome":
        if (message.error) {
          this.#refused = true;
          this.close();
        } else {
          this.node = message.addr;
          this.#listener.welcomed(this, message);
        }
    }
  }
}
