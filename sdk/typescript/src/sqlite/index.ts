// @berth/sdk/sqlite gives each actor a SQLite database. It needs the package @sqlite.org/sqlite-wasm. See docs/sql.md.

import "#sqlite-loaded";
import type { Context } from "../context.js";
import { ActorContext } from "../host/context.js";
import { DatabaseFile } from "./file.js";
import { NESTED_TOO_DEEPLY, overflowed } from "./overflow.js";
import { Pool } from "./pool.js";
import { StatementQueue } from "./queue.js";
import { type SqlArgument, SqlError, type SqlResult, type SqlValue } from "./values.js";

export { type SqlArgument, SqlError, type SqlResult, type SqlValue } from "./values.js";

export interface SqliteOptions {
  /**
   * Make the schema, each with one or more statements. Those that an actor lacks run in order before its next statement,
   * as part of that handler. Add to the end of the list, and never change what has been deployed.
   */
  readonly migrations?: readonly string[];
  /**
   * The milliseconds after which one `exec` or `query` is interrupted, if its handler's time has not run out first: 1000 by default.
   * It stops the host's other actors meanwhile, and a host that stops for much longer loses them. See journal/sqlite.md.
   */
  readonly timeLimit?: number;
}

/** That of a method, a hook or a transaction, of any kind of actor. */
export type SqlContext = Pick<Context, "kv" | "id">;

/**
 * Stands for the database of whichever actor a context belongs to. What a handler does to it is saved together with
 * its other writes, messages and alarms, or not at all.
 */
export interface Database {
  /** Runs one or more statements, whose parameters take `args` in order. If it throws it has changed nothing, and the handler may go on. */
  exec(c: SqlContext, sql: string, ...args: SqlArgument[]): SqlResult;
  /** Is `exec`, but returns each row as an object with a property for each column. Nothing checks that it is a `Row`. */
  query<Row = Record<string, SqlValue>>(c: SqlContext, sql: string, ...args: SqlArgument[]): Row[];
  /**
   * Is `exec` in another thread, for a statement that reads much or computes for long: a scan, a new index or `DROP TABLE`.
   * The host's other actors go on, and only the handler's deadline limits it. It fails if the handler changes the database meanwhile.
   */
  execAsync(c: SqlContext, sql: string, ...args: SqlArgument[]): Promise<SqlResult>;
  /** Is `query` in that thread. */
  queryAsync<Row = Record<string, SqlValue>>(c: SqlContext, sql: string, ...args: SqlArgument[]): Promise<Row[]>;
  /** Yields the parts of a file that any SQLite opens. It runs no migration, and throws if the database changes meanwhile. */
  export(c: SqlContext): AsyncGenerator<Uint8Array, undefined>;
}

const idle = new Pool();
const awaited = new StatementQueue();

/** Declare one for all actors of a kind. Make the kind `lazy`, so that a wake reads only the pages that it needs. */
export function sqlite({ migrations = [], timeLimit = 1000 }: SqliteOptions = {}): Database {
  if (!Array.isArray(migrations) || migrations.some((migration) => typeof migration !== "string")) {
    throw new TypeError("migrations must be an array of strings");
  }
  if (!(timeLimit > 0)) throw new RangeError("timeLimit must be more than 0 milliseconds");

  /** Saves nothing unless `convert` takes the result. */
  function run<T>(c: SqlContext, sql: string, args: SqlArgument[], convert: (result: SqlResult) => T): T {
    const turn = ActorContext.turnOf(c);
    const file = new DatabaseFile(turn);
    const { stamp } = file;
    const connection = idle.take(c.id, stamp);
    const spent = budget(timeLimit);
    const overdue = () => spent() || turn.actor.shard.host.now() >= turn.deadline;
    try {
      const { result, wrote } = connection.run({ file, migrations, sql, args, overdue });
      const converted = convert(result);
      if (wrote) file.save(BigInt(result.lastInsertRowId));
      if (file.stamp !== stamp) awaited.overtake(turn);
      idle.put(c.id, file.stamp, connection);
      return converted;
    } catch (error) {
      if (overflowed()) {
        idle.reset();
        const interrupted = error instanceof SqlError && error.code === "SQLITE_INTERRUPT";
        throw interrupted ? error : new SqlError(NESTED_TOO_DEEPLY, "SQLITE_TOOBIG");
      }
      connection.close(); // its cache may have pages that the actor does not
      throw error;
    }
  }

  return {
    exec: (c, sql, ...args) => run(c, sql, args, (result) => result),
    query: <Row>(c: SqlContext, sql: string, ...args: SqlArgument[]) => run(c, sql, args, toObjects) as Row[],
    execAsync: (c, sql, ...args) => awaited.run(ActorContext.turnOf(c), { migrations, sql, args }, (result) => result),
    queryAsync: <Row>(c: SqlContext, sql: string, ...args: SqlArgument[]) =>
      awaited.run(ActorContext.turnOf(c), { migrations, sql, args }, toObjects) as Promise<Row[]>,
    export: (c) => new DatabaseFile(ActorContext.turnOf(c)).export(),
  };
}

/** Returns a test of whether the time is up. A process that has not computed for half of it was paused, which is not the statement's fault. */
function budget(milliseconds: number): () => boolean {
  const ends = performance.now() + milliseconds;
  let before: NodeJS.CpuUsage | undefined;
  return () => {
    before ??= process.cpuUsage(); // most statements end before they are first asked
    if (performance.now() < ends) return false;
    const { user, system } = process.cpuUsage(before);
    return (user + system) / 1000 >= milliseconds / 2;
  };
}

function toObjects({ columns, rows }: SqlResult): unknown[] {
  const repeated = columns.find((name, i) => columns.indexOf(name) !== i);
  if (repeated !== undefined) throw new Error(`two columns are named ${repeated}: rename one, with AS`);
  return rows.map((row) => Object.fromEntries(columns.map((name, i) => [name, row[i]])));
}
