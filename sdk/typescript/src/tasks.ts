// What tasks, and the handlers that start them, see. src/host/tasks.ts has the implementation, and docs/tasks.md is the guide.

import type { Context } from "./context.js";
import { FINAL } from "./errors.js";

type Awaitable<T> = T | Promise<T>;

/**
 * Work that runs outside its actor's turn, for as long as it needs. Its input and result are saved as JSON.
 *
 * After a crash, a deploy, a move or a long wait it is run again from its first line, and each step that had finished returns
 * its saved outcome at once. So whatever has an effect, takes time or may differ between runs belongs in a step.
 *
 * If it throws, it is tried again, unless that is a `TerminalError` or a `StepError`.
 */
export type TaskFunction<S, A> = (t: TaskContext<S, A>, input: never) => unknown;

/** The tasks of a kind whose type is not known. */
// biome-ignore lint/suspicious/noExplicitAny: it must both accept any task, and let any input be given
export type AnyTasks = Record<string, (t: never, input?: any) => unknown>;

type InputOf<F> = F extends (t: never, ...input: infer I) => unknown ? I : never;
type ResultOf<F> = F extends (...args: never) => infer R ? Awaited<R> : never;

declare const type: unique symbol;

/** Names a task of some actor of this namespace. Whoever has it and may call that actor can read the task's output. */
export interface TaskRef<Result = unknown> {
  readonly actor: string;
  readonly key: string;
  readonly id: string;
  readonly [type]?: Result;
}

/** The name of an event, with the type of its payload. See `taskEvent`. */
export type TaskEvent<Payload> = string & { readonly [type]?: Payload };

/** Lets the compiler check that a handler sends what a task waits for: `const approval = taskEvent<boolean>("approval")`. */
export const taskEvent = <Payload = undefined>(name: string): TaskEvent<Payload> => name;

/** Describes a task. Its name tells the type of its result. */
export type TaskInfo<T = AnyTasks> = {
  [Name in keyof T & string]: {
    readonly id: string;
    readonly name: Name;
    /** A task is running until it has ended, also while it waits. */
    readonly status: "running" | "completed" | "failed" | "cancelled";
    /** What it returned, if it has completed. */
    readonly result: ResultOf<T[Name]> | undefined;
    /** Why it ended otherwise: `task_failed`, `task_cancelled` or `state_lost`. While it runs, its last error since a step finished. */
    readonly error: { readonly code: string; readonly detail: string } | undefined;
  };
}[keyof T & string];

/** An actor's tasks. Like every write, a change takes effect only if its handler succeeds. */
export interface Tasks<T = AnyTasks> {
  /** Starts one once this handler's writes are saved. An actor has at most 64 that are unfinished. */
  start<Name extends keyof T & string>(name: Name, ...input: InputOf<T[Name]>): TaskRef<ResultOf<T[Name]>>;
  /** Ends one, and reports whether it was running. Its steps' signals abort, and nothing more of it is saved. */
  cancel(id: string): boolean;
  /** Keeps an event for one until that waits for it, and reports whether it is running. */
  send<Payload>(id: string, event: TaskEvent<Payload>, payload?: NoInfer<Payload>): boolean;
  /** Adds an event to one's output, exactly once, and reports whether it is running. */
  emit(id: string, data: unknown): boolean;
  /** One that is running, or has ended and is still kept. */
  get(id: string): TaskInfo<T> | undefined;
  /** Those that are running, in the order of their starts. */
  list(): TaskInfo<T>[];
}

export interface WaitOptions {
  /** In milliseconds, from when the step was first reached. The wait then throws a `StepError` with the code `timeout`. */
  readonly timeout?: number;
}

/**
 * One run of a task. Each method is a step, whose name is how a later run finds its outcome, so no two may share one.
 * Steps may run side by side, as with `Promise.all`. Do not race them: another may win in a later run.
 *
 * Once the task has been cancelled, or is to go on elsewhere or later, no step of this run ever settles.
 */
export interface TaskContext<S = undefined, A = undefined> {
  /** The task's. */
  readonly id: string;
  /** The actor's. */
  readonly key: string;
  readonly generation: number;
  readonly host: string;

  /**
   * Runs a function until it succeeds, saves its result, and only then returns that. It never runs again after that.
   * Until then it may, and two runs may overlap for a few seconds: see `StepContext.key`.
   *
   * An error is tried again after 1 s, and then twice as long each time. The last, or a `TerminalError`, is thrown as a `StepError`.
   */
  step<R>(name: string, run: (s: StepContext) => Awaitable<R>): Promise<R>;
  /**
   * Runs a function as a handler, in its actor's turn and with its limits. Its writes are saved with its result, so they take
   * effect exactly once. It is the only way for a task to read or change its actor.
   */
  transact<R>(name: string, run: (c: Context<S, A>) => Awaitable<R>): Promise<R>;
  /** Ends at a time, or so many milliseconds after it was first reached. In this and the waits below, the actor may sleep too. */
  sleep(name: string, until: number | Date): Promise<void>;
  /** Takes the oldest event of some name that a handler has sent to this task, waiting until there is one. */
  waitForEvent<Payload = unknown>(name: string, event: TaskEvent<Payload>, options?: WaitOptions): Promise<Payload>;
  /** Returns the result of any actor's task, or throws its failure as a `StepError`. Neither a timeout nor this task's end cancels it. */
  waitForTask<Result>(name: string, task: TaskRef<Result>, options?: WaitOptions): Promise<Result>;
}

/** What one try of a step can use. Its members work when they are taken out of it. */
export interface StepContext {
  /** The same in every try of this step, on any host. Give it to outside systems as an idempotency key. */
  readonly key: string;
  /** How many of the step's earlier tries have thrown. */
  readonly failures: number;
  /** Aborts when the task is cancelled or is to go on elsewhere, and when the step's function has returned. */
  readonly signal: AbortSignal;
  /**
   * Adds an event of at most 256 KiB of JSON to the task's output. Await it to go no faster than the actor can save.
   * If the step runs again, readers are told to discard what this try has emitted. A refusal also fails the try.
   */
  readonly emit: (data: unknown) => Promise<void>;
  /** As a handler's, but the same call in another try does not take effect twice. It holds no turn, so the actor may be the task's own. */
  readonly actor: Context["actor"];
}

/** Thrown by a step or a task, it says that no further try would change anything. */
export class TerminalError extends Error {
  override readonly name: string = "TerminalError";

  /** @internal */
  get [FINAL](): boolean {
    return true;
  }
}

/** The saved outcome of a step that has failed for good. A task may catch it and go on. Otherwise the task fails. */
export class StepError extends TerminalError {
  override readonly name = "StepError";

  constructor(
    readonly step: string,
    /** `step_failed`, or `timeout` for a wait. For `waitForTask` also `task_failed`, `task_cancelled`, `state_lost` or `not_found`. */
    readonly code: string,
    readonly detail: string,
  ) {
    super(`the step "${step}" failed: ${detail}`);
  }
}
