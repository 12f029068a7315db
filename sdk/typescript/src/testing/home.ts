// Stands in for a home and its gateway, in memory. The host is the real one, so that
// a handler meets the same rules and limits in a test as it will in a cluster.

import { randomBytes } from "node:crypto";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { type Bytes, fromArray, toArray } from "../core/bytes.js";
import { type Host, type Kind, MAX_BODY } from "../core/host.js";
import { Pacer } from "../core/pacer.js";
import { RecentAnswers } from "../core/recent.js";
import { Shard } from "../core/shard.js";
import { SOCKET_METHOD } from "../core/sockets.js";
import { StepWindow } from "../core/step-window.js";
import { OUTPUT } from "../core/task.js";
import { loading } from "../host/loading.js";
import { type Message, toNanoseconds } from "../wire/frame.js";
import * as wire from "../wire/messages.js";
import { leaveOutKeys, readPage } from "./pages.js";

const MAX_KEY = 1024;
const NODE = 1;
const TERM = 1n;
const FOREVER = 1e13;
/** The milliseconds that the pacer takes each step to last, so that a thousand go by between turns of the event loop. */
const STEP = 0.01;

/** All that is known of one actor. */
export interface ActorRecord {
  readonly key: string;
  readonly id: string;
  generation: bigint;
  awake: boolean;
  lost: boolean;
  restored: boolean;
  /** As its last Save declared. */
  stateBytes: bigint;
  /** As the last Save of the generation that is awake said. */
  ringAt?: bigint;
  readonly entries: Map<Bytes, Bytes>;
  /** Hear what it posts. A close with `forgotten` is not its own: it no longer has the connection, and runs no hook. */
  readonly listeners: Set<(post: wire.Post, forgotten?: boolean) => void>;
}

