// A synchronous statement stops its host while it waits for pages, so it can read only so much. One that is awaited runs in
// another thread, which sleeps while this one fetches each run of pages. See journal/sql-that-is-awaited.md.

import { on, once } from "node:events";
import { Worker } from "node:worker_threads";
import { asHost } from "../core/origin.js";
import { MAX_WRITTEN_VALUES } from "../core/turn.js";
import { moduleUrl } from "../host/module-url.js";
import type { DatabaseFile } from "./file.js";
import { type FileState, PAGE_SIZE } from "./paged.js";
import { type SqlArgument, SqlError, type SqlResult } from "./values.js";

const RUN_PAGES = 64;
/** The thread's memory never shrinks, so it ends once it has been idle for this long. */
const IDLE_LIFE = 10_000;
/**
 * A statement whose handler has ended has this long to finish before the thread is ended. In a long queue each is near its deadline
 * when it begins. If each then cost a new thread, which takes about as long to start, few would finish.
 */
const GRACE = 250;
/** How often a statement that waits for a page sees whether to give up. */
const LOOK_EVERY = 10;
const GIVEN_UP = -1;

/** What the thread is started with. */
export interface Shared {
  /** How many pages there are in `run`, or 0 while the thread waits for them. Less than that fails its statement. */
  readonly count: Int32Array;
  readonly run: Uint8Array;
  readonly maxWritten: number;
}

export interface Statement {
  readonly migrations: readonly string[];
  readonly sql: string;
  readonly args: readonly SqlArgument[];
}

export type Order = Statement & { readonly state: FileState };

export type Report =
  | { readonly first: number; readonly pages: number }
  /** It has no result if it has written too much. */
  | { readonly state: FileState; readonly result?: SqlResult }
  /** After `fatal` the thread's heap is of no more use. */
  | { readonly message: string; readonly code?: string; readonly fatal?: boolean };

export interface Attempt {
  readonly file: DatabaseFile;
  readonly statement: Statement;
  /** Its handler's. */
  readonly signal: AbortSignal;
  /** Hears that the thread is ready for it. */
  readonly begins: () => void;
  /** Is asked now and then while a page is awaited, with the milliseconds before that wait and in it. */
  readonly makesWay: (ran: number, waited: number) => boolean;
}

type Outcome =
  | Extract<Report, { state: FileState }>
  /** It was given up after so many milliseconds, for a page that is late or cannot be read. It has changed nothing. */
  | { readonly held: number; readonly page: Promise<unknown> };

/** Runs one statement at a time. Its caller must wait for each to settle. */
export class StatementThread {
  #running: ReturnType<typeof start> | undefined;
  #idle: NodeJS.Timeout | undefined;

  async run(attempt: Attempt): Promise<Outcome> {
    const { file, statement, signal } = attempt;
    signal.throwIfAborted();
    this.#running ??= asHost(start);
    const { worker, shared, ready } = this.#running;
    const overdue = new AbortController();
    let grace: NodeJS.Timeout | undefined;
    const beginGrace = () => {
      grace = asHost(() => setTimeout(() => overdue.abort(signal.reason), GRACE));
    };
    let reusable = false;
    clearTimeout(this.#idle);
    worker.ref();
    try {
      await ready;
      reusable = signal.aborted;
      signal.throwIfAborted();
      signal.addEventListener("abort", beginGrace);
      attempt.begins();
      const began = performance.now();
      let late: Promise<unknown> | undefined;
      worker.postMessage({ ...statement, state: file.state } satisfies Order);
      for await (const [report] of on(worker, "message", { signal: overdue.signal }) as AsyncIterable<[Report]>) {
        if ("first" in report) {
          // Not straight into shared memory, where pages that came late would be taken for the next statement's.
          const run = Buffer.allocUnsafe(report.pages * PAGE_SIZE);
          const read = file.readRun(report.first, run);
          const count = await unlessGivenUp(read, attempt, began);
          if (count === GIVEN_UP) late = read;
          else shared.run.set(run.subarray(0, count * PAGE_SIZE));
          Atomics.store(shared.count, 0, count);
          Atomics.notify(shared.count, 0);
          continue;
        }
        reusable = !("fatal" in report);
        signal.throwIfAborted();
        if (late) return { held: performance.now() - began, page: late };
        if ("state" in report) return report;
        throw report.code ? new SqlError(report.message, report.code) : new Error(report.message);
      }
      throw new Error("SQLite's thread has ended");
    } finally {
      signal.removeEventListener("abort", beginGrace);
      clearTimeout(grace);
      worker.unref();
      if (reusable) this.#idle = asHost(() => setTimeout(() => this.#end(), IDLE_LIFE).unref());
      else this.#end(); // which interrupts even one long call of a function
    }
  }

  #end(): void {
    void this.#running?.worker.terminate();
    this.#running = undefined;
  }
}

function unlessGivenUp(read: Promise<number>, { signal, makesWay }: Attempt, began: number): Promise<number> {
  const askedAt = performance.now();
  let timer: NodeJS.Timeout;
  return new Promise<number>((resolve) => {
    read.then(resolve, () => resolve(GIVEN_UP));
    timer = setInterval(() => {
      if (signal.aborted || makesWay(askedAt - began, performance.now() - askedAt)) resolve(GIVEN_UP);
    }, LOOK_EVERY);
  }).finally(() => clearInterval(timer));
}

function start() {
  const shared: Shared = {
    count: new Int32Array(new SharedArrayBuffer(4)),
    run: new Uint8Array(new SharedArrayBuffer(RUN_PAGES * PAGE_SIZE)),
    maxWritten: MAX_WRITTEN_VALUES,
  };
  // It must not load the modules that the program's options name.
  const worker = new Worker(new URL("./sqlite-thread.js", moduleUrl(import.meta.url)), {
    workerData: shared,
    execArgv: [],
    env: {},
  });
  worker.on("error", () => {}); // the statement that is running hears of it, and none may be by then
  return { worker, shared, ready: once(worker, "message") };
}
