// The twin of actor/actorsql/conn.go.

import { Actions, Suspects } from "./build.js";
import { addExtensions } from "./extensions.js";
import { refusal } from "./guard.js";
import { capi, check, loaded, native, OUT, type Pointer, wasm } from "./library.js";
import { abandon } from "./overflow.js";
import type { PagedFile } from "./paged.js";
import { runScript } from "./script.js";
import { type SqlArgument, SqlError, type SqlResult } from "./values.js";
import { VFS_NAME, withFile } from "./vfs.js";

/** Bounds the heap that all connections share. A statement that rewrites 64 MiB needs as much again to undo that, and may sort as well. */
const MAX_MEMORY = 256 << 20;
/** Bounds a string, blob or row. */
const MAX_VALUE = 16 << 20;
/** Bounds that of LIKE or GLOB, which recurses for each wildcard. An overflow of the stack would damage the shared heap. */
const MAX_PATTERN = 1000;

/** So many iterations of SQLite's loops pass between two looks at the time. */
const POLL_EVERY = 20_000;
/** The milliseconds that an overdue statement has to stop by itself, which spares the other connections. */
const GRACE = 5;

const interrupted = (): SqlError =>
  new SqlError("the statement was interrupted at its timeLimit or its handler's deadline", "SQLITE_INTERRUPT");

/** An exclusive lock spares each commit a write of the first page. Durability is Berth's job. */
const SETTINGS = `pragma trusted_schema=on; pragma locking_mode=exclusive; pragma journal_mode=memory; pragma synchronous=off;
  pragma temp_store=memory; pragma cache_size=-256; pragma foreign_keys=on; pragma recursive_triggers=off;
  pragma hard_heap_limit=${MAX_MEMORY}`;
const FORMAT = "pragma journal_mode=memory; pragma page_size=4096; pragma auto_vacuum=incremental;";
/** Each write gives back some free pages, or an actor that had reached its quota could never get below it. */
const COMMIT_WRITES = "pragma incremental_vacuum(256); commit";

/** Is true of all SQL that does, even with a comment between the two words, and of some that does not. */
const mayDropTable = (sql: string) => /\bdrop\W*(table|--|\/\*)/i.test(sql);

export interface Work {
  readonly file: PagedFile;
  readonly migrations: readonly string[];
  readonly sql: string;
  readonly args: readonly SqlArgument[];
  readonly overdue: () => boolean;
}

/** Set while the program's SQL runs. */
let guard:
  | { readonly overdue: () => boolean; refused?: string; abandonAt?: number; actions: Actions | undefined }
  | undefined;
/** The migration that is running has come to a statement that drops a table. */
let dropped = false;

// Each of these compiles a WebAssembly module, so all connections share them.
let onProgress: Pointer;
let authorize: Pointer;

void loaded.then(() => {
  onProgress = wasm.installFunction("i(p)", () => Number(guard?.overdue() ?? false));
  native.poll.value = wasm.installFunction("i()", () => {
    if (guard?.overdue()) {
      guard.abandonAt ??= performance.now() + GRACE;
      if (performance.now() >= guard.abandonAt) abandon(interrupted());
    }
    return POLL_EVERY;
  });
  native.countdown.value = POLL_EVERY;
  authorize = wasm.installFunction("i(pipppp)", (db: Pointer, action: number, ...details: Pointer[]) => {
    dropped ||= action === capi.SQLITE_DROP_TABLE || action === capi.SQLITE_DROP_VTABLE;
    const detail = (which: number) => wasm.cstrToJs(details[which] as Pointer)?.toLowerCase() ?? "";
    if (guard?.actions) observe(guard.actions, action, detail(0));
    const why = guard && refusal(db, action, detail);
    if (!guard || !why) return capi.SQLITE_OK;
    guard.refused = why;
    return capi.SQLITE_DENY;
  });
});

function observe(actions: Actions, action: number, subject: string): void {
  const uses: number[] = [capi.SQLITE_READ, capi.SQLITE_INSERT, capi.SQLITE_UPDATE, capi.SQLITE_DELETE];
  if (uses.includes(action)) actions.uses.add(subject);
  if (action === capi.SQLITE_DROP_TABLE) actions.drops.add(subject);
  actions.checksAll ||= action === capi.SQLITE_PRAGMA && subject === "integrity_check";
}

/** Says in an error what was being done, since that is not the statement which the program gave. */
function naming(what: string, run: () => void): void {
  try {
    run();
  } catch (error) {
    throw error instanceof SqlError ? new SqlError(`${what}: ${error.message}`, error.code) : error;
  }
}

/** A connection to one actor's database, which opens on first use. After any error it must be closed. */
export class Connection {
  #db: Pointer = 0;
  #wrote = false;
  readonly #suspects = new Suspects((sql, ...args) => runScript(this.#db, sql, args).rows);

