// Replays what Go's core replays too. test/transcripts/README.md has the format.

import { equal, ok } from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { setAlarm } from "../src/core/alarms.js";
import { type Bytes, fromArray, toArray } from "../src/core/bytes.js";
import { Failure, type Hook, type Host, type Kind, NO_REPLY, type Outcome, TICK_EVERY } from "../src/core/host.js";
import type { Instance } from "../src/core/instance.js";
import { MAX_MESSAGE, pieceOf } from "../src/core/large.js";
import { Pacer } from "../src/core/pacer.js";
import { growthOf } from "../src/core/quota.js";
import { RecentAnswers } from "../src/core/recent.js";
import { Shard } from "../src/core/shard.js";
import * as sockets from "../src/core/sockets.js";
import { Trials } from "../src/core/trials.js";
import type { Job, Turn } from "../src/core/turn.js";
import { compile } from "../src/host/kind.js";
import { actor } from "../src/index.js";
import { leaveOutKeys } from "../src/testing/pages.js";
import { type Message, toNanoseconds } from "../src/wire/frame.js";
import * as wire from "../src/wire/messages.js";
import { PagePlayer } from "./transcript-pages.js";
import { TaskPlayer } from "./transcript-tasks.js";

const FOLDER = new URL("../../../../test/transcripts/", import.meta.url);
/** Starts the ID of every connection. */
const PARTY = "0123456789abcdefghjk";
/** It has five pieces, of which the last is one byte. */
const LARGE = Buffer.alloc((1 << 20) + 1);
const SIZES: Record<string, number> = { HALF: 1 << 19, LARGE: LARGE.length, LARGEST: MAX_MESSAGE };
const text = (word: string) => (SIZES[word] ? Buffer.alloc(SIZES[word]) : Buffer.from(word));
const doc = actor({ name: "doc", methods: { edit() {} }, onMessage() {} });

/** Plays the home, the gateway, the clock and the handlers of one actor. */
class Player implements Host {
  readonly name = "h";
  readonly datacenter = "dc";
  readonly kinds = compile([doc], { info() {}, warn() {}, error() {} });
  readonly pacer = new Pacer(() => 0);
  readonly receipts = { left: 1000 };
  readonly answers = new RecentAnswers();
  readonly trials = new Trials(() => this.#time);
  readonly said: string[] = [];

  readonly #kind = this.kinds.get("default/doc") as { -readonly [K in keyof Kind]: Kind[K] };
  readonly #disk = new Map<Bytes, Uint8Array>();
  #time = 3_600_000;
  readonly #shard = new Shard(this, 0);
  readonly #tasks = new TaskPlayer();
  readonly #pages = new PagePlayer();
  #failoverLease = 0n;
  /** The size in the last Save that has committed. */
  #declared: bigint | undefined;
  #generation = 0n;
  #seq = 0n;
  #save = create(wire.SaveSchema);
  /** The last that has run, and how to end it. */
  #turn!: Turn;
  #finish!: (outcome: Outcome) => void;
  /** The one that the program has got. */
  #instance: Instance | undefined;

  constructor() {
    this.#kind.run = (turn) => {
      this.#turn = turn;
      this.#say(`run ${showJob(turn.task.job)}`);
      return new Promise((resolve) => {
        this.#finish = resolve;
      });
    };
    this.#lease();
  }

  now(): number {
    return this.#time;
  }

  wall(): number {
    return this.#time;
  }

  heartbeat(): void {}

  send(_node: number, _shard: number, m: Message): void {
    if (m.$typeName === "berth.v1.Request") this.#tasks.asked = m.seq;
    if (m.$typeName === "berth.v1.Save") {
      this.#save = m;
      this.#say(`Save ${m.seq}: ${m.entries.map(showEntry).sort().join(" ")} ${showPosts(m.outbox?.posts ?? [])}`);
      if (m.outbox?.ephemeral.length) this.#say(`Save ${m.seq} carries ${showPosts(m.outbox.ephemeral)}`);
    } else if (m.$typeName === "berth.v1.ReadPage") {
      this.#say(this.#pages.describe(m));
    } else if (m.$typeName === "berth.v1.Ephemeral") {
      this.#say(`Ephemeral ${showPosts(m.posts)}`);
    } else if (m.$typeName === "berth.v1.Reply") {
      this.#say(`Reply ${m.seq}: ${showBytes(m.body)} ${m.error?.code ?? ""} ${m.error?.maybe ? "maybe" : ""}`);
    } else {
      this.#say(m.$typeName.replace("berth.v1.", ""));
    }
  }

