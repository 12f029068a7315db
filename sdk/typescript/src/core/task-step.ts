// A run of a task's function, and its steps.
//
// A run stays in memory while its steps wait. Once it has done nothing else for a while, its record says when the first wait ends,
// and it no longer needs a host. The actor may then sleep, which ends the run. Whatever ends the wait starts another.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { isWellFormed } from "../input.js";
import { newOutputEvent } from "../wire/generated/codec.js";
import * as wire from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { type Bytes, fromText } from "./bytes.js";
import { Failure, NO_REPLY, type Outcome, tooLarge } from "./host.js";
import { asHost, currentOrigin, type Origin } from "./origin.js";
import {
  type ActorTask,
  Blameless,
  backOff,
  earliest,
  eventSize,
  INPUT,
  isFinal,
  isPassing,
  KEPT_FAILING,
  NEVER,
  STEP,
  TASK_VALUE,
  toError,
  turnBackOff,
} from "./task.js";
import { callTask, outcomeOf, TaskCalls } from "./task-calls.js";
import { Suspicion } from "./task-suspects.js";
import { taskWritesOf } from "./task-turn.js";
import { ASK_EVERY, ASK_OFTEN } from "./task-waiters.js";
import type { Tasks } from "./tasks.js";
import type { Job, Turn } from "./turn.js";

const MAX_STEPS = 10_000;
const MAX_STEPS_AT_ONCE = 256;
const MAX_NAME = 128;
/** The place of a step that another's retry may begin again. */
const FREED = -1;
/**
 * How long a run must have only waited. Until then its code may be on its way from one step to the next,
 * and a crash would leave that step undone until the wait had ended.
 */
export const IDLE_AFTER = 500;
/** Bounds the wait after a question about another task has gone unanswered. */
const ASK_AGAIN_WITHIN = 10_000;
/** So many of a step's first failures cost no try if what it called was unavailable. Five tries then outlast a cut of 90 s. */
const EXCUSED_OUTAGES = 3;

export const NAME_RULE = `name is 1 to ${MAX_NAME} bytes of UTF-8, on one line`;
const twoSteps = (name: string) =>
  new Failure("bad_request", `two steps are named "${name}": in a loop, put a number in the name`);
/** A step's failure costs no try if it follows a call to an actor that waits for its state, as in a migration. */
const excuse = (failure: Failure, calls?: Pick<Turn, "metHold">) =>
  calls?.metHold && !isFinal(failure) ? new Failure("held_for_restore", failure.detail) : failure;
const runOver = () => new Failure("aborted", "the task's run is over");

/** Whether a step or an event may have a name. A line break would end its field in a server-sent event. */
export const isStepName = (name: unknown): name is string =>
  typeof name === "string" && /^[^\r\n]+$/.test(name) && isWellFormed(name) && Buffer.byteLength(name) <= MAX_NAME;

/** With none of run, transaction, event and task, a step sleeps. Its functions must not call back into the core. */
export interface StepSpec {
  /** How a later run finds its outcome. */
  readonly name: string;
  /** Starts a try, whose end is reported to `Try.finish`. */
  readonly run?: (attempt: Try) => void;
  /** Is run in the actor's turn, and its writes are saved with the step's outcome. */
  readonly transaction?: Pick<Extract<Job, { type: "transaction" }>, "handler" | "encode">;
  readonly event?: string;
  readonly task?: Pick<wire.TaskRef, "key" | "id">;
  /** How long it sleeps or waits, from when it was first begun. Without it, a wait has no end. */
  readonly wait?: number | undefined;
  /** Is called with its outcome, and the place of that among the task's, once it is saved, unless the run ends first. */
  readonly done: (outcome: Outcome, order: number) => void;
}

export class TaskRun implements Origin {
  readonly actor: Actor;
  /** Those that are not done. */
  readonly steps = new Set<Step>();
  /** The callbacks of the events of output that wait for room. */
  readonly emitting = new Set<(refusal: Failure) => void>();
  /** Nothing that it does can take effect any more. */
  over = false;
  uncaughtErrors = 0;
  activeAt: number;
  readonly suspicion: Suspicion;
  /** The code of one of these may run on, as the rest of a `Promise.all` does. */
  readonly failedTries = new WeakSet<Origin>();
  /** So many steps. */
  begun = 0;
  /** Of the steps that it has begun: the place of each in that order, or FREED, or 0 if only a failed try has. */
  readonly #names = new Map<string, number>();
  #voided = false;

