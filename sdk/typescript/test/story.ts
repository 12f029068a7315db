// Plays the home and the clock to one shard of a real host.

import { setImmediate } from "node:timers/promises";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { type Host, TICK_EVERY } from "../src/core/host.js";
import { Pacer } from "../src/core/pacer.js";
import { Pauses } from "../src/core/pauses.js";
import { RecentAnswers } from "../src/core/recent.js";
import { Shard } from "../src/core/shard.js";
import { Trials } from "../src/core/trials.js";
import type { ActorDefinition } from "../src/definition.js";
import { compile } from "../src/host/kind.js";
import type { Log } from "../src/host/options.js";
import { type Message, toNanoseconds } from "../src/wire/frame.js";
import * as wire from "../src/wire/messages.js";

export const LEASE = 3000;
const quiet = { info() {}, warn() {}, error() {} };

export class Story {
  time = 1000;
  /** The part of that in which the process has computed. */
  cpuTime = 0;
  /** The part in which none of its threads has run. */
  pausedTime = 0;
  term = 1n;
  session = 1n;
  generation = 1n;
  shortOfMemory = false;
  readonly shard: Shard;
  /** Every Save that the host has sent. */
  readonly saves: wire.Save[] = [];
  /** Every Reply, Request and Witness that it has sent. */
  readonly replies: wire.Reply[] = [];
  readonly requests: wire.Request[] = [];
  readonly witnesses: wire.Witness[] = [];
  /** The last that it has sent. */
  trial: wire.Trial | undefined;
  /** Its last word of work outside a trial. */
  untried: wire.Trial | undefined;
  readonly #pauses = new Pauses(
    () => this.time,
    () => this.cpuTime,
    () => this.pausedTime,
  );
  #sent: Message[] = [];
  #seq = 0n;
  readonly #key: string;

  constructor(definition: ActorDefinition, log: Log = quiet, key = "k") {
    const now = () => this.time;
    const host: Host = {
      name: "host",
      datacenter: "dc",
      kinds: compile([definition], log),
      pacer: new Pacer(now),
      pauses: this.#pauses,
      trials: new Trials(now),
      answers: new RecentAnswers(),
      receipts: { left: 1000 },
      now,
      wall: now,
      heartbeat() {},
      send: (_node, _shard, message) => {
        this.#sent.push(message);
        if (message.$typeName === "berth.v1.Save") this.saves.push(message);
        if (message.$typeName === "berth.v1.Trial") this[message.number ? "trial" : "untried"] = message;
        if (message.$typeName === "berth.v1.Reply") this.replies.push(message);
        if (message.$typeName === "berth.v1.Witness") this.witnesses.push(message);
        if (message.$typeName === "berth.v1.Request") this.requests.push({ ...message });
      },
    };
    Object.defineProperty(host, "shortOfMemory", { get: () => this.shortOfMemory });
    this.shard = new Shard(host, 0);
    this.#key = `default/${definition.name}/${key}`;
  }

  /** Starts with the actor loaded under a lease. */
  static async awake(definition: ActorDefinition): Promise<Story> {
    const story = new Story(definition);
    await story.lease();
    await story.state();
    return story;
  }

  get #named() {
    return { term: this.term, key: this.#key, id: "id", generation: this.generation };
  }

  // Each of these returns what the host then says.

  lease(askedAt = this.time) {
    const { term, session } = this;
    return this.hear(
      create(wire.LeaseSchema, { term, session, askedAt: toNanoseconds(askedAt), duration: toNanoseconds(LEASE) }),
    );
  }

  state(
    entries: wire.Entry[] = [],
    crashes = 0,
    loss: Partial<Pick<wire.State, "lost" | "accepted" | "lastSave" | "spread">> = {},
  ) {
    return this.hear(create(wire.StateSchema, { ...this.#named, session: this.session, entries, crashes, ...loss }));
  }

  call(method: string, more: Exclude<MessageInitShape<typeof wire.RequestSchema>, wire.Request> = {}) {
    const request = {
      ...this.#named,
      op: wire.Op.CALL,
      seq: ++this.#seq,
      idempotencyKey: `key-${this.#seq}`,
      method,
      ...more,
    };
    return this.hear(create(wire.RequestSchema, request));
  }

  /** Sends an event of the one connection that a story has. */
  socket(event: MessageInitShape<typeof wire.SocketEventSchema>) {
    const body = toBinary(wire.SocketEventSchema, {
      ...create(wire.SocketEventSchema, event),
      connection: "0123456789abcdefghjk-1",
    });
    const request = { ...this.#named, op: wire.Op.CALL, seq: ++this.#seq, method: "$socket", body };
    return this.hear(create(wire.RequestSchema, request));
  }

  ring() {
    return this.hear(create(wire.RingSchema, { ...this.#named, now: BigInt(this.time) }));
  }

  saved(seq: number) {
    return this.hear(create(wire.SavedSchema, { ...this.#named, seq: BigInt(seq) }));
  }

  order(kind: wire.Order_Kind) {
    return this.hear(create(wire.OrderSchema, { ...this.#named, kind }));
  }

  recalled(entry: wire.Entry | undefined) {
    return this.hear(create(wire.RecalledSchema, { ...this.#named, entry }));
  }

  flow(flow: MessageInitShape<typeof wire.FlowSchema>) {
    return this.hear(create(wire.FlowSchema, flow));
  }

  wait(milliseconds: number) {
    // In steps, since the host takes a jump of its clock for a pause.
    const end = this.time + milliseconds;
    this.#pauses.tick();
    while (this.time < end) {
      this.time = Math.min(this.time + TICK_EVERY, end);
      this.#pauses.tick();
    }
    this.shard.tick();
    return this.said();
  }

  hear(message: Message) {
    this.shard.receive(1, message);
    return this.said();
  }

  async said(): Promise<string[]> {
    await setImmediate();
    await setImmediate();
    return this.#sent.splice(0).map(describe);
  }
}

function describe(m: Message): string {
  const outcome = ({ error, body }: wire.Reply | wire.Part) =>
    error ? error.code + (error.maybe ? ", maybe" : "") : Buffer.from(body).toString().slice(0, 8);
  switch (m.$typeName) {
    case "berth.v1.Reply":
      return `reply ${m.seq}: ${m.opened ? "opened" : outcome(m)}`;
    case "berth.v1.Part":
      return `${wire.Part_Kind[m.kind].toLowerCase()}: ${outcome(m)}`;
    case "berth.v1.Save":
      return `save ${m.seq}`;
    default:
      return m.$typeName.replace("berth.v1.", "").toLowerCase();
  }
}
