// One task: its record and values, its runs' starts and ends, and its output.

import { createHash } from "node:crypto";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Writer } from "../wire/fields.js";
import { codecs, newError, newOutput } from "../wire/generated/codec.js";
import * as wire from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { type Bytes, fromArray, toArray } from "./bytes.js";
import { entry } from "./entry.js";
import { Failure, MAX_BODY, MAX_TIMEOUT, NO_REPLY, type Outcome, tooLarge } from "./host.js";
import { ENTRY_CHARGE } from "./slots.js";
import { type Step, TaskRun } from "./task-step.js";
import { taskWritesOf } from "./task-turn.js";
import type { UnreadValues } from "./task-values.js";
import { Waiters } from "./task-waiters.js";
import type { Tasks } from "./tasks.js";

/** These start the keys of tasks' entries: see docs/host-protocol.md. */
export const [TASK, TASK_VALUE, OUTPUT] = ["t", "v", "x"];
/** These start the names of a task's values. */
export const [EVENT, INPUT, RESULT, STEP] = ["e", "i", "r", "s"] as [Bytes, Bytes, Bytes, Bytes];
export const ID_LENGTH = 20;
export const NEVER = 2n ** 63n - 1n;
/** A task or an alarm has kept failing after so many tries. */
export const KEPT_FAILING = 3;

const MAX_TASK_BYTES = 16 << 20;
const MAX_OUTPUT_EVENT = 256 << 10;
const MAX_OUTPUT = 64 << 20;
/** More than an event adds to its batch beside its step's name and its data. */
const EVENT_OVERHEAD = 16;
/** The least that a record counts for, so that an actor which may not grow can still count its tries. */
const LEAST_RECORD = 512;
/** How long a host puts off a task whose name it does not know. */
const UNKNOWN_TASK_WAIT = 10_000;
/** Bounds a probation that is measured, since that time also counts any outage. */
const LONGEST_PROBATION = 300_000;
const LONGEST_SCATTER = 60_000;
/** A last try has this long to save that it has passed, before the next may kill the host. */
const BETWEEN_LAST_TRIES = 1000;
/** The hook for a task's end is put off as an alarm is that has killed two hosts, and four times as long after each further one. */
const [FIRST_HOOK_QUARANTINE, LONGEST_HOOK_QUARANTINE] = [18_000, 86_400_000];

const writer = new Writer();

export const earliest = (a: bigint, b: bigint): bigint => (a < b ? a : b);
/** Two of the longest must end before the receipts of the work's calls do. */
export const backOff = (failures: number): number => Math.min(1000 * 2 ** Math.max(failures - 1, 0), 240_000);
/**
 * For work whose turn has just failed. If two actors' work calls the other, both fail at one deadline, and with equal
 * waits would meet at every try. So each also waits for some part of the time that its turn took.
 */
export function turnBackOff({ key, calls, shard }: Actor, failures: number): number {
  const took = Math.min(calls.pace.sinceBegin(shard.host.now()), MAX_TIMEOUT);
  const share = createHash("sha256").update(`${key}/${failures}`).digest().readUint8();
  return backOff(failures) + Math.floor((took * share) / 256);
}
/** The failure of a step that is not its own, and so costs it no try. */
export class Blameless extends Failure {}
/** Whether another try would be of no use. */
export const isFinal = ({ code }: Failure): boolean => code === "bad_request" || code === "too_large";
/** Whether a failure is Berth's own, and will pass. Nothing is given up for such a one. */
export const isPassing = ({ code }: Failure): boolean =>
  ["disk_full", "overloaded", "timeout", "held_for_restore"].includes(code);
export const toError = ({ code, detail }: Failure): wire.Error => Object.assign(newError(), { code, detail });
export const checkValue = (what: string, value: Uint8Array): Failure | undefined =>
  tooLarge(`the bytes of ${what}`, value.length, MAX_BODY - 1024);
export const eventSize = ({ step, data }: wire.OutputEvent): number => step.length + data.length + EVENT_OVERHEAD;

function numbered(prefix: string, number: bigint): Bytes {
  const bytes = Buffer.allocUnsafe(8);
  bytes.writeBigUInt64BE(number);
  return (prefix + fromArray(bytes)) as Bytes;
}

export const outputKey = (id: string, batch: bigint): Bytes => numbered(OUTPUT + id, batch);

/** A task, as a handler sees it. */
export interface TaskView {
  readonly id: string;
  readonly name: string;
  readonly status: wire.TaskRecord_Status;
  readonly result: Uint8Array;
  readonly error: Failure | undefined;
}

