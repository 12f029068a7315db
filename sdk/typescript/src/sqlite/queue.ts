// The order in which a process's awaited statements get its one thread. See journal/sql-that-is-awaited.md.

import { MAX_TIMEOUT, TICK_EVERY } from "../core/host.js";
import type { Turn } from "../core/turn.js";
import { CHANGED, DatabaseFile } from "./file.js";
import { type Statement, StatementThread } from "./thread.js";
import type { SqlResult } from "./values.js";

/** A statement keeps the thread while it waits this long for a page. A healthy leader sends one far sooner. */
const LEAST_PATIENCE = 20;

/** Runs functions one at a time, in order. */
class Mutex {
  waiting = 0;
  #last: Promise<void> = Promise.resolve();

  hold<T>(work: () => Promise<T>): Promise<T> {
    this.waiting++;
    const done = this.#last.then(() => {
      this.waiting--;
      return work();
    });
    this.#last = done.then(
      () => {},
      () => {},
    );
    return done;
  }
}

export class StatementQueue {
  readonly #thread = new StatementThread();
  readonly #forThread = new Mutex();
  /** Each turn's own statements, and how often it has changed its database synchronously since it first came here. */
  readonly #byTurn = new WeakMap<Turn, { readonly inOrder: Mutex; changes: number }>();

  /** Fails the turn's statements that have yet to begin, which would otherwise run after one that it made later. */
  overtake(turn: Turn): void {
    const own = this.#byTurn.get(turn);
    if (own) own.changes++;
  }

  /** Saves nothing unless `convert` takes the result. */
  async run<T>(turn: Turn, given: Statement, convert: (result: SqlResult) => T): Promise<T> {
    const statement = { ...given, args: structuredClone(given.args) }; // the caller may reuse a buffer before its turn comes
    const own = this.#byTurn.get(turn) ?? { inOrder: new Mutex(), changes: 0 };
    this.#byTurn.set(turn, own);
    const { changes } = own;
    return own.inOrder.hold(async () => {
      const file = await DatabaseFile.open(turn);
      const { state, result } = await this.#complete(turn, file, statement, () => own.changes !== changes);
      const converted = result && convert(result);
      file.state = state;
      file.save(BigInt(result?.lastInsertRowId ?? 0)); // which throws if there is no result
      return converted as T;
    });
  }

  /**
   * A statement whose page is late makes way for those behind it, and starts again once that has come. One shard's dead leader would
   * otherwise fail the handlers of every other. It first waits as long as it has had the thread, so a long scan seldom starts again.
   */
  async #complete(turn: Turn, file: DatabaseFile, statement: Statement, overtaken: () => boolean) {
    for (let held = 0; ; ) {
      const endWait = excuseWait(turn);
      const makesWay = (ran: number, waited: number) =>
        this.#forThread.waiting > 0 && waited >= LEAST_PATIENCE + held + ran;
      const attempt = async () => {
        if (overtaken()) throw new Error(CHANGED);
        return file.passing(() =>
          this.#thread.run({ file, statement, signal: turn.signal, begins: endWait, makesWay }),
        );
      };
      const outcome = await this.#forThread.hold(attempt).finally(endWait);
      if ("state" in outcome) return outcome;
      held += outcome.held;
      await file.passing(() => outcome.page);
    }
  }
}

/**
 * Gives a handler back the time for which it waits for the thread, until the result is called. Other actors' statements would otherwise
 * give its caller a final error. That is bounded, or many endless statements of alarms would each have the thread for a whole deadline.
 */
function excuseWait(turn: Turn): () => void {
  const { host } = turn.actor.shard;
  let since = host.now();
  const timer = setInterval(() => {
    const now = host.now();
    if (!turn.over) turn.extend(Math.min(now - since, Math.max(MAX_TIMEOUT - turn.extended, 0)));
    since = now;
  }, TICK_EVERY);
  return () => clearInterval(timer);
}
