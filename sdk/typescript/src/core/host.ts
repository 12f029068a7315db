// src/core decides what a host may run and what it may say, by the rules of docs/host-protocol.md.
// It has no sockets and no clock of its own: frames, ticks and finished handlers go in, and frames come out.
//
// It guarantees that:
//
//   - A handler starts, and anything that it produced leaves, only under a lease and for a generation that has not stopped.
//   - Nothing leaves before every earlier write of its actor is saved.
//   - A call's writes are saved once, however often the call arrives while its receipt lasts.
//
// Any handler may block the event loop for any time. So a reading of the clock is never kept: each check of a lease takes its own.

import type { Message } from "../wire/frame.js";
import type { Page, ReadPage } from "../wire/messages.js";
import type { CacheBudget } from "./cache.js";
import type { Load } from "./load.js";
import type { Pacer } from "./pacer.js";
import type { Pauses } from "./pauses.js";
import type { Allowance } from "./receipts.js";
import type { RecentAnswers } from "./recent.js";
import type { StepWindow } from "./step-window.js";
import type { TaskView } from "./task.js";
import type { TaskRun } from "./task-step.js";
import type { Trials } from "./trials.js";
import type { Turn } from "./turn.js";

/** What the shards of one host share. */
export interface Host {
  readonly name: string;
  readonly datacenter: string;
  /** By "namespace/name". */
  readonly kinds: ReadonlyMap<string, Kind>;
  readonly pacer: Pacer;
  readonly receipts: Allowance;
  readonly answers: RecentAnswers;
  readonly stepWindow?: StepWindow;
  /** Without it, lazy actors keep no key for longer than they must. */
  readonly cache?: CacheBudget;
  /** Without it, suspects run like any other actor, and so are never quarantined. */
  readonly trials?: Trials;
  /** Without it, the host is never asked to spread its actors. */
  readonly load?: Load;
  /** Without it, all the time that passes counts against handlers. */
  readonly pauses?: Pauses;
  /** While it is true, new calls are refused and no actor is loaded. */
  readonly outOfMemory?: boolean;
  /** It is true well before that. While it is, hung handlers keep less: see Runaways. */
  readonly shortOfMemory?: boolean;
  /** The clock of leases and deadlines, in milliseconds. */
  now(): number;
  /** Milliseconds since 1970. Only alarms use it. */
  wall(): number;
  /** Sends a message to a node, or loses it. It must not call back. */
  send(node: number, shard: number, message: Message): void;
  /** Blocks until a node has answered, unless that takes too long. It tries harder if the caller insists. The page lasts until the next. */
  readNow?(node: number, shard: number, message: ReadPage, insists: boolean): Page | undefined;
  /** Asks for a heartbeat ahead of time, because a shard has a new leader. */
  heartbeat(): void;
}

export type Hook = "$restore" | "$wake" | "$sleep" | "$destroy";

/** The actors of one name. Times are in milliseconds. */
export interface Kind {
  readonly name: string;
  readonly methods: ReadonlySet<string>;
  readonly hooks: ReadonlySet<Hook>;
  readonly sleepAfter: number;
  readonly callTimeout: number;
  readonly streamTimeout: number;
  readonly streamIdleTimeout: number;
  /** Each socket that it accepts is to end with the generation. */
  readonly boundSockets: boolean;
  /** It lets out nothing before its state is in a second datacenter. */
  readonly replicated: boolean;
  /** Its keys are loaded on demand. */
  readonly lazy: boolean;
  /** Besides, it goes to another datacenter when its home is out of reach. */
  readonly failsOver?: boolean;
  /** Unless it is 0, for how many seconds an actor's callers must be in another datacenter before it moves there. */
  readonly followsAfter?: number;
  /** Its hook for waking sets alarms that must start even if the actor is never called. */
  readonly scheduled?: boolean;
  readonly tasks: KindTasks;
  /** Runs the turn's handler. It never rejects. */
  run(turn: Turn): Promise<Outcome>;
  /** Hears of each handler that runs out of time. */
  overran(turn: Turn, failure: Failure): void;
  /** Hears of an actor whose handlers run on long after they were given up on. */
  hung(key: string, handlers: number): void;
  /** Hears of a refusal that has ended an instance. */
  instanceFailed(key: string, failure: Failure): void;
}

export interface KindTasks {
  readonly names: ReadonlySet<string>;
  readonly tries: number;
  /** How long one is kept after its end. */
  readonly keep: number;
  /** They go on from older state. */
  readonly resumeAfterLoss: boolean;
  /** The hook for a task's end, which takes its kind's context. */
  readonly onEnd: ((c: never, task: TaskView) => unknown) | undefined;
  /** Has a task's function run later, and its end reported to `run.finish`. */
  run(run: TaskRun): void;
}

export class Failure {
  constructor(
    readonly code: string,
    readonly detail: string,
  ) {}
}

/** A reply, or why there is none. */
export type Outcome = Uint8Array | Failure;

/** Refuses an attempt at a call that another attempt has answered without writing. */
export class Fenced extends Failure {
  constructor(readonly fence: bigint) {
    super("unavailable", "another attempt at this call has been answered");
  }
}

export const NO_REPLY = new Uint8Array();
export const STALE_ROUTE = new Failure("stale_route", "that generation does not run on this host");

/** The time between calls of Shard.tick, and so the precision of every timeout. */
export const TICK_EVERY = 100;
export const HEARTBEAT_EVERY = 500;
export const RESEND_EVERY = 400;
/** Bounds how long anyone goes on with one request. */
export const MAX_TIMEOUT = 10_000;
/** No attempt at a call arrives later than this after its sender has given up. */
export const ATTEMPT_LIFE = MAX_TIMEOUT + 4000;
/** Bounds a reply, or a socket's message that travels in one piece. */
export const MAX_BODY = 1 << 20;

export const tooLarge = (what: string, size: number, limit: number): Failure | undefined =>
  size > limit ? new Failure("too_large", `${what}: ${size} is over the limit of ${limit}`) : undefined;

/** A wait as a Reply gives it. */
export const microseconds = (milliseconds: number): number =>
  Math.floor(Math.min(Math.max(milliseconds, 0), MAX_TIMEOUT) * 1000) + 1;

export function assert(ok: unknown, invariant: string): asserts ok {
  if (!ok) throw new Error(`berth: broken invariant: ${invariant}`);
}