export class ActorTask {
  /** Its input, result, steps and events, under what follows the ID in their keys. */
  readonly values = new Map<Bytes, Bytes>();
  /** Those that it has been sent, and no step has taken. */
  readonly events: { readonly entry: Bytes; readonly name: string }[] = [];
  /** Set until its values and events are in memory. */
  unread: UnreadValues | undefined;
  run: TaskRun | undefined;
  readonly waiters = new Waiters(this);
  /** Of the events that are in no Save yet. */
  outputBytes = 0;

  #valueBytes = 0;
  /** That the actor is charged. */
  #recordBytes = 0;
  #output: wire.OutputEvent[] = [];
  /** It waits for a handler before it completes or fails. */
  #ending = false;
  #hooking = false;

  constructor(
    readonly all: Tasks,
    readonly id: string,
    readonly record: wire.TaskRecord,
  ) {}

  static load(all: Tasks, id: string, saved: Uint8Array): ActorTask {
    const task = new ActorTask(all, id, fromBinary(wire.TaskRecordSchema, saved));
    task.#chargeRecord(saved);
    all.actor.storage.stateBytes += Number(task.record.outputBytes); // which is never loaded
    return task;
  }

  get ended(): boolean {
    return this.record.status !== wire.TaskRecord_Status.RUNNING;
  }

