import { createHash, randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import type { Alarm, Message, SocketClose } from "../context.js";
import { listAlarms } from "../core/alarms.js";
import { type Bytes, fromArray, toArray, toText, view } from "../core/bytes.js";
import { MAX_BODY } from "../core/host.js";
import { MAX_MESSAGE, PARTY_LENGTH, pieceOf, pieces } from "../core/large.js";
import { RecentAnswers } from "../core/recent.js";
import { CONNECTION, SOCKET_METHOD } from "../core/sockets.js";
import { OLDER, USER } from "../core/storage.js";
import { Table } from "../core/table.js";
import { outputKey, RESULT, TASK, TASK_VALUE } from "../core/task.js";
import type { ActorDefinition, StateOf } from "../definition.js";
import { BerthError } from "../errors.js";
import { toAlarm } from "../host/alarms.js";
import { decodeStored } from "../host/codecs.js";
import { parseState } from "../host/context.js";
import { encodeMessage } from "../host/sockets.js";
import { toTaskInfo } from "../host/tasks.js";
import { checkKey, ownKeyOf } from "../input.js";
import { stringifyStored } from "../storable.js";
import {
  type CallEncoded,
  type Calls,
  callStubs,
  encodedCaller,
  encodedStreamer,
  type Invocation,
  type StreamEncoded,
  type Streams,
  streamStubs,
} from "../stubs.js";
import type { TaskInfo } from "../tasks.js";
import * as wire from "../wire/messages.js";
import type { ActorRecord, Home } from "./home.js";

interface TestCallOptions {
  readonly idempotencyKey?: string;
}

/** What an actor had saved at some time. */
export interface TestBackup {
  readonly id: string;
  readonly time: number;
  readonly entries: readonly (readonly [string, string])[];
}

/** An actor of a TestCluster, by key. It is called as a client would call it, and fails in the same way. */
export class TestActor<D extends ActorDefinition> {
  readonly #send = (sent: Invocation, options?: TestCallOptions) =>
    this.#call({
      ...sent,
      idempotencyKey: this.#scopedKey(ownKeyOf(options ?? {}) ?? randomUUID(), sent.method, sent.body),
      keepReceipt: options?.idempotencyKey !== undefined,
    });
  readonly call: Calls<D, TestCallOptions> = callStubs(this.#send);
  readonly callEncoded: CallEncoded<D, TestCallOptions> = encodedCaller<D, TestCallOptions>(this.#send);
  readonly stream: Streams<D, never> = streamStubs((sent) => this.#stream(sent));
  readonly streamEncoded: StreamEncoded<D, never> = encodedStreamer<D, never>((sent) => this.#stream(sent));
  /** The same actor, for a caller whose token has this `sub`. Handlers and sockets' hooks read it as `c.subject`. */
  readonly as: (subject: string) => TestActor<D>;

  readonly #home: Home;
  readonly #own: { count: number };
  readonly #key: string;
  readonly #initialState: string | undefined;
  readonly #subject: string;

  /** @internal */
  constructor(home: Home, own: { count: number }, definition: D, key: string, subject = "") {
    this.#home = home;
    this.#own = own;
    this.#key = `${definition.namespace ?? "default"}/${definition.name}/${checkKey(key)}`;
    this.#initialState = stringifyStored((definition as { state?: unknown }).state);
    this.#subject = subject;
    this.as = (other) => new TestActor(home, own, definition, key, other);
  }

  /** What is saved of its typed state. */
  get state(): StateOf<D> {
    const saved = this.#record?.entries.get(USER as Bytes);
    return parseState(saved === undefined ? this.#initialState : toText(saved, "the state"), {
      initialState: this.#initialState,
    }) as StateOf<D>;
  }

  /** Its saved alarms, in the order in which they will run. */
  get alarms(): Alarm[] {
    const entries = new Table<Bytes>();
    for (const [key, value] of this.#record?.entries ?? []) entries.set(key, value);
    return listAlarms(entries).map(toAlarm);
  }

  /** One of its tasks, as that is saved. */
  task(id: string): TaskInfo | undefined {
    const record = this.#saved(TASK + id);
    const result = this.#saved(TASK_VALUE + id + RESULT) ?? new Uint8Array();
    return record && toTaskInfo({ error: undefined, ...fromBinary(wire.TaskRecordSchema, record), id, result });
  }

  /** The events that a task has emitted so far, less those that a reader would have been told to discard. */
  output(id: string): unknown[] {
    const kept: wire.OutputEvent[] = [];
    for (let number = 0n; ; number++) {
      const batch = this.#saved(outputKey(id, number));
      if (!batch) return kept.map(({ data }) => decodeStored(data));
      for (const event of fromBinary(wire.OutputSchema, batch).events) {
        if (event.discard === 0) kept.push(event);
        for (let at = kept.length - 1, left = event.discard; left > 0; at--) {
          if (kept[at]?.step === event.step) left -= kept.splice(at, 1).length;
        }
      }
    }
  }

  get awake(): boolean {
    return this.#record?.awake ?? false;
  }

  /** Opens a socket, or fails as `onConnect` does. */
  async connect(query: Record<string, string> = {}): Promise<TestSocket> {
    const record = this.#home.getOrCreate(this.#key);
    const socket = new TestSocket(record, this.#home.downloads, (init) => {
      const event = create(wire.SocketEventSchema, init);
      const request = { method: SOCKET_METHOD, body: toBinary(wire.SocketEventSchema, event) };
      // As a gateway's does, a connect has a key of its own. Its hook's calls would otherwise pass for those of the close hook.
      if (event.kind === wire.SocketEvent_Kind.CONNECT) return this.#call({ ...request, idempotencyKey: randomUUID() });
      if (event.kind < wire.SocketEvent_Kind.DOWNLOAD) return this.#call(request);
      return this.#home.submit({ ...request, ...this.#address, id: record.id }).then(({ body }) => body);
    });
    await socket.open(new URLSearchParams(query).toString(), this.#home.datacenter);
    return socket;
  }

  /** Stops it in good order, as being idle, a move or a reschedule does. The next call wakes it. */
  async sleep(): Promise<void> {
    if (this.#record?.awake) await this.#stop(this.#record, false);
  }

  /** Ends its generation as the death of its host does: no hook runs, and what is unsaved is gone. */
  crash(): void {
    this.#home.answers = new RecentAnswers();
    if (this.#record?.awake) this.#home.evict(this.#record);
  }

  /**
   * Has another datacenter take it over, which needs `autoFailover`. That is a crash after which it has all that it has saved,
   * and its connections close with 1012, for which `onClose` runs.
   */
  async failOver(): Promise<void> {
    const name = this.#key.split("/", 2).join("/");
    if (!this.#home.kinds.get(name)?.failsOver) throw new Error(`${name} does not have autoFailover`);
    const record = this.#record;
    if (!record) return;
    this.crash();
    const closed = { kind: wire.SocketEvent_Kind.CLOSE, code: 1012, reason: "unavailable" };
    hangUp(record, closed.code, closed.reason);
    for (const key of [...record.entries.keys()].filter((key) => key[0] === CONNECTION)) {
      const body = toBinary(
        wire.SocketEventSchema,
        create(wire.SocketEventSchema, { ...closed, connection: key.slice(1) }),
      );
      await this.#call({ method: SOCKET_METHOD, body });
    }
  }

  /** Loses all that it has saved, as the loss of its home does. */
  loseState(): void {
    const record = this.#home.getOrCreate(this.#key);
    this.crash();
    record.entries.clear();
    record.lost = true;
    hangUp(record, 1012, "state_lost");
  }

  /** Takes a backup, as `berth backup` does: what it has saved, less its connections. */
  backup(): TestBackup {
    const { id, entries } = this.#home.getOrCreate(this.#key);
    const kept = [...entries].filter(([key]) => key[0] !== CONNECTION);
    return { id, time: this.#home.wall(), entries: kept };
  }

  /**
   * Does as `berth restore` does, and reports whether that was anything: it gives a backup only to the actor of which
   * it was taken, after `loseState`, and if that has saved nothing since. The next call or alarm runs `onStateLost`.
   */
  restore({ id, time, entries }: TestBackup): boolean {
    const record = this.#record;
    if (record?.id !== id || !record.lost || record.entries.size > 0 || entries.length === 0) return false;
    this.crash();
    const older = Buffer.alloc(8);
    older.writeBigUInt64BE(BigInt(Math.floor(time)));
    record.entries.set(OLDER, fromArray(older));
    for (const [key, value] of entries) record.entries.set(key as Bytes, value as Bytes);
    record.restored = true;
    return true;
  }

  /**
   * Puts the home's disks back to the moment of a backup. The actor keeps what it had saved by then, less its
   * connections. The next call or alarm runs `onStateLost`, which can read `stateAsOf`.
   */
  rollBack(to: TestBackup): void {
    this.loseState();
    this.restore(to);
    this.#home.getOrCreate(this.#key).restored = false;
  }

  async destroy(): Promise<void> {
    const record = this.#record;
    if (!record) return;
    const kind = this.#home.kinds.get(this.#key.split("/", 2).join("/"));
    if (kind?.hooks.has("$destroy")) await this.#stop(record, true);
    else await this.sleep();
    this.#home.records.delete(this.#key);
    hangUp(record, 4410, "destroyed");
  }

  get #address() {
    return { op: wire.Op.CALL, key: this.#key, subject: this.#subject };
  }

  get #record(): ActorRecord | undefined {
    return this.#home.records.get(this.#key);
  }

  #saved(key: string): Uint8Array | undefined {
    const value = this.#record?.entries.get(key as Bytes);
    return value === undefined ? undefined : toArray(value);
  }

  async #stop(record: ActorRecord, destroying: boolean): Promise<void> {
    const { generation } = this.#home.wake(record);
    this.#home.order(record, wire.Order_Kind.STOP, destroying);
    while (record.awake && record.generation === generation) await setTimeout(1);
  }

  /** As a node does, it scopes an idempotency key to the subject, and adds a fingerprint of the call. */
  #scopedKey(idempotencyKey: string, method: string, body: Uint8Array): string {
    const fingerprint = createHash("sha256").update(`${method}/`).update(body).digest("base64url");
    return `${JSON.stringify([this.#subject, idempotencyKey])}\0${fingerprint}`;
  }

  async #call(request: {
    method: string;
    body: Uint8Array;
    idempotencyKey?: string;
    keepReceipt?: boolean;
  }): Promise<Uint8Array> {
    this.#own.count++;
    const reply = await this.#home.submit({ ...request, ...this.#address });
    await this.#home.delivered();
    this.#own.count--;
    return outcome(reply);
  }

  async *#stream(sent: Invocation): AsyncGenerator<Uint8Array, Uint8Array> {
    const home = this.#home;
    const seq = home.nextSeq();
    const parts: wire.Part[] = [];
    let arrived = () => {};
    home.readers.set(seq, (part) => {
      parts.push(part);
      arrived();
    });
    this.#own.count++;
    try {
      const request = { ...this.#address, ...sent, idempotencyKey: randomUUID(), stream: true };
      outcome(await home.submit(request, seq));
      home.tell(create(wire.FlowSchema, { seq }));
      for (let taken = 0n; ; ) {
        const part = parts.shift();
        if (!part) await new Promise<void>((resume) => (arrived = resume));
        if (part?.kind === wire.Part_Kind.END) return outcome(part);
        if (part?.kind !== wire.Part_Kind.DATA) continue;
        yield new Uint8Array(part.body);
        taken += BigInt(part.body.length + 64);
        home.tell(create(wire.FlowSchema, { seq, taken }));
      }
    } finally {
      home.tell(create(wire.FlowSchema, { seq, cancel: true }));
      home.readers.delete(seq);
      this.#own.count--;
    }
  }
}

type Event = Omit<Exclude<MessageInitShape<typeof wire.SocketEventSchema>, wire.SocketEvent>, "$typeName">;

/** A client's end of a socket. By the time that any call resolves, all that it sent is in `messages`. */
export class TestSocket {
  readonly messages: Message[] = [];
  closed: SocketClose | undefined;

  readonly #id = `${randomUUID().slice(0, 20)}-1`;
  readonly #record: ActorRecord;
  readonly #tell: (event: Event) => Promise<Uint8Array>;
  readonly #downloads: Set<Promise<void>>;
  /** The last post that waits for a large one. */
  #behind: Promise<void> | undefined;
  #sent = 0n;
  /** The last message, for which the next waits. */
  #saying: Promise<Uint8Array> | undefined;
  /** Resolves once `onClose` has run for a close that the actor posted. */
  #closedByActor: Promise<void> | undefined;

  /** @internal */
  constructor(record: ActorRecord, downloads: Set<Promise<void>>, tell: (event: Event) => Promise<Uint8Array>) {
    this.#downloads = downloads;
    this.#record = record;
    this.#tell = (event) => tell({ connection: this.#id, ...event });
  }

  /** @internal */
  async open(query: string, datacenter: string): Promise<void> {
    const { listeners } = this.#record;
    const early: [post: wire.Post, forgotten?: boolean][] = [];
    const keep = (...heard: (typeof early)[0]) => early.push(heard);
    listeners.add(keep);
    const accepted = await this.#tell({ kind: wire.SocketEvent_Kind.CONNECT, query, datacenter }).catch((error) => {
      listeners.delete(keep);
      throw error;
    });
    listeners.delete(keep);
    listeners.add(this.#hear);
    // What was posted before it was accepted is not for it, such as the close of the last generation's bound sockets.
    const { next } = fromBinary(wire.OutboxSchema, accepted);
    for (const [post, forgotten] of early) if (forgotten || post.number >= next) this.#hear(post, forgotten);
    await this.#behind;
  }

  /** Resolves once `onMessage` has run. If that fails, so does this, and the socket is closed. */
  async send(message: Message): Promise<void> {
    if (this.closed) throw new Error(`the socket was closed with ${this.closed.code}`);
    const [data, text] = encodeMessage(message);
    if (data.length > MAX_MESSAGE) {
      await this.close(1009);
      throw new BerthError("too_large", `a message is at most ${MAX_MESSAGE} bytes`);
    }
    const say = () => this.#say(data, text);
    this.#saying = this.#saying ? this.#saying.then(say, say) : say();
    const failure = await this.#saying.catch(async (error) => {
      await this.close(1012, String(error));
      throw error;
    });
    if (failure.length === 0) return;
    await this.#closedByActor;
    const { code, detail } = fromBinary(wire.ErrorSchema, failure);
    throw new BerthError(code, detail);
  }

  /** Resolves once `onClose` has run. */
  async close(code = 1000, reason = ""): Promise<void> {
    if (this.#end(code, reason)) await this.#tell({ kind: wire.SocketEvent_Kind.CLOSE, code, reason });
  }

  async #say(data: Uint8Array, text: boolean): Promise<Uint8Array> {
    const { MESSAGE, UPLOAD, UPLOADED } = wire.SocketEvent_Kind;
    const message = { number: ++this.#sent, oldest: this.#sent, text };
    if (data.length <= MAX_BODY) return this.#tell({ ...message, kind: MESSAGE, data });
    for (let piece = 0; piece < pieces(data.length); piece++) {
      await this.#tell({ ...message, kind: UPLOAD, piece, size: data.length, data: pieceOf(data, piece) });
    }
    return this.#tell({ ...message, kind: UPLOADED, size: data.length });
  }

  readonly #hear = (post: wire.Post, forgotten = false): void => {
    if (forgotten || !(post.size || (this.#behind && this.#downloads.has(this.#behind)))) {
      this.#take(post, forgotten);
      return;
    }
    const taken: Promise<void> = Promise.resolve(this.#behind).then(async () => {
      this.#take(post.size ? await this.#download(post) : post, false);
      this.#downloads.delete(taken);
    });
    this.#behind = taken;
    this.#downloads.add(taken);
  };

  /** Turns the post of a large message into an ordinary one, as a gateway does. */
  async #download(post: wire.Post): Promise<wire.Post> {
    const named = { connection: this.#id.slice(0, PARTY_LENGTH), number: post.number };
    const parts: Uint8Array[] = [];
    while (parts.length < pieces(post.size) && (post.to === "" || post.to === this.#id)) {
      parts.push(await this.#tell({ ...named, kind: wire.SocketEvent_Kind.DOWNLOAD, piece: parts.length }));
    }
    await this.#tell({ ...named, kind: wire.SocketEvent_Kind.DOWNLOADED });
    const data = Buffer.concat(parts);
    if (data.length === post.size) return { ...post, data, code: 0 };
    return { ...post, reason: "unavailable: a large message was lost on its way from the actor" };
  }

  #take({ to, except, data, text, code, reason }: wire.Post, forgotten: boolean): void {
    if (this.closed) return;
    if (to ? to !== this.#id : except.includes(this.#id)) return;
    if (!code) this.messages.push(text ? view(data).toString() : new Uint8Array(data));
    else if (forgotten) this.#end(code, reason);
    else this.#closedByActor = this.close(code, reason).catch(() => {});
  }

  #end(code: number, reason: string): boolean {
    this.closed ??= { code, reason };
    return this.#record.listeners.delete(this.#hear);
  }
}

/** Closes every socket, with no word to the actor. */
function hangUp(record: ActorRecord, code: number, reason: string): void {
  for (const hear of record.listeners) hear(create(wire.PostSchema, { code, reason }), true);
}

function outcome({ error, body }: wire.Reply | wire.Part): Uint8Array {
  if (error) throw new BerthError(error.code, error.detail, { executed: error.maybe ? "maybe" : "no" });
  return new Uint8Array(body);
}
