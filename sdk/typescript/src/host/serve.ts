import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { CacheBudget } from "../core/cache.js";
import { Clog } from "../core/clog.js";
import { HEARTBEAT_EVERY, type Host, type Kind, TICK_EVERY } from "../core/host.js";
import { Load } from "../core/load.js";
import { asHost } from "../core/origin.js";
import { Pacer } from "../core/pacer.js";
import { Pauses } from "../core/pauses.js";
import { RecentAnswers } from "../core/recent.js";
import { sleepLeastRecentlyUsed } from "../core/relief.js";
import { Shard } from "../core/shard.js";
import { StepWindow } from "../core/step-window.js";
import { Trials } from "../core/trials.js";
import type { ActorDefinition } from "../definition.js";
import { type Message, toNanoseconds } from "../wire/frame.js";
import { type Heartbeat, HeartbeatSchema, type Page, type ReadPage, type Welcome } from "../wire/messages.js";
import { now } from "./clock.js";
import { runUntilEnded } from "./ending.js";
import { compile } from "./kind.js";
import { Links } from "./links.js";
import { loading } from "./loading.js";
import { Memory } from "./memory.js";
import { type ServeOptions, type Settings, settle } from "./options.js";
import { pausedTime } from "./paused-time.js";
import { BlockingReader, THREAD_BYTES } from "./reader.js";
import { containHandlerErrors } from "./uncaught.js";

/** A shard that is idle gets one tick in so many. */
const IDLE_TICKS = 50;
/** A lease with this much left can wait for a lazy answer. */
const AMPLE_LEASE = 500;
/** Bounds the actors that a heartbeat names as hung. */
const MAX_HUNG_KEYS = 5;
/** A receipt takes 80 bytes, so all may take about a sixth of the heap. */
const HEAP_PER_RECEIPT = 512;

/**
 * Hosts actors until it is told to end. Then it hands them over, a few at a time: each finishes its running handler,
 * runs its hook for sleep, and wakes elsewhere when it is next needed. Within its grace it resolves.
 * Nodes that cannot be reached are tried again for as long as it runs.
 * It also hands over, and then rejects, once hung handlers have left it no memory to serve with for a minute.
 */
export async function serve(actors: readonly ActorDefinition[], options: ServeOptions = {}): Promise<void> {
  const settings = settle(options);
  if (loading) await loading;
  const server = new Server(settings, compile(actors, settings.log));
  containHandlerErrors(settings.log);
  await runUntilEnded(options.signal, settings.log, server);
}

function cpuTime(): number {
  const { user, system } = process.cpuUsage();
  return (user + system) / 1000;
}

class Server implements Host {
  readonly name: string;
  datacenter = "";
  readonly pacer = new Pacer(now);
  readonly stepWindow = new StepWindow(() => this.now());
  readonly receipts: { left: number; readonly most: number };
  readonly cache: CacheBudget;
  readonly answers = new RecentAnswers();
  readonly trials = new Trials(now);
  readonly load = new Load();
  readonly pauses = new Pauses(now, cpuTime, pausedTime);
  readonly now = now;
  readonly wall = Date.now;
  #onClogged = (): void => {};
  readonly clogged = new Promise<void>((resolve) => {
    this.#onClogged = resolve;
  });

  readonly #settings: Settings;
  readonly #links: Links;
  readonly #memory: Memory;
  readonly #clog = new Clog();
  /** Only if a kind is lazy. */
  readonly #reader: BlockingReader | undefined;
  readonly #ticker = setInterval(() => this.#tick(), TICK_EVERY);
  /** Made at the first welcome, which says how many. */
  #shards: Shard[] = [];
  #stage: "serving" | "draining" | "gone" = "serving";
  #admitted = false;
  #ticks = 0;
  #lastBeat = 0;
  #beatDue = false;
  /** As the homes were last told. */
  #full = false;

