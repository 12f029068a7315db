import { create } from "@bufbuild/protobuf";
import { MAX_FRAME_AGE, type Message, toMilliseconds } from "../wire/frame.js";
import {
  type Lease,
  Op,
  type Order,
  Order_Kind,
  type Page,
  type ReadPage,
  type Request,
  StoppedSchema,
  type Witness,
  WitnessSchema,
} from "../wire/messages.js";
import { Actor, type Generation } from "./actor.js";
import { BulkLine } from "./bulk.js";
import { type Attempt, answer, Usage } from "./call.js";
import { Chain } from "./chain.js";
import { Drain } from "./drain.js";
import { FailoverLease } from "./failover.js";
import { Failure, type Host, STALE_ROUTE } from "./host.js";
import { LeaseAge } from "./lease-age.js";
import { LossReports } from "./loss-reports.js";
import { Outgoing } from "./outgoing.js";
import { ShardPages } from "./pages.js";
import type { Progress } from "./question.js";
import { Quotas } from "./quota.js";
import { Runaways } from "./runaways.js";
import type { Stream } from "./stream.js";
import { ShardTasks } from "./tasks.js";
import { Timers } from "./timers.js";

const MAX_OLDER_BEATS = 16;

/** A generation that is over is remembered for longer than a late State for it can be on its way. */
const REMEMBER = MAX_FRAME_AGE * 1.05;
/** A leader is silent after so many ticks with no lease. A handler that blocks the host lets the lease lapse too, but is not to be excused by that. */
const SILENT_TICKS = 3;

/** One host's share of one shard: a lease, and the actors that run under it. */
export class Shard {
  term = 0n;
  /** Every node passes on a request's `onlyReads`. */
  passesOnlyReads = false;
  /** The node that spoke in that term, or 0. */
  leader = 0;
  /** How often the host has connected to a leader anew. */
  reconnections = 0;
  session = 0n;

  /** The actors that have something under way. A tick visits no others. */
  readonly busy = new Chain<Actor>();
  /** The open streams, by "node/seq". */
  readonly streams = new Map<string, Stream>();
  readonly admitted = new Usage(32 << 10, 128 << 20);
  readonly bulk = new BulkLine();
  progress: Progress = { sentAt: 0, until: Number.NEGATIVE_INFINITY, newestAt: 0 };
  readonly quotas = new Quotas();
  readonly outgoing = new Outgoing(this);
  readonly runaways = new Runaways(this);
  readonly lossReports = new LossReports(this);
  readonly tasks = new ShardTasks(this);
  readonly pages: ShardPages;
  readonly timers: Timers;
  readonly failover: FailoverLease;
  readonly leaseAge = new LeaseAge();
  /** What its actors' sockets share: the last term whose leader takes ephemeral messages, and the memory of large ones. */
  readonly sockets = { ephemeralTerm: 0n, largeBytes: 0 };

  readonly #index: number;
  readonly #actors = new Map<string, Actor>(); // by ID
  #awake = 0;
  #leasedUntil = 0;
  #lapsedTicks = 0; // since the last grant
  #unlinked = 0; // the last leader whose connection ended, until it has another
  #witnessed = { beat: 0n, seal: 0n }; // the highest that it has been sent
  // And the highest when each of its last sessions began. Any may show a loss that the shard has yet to ask about.
  #earlier = [this.#witnessed];
  /** While this is not 0, it is added to the fence of every call: the shard may have lost receipts with no witness. */
  rejoinFence = 0n;
  /** As in the last lease. */
  spread: Lease["spread"];
  #stage: "serving" | "draining" | "closed" = "serving";
  #drain: Drain | undefined;

  constructor(
    readonly host: Host,
    index: number,
  ) {
    this.#index = index;
    this.pages = new ShardPages(host);
    this.failover = new FailoverLease(host);
    this.timers = new Timers(host.now());
  }

  get leased(): boolean {
    return this.host.now() < this.#leasedUntil;
  }

  /** Whether the host knows that it is not getting through to the leader. */
  get outOfTouch(): boolean {
    return this.#unlinked === this.leader || this.#lapsedTicks >= SILENT_TICKS;
  }

  get leaseLeft(): number {
    return this.#leasedUntil - this.host.now();
  }

  /**
   * Whether it needs no lease, and only a rare tick. It has had a lease, so its home knows this host's methods.
   * It has no actor, not even one that is over: those are forgotten only under a lease.
   */
  get idle(): boolean {
    return this.#actors.size === 0 && this.#leasedUntil !== 0 && this.lossReports.empty && this.runaways.empty;
  }