  /** Leaves the writes of one `exec` in its file. */
  run(work: Work): { result: SqlResult; wrote: boolean } {
    return withFile(work.file, () => {
      this.#wrote = false;
      if (!this.#db) {
        this.#open(work.file);
        this.#wrote = this.#suspects.open(work.file.state.otherBuild ?? false);
      }
      if (work.file.state.migrations < work.migrations.length) this.#migrate(work);
      Object.assign(work.file.state, { migratedPages: work.file.state.pages, adds: false });
      native.sqlite3_set_last_insert_rowid(this.#db, work.file.state.lastRowId);
      const result = this.#transact(work);
      return { result, wrote: this.#suspects.tidy() || this.#wrote };
    });
  }

  close(): void {
    native.sqlite3_close_v2(this.#db);
    this.#db = 0;
  }

  #open({ state: { pages } }: PagedFile): void {
    const flags = capi.SQLITE_OPEN_READWRITE | capi.SQLITE_OPEN_CREATE | capi.SQLITE_OPEN_EXRESCODE;
    const code = capi.sqlite3_open_v2("actor", OUT, flags, VFS_NAME);
    const db = wasm.peek32(OUT);
    this.#db = db;
    check(db, code);
    capi.sqlite3_limit(db, capi.SQLITE_LIMIT_ATTACHED, 0);
    capi.sqlite3_limit(db, capi.SQLITE_LIMIT_LENGTH, MAX_VALUE);
    capi.sqlite3_limit(db, capi.SQLITE_LIMIT_LIKE_PATTERN_LENGTH, MAX_PATTERN);
    check(db, capi.sqlite3_db_config(db, capi.SQLITE_DBCONFIG_DEFENSIVE, 1, 0));
    check(db, native.sqlite3_set_authorizer(db, authorize, db));
    addExtensions(db);
    native.sqlite3_progress_handler(db, 100, onProgress, 0);
    this.#exec(pages === 0 ? FORMAT + SETTINGS : SETTINGS);
  }

  /**
   * Turns foreign keys off for a migration that drops a table. To rebuild one would otherwise delete the rows that refer to it.
   * It spares the others, since the check afterwards reads every row that has a foreign key.
   */
  #migrate(work: Work): void {
    const migrations = work.migrations.slice(work.file.state.migrations);
    let unchecked = false;
    for (const sql of migrations) {
      naming(`migration ${++work.file.state.migrations}`, () => this.#runMigration({ ...work, sql, args: [] }));
      unchecked ||= dropped;
    }
    this.#wrote = true;
    if (!unchecked) return;
    const sql = 'select "table" from pragma_foreign_key_check limit 1';
    const [broken] = this.#transact({ ...work, sql, args: [] }).rows;
    if (broken) {
      throw new SqlError(
        `the migrations break a foreign key of the table ${broken[0]}`,
        "SQLITE_CONSTRAINT_FOREIGNKEY",
      );
    }
  }

  /** First tries one that may drop a table without foreign keys. If SQLite then drops none, that run is undone. */
  #runMigration(work: Work): void {
    let firstError: unknown;
    dropped = false;
    if (mayDropTable(work.sql)) {
      this.#exec("pragma foreign_keys=off; begin");
      try {
        this.#runGuarded(work);
      } catch (error) {
        if (dropped || !(error instanceof SqlError) || error.code === "SQLITE_INTERRUPT") throw error;
        firstError = error;
      }
      if (!native.sqlite3_get_autocommit(this.#db)) this.#exec(dropped ? COMMIT_WRITES : "rollback");
      this.#exec("pragma foreign_keys=on");
      if (dropped) return;
    }
    this.#exec("pragma defer_foreign_keys=on");
    this.#transact(work);
    if (dropped && firstError) throw firstError; // the first run failed before it got that far
  }

  #transact(work: Work): SqlResult {
    this.#exec("begin");
    const result = this.#runGuarded(work);
    const wrote = native.sqlite3_txn_state(this.#db, 0) === capi.SQLITE_TXN_WRITE;
    this.#exec(wrote ? COMMIT_WRITES : "commit");
    this.#wrote ||= wrote;
    return result;
  }

  #runGuarded({ sql, args, overdue, file: { state } }: Work): SqlResult {
    const suspects = this.#suspects;
    guard = { overdue, actions: suspects.listed ? new Actions() : undefined };
    try {
      return runScript(this.#db, sql, args, {
        // SQLite counts instructions for each statement, so it would never ask during a script of short ones.
        between() {
          if (overdue()) throw interrupted();
        },
        prepared() {
          if (!guard?.actions) return;
          const { actions } = guard;
          guard.actions = undefined;
          suspects.clear(actions);
          guard.actions = new Actions();
        },
        adds() {
          state.adds = true;
        },
      });
    } catch (error) {
      if (guard.refused) throw new SqlError(guard.refused, "SQLITE_AUTH");
      throw suspects.explain(error instanceof SqlError && error.code === "SQLITE_INTERRUPT" ? interrupted() : error);
    } finally {
      guard = undefined;
    }
  }

  #exec(sql: string): void {
    runScript(this.#db, sql, []);
  }
}