  step(words: string[]): unknown {
    const [verb, a = "", b = ""] = words;
    switch (verb) {
      case "kind":
        return Object.assign(this.#kind, {
          lazy: words.includes("lazy"),
          boundSockets: words.includes("bound"),
          replicated: words.includes("replicated"),
          hooks: new Set(words.filter((word) => word.startsWith("$")) as Hook[]),
        });

      case "lease":
        return this.#lease();
      case "failover":
        this.#failoverLease = BigInt(Number(a));
        return this.#lease({ failoverLease: this.#failoverLease, failoverDuration: toNanoseconds(1000) });
      case "wait":
      case "lapse":
        for (const end = this.#time + Number(a); this.#time < end; ) {
          this.#time += TICK_EVERY;
          if (verb === "wait") this.#lease();
          this.#shard.tick();
        }
        return;
      case "wake": {
        this.#generation++;
        const entries = [...this.#disk.keys()]
          .filter((key) => key[0] !== "x")
          .sort()
          .map((key) => ({ key: toArray(key), value: this.#disk.get(key) }));
        return this.#hear(
          create(wire.StateSchema, {
            ...this.#named,
            session: 1n,
            entries,
            accepted: true,
            afterDismissal: this.#tasks.dismissed,
            lost: this.#kind.hooks.has("$restore"),
            failoverLease: this.#failoverLease,
          }),
        );
      }
      case "saved":
        this.#commit();
        return this.#hear(create(wire.SavedSchema, { ...this.#named, seq: this.#save.seq }));
      case "copied":
        return this.#hear(create(wire.CopyConfirmedSchema, this.#named));
      case "stop":
        return this.#hear(create(wire.OrderSchema, { ...this.#named, kind: wire.Order_Kind.STOP }));
      case "evict":
        return this.#hear(create(wire.OrderSchema, { ...this.#named, kind: wire.Order_Kind.EVICT }));
      case "ring":
        return this.#hear(create(wire.RingSchema, { ...this.#named, now: BigInt(this.#time) }));

      case "call":
      case "repeat":
        return this.#request({ method: b || "edit", idempotencyKey: a, repeat: verb === "repeat" });
      case "kept":
        return this.#request({ method: "edit", idempotencyKey: a, keepReceipt: true });
      case "soon":
        return this.#request({ method: "edit", idempotencyKey: a, keepReceipt: true, briefReply: true });
      case "connect":
        return this.#event(a, { kind: wire.SocketEvent_Kind.CONNECT });
      case "message":
        return this.#event(a, {
          kind: wire.SocketEvent_Kind.MESSAGE,
          number: BigInt(b),
          oldest: BigInt(words[3] ?? 0),
        });
      case "upload":
      case "uploaded":
      case "download":
      case "downloaded": {
        const [kind, piece] = [wire.SocketEvent_Kind[verb.toUpperCase() as "UPLOAD"], Number(words[3] ?? 0)];
        const data = verb === "upload" ? pieceOf(LARGE, piece) : undefined;
        return this.#event(a.replace("post", ""), { kind, number: BigInt(b), piece, size: LARGE.length, data });
      }
      case "close":
        return this.#event(a, { kind: wire.SocketEvent_Kind.CLOSE, code: 1000 });

      default:
        return this.#handle(words);
    }
  }