  /** How many actors the home may take to be here. */
  get awake(): number {
    return this.#awake;
  }

  /** Whether a drain is complete. A host that ended with a lost send unreported would leave its socket open. */
  get drained(): boolean {
    return this.#awake === 0 && this.lossReports.empty;
  }

  /** With those that are over, and still remembered. */
  get actors(): Iterable<Actor> {
    return this.#actors.values();
  }

  get closed(): boolean {
    return this.#stage === "closed";
  }

  /** Returns the generation of an actor that can save here, if there is one. */
  running(id: string): Actor | undefined {
    const actor = this.#actors.get(id);
    return actor?.phase === "serving" || actor?.phase === "stopping" ? actor : undefined;
  }

  send(node: number, message: Message): void {
    this.host.send(node, this.#index, message);
  }

  readNow(message: ReadPage, insists: boolean): Page | undefined {
    return this.host.readNow?.(this.leader, this.#index, message, insists);
  }

  receive(from: number, message: Message): void {
    const term = this.term;
    if ("term" in message) {
      if (this.#stage === "closed" || message.term < term) return;
      this.term = message.term;
      this.leader = from;
    }
    this.#dispatch(from, message);
    if (this.term > term) {
      this.host.heartbeat();
      this.#advanceAll();
    }
    this.host.trials?.advance();
  }

  disconnected(node: number): void {
    if (node !== this.leader) return;
    this.#unlinked = node;
    this.#advanceAll();
  }

  /** A leader that has been connected anew may have missed any question, so the next tick repeats them. */
  reconnected(node: number): void {
    if (node === this.#unlinked) this.#unlinked = 0;
    if (node === this.leader) this.reconnections++;
  }

  /** Enforces deadlines, repeats unanswered questions and puts idle actors to sleep. */
  tick(): void {
    if (!this.leased && !this.idle) this.#lapsedTicks++;
    this.tasks.tick();
    for (const actor of this.busy.list()) actor.expire();
    this.runaways.dropState();
    this.pages.budget.trim(this.host.now());
    this.host.answers.expire(this.host.now());
    this.#drain?.stopDue();
    // Without a lease, an outage would leave every actor asking to sleep, over and over.
    if (this.leased || this.idle) this.timers.run(this.host.now());
    this.host.trials?.advance();
  }

  /**
   * Stops every actor within the first half of a grace, which leaves the rest for their handlers and hooks.
   * Each serves until its turn, but one that is placed here later is stopped at once.
   */
  drain(grace: number): void {
    this.#stage = "draining";
    this.#drain = new Drain(this.host, [...this.#actors.values()], grace);
    this.#drain.stopDue();
  }

  /** Gives up the lease for good and fails what is unanswered. After it the host may say that it is gone. */
  close(): void {
    this.#stage = "closed";
    this.#leasedUntil = 0;
    for (const actor of this.#actors.values()) this.#evict(actor);
  }

  #dispatch(from: number, m: Message): void {
    switch (m.$typeName) {
      case "berth.v1.Request":
        this.#onRequest({ node: from, seq: m.seq, stream: m.stream, arrived: this.host.now() }, m);
        break;
      case "berth.v1.Lease":
        for (const quota of m.quotas) this.quotas.learn(quota, this.host.now());
        this.#onLease(m);
        break;
      case "berth.v1.Order":
        this.#onOrder(m);
        break;
      case "berth.v1.State":
        if (m.session === this.session) this.#witness(m); // or its beat would pass for one of the session before
        this.quotas.learn(m.quota, this.host.now());
        this.#meet(m)?.onState(m);
        break;
      case "berth.v1.Saved":
        this.#witness(m);
        if (m.quota) this.quotas.learn(m.quota, this.host.now());
        this.#find(m)?.onSaved(m);
        break;
      case "berth.v1.CopyConfirmed":
        this.#find(m)?.onCopyConfirmed(m);
        break;
      case "berth.v1.Page":
        this.#find(m)?.pages?.onPage(m);
        break;
      case "berth.v1.Recalled":
        this.#find(m)?.onRecalled(m);
        break;
      case "berth.v1.Ring":
        this.#meet(m)?.onRing(m);
        break;
      case "berth.v1.Flow":
        this.streams.get(`${from}/${m.seq}`)?.onFlow(m);
        break;
      case "berth.v1.Reply":
        this.outgoing.onReply(m);
        this.lossReports.onReply(m);
        break;
      case "berth.v1.Trial":
        this.host.trials?.onEcho(m);
        break;
      case "berth.v1.Witness":
        this.#onWitness(from, m);
        break;
    }
  }

  /** Tells a shard the highest beats, or takes one from a leader that waits to show a write. */
  #onWitness(from: number, m: Witness): void {
    // Its beat would replace that of the session before, which may show a loss.
    if (m.beat !== 0n && m.session !== this.session) return;
    this.#witness(m);
    const { beat: earlierBeat, seal: earlierSeal } = this.#earlier.at(-1) ?? this.#witnessed;
    const older = this.#earlier.slice(0, -1).filter(({ beat }) => beat !== 0n);
    const answer = m.beat === 0n ? { ...this.#witnessed, earlierBeat, earlierSeal, older } : { kept: m.beat };
    this.send(from, create(WitnessSchema, answer));
  }

  /** Keeps the highest beat, by which the shard can find out that its disks have gone back in time. */
  #witness({ beat, seal }: { beat: bigint; seal: bigint }): void {
    if (beat > this.#witnessed.beat) this.#witnessed = { beat, seal };
  }

  #onRequest(attempt: Attempt, m: Request): void {
    // Its route is most likely out of date, and only under a lease can the host ask the home about that.
    if (this.idle && !this.leased) this.host.heartbeat();
    const actor = m.op === Op.CALL ? this.#meet(m) : undefined;
    const refusal = m.op === Op.CALL ? STALE_ROUTE : new Failure("bad_request", "a host takes only calls");
    if (actor) actor.onRequest(attempt, m);
    else this.send(attempt.node, answer(this.host, m, attempt, refusal));
  }

  #onLease(m: Lease): void {
    if (m.takesEphemeral) this.sockets.ephemeralTerm = m.term;
    if (m.session < this.session) return;
    if (m.session > this.session) {
      // The host was declared dead. An actor that is loading may belong to either session,
      // and can stay: only State of the new one will let it run.
      if (this.#earlier.at(-1)?.beat !== this.#witnessed.beat)
        this.#earlier = [...this.#earlier.slice(-MAX_OLDER_BEATS), this.#witnessed];
      this.session = m.session;
      this.#leasedUntil = 0;
      for (const actor of this.#actors.values()) {
        if (actor.phase === "serving" || actor.phase === "stopping") this.#evict(actor);
      }
    }
    if (m.duration <= 0n) return;
    const lapsed = !this.leased;
    this.#lapsedTicks = 0;
    this.rejoinFence = m.rejoinFence;
    this.spread = m.spread;
    this.host.load?.onLease(m);
    this.tasks.allowed ||= m.clusterVersion >= 2;
    this.passesOnlyReads ||= m.clusterVersion >= 3;
    this.#leasedUntil = Math.max(this.#leasedUntil, toMilliseconds(m.askedAt + m.duration));
    const renewed = this.leaseAge.note(m);
    if (this.failover.extend(m) || lapsed || renewed) this.#advanceAll();
  }

  #onOrder(m: Order): void {
    // An unknown generation is met too, since its State may be on the way.
    if (m.kind === Order_Kind.EVICT) {
      const actor = this.#meet(m);
      if (actor) this.#evict(actor);
    } else if (m.kind === Order_Kind.STOP) {
      const actor = this.#meet(m);
      const { key, id, generation } = m;
      if (actor && actor.phase !== "over") actor.stop(m.destroying);
      else this.send(this.leader, create(StoppedSchema, { session: this.session, key, id, generation }));
    }
  }

  /** Returns the actor of a generation that the home has spoken of, unless it cannot run here. */
  #meet(named: Generation): Actor | undefined {
    const old = this.#actors.get(named.id);
    if (this.#stage === "closed" || (old && (old.key !== named.key || old.generation > named.generation))) return;
    if (old?.generation === named.generation) return old;
    // Only the home makes generations, and it speaks of one only after the last is durably over.
    if (old) this.#evict(old);

    const welcome = this.#stage === "serving" && !this.host.outOfMemory;
    const kind = welcome ? this.host.kinds.get(named.key.split("/", 2).join("/")) : undefined;
    const actor = new Actor(this, named, kind);
    this.#actors.set(actor.id, actor);
    this.#awake++;
    return actor;
  }

  #find({ id, generation }: Omit<Generation, "key">): Actor | undefined {
    const actor = this.#actors.get(id);
    return actor?.generation === generation ? actor : undefined;
  }

  #evict(actor: Actor): void {
    if (actor.phase === "over") return;
    actor.evict();
    this.#awake--;
    this.timers.set(this.host.now() + REMEMBER, () => {
      if (this.#actors.get(actor.id) === actor) this.#actors.delete(actor.id);
    });
  }

  #advanceAll(): void {
    for (const actor of this.busy.list()) actor.advance();
  }
}