  constructor(readonly task: ActorTask) {
    this.actor = task.all.actor;
    this.suspicion = new Suspicion(task);
    this.activeAt = this.actor.shard.host.now();
  }

  get input(): Uint8Array {
    return this.task.value(INPUT) ?? NO_REPLY;
  }

  /** When the first of its waits ends. */
  get due(): bigint {
    let due = NEVER;
    for (const { wakeAt } of this.steps) due = earliest(due, wakeAt ?? NEVER);
    return due;
  }

  get onlyWaits(): boolean {
    for (const { wakeAt } of this.steps) if (wakeAt === undefined) return false;
    return this.steps.size > 0;
  }

  /** Begins a step, or gives it the outcome that an earlier run has saved. */
  step(spec: StepSpec): void {
    // A queue hands one job's async context to the next, so this only decides which of two claims to a name counts.
    const abandoned = this.failedTries.has(currentOrigin() ?? this);
    this.deliver(() => {
      // Code that is left over from a failed try takes no name, and shares a step whose name is taken.
      if (!abandoned || !this.#names.get(spec.name)) {
        const refusal = this.#refuse(spec.name);
        if (refusal) return this.task.finishRun(refusal);
        this.#names.set(spec.name, abandoned ? 0 : ++this.begun);
      }
      for (const step of this.steps) if (step.spec.name === spec.name) return step.join(spec, abandoned);
      this.activate();
      new Step(this, spec).begin();
    });
  }