  /** Takes a step of the program's. */
  #handle(words: string[]): unknown {
    const [verb, a = "", b = ""] = words;
    const turn = this.#turn;
    switch (verb) {
      case "put":
        return turn.write(`u${a}` as Bytes, fromArray(text(b)));
      case "fill":
        for (const key of words.slice(1)) turn.write(`u${key}` as Bytes, fromArray(LARGE));
        return;
      case "delete":
        return turn.write(`u${a}` as Bytes, null);
      case "alarm":
        return setAlarm(turn, a, this.#time + Number(b), NO_REPLY);
      case "send":
        return sockets.send(turn, PARTY + a, text(b), true);
      case "broadcast":
        return sockets.broadcast(turn, [], text(a), true);
      case "disconnect":
        return sockets.close(turn, PARTY + a, 1000, "");
      case "ephemeral":
        return sockets.broadcastEphemeral(turn, [], text(a), true);
      case "instance":
        this.#instance = turn.instance;
        return turn.actor.locals?.use();
      case "queue":
        return this.#instance?.send({ make: (turn) => sockets.broadcast(turn, [], text(a), true) });
      case "queue-ephemeral":
        return this.#instance?.send({
          make: (turn) => sockets.broadcastEphemeral(turn, [], text(a), true),
          ephemeral: true,
        });
      case "queue-transaction":
        return this.#instance?.submit({
          task: { job: { type: "transaction", name: "", handler() {} } },
          done: (outcome) => this.#say(`done ${a} ${outcome instanceof Failure ? outcome.code : ""}`),
        });
      case "late":
        return sockets.loseSend(turn, PARTY + a);
      case "return":
        return this.#finish(text(a));
      case "fail":
        return this.#finish(new Failure("actor_error", a || "no"));
      default: {
        const stage: Parameters<TaskPlayer["play"]>[0] = {
          kind: this.#kind,
          disk: this.#disk,
          turn,
          save: this.#save,
          time: this.#time,
          hear: (m) => this.#hear(m),
          request: (r) => this.#request(r),
          say: (line) => this.#say(line),
        };
        return this.#pages.play(stage, words) || this.#tasks.play(stage, words);
      }
    }
  }

  get #named() {
    return { term: 1n, key: "default/doc/readme", id: "id", generation: this.#generation };
  }

  #hear(message: Message): void {
    const lazy = message.$typeName === "berth.v1.State" && this.#kind.lazy;
    const sizes = lazy
      ? [...this.#disk].map(([key, value]) => (key[0] === "u" ? growthOf(key, undefined, fromArray(value)) : 0))
      : [];
    const size = this.#declared ?? BigInt(sizes.reduce((a, b) => a + b, 0));
    this.#shard.receive(1, lazy ? { ...leaveOutKeys(message, size), keys: wire.State_Keys.NONE } : message);
  }

  #lease(failover = {}): void {
    const [askedAt, duration] = [toNanoseconds(this.#time), toNanoseconds(3000)];
    this.#hear(
      create(wire.LeaseSchema, { term: 1n, session: 1n, askedAt, duration, takesEphemeral: true, ...failover }),
    );
  }

  #request(
    request: Partial<
      Pick<wire.Request, "method" | "idempotencyKey" | "repeat" | "body" | "keepReceipt" | "briefReply">
    >,
  ): void {
    this.#hear(create(wire.RequestSchema, { ...this.#named, op: wire.Op.CALL, seq: ++this.#seq, ...request }));
  }

  #event(connection: string, init: MessageInitShape<typeof wire.SocketEventSchema>): void {
    const event = { ...create(wire.SocketEventSchema, init), connection: PARTY + connection };
    this.#request({ method: sockets.SOCKET_METHOD, body: toBinary(wire.SocketEventSchema, event) });
  }

  #commit(): void {
    const { entries, outbox } = this.#save;
    this.#declared = this.#save.stateBytes;
    for (const { key, value, deleted } of entries) {
      if (deleted) this.#disk.delete(fromArray(key));
      else this.#disk.set(fromArray(key), value);
    }
    if (outbox) this.#disk.set("o" as Bytes, toBinary(wire.OutboxSchema, { ...outbox, posts: [] }));
  }

  #say(line: string): void {
    this.said.push(line.replaceAll(PARTY, "").replace(/ +/g, " ").trim());
  }
}

function showJob(job: Job): string {
  if (job.type === "socket")
    return `${wire.SocketEvent_Kind[job.event.kind]} ${job.event.connection} ${showBytes(job.event.data)} ${job.event.code || ""}`;
  if (job.type === "transaction") return job.type;
  return "name" in job ? job.name : `$${job.type}`;
}

const showBytes = (data: Uint8Array): string =>
  data.length > 40 || /[^ -~]/.test(fromArray(data)) ? `(${data.length} bytes)` : fromArray(data);

function showEntry({ key, value, deleted }: wire.Entry): string {
  const prefix = fromArray(key).slice(0, 1);
  const text = "ucl".includes(prefix) ? `${prefix}/${fromArray(key).slice(1)}` : prefix;
  if (deleted) return `-${text}`;
  const error = prefix === "l" && fromBinary(wire.AlarmSchema, value).error;
  if (error) return `${text}(${error})`;
  return prefix === "u" ? `${text}=${showBytes(value)}` : text;
}

function showPosts(posts: wire.Post[]): string {
  const what = ({ size, code, data }: wire.Post) => (size ? `size ${size}` : code ? `close ${code}` : showBytes(data));
  return posts.map((post) => `[${post.number} to ${post.to || "all"}: ${what(post)}]`).join(" ");
}

const firstWord = (line: string) => Buffer.from(line.split(" ")[0] ?? "");

/** Returns a transcript with what the host did in place of the indented lines. */
async function replay(transcript: string): Promise<string> {
  const player = new Player();
  const got: string[] = [];
  for (const line of transcript.split("\n").filter((line) => !line.startsWith(" "))) {
    got.push(line);
    if (/^($|#|=)/.test(line)) continue;
    for (const step of line.split(";")) {
      player.step(step.trim().split(/ +/));
      await setImmediate();
    }
    const said = player.said.splice(0).sort((a, b) => Buffer.compare(firstWord(a), firstWord(b)));
    got.push(...said.map((line) => `  ${line}`));
  }
  return got.join("\n");
}

const files = readdirSync(FOLDER).filter((file) => file.endsWith(".txt"));
ok(files.length > 0);
for (const file of files) {
  for (const transcript of readFileSync(new URL(file, FOLDER), "utf8").split(/^(?==)/m)) {
    test(`${file} ${transcript.split("\n")[0]}`, async () => equal(await replay(transcript), transcript));
  }
}