  get needsHost(): boolean {
    return this.record.due === 0n || (this.ended && (this.record.waiters.length > 0 || this.#hasLeftovers));
  }

  get view(): TaskView {
    const { name, status, error } = this.record;
    return { id: this.id, name, status, error, result: this.value(RESULT) ?? NO_REPLY };
  }

  get maxTries(): number {
    return this.all.actor.kind?.tasks.tries ?? 0;
  }

  /** Returns a step's key, which is the same in every try, on any host. */
  keyOf(step: string): string {
    return createHash("sha256").update(`${this.record.key}/${step}`).digest("hex").slice(0, 32);
  }

  /** Whether its values are in memory. If not, it has them read. */
  hasValues(): boolean {
    this.unread?.want();
    return !this.unread;
  }

  value(name: Bytes): Uint8Array | undefined {
    const value = this.values.get(name);
    return value === undefined ? undefined : toArray(value);
  }

  loadValue(name: Bytes, value: Uint8Array): void {
    this.#set(name, fromArray(value));
    if (name[0] === EVENT && name.length === 9)
      this.events.push({ entry: name, name: fromBinary(wire.TaskEventSchema, value).name });
  }

  /** Sets one of its values, or deletes it. */
  put(name: Bytes, value: Uint8Array | null): void {
    const bytes = value && fromArray(value);
    this.#set(name, bytes);
    this.all.actor.storage.writeThrough((TASK_VALUE + this.id + name) as Bytes, bytes);
  }

  /** For a value that is added to its others, after so many bytes of its handler's other changes. */
  checkValue(what: string, value: Uint8Array, earlier = 0): Failure | undefined {
    const total = this.#valueBytes + earlier + value.length;
    return tooLarge("the bytes of a task's results and events", total, MAX_TASK_BYTES) ?? checkValue(what, value);
  }

  /** Has its record saved. */
  change(): void {
    if (this.all.changed.has(this)) return;
    this.all.changed.add(this);
    this.all.actor.storage.touch(this.#recordBytes);
  }

  noteFailing(failing: boolean): void {
    this.all.actor.shard.tasks.noteFailing(this.all.actor.key, failing);
  }

  /** Begins a run. Its try is saved first, so a task that kills its hosts kills only so many. */
  start(): void {
    const { all, record } = this;
    const { kind, shard } = all.actor;
    this.change();
    record.due = 0n;
    all.awaitsRing ||= !all.serving;
    if (!all.serving || !kind) return;
    if (!kind.tasks.names.has(record.name)) {
      record.due = all.after(UNKNOWN_TASK_WAIT); // a host of another deploy may know it
      record.error = toError(new Failure("unknown_method", `${kind.name} has no task "${record.name}"`));
      this.noteFailing(true);
      return;
    }
    if (++record.tries > 1) record.ranAt = all.after(0);
    const run = new TaskRun(this);
    this.run = run;
    shard.tasks.running.add(this);
    const launch = () => all.serving && all.onceSaved(run.unlessOver(() => kind.tasks.run(run)));
    if (this.unread) this.unread.want(launch);
    else launch();
  }

  ring(): void {
    const { due } = this.record;
    if (this.ended) this.windUp();
    else if (this.run) this.run.ring();
    else if (this.#ending) return;
    else if (due === 0n) this.#resume();
    else if (due <= this.all.rungAt) this.start();
  }

  /** When the present run will have shown that it kills no hosts, or never if it need not. See `#resume`. */
  get probationEnd(): bigint {
    const { ranAt, probation } = this.record;
    return this.run && ranAt && probation ? ranAt + probation : NEVER;
  }

  /** It doubles the next probation, or a task that only takes longer to kill its hosts would never run out of tries. */
  checkProbation(): void {
    if (this.probationEnd > this.all.rungAt) return;
    const probation = 2n * this.record.probation;
    this.run?.suspicion.acquit();
    Object.assign(this.record, { tries: 1, error: undefined, ranAt: 0n, probation });
    this.change();
  }

  /** Ends its run, if it has one. */
  abort(): void {
    const { run } = this;
    this.run = undefined;
    if (!run) return;
    const { shard, calls } = this.all.actor;
    this.record.ranAt = 0n;
    calls.lastUsed = shard.host.now();
    shard.tasks.running.delete(this);
    run.end();
  }

  /** Ends its run through no fault of that, and so at the cost of no try. */
  interrupt(): void {
    const endIsDropped = this.all.halted && this.#ending && !this.ended;
    if ((this.run || endIsDropped) && this.record.due === 0n) {
      this.record.tries--;
      this.all.awaitsRing = true;
      this.change();
    }
    this.abort();
  }

  /** Takes what its function returned. A failure costs a try, or ends the task if it is final. */
  finishRun(returned: Outcome): void {
    const { all, record } = this;
    const outcome = returned instanceof Failure ? returned : (this.#checkResult(returned) ?? returned);
    this.run?.voidEarlier();
    this.run?.suspicion.acquit();
    this.abort();
    if (outcome instanceof Failure && record.tries >= KEPT_FAILING) this.noteFailing(true);
    if (!(outcome instanceof Failure)) {
      this.#endLater(outcome);
    } else if (isFinal(outcome) || (record.tries >= this.maxTries && !isPassing(outcome))) {
      this.#endLater(new Failure("task_failed", outcome.detail));
    } else {
      record.due = all.after(backOff(record.tries));
      record.error = toError(outcome);
      this.change();
    }
  }

  end(status: wire.TaskRecord_Status, failure?: Failure): void {
    this.abort();
    this.change();
    this.markEnded(status, failure);
    this.windUp();
  }

  markEnded(status: wire.TaskRecord_Status, failure: Failure | undefined): void {
    const [error, hookOwed] = [failure && toError(failure), Boolean(this.all.actor.kind?.tasks.onEnd)];
    Object.assign(this.record, { status, error, hookOwed, endedAt: this.all.after(0), due: 0n, tries: 0, retries: [] });
    this.all.changed.add(this);
  }

  /** Tells its waiters that it has ended, and runs the hook for that. A hook that fails is put off as an alarm is. */
  windUp(): void {
    const { all, record } = this;
    if (!all.serving || !this.hasValues()) return;
    this.waiters.tell();
    if (!record.hookOwed || this.#hooking || record.due > all.rungAt) return;
    const told = () => {
      Object.assign(record, { hookOwed: false, due: 0n, tries: 0, hookRuns: 0 });
      this.change();
    };
    const onEnd = all.actor.kind?.tasks.onEnd;
    if (!onEnd) {
      told(); // a deploy has removed it
      return;
    }
    this.#hooking = this.#admitHook();
    if (!this.#hooking) return;
    const done = (outcome: Outcome) => {
      this.#hooking = false;
      if (!(outcome instanceof Failure) || all.halted) return;
      record.due = all.after(turnBackOff(all.actor, ++record.tries));
      record.hookRuns = 0;
      this.change();
      if (record.tries >= KEPT_FAILING) this.noteFailing(true);
    };
    const handler = (c: never) => onEnd(c, this.view);
    const job = {
      type: "transaction",
      name: "onTaskEnd",
      key: `${record.key}/`,
      work: TASK + this.id,
      handler,
    } as const;
    all.onceSaved(() =>
      all.actor.calls.admitTransaction({ task: { job, record: (turn) => taskWritesOf(turn).add(0, told) }, done }),
    );
  }

  /** Is for a stop in good order, which may come before its hook has had its turn. */
  excuseHook(): void {
    if (!this.#hooking || this.record.hookRuns === 0) return;
    this.record.hookRuns--;
    this.change();
  }

  /** Gives back what the last generation would have, if it had been let stop in good order. The next change saves that. */
  excuseDismissal(): void {
    const { record } = this;
    if (record.due !== 0n) return;
    if (this.ended) record.hookRuns = Math.max(record.hookRuns - 1, 0);
    else Object.assign(record, { tries: Math.max(record.tries - 1, 0), ranAt: 0n });
  }

  deliverEvent(name: string, payload: Uint8Array): void {
    const last = this.events.at(-1);
    const entry = numbered(EVENT, last ? toArray(last.entry).readBigUInt64BE(1) + 1n : 0n);
    this.events.push({ entry, name });
    this.put(entry, toBinary(wire.TaskEventSchema, create(wire.TaskEventSchema, { name, payload })));
    this.nudge((step) => step.spec.event === name);
  }

  /** Removes the oldest event of a name, and returns its payload. */
  takeEvent(name: string | undefined): Uint8Array | undefined {
    const event = this.events.find((other) => other.name === name);
    if (!event) return undefined;
    const { payload } = fromBinary(wire.TaskEventSchema, this.value(event.entry) ?? NO_REPLY);
    this.events.splice(this.events.indexOf(event), 1);
    this.put(event.entry, null);
    return payload;
  }

  /** Has some of its waits look again. If it backs off, or is about to be resumed, they look when it next runs. */
  nudge(concerns: (step: Step) => boolean): void {
    for (const step of this.run?.steps ?? []) if (concerns(step)) step.nudge();
    if (!this.run && this.record.tries === 0 && !this.ended && !this.#ending) this.start();
  }

  checkOutput(event: wire.OutputEvent, earlier = 0): Failure | undefined {
    const total = Number(this.record.outputBytes) + this.outputBytes + earlier + eventSize(event);
    return (
      tooLarge("the bytes of an event of output", event.data.length, MAX_OUTPUT_EVENT) ??
      tooLarge("the bytes of a task's output", total, MAX_OUTPUT)
    );
  }

  emit(event: wire.OutputEvent): void {
    this.#output.push(event);
    this.outputBytes += eventSize(event);
    this.change();
    this.all.actor.storage.touch(eventSize(event));
  }

  /** Adds its record to a Save, with one batch of all that it has emitted since the last. */
  save(entries: wire.Entry[]): void {
    const { actor } = this.all;
    if (this.#output.length > 0) {
      const events = this.#output;
      const key = toArray(outputKey(this.id, this.record.batches++));
      const batch = newOutput();
      batch.generation = actor.generation;
      batch.events = events;
      codecs["berth.v1.Output"].write(writer, batch);
      const value = writer.take();
      const bytes = key.length - 1 + value.length + ENTRY_CHARGE;
      for (const event of events) this.outputBytes -= eventSize(event);
      this.#output = [];
      this.record.outputBytes += BigInt(bytes);
      actor.storage.stateBytes += bytes;
      entries.push(entry(key, value));
    }
    codecs["berth.v1.TaskRecord"].write(writer, this.record);
    const value = writer.take();
    this.#chargeRecord(value);
    entries.push(entry(toArray((TASK + this.id) as Bytes), value));
  }

  /** Deletes one value that it no longer needs, having ended, and reports whether there was one. */
  deleteLeftover(): boolean {
    for (const name of this.values.keys()) {
      if (name === RESULT) continue;
      this.put(name, null);
      return true;
    }
    return false;
  }

  /** Starts the time for which it is kept, and reports whether it did, if nothing else is left to do. */
  close(): boolean {
    const { record, all } = this;
    record.closed = !record.hookOwed && record.waiters.length === 0 && !this.#hasLeftovers;
    if (!record.closed) return false;
    record.due = all.after(all.actor.kind?.tasks.keep ?? 0);
    this.events.length = 0;
    this.change();
    return true;
  }

  /** Whether its hook has been put off, as on a full disk, beyond the time for which its output is kept. */
  get outlastsOutput(): boolean {
    const { hookOwed, tries, hookRuns, endedAt } = this.record;
    return (
      hookOwed && tries + hookRuns > 1 && Number(this.all.rungAt - endedAt) >= (this.all.actor.kind?.tasks.keep ?? 0)
    );
  }

  /** Deletes its last batch of output, and reports whether there was one. */
  deleteBatch(): boolean {
    if (this.record.batches === 0n) return false;
    this.record.expired = true;
    this.all.actor.storage.writeThrough(outputKey(this.id, --this.record.batches), null);
    if (this.record.batches === 0n) {
      this.all.actor.storage.stateBytes -= Number(this.record.outputBytes);
      this.record.outputBytes = 0n;
    }
    this.change();
    return true;
  }

  erase(): void {
    const { storage } = this.all.actor;
    storage.writeThrough((TASK + this.id) as Bytes, null);
    this.put(RESULT, null);
    storage.stateBytes -= this.#recordBytes + Number(this.record.outputBytes);
  }

  get #hasLeftovers(): boolean {
    return this.unread !== undefined || this.values.size > (this.values.has(RESULT) ? 1 : 0);
  }

  #set(name: Bytes, value: Bytes | null): void {
    const old = this.values.get(name);
    const size = (bytes?: Bytes | null) =>
      typeof bytes === "string" ? ID_LENGTH + name.length + bytes.length + ENTRY_CHARGE : 0;
    this.#valueBytes += (value?.length ?? 0) - (old?.length ?? 0);
    this.all.actor.storage.stateBytes += size(value) - size(old);
    if (value === null) this.values.delete(name);
    else this.values.set(name, value);
  }

  #chargeRecord({ length }: Uint8Array): void {
    const bytes = ID_LENGTH + Math.max(length, LEAST_RECORD) + ENTRY_CHARGE;
    this.all.actor.storage.stateBytes += bytes - this.#recordBytes;
    this.#recordBytes = bytes;
  }

  #checkResult(result: Uint8Array): Failure | undefined {
    const { actor } = this.all;
    const grows = result.length > this.#valueBytes; // or else it takes the place of more
    return checkValue("a task's result", result) ?? (grows ? actor.shard.quotas.grow(actor, result.length) : undefined);
  }

  /**
   * Is for a task that an earlier generation was running.
   *
   * A task that kills its host takes the host's other tasks with it, and each loses a try. If they all resumed together, they would
   * all run out of tries together. So from their third loss they are quarantined: each waits for a different time, on a scale that
   * is set by how long their runs have lasted. One that then outlives its probation has its tries back, and last tries take turns.
   */
  #resume(): void {
    const { record, all } = this;
    const { tries } = record;
    const lasted = record.ranAt ? Number(all.after(0) - record.ranAt) : 0;
    const probation = Math.max(Number(record.probation), Math.min(2 * lasted, LONGEST_PROBATION));
    Object.assign(record, { probation: BigInt(probation), ranAt: 0n });
    if (tries >= this.maxTries) {
      this.noteFailing(true);
      this.#endLater(new Failure("task_failed", `the task's host was lost in the last of its ${tries} tries`));
    } else if (tries < KEPT_FAILING) {
      this.start();
    } else if (tries + 1 === this.maxTries) {
      this.#quarantine(all.actor.shard.host.trials?.reserveLastTry(probation + BETWEEN_LAST_TRIES) ?? 0);
    } else {
      const share = ((this.id.charCodeAt(tries % ID_LENGTH) % 16) + 1) / 16;
      this.#quarantine(Math.max(backOff(tries), Math.min(4 * probation, LONGEST_SCATTER)) * share);
    }
  }

  /**
   * Counts a run of the hook for its end before that starts, or puts it off if it has kept losing its hosts.
   * The home cannot do that, since the Ring that leads to the hook has been answered by then.
   */
  #admitHook(): boolean {
    const { record } = this;
    this.change();
    if (record.due === 0n && record.hookRuns >= 2) {
      record.due = this.all.after(
        Math.min(FIRST_HOOK_QUARANTINE * 4 ** (record.hookRuns - 2), LONGEST_HOOK_QUARANTINE),
      );
      this.noteFailing(true);
      return false;
    }
    Object.assign(record, { due: 0n, hookRuns: record.hookRuns + 1 });
    return true;
  }

  #quarantine(wait: number): void {
    const detail = `the task is quarantined, since its host was lost in try ${this.record.tries}`;
    Object.assign(this.record, { due: this.all.after(wait), error: toError(new Failure("unavailable", detail)) });
    this.change();
  }

  /** Has it complete or fail, unless a handler cancels it first. */
  #endLater(outcome: Outcome): void {
    this.#ending = true;
    this.all.betweenTurns(() => {
      if (this.ended) return;
      if (outcome instanceof Failure) return this.end(wire.TaskRecord_Status.FAILED, outcome);
      this.put(RESULT, outcome);
      this.end(wire.TaskRecord_Status.COMPLETED);
    });
  }
}