  /** Comes before a step's try. The last may have had steps inside it, which this one will reach again. */
  freeNames({ after, last }: Step["within"]): void {
    for (const [name, place] of this.#names) if (after < place && place <= last) this.#names.set(name, FREED);
  }

  /** Voids the output of the steps that earlier runs left unfinished, before this one emits or ends. After a deploy it may never reach them. */
  voidEarlier(): void {
    if (!this.#voided) for (const retry of this.task.record.retries.splice(0)) this.task.emit(retry);
    this.#voided = true;
  }

  /** Takes what the task's function returned. */
  finish(outcome: Outcome): void {
    this.deliver(() => this.task.finishRun(outcome));
  }

  /** Takes an event from the program, unless the run is over. */
  deliver(event: () => void): void {
    if (this.over) return;
    asHost(() => {
      event();
      this.actor.advance();
      this.actor.shard.host.trials?.advance();
    });
  }

  unlessOver(next: () => void): () => void {
    return () => this.over || next();
  }

  /** Has the task need a host again. */
  activate(): void {
    this.activeAt = this.actor.shard.host.now();
    if (this.task.record.due === 0n) return;
    Object.assign(this.task.record, { due: 0n, tries: 1 });
    this.task.change();
  }

  ring(): void {
    const { record, all } = this.task;
    this.task.checkProbation();
    for (const step of this.steps) if ((step.wakeAt ?? NEVER) <= all.rungAt) step.wake();
    if (record.due !== 0n || !this.onlyWaits || this.actor.shard.host.now() < this.activeAt + IDLE_AFTER) return;
    Object.assign(record, { due: this.due, tries: 0, ranAt: 0n });
    this.task.change();
  }

  end(): void {
    this.over = true;
    for (const step of this.steps) step.calls?.end();
    this.steps.clear();
    for (const done of this.emitting) done(runOver()); // or a step that awaits one would never reach its `finally`
    this.emitting.clear();
  }

  #refuse(name: string): Failure | undefined {
    if (!isStepName(name)) return new Failure("bad_request", `a step's ${NAME_RULE}`);
    const place = this.#names.get(name);
    // A retry frees its siblings' names too. Once it is over, a loop that repeats one would get the first result again.
    if (place === FREED ? ![...this.steps].some((step) => step.retried) : place) return twoSteps(name);
    if (place === undefined && this.#names.size === MAX_STEPS)
      return new Failure("too_large", `a task has at most ${MAX_STEPS} steps: have its last transaction start another`);
    if (place !== undefined && [...this.steps].some(({ spec }) => spec.name === name)) return undefined; // it only joins
    return tooLarge("a task's steps under way", this.steps.size + 1, MAX_STEPS_AT_ONCE);
  }
}

/** One execution of a step's function. */
export class Try {
  /** The first of its events that was refused. */
  #refusal: Failure | undefined;

  constructor(
    private readonly step: Step,
    readonly calls: TaskCalls,
    readonly failures: number,
  ) {}

  /**
   * Adds an event to the task's output. It calls `done` once that is in the backlog or is refused, or the run has ended.
   * A refusal also fails the try.
   */
  emit(data: Uint8Array, done: (refusal: Failure | undefined) => void): void {
    const event = newOutputEvent();
    event.step = this.step.spec.name;
    event.data = data;
    if (this.calls.over) done(runOver());
    else this.step.run.deliver(() => this.#queue(event, done));
  }

  /** Takes what the step's function returned. */
  finish(outcome: Outcome): void {
    const { step } = this;
    const { task } = step.run;
    step.run.deliver(() => {
      this.calls.end();
      step.within.last = step.run.begun;
      if (outcome instanceof Failure) step.run.failedTries.add(this.calls);
      step.whenRoom(() => {
        const value = this.#refusal ?? outcome; // its output would have a gap
        if (value instanceof Failure) return step.fail(excuse(value, this.calls));
        const refusal = task.checkValue("a step's result", value);
        return refusal ? step.fail(refusal) : step.keep(value);
      });
    });
  }

  #queue(event: wire.OutputEvent, done: (refusal: Failure | undefined) => void): void {
    const { run } = this.step;
    const { task, actor } = run;
    const refusal = this.#refusal ?? task.checkOutput(event);
    if (refusal) {
      this.#refusal = refusal;
      done(refusal);
      return;
    }
    task.outputBytes += eventSize(event);
    run.emitting.add(done);
    task.all.whenRoom(() => {
      run.emitting.delete(done);
      task.outputBytes -= eventSize(event);
      if (run.over) return;
      this.#refusal ??= actor.shard.quotas.grow(actor, event.data.length);
      if (!this.#refusal) {
        task.emit(event);
        const retry = task.record.retries.find(({ step }) => step === event.step);
        if (retry) retry.discard++;
        else task.record.retries.push(Object.assign(newOutputEvent(), { step: event.step, discard: 1 }));
      }
      done(this.#refusal);
    });
  }
}

export class Step {
  /** Set while it waits. */
  wakeAt: bigint | undefined;
  calls: TaskCalls | undefined;
  /** It has freed names in this run. */
  retried = false;
  /** The places of the steps that were begun during its last try. */
  readonly within = { after: 0, last: 0 };

  readonly #task: ActorTask;
  readonly #tasks: Tasks;
  readonly #entry: Bytes;
  #saved = create(wire.StepRecordSchema);
  /** While it was asking after its task. */
  #nudged = false;

  constructor(
    readonly run: TaskRun,
    public spec: StepSpec,
  ) {
    this.#task = run.task;
    this.#tasks = run.task.all;
    this.#entry = (STEP + fromText(spec.name)) as Bytes;
  }

  begin(): void {
    const saved = this.#task.value(this.#entry);
    if (saved) this.#saved = fromBinary(wire.StepRecordSchema, saved);
    this.run.steps.add(this);
    if (this.#saved.done) {
      if (this.run.actor.leased) this.#deliver();
      else this.#tasks.onceSaved(this.run.unlessOver(() => this.#deliver()));
      return;
    }
    this.whenRoom(() => {
      if (!saved && !this.#executes) {
        this.#saved.since = this.#tasks.after(0);
        if (this.spec.wait !== undefined) this.#saved.due = this.#tasks.after(this.spec.wait);
        this.#put();
      }
      this.#proceed();
    });
  }

  /**
   * Is for a step that is still under way when another try of the step around it reaches it.
   * Both get its outcome. One that got an error instead might undo a step that succeeds.
   */
  join(spec: StepSpec, abandoned: boolean): void {
    const earlier = this.spec;
    const done: StepSpec["done"] = (outcome, order) => {
      earlier.done(outcome, order);
      spec.done(outcome, order);
    };
    this.spec = { ...(!abandoned && this.#executes && (spec.run || spec.transaction) ? spec : earlier), done };
  }

  whenRoom(write: () => void): void {
    this.#tasks.whenRoom(this.run.unlessOver(write));
  }

  wake(): void {
    if (this.wakeAt === undefined) return;
    this.wakeAt = undefined;
    this.run.activate();
    this.whenRoom(() => this.#proceed());
  }

  nudge(): void {
    this.#nudged = true;
    this.wake();
  }

  /**
   * Has it tried again later. Its last failure is saved as its outcome, so that a task which catches that and goes on
   * takes the same path in every run.
   */
  fail(failure: Failure): void {
    const failures = ++this.#saved.failures;
    this.run.suspicion.clear(this.spec.name);
    if (failures >= KEPT_FAILING) this.#task.noteFailing(true);
    const excused =
      isPassing(failure) ||
      failure instanceof Blameless ||
      (failure.code === "unavailable" && failures <= EXCUSED_OUTAGES);
    if (excused) this.#saved.passingFailures++;
    if (!excused && (isFinal(failure) || failures - this.#saved.passingFailures >= this.#task.maxTries)) {
      this.finish(new Failure("step_failed", failure.detail));
      return;
    }
    const detail = `try ${failures} of the step "${this.spec.name}" failed: ${failure.detail}`;
    const again = this.#tasks.after(this.spec.transaction ? turnBackOff(this.run.actor, failures) : backOff(failures));
    if (this.#executes) this.#saved.due = again; // or else that is the end of its wait
    this.#task.record.error = toError({ code: failure.code, detail });
    this.#task.change();
    this.#put();
    this.#wait(again);
  }

  finish(outcome: Outcome): void {
    this.#record(outcome);
    this.#tasks.onceSaved(this.run.unlessOver(() => this.#deliver()));
  }

  /** Finishes it with a result, unless a quota refuses that. */
  keep(value: Uint8Array): void {
    const { actor } = this.run;
    const refusal = actor.shard.quotas.grow(actor, value.length);
    if (!refusal) {
      this.finish(value);
    } else if (this.spec.task && refusal.code === "quota_exceeded") {
      // Its failure would pass for the other task's.
      if (this.#deadline > this.#tasks.rungAt) this.fail(new Blameless(refusal.code, refusal.detail));
      this.#waitOn(this.wakeAt ?? NEVER);
    } else {
      this.fail(refusal);
    }
  }

  get #deadline(): bigint {
    return this.#saved.due || NEVER;
  }

  get #executes(): boolean {
    return Boolean(this.spec.run || this.spec.transaction);
  }

  /** Takes it as far as it can go now. The backlog has room. */
  #proceed(): void {
    if (this.spec.task) {
      this.#askAfter(this.spec.task);
    } else if (!this.#executes) {
      const payload = this.#task.takeEvent(this.spec.event);
      if (payload) this.finish(payload);
      else this.#waitOn(NEVER);
    } else if (this.#saved.due > this.#tasks.rungAt) {
      this.#wait(this.#saved.due);
    } else {
      // Readers must discard what its last try emitted, since the next need not emit the same.
      this.run.voidEarlier();
      const retry = this.#takeRetry();
      if (retry) this.#task.emit(retry);
      this.run.suspicion.suspect(this.spec.name);
      this.#tasks.onceSaved(this.run.unlessOver(() => this.#execute()));
    }
  }

  #takeRetry(): wire.OutputEvent | undefined {
    const { retries } = this.#task.record;
    const at = retries.findIndex(({ step }) => step === this.spec.name);
    return at < 0 ? undefined : retries.splice(at, 1)[0];
  }

  #execute(): void {
    const { run, spec } = this;
    const key = this.#task.keyOf(spec.name);
    const work = TASK_VALUE + this.#task.id + this.#entry;
    if (!spec.transaction) {
      if (this.within.last > this.within.after) {
        this.retried = true;
        run.freeNames(this.within);
      }
      this.within.after = run.begun;
      this.calls = new TaskCalls(this.#tasks, key, work);
      spec.run?.(new Try(this, this.calls, this.#saved.failures));
      return;
    }
    // A later run may have begun the same step, or the task has been cancelled.
    const refuse = () => (run.over ? runOver() : undefined);
    // The result is one of the transaction's own writes, so that both are saved or neither is.
    const record = (turn: Turn, value: Uint8Array) => {
      taskWritesOf(turn).add(
        value.length,
        run.unlessOver(() => this.#record(value)),
      );
      return refuse() ?? this.#task.checkValue("a step's result", value);
    };
    let ran: Turn | undefined;
    const prepare = (turn: Turn) => {
      ran = turn;
    };
    run.actor.calls.admitTransaction({
      task: {
        job: { type: "transaction", name: `the step "${spec.name}"`, key, work, ...spec.transaction },
        record,
        prepare,
      },
      answer: refuse,
      done: (outcome) => {
        if (outcome instanceof Failure) this.whenRoom(() => this.fail(excuse(outcome, ran)));
        else if (!run.over) this.#deliver();
      },
    });
  }

  #put(): void {
    this.#task.put(this.#entry, toBinary(wire.StepRecordSchema, this.#saved));
  }

  #record(outcome: Outcome): void {
    const { record } = this.#task;
    const failed = outcome instanceof Failure;
    if (!failed && Math.max(this.#saved.failures, record.tries) >= KEPT_FAILING) this.#task.noteFailing(false);
    this.#saved = create(wire.StepRecordSchema, {
      done: true,
      order: ++record.outcomes,
      ...(failed ? { error: toError(outcome) } : { value: outcome }),
    });
    this.#put();
    this.#takeRetry();
    this.run.suspicion.clear(this.spec.name);
    this.run.suspicion.noteProgress();
    this.#task.change();
  }

  #deliver(): void {
    const [{ error, value, order }, { record }] = [this.#saved, this.#task];
    record.outcomes = Math.max(record.outcomes, order); // a host of an earlier release may have dropped the count
    this.run.steps.delete(this);
    this.run.activeAt = this.run.actor.shard.host.now();
    if (this.run.onlyWaits) this.run.actor.storage.touch(0); // which asks for the Ring that lets the actor sleep
    this.spec.done(error ? new Failure(error.code, error.detail) : value, order);
  }

  #wait(until: bigint): void {
    this.wakeAt = until;
    this.run.actor.storage.touch(0);
  }

  /** Has it look again at some time, unless its own time is up. */
  #waitOn(again: bigint): void {
    if (this.#deadline > this.#tasks.rungAt) this.#wait(earliest(again, this.#deadline));
    else this.finish(this.spec.event || this.spec.task ? new Failure("timeout", "the wait ran out of time") : NO_REPLY);
  }

  /**
   * Asks another task's actor for its outcome, and to say when it has one. That word may be lost, or the actor
   * destroyed, so it also asks again, each time that its wait has doubled.
   */
  #askAfter(other: Pick<wire.TaskRef, "key" | "id">): void {
    const tasks = this.#tasks;
    const answered = (reply: wire.Reply) => {
      let outcome = outcomeOf(reply);
      if (outcome instanceof Uint8Array) outcome = this.#task.checkValue("the other task's result", outcome) ?? outcome;
      const again = Math.min(
        Math.max(Number(tasks.after(0) - this.#saved.since), ASK_OFTEN),
        outcome === "untold" ? ASK_OFTEN : ASK_EVERY,
      );
      if (outcome instanceof Failure) this.finish(outcome);
      else if (outcome instanceof Uint8Array) this.keep(outcome);
      else if (this.#nudged)
        this.#askAfter(other); // the word has overtaken this answer
      else this.#waitOn(tasks.after(outcome ? again : Math.min(again, ASK_AGAIN_WITHIN)));
    };
    this.#nudged = false;
    this.calls = callTask(tasks, other, { key: tasks.actor.key, id: this.#task.id }, (reply) =>
      this.whenRoom(() => answered(reply)),
    );
  }
}
