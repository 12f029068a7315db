// A synchronous statement stops its host while it waits for pages, so it can read only so much. One that is awaited runs in
// another thread, which sleeps while this one fetches each run of pages. See journal/sql-that-is-awaited.md.

import { on } from "node:events";
import { Worker } from "node:worker_threads";
import { asHost } from "../core/origin.js";
import { MAX_WRITTEN_VALUES, type Turn } from "../core/turn.js";
import { CHANGED, DatabaseFile } from "./file.js";
import { type FileState, PAGE_SIZE } from "./paged.js";
import { type SqlArgument, SqlError, type SqlResult } from "./values.js";

const RUN_PAGES = 64;
/** The thread's memory never shrinks, so it ends once it has been idle for this long. */
const IDLE_LIFE = 10_000;

/** What the thread is started with. */
export interface Shared {
  /** How many pages there are in `run`, or 0 while the thread waits for them. */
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

/** Runs a process's awaited statements, one at a time. */
export class StatementThread {
  #running: { readonly worker: Worker; readonly shared: Shared } | undefined;
  #last: Promise<unknown> = Promise.resolve();
  #idle: NodeJS.Timeout | undefined;
  /** How often each turn has changed its database synchronously, since it first came here. */
  readonly #changes = new WeakMap<Turn, number>();

  /** Fails the turn's statements that have yet to begin, which would otherwise run after one that it made later. */
  overtake(turn: Turn): void {
    const changes = this.#changes.get(turn);
    if (changes !== undefined) this.#changes.set(turn, changes + 1);
  }

  /** Saves nothing unless `convert` takes the result. */
  async run<T>(turn: Turn, given: Statement, convert: (result: SqlResult) => T): Promise<T> {
    const statement = { ...given, args: structuredClone(given.args) }; // the caller may reuse a buffer before its turn comes
    const changes = this.#changes.get(turn) ?? 0;
    this.#changes.set(turn, changes);
    const done = this.#last.then(async () => {
      const file = await DatabaseFile.open(turn);
      if (this.#changes.get(turn) !== changes) throw new Error(CHANGED);
      const { state, result } = await file.passing(() => this.#serve(turn, file, statement));
      const converted = result && convert(result);
      file.state = state;
      file.save(BigInt(result?.lastInsertRowId ?? 0)); // which throws if there is no result
      return converted as T;
    });
    this.#last = done.then(
      () => {},
      () => {},
    );
    return done;
  }

  async #serve(turn: Turn, file: DatabaseFile, statement: Statement) {
    this.#running ??= asHost(start);
    const { worker, shared } = this.#running;
    let reusable = false;
    clearTimeout(this.#idle);
    worker.ref();
    try {
      worker.postMessage({ ...statement, state: file.state } satisfies Order);
      for await (const [report] of on(worker, "message", { signal: turn.signal }) as AsyncIterable<[Report]>) {
        if ("first" in report) {
          const count = await file.readRun(report.first, shared.run.subarray(0, report.pages * PAGE_SIZE));
          Atomics.store(shared.count, 0, count);
          Atomics.notify(shared.count, 0);
          continue;
        }
        reusable = !("fatal" in report);
        if ("state" in report) return report;
        throw report.code ? new SqlError(report.message, report.code) : new Error(report.message);
      }
      throw new Error("SQLite's thread has ended");
    } finally {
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

function start() {
  const shared: Shared = {
    count: new Int32Array(new SharedArrayBuffer(4)),
    run: new Uint8Array(new SharedArrayBuffer(RUN_PAGES * PAGE_SIZE)),
    maxWritten: MAX_WRITTEN_VALUES,
  };
  // It must not load the modules that the program's options name.
  const worker = new Worker(new URL("./sqlite-thread.js", import.meta.url), {
    workerData: shared,
    execArgv: [],
    env: {},
  });
  worker.on("error", () => {}); // the statement that is running hears of it, and none may be by then
  return { worker, shared };
}
