// A task is a function that runs outside its actor's turn, and is run again from its start until it ends. Its steps' results are
// saved, so a later run skips those that have finished. A task that needs a host is saved as always due, and the home rings
// for it as for an alarm unless a live generation has said that it need not. That Ring resumes it.
//
// Only a task's transactions take a turn. All else goes straight into the backlog, so a slow handler holds up no output.
//
// This file loads and saves an actor's tasks. task.ts starts and ends one, task-step.ts runs its steps, and task-turn.ts has what
// handlers do with them. See journal/tasks.md.

import * as wire from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { listAlarms, wakeSchedules } from "./alarms.js";
import { type Bytes, fromArray } from "./bytes.js";
import { entry } from "./entry.js";
import { Failure, TICK_EVERY } from "./host.js";
import { Queue } from "./queue.js";
import type { Shard } from "./shard.js";
import { ActorTask, earliest, ID_LENGTH, NEVER, TASK, TASK_VALUE } from "./task.js";
import type { TaskCalls } from "./task-calls.js";
import { IDLE_AFTER } from "./task-step.js";
import { UnreadValues } from "./task-values.js";

/** The due time that is saved while a task needs a host. It is long past, by any clock. */
const DUE_AT_WORK = 1n;
/** Bounds the entries that one Save deletes for tasks that have ended. */
const SWEEP_PER_SAVE = 1000;
const MAX_ENDED_TASKS = 1024;
/** How long after the end of its lease a host takes its tasks to run elsewhere. Nobody may be able to tell it so. */
const LEASE_GONE = 3150;
/** The status names an actor whose task has kept failing for longer than any back-off. */
const FAILING_FOR = 660_000;
const MAX_FAILING = 5;
/** With more steps than this in calls, only a tick looks at them all. */
const FEW_CALLERS = 16;

const WENT_BACK = new Failure("state_lost", "the actor went back to an older state while the task was unfinished");

/** What a shard keeps for all its actors' tasks. */
export class ShardTasks {
  /** Every node knows tasks. */
  allowed = false;
  /** Those that have a run. */
  readonly running = new Set<ActorTask>();
  readonly #failing = new Map<string, number>();

  constructor(private readonly shard: Shard) {}

  /** The latest few actors with a task or an alarm that has kept failing. */
  get failing(): string[] {
    return [...this.#failing].filter(([, until]) => this.shard.host.now() < until).map(([key]) => key);
  }

  noteFailing(key: string, failing: boolean): void {
    this.#failing.delete(key);
    if (failing) this.#failing.set(key, this.shard.host.now() + FAILING_FOR);
    if (this.#failing.size > MAX_FAILING) this.#failing.delete(this.#failing.keys().next().value as string);
  }

  /** Stops the tasks of a host that is cut off, which would otherwise go on working, and paying, for nothing. */
  tick(): void {
    if (this.running.size === 0) return;
    const { leaseLeft, failover } = this.shard;
    const cutOff = leaseLeft <= -LEASE_GONE;
    if (!failover.takeLapse() && !cutOff) return;
    for (const task of this.running) {
      if (!cutOff && failover.covers(task.all.actor.failoverLease)) continue; // or else it may be about to resume elsewhere
      task.interrupt();
      this.shard.busy.add(task.all.actor);
    }
  }
}

export function tasksOf(actor: Actor): Tasks {
  actor.storage.tasks ??= new Tasks(actor);
  return actor.storage.tasks;
}

/** Takes the entries of a page that are tasks'. Records sort before values. */
export function loadTasks(actor: Actor, page: wire.State): void {
  for (const entry of page.entries) {
    const key = fromArray(entry.key);
    const id = key.slice(1, 1 + ID_LENGTH);
    if (id.length < ID_LENGTH) continue;
    if (key[0] === TASK) tasksOf(actor).add(ActorTask.load(tasksOf(actor), id, entry.value));
    if (key[0] === TASK_VALUE)
      tasksOf(actor)
        .byId.get(id)
        ?.loadValue(key.slice(1 + ID_LENGTH) as Bytes, entry.value);
  }
  if (page.next.length === 0) actor.storage.tasks?.loaded(page);
}

/** All that one generation knows of its actor's tasks. */
export class Tasks {
  readonly byId = new Map<string, ActorTask>();
  /** In the order of their starts. */
  open: ActorTask[] = [];
  /** Those whose records go in the next Save. */
  readonly changed = new Set<ActorTask>();
  /** Those that have calls to other actors under way. */
  readonly callers = new Set<TaskCalls>();
  /** When this generation first had any. */
  readonly since: number;
  /** The Save that holds all that a handler has written. */
  turnsIn: number;
  /** The latest time that both the home's clock and the host's have reached. */
  rungAt = 0n;
  /** The generation is ending. */
  halted = false;
  /** A task needs a host, and this generation takes it up only at the next Ring. */
  awaitsRing = false;

  /** In the order of their expiry. */
  readonly #closed: ActorTask[] = [];
  #forSave = new Queue<{ save: number; next: () => void }>();
  #forRoom = new Queue<() => void>();
  #forTurn = new Queue<() => void>();
  #swept = 0;
  #pumpedAt = 0;
  /** When to see whether the runs that only wait still do. */
  #idleAt = 0n;
  #alarmDue = NEVER;
  #savedDue = 0n;

  constructor(readonly actor: Actor) {
    this.since = actor.shard.host.now();
    this.turnsIn = actor.storage.latest;
    if (actor.phase !== "loading") this.#noteAlarms();
  }

  get serving(): boolean {
    const { phase, storage } = this.actor;
    return phase === "serving" && !this.halted && !storage.lost && !storage.garbled;
  }

  /** Whether they need no ticks. */
  get quiet(): boolean {
    return !this.#forSave.first && !this.#forRoom.first && !this.#forTurn.first && this.callers.size === 0;
  }

  /** Whether the actor's sleep would interrupt a task that is at work. */
  get keepAwake(): boolean {
    return this.serving && this.#needHost;
  }

  get #needHost(): boolean {
    return this.open.some((task) => task.needsHost);
  }

  get #anyEnded(): boolean {
    return this.byId.size > this.open.length || this.open.some((task) => task.ended);
  }