export class Home implements Host {
  readonly name = "test-host";
  readonly datacenter = "test";
  /** It counts steps. If it went by real time, the load on the machine would decide what has run by a test's next line. */
  readonly pacer = new Pacer(() => this.#steps++ * STEP);
  readonly stepWindow = new StepWindow(() => this.now());
  answers = new RecentAnswers();
  readonly receipts = { left: Number.POSITIVE_INFINITY };
  readonly shard: Shard;
  /** The live actors, by key. */
  readonly records = new Map<string, ActorRecord>();
  /** Hear the parts of streams, by their request's seq. */
  readonly readers = new Map<bigint, (part: wire.Part) => void>();
  /** The sockets that are fetching a large message. */
  readonly downloads = new Set<Promise<void>>();
  /** The milliseconds that have passed. */
  elapsed = 0;
  saves = 0;

  readonly #start: number;
  readonly #waiting = new Map<bigint, (reply: wire.Reply) => void>();
  #lastSeq = 0n;
  #steps = 0;

  constructor(
    readonly kinds: ReadonlyMap<string, Kind>,
    start: number,
  ) {
    this.#start = start;
    this.shard = new Shard(this, 0);
    this.tell(
      create(wire.LeaseSchema, {
        term: TERM,
        session: 1n,
        duration: toNanoseconds(FOREVER),
        takesEphemeral: true,
        clusterVersion: 3,
      }),
    );
  }

  now(): number {
    return this.elapsed;
  }

  wall(): number {
    return this.#start + this.elapsed;
  }

  heartbeat(): void {}

  send(_node: number, _shard: number, message: Message): void {
    queueMicrotask(() => this.#receive(message));
  }

  readNow(_node: number, _shard: number, message: wire.ReadPage): wire.Page | undefined {
    const record = this.#current(message);
    return record && readPage(record.entries, message);
  }

  tell(message: Message): void {
    this.shard.receive(NODE, message);
  }

  getOrCreate(key: string): ActorRecord {
    const record = this.records.get(key) ?? {
      key,
      id: randomBytes(10).toString("hex"),
      generation: 0n,
      awake: false,
      lost: false,
      restored: false,
      stateBytes: 0n,
      entries: new Map(),
      listeners: new Set(),
    };
    this.records.set(key, record);
    return record;
  }

  /** Returns the names of the generation that is awake. */
  wake(record: ActorRecord): { key: string; id: string; generation: bigint } {
    const { key, id, lost, restored } = record;
    if (!record.awake) {
      record.awake = true;
      const entries = [...record.entries]
        .filter(([key]) => key[0] !== OUTPUT)
        .sort(([a], [b]) => (a < b ? -1 : 1))
        .map(([key, value]) => ({ key: toArray(key), value: toArray(value) }));
      const generation = ++record.generation;
      const loss = { lost, restored, accepted: restored };
      const state = create(wire.StateSchema, { term: TERM, session: 1n, key, id, generation, entries, ...loss });
      const lazy = this.kinds.get(key.split("/", 2).join("/"))?.lazy;
      this.tell(lazy ? leaveOutKeys(state, record.stateBytes) : state);
    }
    return { key, id, generation: record.generation };
  }

  order({ key, id, generation }: ActorRecord, kind: wire.Order_Kind, destroying = false): void {
    this.tell(create(wire.OrderSchema, { term: TERM, kind, key, id, generation, destroying }));
  }

  evict(record: ActorRecord): void {
    record.awake = false;
    record.ringAt = 0n;
    this.order(record, wire.Order_Kind.EVICT);
  }

  /** When its earliest alarm is due. */
  alarmDue({ entries, ringAt }: ActorRecord): number | undefined {
    if (ringAt) return Number(ringAt);
    const due = entries.get("d" as Bytes);
    return due === undefined ? undefined : Number(toArray(due).readBigUInt64BE());
  }

  /** Waits for what follows a call: the sends and quick transactions that it queued, and the passage of large messages. */
  async delivered(): Promise<void> {
    if ([...this.kinds.values()].some((kind) => kind.boundSockets)) await new Promise((resume) => setImmediate(resume));
    while (this.downloads.size > 0) await Promise.all(this.downloads);
  }

  nextSeq(): bigint {
    return ++this.#lastSeq;
  }

  /** Gets a request answered, as a gateway does. */
  async submit(init: MessageInitShape<typeof wire.RequestSchema>, seq = this.nextSeq()): Promise<wire.Reply> {
    if (loading) await loading;
    const request = create(wire.RequestSchema, init);
    const refuse = (code: string, detail: string) => create(wire.ReplySchema, { error: { code, detail } });
    const name = request.key.split("/", 2).join("/");
    if (Buffer.byteLength(request.key.slice(name.length + 1)) > MAX_KEY)
      return refuse("bad_request", `a key is 1 to ${MAX_KEY} bytes of UTF-8`);
    // The body of a socket's event is a message and a little more.
    if (request.body.length > MAX_BODY && request.method !== SOCKET_METHOD)
      return refuse("too_large", `a body is at most ${MAX_BODY} bytes`);
    if (!this.kinds.has(name)) return refuse("unknown_actor_name", `the test cluster was not given ${name}`);
    if (request.op === wire.Op.INQUEST) return refuse("stale_actor", "the test cluster holds no inquests");
    for (;;) {
      if (request.id && this.records.get(request.key)?.id !== request.id)
        return refuse("stale_actor", "it was destroyed");
      if (request.noCreate && !this.records.has(request.key)) {
        const error = { code: "not_found", detail: "the key has no actor" };
        return create(wire.ReplySchema, { error, binding: { destroyed: true } }); // nothing is imported here
      }
      const record = this.getOrCreate(request.key);
      if (request.op === wire.Op.GET_OR_CREATE) return create(wire.ReplySchema, { id: record.id });
      const reply = await new Promise<wire.Reply>((resolve) => {
        this.#waiting.set(seq, resolve);
        this.tell({ ...request, ...this.wake(record), seq });
      });
      // The call has had no answer, so it may pass a fence.
      if (reply.error?.fence) request.fence = reply.error.fence;
      else if (reply.error?.code !== "stale_route") return reply;
      await new Promise((resume) => setImmediate(resume));
    }
  }

  #receive(m: Message): void {
    switch (m.$typeName) {
      case "berth.v1.Reply":
        this.#waiting.get(m.seq)?.(m);
        this.#waiting.delete(m.seq);
        break;
      case "berth.v1.Part":
        this.readers.get(m.seq)?.(m);
        break;
      case "berth.v1.Request":
        void this.submit(m).then((reply) => this.tell({ ...reply, seq: m.seq }));
        break;
      case "berth.v1.Save":
        this.#save(m);
        break;
      case "berth.v1.Ephemeral":
        this.#post(m, m.posts);
        break;
      case "berth.v1.ReadPage": {
        const record = this.#current(m);
        if (record) this.tell(readPage(record.entries, m));
        break;
      }
      case "berth.v1.Recall": {
        const value = this.#current(m)?.entries.get(fromArray(m.entryKey));
        const entry = value === undefined ? undefined : { key: m.entryKey, value: toArray(value) };
        this.tell(create(wire.RecalledSchema, { id: m.id, generation: m.generation, entry }));
        break;
      }
      case "berth.v1.AwaitCopy":
        this.tell(create(wire.CopyConfirmedSchema, { id: m.id, generation: m.generation, lastSave: m.lastSave }));
        break;
      case "berth.v1.Stopped": {
        const record = this.#current(m);
        if (record) this.evict(record);
        break;
      }
    }
  }

  #current({ key, id, generation }: Pick<wire.Save, "key" | "id" | "generation">): ActorRecord | undefined {
    const record = this.records.get(key);
    return record?.awake && record.id === id && record.generation === generation ? record : undefined;
  }

  #post(from: wire.Save | wire.Ephemeral, posts: wire.Post[]): void {
    for (const post of posts) {
      for (const hear of this.#current(from)?.listeners ?? []) hear(post);
    }
  }

  #save(save: wire.Save): void {
    const { id, generation, seq, entries, outbox } = save;
    const record = this.#current(save);
    if (!record) return;
    this.saves++;
    record.stateBytes = save.stateBytes;
    record.ringAt = save.ringAt;
    for (const { key, value, deleted } of entries) {
      if (deleted) record.entries.delete(fromArray(key));
      else record.entries.set(fromArray(key), fromArray(value));
    }
    if (outbox)
      record.entries.set("o" as Bytes, fromArray(toBinary(wire.OutboxSchema, { ...outbox, posts: [], ephemeral: [] })));
    if (outbox)
      this.#post(
        save,
        [...outbox.ephemeral, ...outbox.posts].sort((a, b) => Number(a.number - b.number)),
      );
    this.tell(create(wire.SavedSchema, { term: TERM, id, generation, seq }));
  }
}