  constructor(
    settings: Settings,
    readonly kinds: ReadonlyMap<string, Kind>,
  ) {
    const lazy = [...kinds.values()].some((kind) => kind.lazy);
    this.name = settings.name;
    this.#settings = settings;
    this.#memory = new Memory(settings.memory - (lazy ? THREAD_BYTES : 0));
    const most = Math.floor(this.#memory.limit / HEAP_PER_RECEIPT);
    this.receipts = { left: most, most };
    this.cache = new CacheBudget(settings.cache);
    const warn = (message: string) => settings.log.warn(`berth: ${message}`);
    if (lazy) this.#reader = new BlockingReader(warn);
    this.#links = new Links(settings.nodes, {
      tls: settings.tls,
      rootWithdrawn: settings.rootWithdrawn,
      tokens: settings.tokens,
      addr: randomBytes(8).readBigUInt64BE() | (1n << 63n),
      introduce: (welcome) => this.#introduce(welcome),
      received: (node, { shard, message }, inStepSince) => {
        if (message.$typeName === "berth.v1.Page") this.#reader?.heardFrom(node);
        if (message.$typeName === "berth.v1.Request" && this.#shards[shard]?.leaseAge.need(inStepSince))
          this.heartbeat();
        this.#shards[shard]?.receive(node, message);
      },
      admitted: (node, address, token) => this.#reader?.follow(node, { address, token, roots: settings.roots() }),
      disconnected: (node) => {
        this.#reader?.follow(node, undefined);
        for (const shard of this.#shards) shard.disconnected(node);
      },
      warn,
    });
  }

  get outOfMemory(): boolean {
    return this.#memory.exhausted;
  }

  get shortOfMemory(): boolean {
    return this.#memory.high;
  }

  send(node: number, shard: number, message: Message): void {
    this.#links.send(node, shard, message);
  }

  readNow(node: number, shard: number, message: ReadPage, insists: boolean): Page | undefined {
    return this.#reader?.read(node, shard, message, insists);
  }

  /** Many shards get a new leader at once, and one heartbeat does for all. */
  heartbeat(): void {
    if (this.#beatDue) return;
    this.#beatDue = true;
    asHost(() => queueMicrotask(() => this.#sendBeat(false)));
  }

  async leave(): Promise<void> {
    this.#stage = "draining";
    this.#sendBeat(false);
    const { grace, log } = this.#settings;
    for (const shard of this.#shards) shard.drain(grace);
    const drained = () => this.#shards.every((shard) => shard.drained);
    for (const limit = now() + grace; !drained() && now() < limit; ) await sleep(10);
    if (this.#awake > 0) log.warn(`berth: the grace of ${grace} ms ended before ${this.#awake} actors had stopped`);
    else if (!drained()) log.error("berth: the grace ended before every socket that lost a late send was closed");

    // The leases are given up before it says so, since the home then need not wait for them to lapse.
    for (const shard of this.#shards) shard.close();
    this.#stage = "gone";
    this.#sendBeat(false);
    clearInterval(this.#ticker);
    this.#memory.close();
    await Promise.all([this.#links.close(), this.#reader?.close()]);
  }

  get #awake(): number {
    return this.#shards.reduce((sum, shard) => sum + shard.awake, 0);
  }

  #relieveMemory(): void {
    this.#memory.check();
    if (this.#memory.tight !== this.#full) {
      this.#full = this.#memory.tight;
      this.#sendBeat(false);
    }
    if (this.#clog.check(this.#shards, now(), this.#full)) this.#onClogged();
    const excess = this.#memory.takeExcess();
    this.cache.regrow();
    // The cache gives way first. The actors that have been idle longest have nothing in it, so their sleep would free little.
    if (excess > 0 && !this.cache.shrink(excess * this.#memory.live))
      sleepLeastRecentlyUsed(this.#shards, excess, this.#memory.overflow);
  }

  #tick(): void {
    this.load.delay.tick(now());
    this.pauses.tick();
    this.#relieveMemory();
    if (now() - this.#lastBeat >= HEARTBEAT_EVERY - TICK_EVERY / 2) {
      this.#sendBeat(this.#shards.every((shard) => shard.idle || shard.leaseLeft >= AMPLE_LEASE));
    }
    const ticksIdle = ++this.#ticks % IDLE_TICKS === 0;
    for (const shard of this.#shards) if (ticksIdle || !shard.idle) shard.tick();
    // A shard that has given a lease knows this host's methods. Until all do, a call may be told that there are none.
    if (
      !this.#admitted &&
      !this.#reader?.starting &&
      this.#shards.length > 0 &&
      this.#shards.every((shard) => shard.idle || shard.leased)
    ) {
      this.#admitted = true;
      this.#settings.log.info(`berth: hosting ${[...this.kinds.keys()].join(", ")} in ${this.datacenter}`);
      this.#settings.ready();
    }
  }

  #beat(): Heartbeat {
    const hung = this.#shards.flatMap((shard) => [...shard.runaways.hung].reverse());
    const idleShards = new Uint8Array(Math.ceil(this.#shards.length / 8));
    this.#shards.forEach((shard, n) => {
      if (shard.idle) idleShards[n >> 3] = (idleShards[n >> 3] ?? 0) | (1 << (n & 7));
    });
    const askedAt = now();
    return create(HeartbeatSchema, {
      idleShards,
      concurrency: this.load.report(askedAt),
      hungActors: BigInt(hung.length),
      failingTaskKeys: this.#shards.flatMap((shard) => shard.tasks.failing).slice(0, MAX_HUNG_KEYS),
      hungKeys: hung.slice(0, MAX_HUNG_KEYS),
      askedAt: toNanoseconds(askedAt),
      load: BigInt(this.#awake),
      draining: this.#stage !== "serving",
      full: this.#full,
      gone: this.#stage === "gone",
    });
  }

  #sendBeat(patient: boolean): void {
    this.#beatDue = false;
    this.#lastBeat = now();
    this.#links.sendToAll({ ...this.#beat(), patient });
  }

  #introduce({ addr, datacenter, shards }: Welcome): Heartbeat {
    for (const shard of this.#shards) shard.reconnected(Number(addr));
    if (this.#shards.length === 0 && this.#stage === "serving") {
      this.datacenter = datacenter;
      this.#shards = Array.from({ length: shards }, (_, index) => new Shard(this, index));
    }
    const methods = [...this.kinds.values()].flatMap(
      ({ name, methods, lazy, hooks, replicated, failsOver, scheduled }) => {
        const marks = [...(hooks.has("$destroy") ? ["$destroy"] : []), ...(replicated ? ["$replicated"] : [])];
        if (failsOver) marks.push("$failover");
        if (lazy) marks.push("$lazy");
        if (scheduled) marks.push("$schedules");
        return [...methods, ...marks].map((method) => `${name}/${method}`);
      },
    );
    const { version, lease } = this.#settings;
    return {
      ...this.#beat(),
      name: this.name,
      methods,
      hostVersion: version,
      lease: toNanoseconds(lease),
      knowsTasks: true,
      keepsAlarmKeys: true,
    };
  }
}