  add(task: ActorTask): void {
    this.byId.set(task.id, task);
    (task.record.closed ? this.#closed : this.open).push(task);
  }

  /**
   * Older state may lack steps that have finished, or a cancel, so its tasks must not go on.
   * A replicated kind has let out nothing that its newest copy lacks.
   */
  loaded(lastPage: wire.State): void {
    this.open.sort((a, b) => Number(a.record.startedAt - b.record.startedAt));
    this.#closed.sort((a, b) => Number(a.record.due - b.record.due));
    this.#noteAlarms();
    this.awaitsRing = this.#needHost;
    if (lastPage.afterDismissal) for (const task of this.open) task.excuseDismissal();
    if (lastPage.keys === wire.State_Keys.NONE)
      for (const task of this.byId.values()) task.unread = new UnreadValues(task, TASK_VALUE + task.id);
    const { storage, kind } = this.actor;
    if (storage.stateAsOf === undefined || kind?.tasks.resumeAfterLoss || (kind?.replicated && lastPage.newestCopy))
      return;
    // This starts no Save, since an actor that has saved anything can no longer be restored.
    for (const task of this.open) if (!task.ended) task.markEnded(wire.TaskRecord_Status.FAILED, WENT_BACK);
  }

  /** Is called once the actor may go on from older state. It saves the ends that `loaded` has marked. */
  settleLoss(): void {
    for (const task of this.open) if (task.ended) task.windUp();
  }

  /** The time on the host's wall clock once so many milliseconds have passed. */
  after(milliseconds: number): bigint {
    return earliest(BigInt(Math.max(Math.ceil(this.actor.shard.host.wall() + milliseconds), 1)), NEVER);
  }

  /** Calls `next` once every write so far is saved, under a lease. It is to tasks what `release` is to calls. */
  onceSaved(next: () => void): void {
    this.#forSave.push({ save: this.actor.storage.latest, next });
  }

  /** Calls `write`, in order, once the backlog has room. That bounds a Save, however many steps finish at once. */
  whenRoom(write: () => void): void {
    this.#forRoom.push(write);
  }

  /**
   * Also waits for a running handler that has looked at the tasks.
   * Otherwise that handler could be told that it has cancelled a task, which then completes.
   */
  betweenTurns(write: () => void): void {
    this.#forTurn.push(write);
  }

  /** Makes a write that waits to come between turns, and reports whether there was one. Steady calls would leave it no other time. */
  beforeTurn(): boolean {
    const write = this.#forTurn.shift();
    write?.();
    return write !== undefined;
  }

  /** Does all that the tasks can do now, and reports whether that was anything. */
  advance(lookedAt: boolean): boolean {
    const swept = this.#swept;
    let progressed = false;
    this.#pumpCalls();
    for (let next = this.#next(lookedAt); next; next = this.#next(lookedAt)) {
      next();
      progressed = true;
    }
    if (this.#anyEnded && this.actor.storage.hasRoomForTasks && this.serving) progressed = this.#sweep() || progressed;
    return progressed || this.#swept > swept;
  }

  /**
   * Does whatever is due, and reports whether the Ring has no other purpose.
   * This takes no turn, or the home would take a host with a slow handler for dead.
   */
  ring({ now }: wire.Ring): boolean {
    const { shard, storage } = this.actor;
    if (!this.serving) return false;
    const before = storage.latest;
    if (this.actor.leased) {
      this.rungAt = earliest(now, BigInt(Math.floor(shard.host.wall())));
      for (const task of this.open) task.ring();
      this.awaitsRing = false;
    }
    const only = this.#alarmDue > now;
    // The home rings until a Save says when this generation is due.
    if (only && (this.#savedDue === 0n || (this.keepAwake && !this.awaitsRing)))
      this.whenRoom(() => storage.latest === before && storage.touch(0));
    if (only && this.actor.leased) wakeSchedules(this.actor);
    return only;
  }

  /** Hears that the generation has started to stop in good order. */
  stop(): void {
    this.halted = true;
    for (const task of this.open) {
      task.interrupt();
      task.excuseHook();
    }
    this.drop();
  }

  /** Ends all that is under way, and writes nothing. */
  drop(): void {
    this.halted = true;
    for (const task of this.open) task.abort();
    for (const calls of this.callers) calls.end();
    [this.#forSave, this.#forRoom, this.#forTurn] = [new Queue(), new Queue(), new Queue()];
  }

  /** Adds the changed records to a Save, and with them when the earliest task or alarm is due. */
  save(save: wire.Save, alarmsChanged: boolean): void {
    const { entries } = save;
    for (const task of this.changed) if (this.byId.get(task.id) === task) task.save(entries);
    this.changed.clear();
    if (this.keepAwake) this.actor.calls.lastUsed = this.actor.shard.host.now();
    this.#swept = 0;
    if (alarmsChanged) this.#noteAlarms();
    let due = this.#due();
    if (this.keepAwake && !this.awaitsRing) save.ringAt = due;
    if (this.#needHost) due = DUE_AT_WORK;
    if (due === this.#savedDue) return;
    this.#savedDue = due;
    const [key, value] = [Buffer.from("d"), Buffer.alloc(8)];
    value.writeBigUInt64BE(due);
    entries.push(entry(key, due === NEVER ? null : value));
  }

  /** There can be 16,384 callers, each with events of its own. To visit them all at each event would outlast the host's lease. */
  #pumpCalls(): void {
    const { host, outgoing } = this.actor.shard;
    if (this.callers.size > FEW_CALLERS && host.now() < this.#pumpedAt + TICK_EVERY / 2) return;
    host.stepWindow?.admit();
    for (const calls of this.callers) outgoing.pump(calls);
    if (this.callers.size > FEW_CALLERS) this.#pumpedAt = host.now();
  }

  #next(lookedAt: boolean): (() => void) | undefined {
    const { storage } = this.actor;
    const waiter = this.#forSave.first;
    if (waiter && waiter.save <= storage.saved && this.actor.leased) return this.#forSave.shift()?.next;
    if (!storage.hasRoomForTasks) return undefined;
    return this.#forRoom.shift() ?? (lookedAt ? undefined : this.#forTurn.shift());
  }

  /** The next Save then names the due time anew, which ends the home's Ring. */
  #noteAlarms(): void {
    const [first] = listAlarms(this.actor.storage.entries);
    this.#alarmDue = first ? first.saved.due || 1n : NEVER;
    this.#savedDue = 0n;
  }

  /** When this generation next has something to do at a Ring. */
  #due(): bigint {
    let due = earliest(this.#alarmDue, this.#closed[0]?.record.due ?? NEVER);
    for (const task of this.open) {
      if (task.needsHost) due = earliest(earliest(due, task.probationEnd), task.run?.due ?? NEVER);
      if (task.record.due === 0n && task.run?.onlyWaits) {
        if (this.#idleAt <= this.after(0)) this.#idleAt = this.after(2 * IDLE_AFTER);
        due = earliest(due, this.#idleAt);
      }
      due = earliest(earliest(due, task.waiters.due), task.record.due || NEVER);
    }
    return due;
  }

  /**
   * Deletes some of what ended tasks no longer need, and reports whether it has closed any.
   * It deletes key by key, since each erased range slows the whole store.
   */
  #sweep(): boolean {
    let closed = false;
    for (const task of this.open) {
      if (!task.ended || !task.hasValues()) continue;
      while (this.#swept < SWEEP_PER_SAVE && task.deleteLeftover()) this.#swept++;
      while (this.#swept < SWEEP_PER_SAVE && task.outlastsOutput && task.deleteBatch()) this.#swept++;
      if (!task.close()) continue;
      this.#closed.push(task);
      closed = true;
    }
    if (closed) this.open = this.open.filter((task) => !task.record.closed);
    for (let task = this.#closed[0]; task && this.#swept < SWEEP_PER_SAVE; task = this.#closed[0]) {
      if (!task.record.expired && task.record.due > this.rungAt && this.#closed.length <= MAX_ENDED_TASKS) break;
      if (task.record.batches === 0n && !task.hasValues()) break; // for the size of its result
      this.#swept++;
      if (task.deleteBatch()) continue;
      task.erase();
      this.byId.delete(task.id);
      this.#closed.shift();
    }
    return closed;
  }
}
