// The twin of actor/actorsql/script.go.

import { isUtf8 } from "node:buffer";
import { isWellFormed } from "../input.js";
import { capi, check, heap, native, OUT, type Pointer, SECOND_OUT, wasm } from "./library.js";
import { overflowed } from "./overflow.js";
import { type SqlArgument, SqlError, type SqlResult, type SqlValue } from "./values.js";

/** Bounds a statement's rows, in bytes, with VALUE_OVERHEAD more for each value. */
const [MAX_RESULT, VALUE_OVERHEAD] = [32 << 20, 32];

const COMMENTS = /(?:[\s;]|--[^\n]*\n|\/\*(?:[^*]|\*+[^*/])*\*+\/)*/;
const startingWith = (words: RegExp) => new RegExp(`^${COMMENTS.source}(?:${words.source})`, "is");

/**
 * The start of an INSERT, UPDATE or DELETE. After any other statement, SQLite's count of changes is that of an earlier one,
 * or of a write that full-text search has made to its own tables.
 */
const CHANGES_ROWS = startingWith(/insert|replace|update|delete|with/);
/** The statements that can free space. */
const DELETES = startingWith(/delete|drop|pragma\s+incremental_vacuum|with\b.*\)\s*delete\s+from\b/);

const misuse = (message: string) => new SqlError(message, "SQLITE_MISUSE");

interface Watcher {
  between(): void;
  /** A statement is about to run. */
  prepared(): void;
  /** A statement does more than read and delete. */
  adds(): void;
}

/** Runs each statement to its end. */
export function runScript(db: Pointer, sql: string, args: readonly SqlArgument[], watcher?: Watcher): SqlResult {
  if (typeof sql !== "string" || !isWellFormed(sql)) throw misuse("the SQL must be a string of whole characters");
  if (sql.includes("\0")) throw misuse("the SQL has a NUL character, at which SQLite would stop reading");
  const result: SqlResult = { columns: [], rows: [], changes: 0, lastInsertRowId: 0 };
  const [text, bytes] = copyIn(sql);
  let used = 0;
  try {
    for (let at = text, begun = 0; at < text + bytes; ) {
      check(db, native.sqlite3_prepare_v2(db, at, -1, OUT, SECOND_OUT));
      const [statement, start] = [wasm.peek32(OUT), at];
      at = wasm.peek32(SECOND_OUT);
      if (!statement) continue;
      try {
        if (begun++ > 0) watcher?.between();
        const writer = native.sqlite3_stmt_readonly(statement) ? "" : heap(start, at - start).toString();
        if (writer && !DELETES.test(writer)) watcher?.adds();
        const count = native.sqlite3_bind_parameter_count(statement);
        if (used + count > args.length) throw misuse(`the SQL has more parameters than its ${args.length} arguments`);
        for (let i = 1; i <= count; i++) check(db, bind(statement, i, args[used++]));
        watcher?.prepared();
        runStatement(db, statement, result);
        if (CHANGES_ROWS.test(writer)) result.changes += native.sqlite3_changes(db);
      } finally {
        if (!overflowed()) native.sqlite3_finalize(statement);
      }
    }
  } finally {
    if (!overflowed()) wasm.dealloc(text);
  }
  if (overflowed()) throw new RangeError("SQLite has overflowed its stack");
  if (used < args.length) throw misuse(`the SQL has fewer parameters than its ${args.length} arguments`);
  result.lastInsertRowId = narrow(native.sqlite3_last_insert_rowid(db));
  return result;
}

function runStatement(db: Pointer, statement: Pointer, result: SqlResult): void {
  let code = native.sqlite3_step(statement);
  const count = native.sqlite3_column_count(statement);
  result.columns = [];
  for (let i = 0; i < count; i++) result.columns.push(capi.sqlite3_column_name(statement, i));
  result.rows = [];
  for (let size = 0; code === capi.SQLITE_ROW; code = native.sqlite3_step(statement)) {
    const row = result.columns.map((_, i) => {
      const value = column(statement, i);
      size +=
        VALUE_OVERHEAD +
        (typeof value === "string" || value instanceof Uint8Array ? native.sqlite3_column_bytes(statement, i) : 0);
      if (size <= MAX_RESULT) return value;
      throw new SqlError(`the rows take over ${MAX_RESULT} bytes: ask for fewer, with LIMIT`, "SQLITE_TOOBIG");
    });
    result.rows.push(row);
  }
  if (code !== capi.SQLITE_DONE) check(db, code);
}

function column(statement: Pointer, i: number): SqlValue {
  const type = native.sqlite3_column_type(statement, i);
  if (type === capi.SQLITE_NULL) return null;
  if (type === capi.SQLITE_INTEGER) return narrow(native.sqlite3_column_int64(statement, i));
  if (type === capi.SQLITE_FLOAT) return native.sqlite3_column_double(statement, i);
  const length = native.sqlite3_column_bytes(statement, i);
  const at = native.sqlite3_column_blob(statement, i);
  if (!at && length > 0) throw new SqlError("out of memory", "SQLITE_NOMEM");
  const bytes = heap(at, length);
  if (type === capi.SQLITE_BLOB) return new Uint8Array(bytes);
  if (isUtf8(bytes)) return bytes.toString();
  throw new SqlError(`the text in column ${i + 1} is not UTF-8: cast it to a blob`, "SQLITE_MISMATCH");
}

const narrow = (integer: bigint) => (Number.isSafeInteger(Number(integer)) ? Number(integer) : integer);

function bind(statement: Pointer, i: number, value: unknown): number {
  // SQLite takes $2 for a name, and numbers names as it meets them.
  const name = wasm.cstrToJs(native.sqlite3_bind_parameter_name(statement, i));
  if (name && /^.\d+$/.test(name) && Number(name.slice(1)) !== i)
    throw misuse(`parameter ${i}: ${name} would take argument ${i}: write ?${name.slice(1)}`);
  if (Object.is(value, -0)) return native.sqlite3_bind_double(statement, i, -0);
  if (value === null) return native.sqlite3_bind_null(statement, i);
  if (typeof value === "boolean" || typeof value === "bigint" || Number.isSafeInteger(value)) {
    const integer = BigInt(value as number);
    if (BigInt.asIntN(64, integer) !== integer) throw misuse(`parameter ${i}: an integer has at most 64 bits`);
    return native.sqlite3_bind_int64(statement, i, integer);
  }
  if (typeof value === "number") {
    if (Number.isNaN(value)) throw misuse(`parameter ${i}: NaN would be stored as NULL`);
    return native.sqlite3_bind_double(statement, i, value);
  }
  if (typeof value === "string") {
    if (!isWellFormed(value)) throw misuse(`parameter ${i}: text cannot hold half of a surrogate pair`);
    return native.sqlite3_bind_text(statement, i, ...copyIn(value), capi.SQLITE_WASM_DEALLOC);
  }
  if (value instanceof Uint8Array)
    return native.sqlite3_bind_blob(statement, i, ...copyIn(value), capi.SQLITE_WASM_DEALLOC);
  throw misuse(
    `parameter ${i}: SQLite has no type for this ${typeof value}: pass null, a number, text or a Uint8Array`,
  );
}

/** Copies a value to SQLite's heap, with a NUL after it. */
function copyIn(value: string | Uint8Array): [at: Pointer, bytes: number] {
  const bytes = Buffer.byteLength(value);
  const at = wasm.alloc(bytes + 1);
  const copy = heap(at, bytes + 1);
  if (typeof value === "string") copy.write(value);
  else copy.set(value);
  copy[bytes] = 0;
  return [at, bytes];
}
