// Loads SQLite. Its own wrappers log failures and cut strings at a NUL, so statements use its C functions directly.

import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import type init from "@sqlite.org/sqlite-wasm";
import { loadBeforeHosting } from "../host/loading.js";
import { moduleUrl } from "../host/module-url.js";
import { type Polling, withPolling } from "./polling.js";
import { SqlError } from "./values.js";

/** What is used of it. Its types come only with those of a browser. */
declare const WebAssembly: {
  compile(bytes: Uint8Array): Promise<object>;
  Module: { imports(module: object): { kind: string }[] };
  Instance: new (module: object, imports: object) => object;
};

type Library = Awaited<ReturnType<typeof init>>;

// These are set by the time that `loaded` resolves.
export let library: Library;
export let capi: Library["capi"];
export let wasm: Library["wasm"];
export let native: Functions;
/** Where a C function leaves up to two results. They must be read before the next is called. */
export let [OUT, SECOND_OUT] = [0, 0];

/** The callbacks that modules add as they are imported run before any handler. */
export const loaded = load();
loadBeforeHosting(loaded);

async function load(): Promise<void> {
  const file = createRequire(moduleUrl(import.meta.url)).resolve("@sqlite.org/sqlite-wasm/sqlite3.wasm");
  const compiled = await WebAssembly.compile(withPolling(readFileSync(file)));
  if (WebAssembly.Module.imports(compiled).some(({ kind }) => kind === "global"))
    throw new Error("this build of SQLite imports globals: install the version that the SDK asks for");
  // The package's types leave out Emscripten's options.
  const start = (await import("@sqlite.org/sqlite-wasm")).default as (options: object) => Promise<Library>;
  library = await start({
    instantiateWasm: (imports: object, done: (instance: object) => void) =>
      done(new WebAssembly.Instance(compiled, imports)),
  });
  ({ capi, wasm } = library);
  native = wasm.exports as Functions;
  [OUT, SECOND_OUT] = [wasm.alloc(8), wasm.alloc(8)];
}

export type Pointer = number;

interface Functions extends Polling {
  sqlite3_prepare_v2(db: Pointer, sql: Pointer, bytes: number, statement: Pointer, rest: Pointer): number;
  sqlite3_step(statement: Pointer): number;
  sqlite3_finalize(statement: Pointer): number;
  sqlite3_bind_parameter_count(statement: Pointer): number;
  sqlite3_bind_parameter_name(statement: Pointer, i: number): Pointer;
  sqlite3_bind_null(statement: Pointer, i: number): number;
  sqlite3_bind_int64(statement: Pointer, i: number, value: bigint): number;
  sqlite3_bind_double(statement: Pointer, i: number, value: number): number;
  sqlite3_bind_text(statement: Pointer, i: number, value: Pointer, bytes: number, free: Pointer): number;
  sqlite3_bind_blob(statement: Pointer, i: number, value: Pointer, bytes: number, free: Pointer): number;
  sqlite3_column_count(statement: Pointer): number;
  sqlite3_column_type(statement: Pointer, i: number): number;
  sqlite3_column_int64(statement: Pointer, i: number): bigint;
  sqlite3_column_double(statement: Pointer, i: number): number;
  sqlite3_column_blob(statement: Pointer, i: number): Pointer;
  sqlite3_column_bytes(statement: Pointer, i: number): number;
  sqlite3_changes(db: Pointer): number;
  sqlite3_stmt_readonly(statement: Pointer): number;
  sqlite3_get_autocommit(db: Pointer): number;
  sqlite3_db_status(db: Pointer, what: number, current: Pointer, highest: Pointer, reset: number): number;
  sqlite3_last_insert_rowid(db: Pointer): bigint;
  sqlite3_set_last_insert_rowid(db: Pointer, id: bigint): void;
  sqlite3_txn_state(db: Pointer, schema: Pointer): number;
  sqlite3_set_authorizer(db: Pointer, callback: Pointer, argument: Pointer): number;
  sqlite3_progress_handler(db: Pointer, steps: number, callback: Pointer, argument: Pointer): void;
  sqlite3_status(what: number, current: Pointer, highest: Pointer, reset: number): number;
  sqlite3_create_function_v2(db: Pointer, name: Pointer, count: number, flags: number, ...rest: Pointer[]): number;
  sqlite3_user_data(context: Pointer): number;
  sqlite3_value_type(value: Pointer): number;
  sqlite3_value_blob(value: Pointer): Pointer;
  sqlite3_value_bytes(value: Pointer): number;
  sqlite3_value_double(value: Pointer): number;
  sqlite3_result_int64(context: Pointer, value: bigint): void;
  sqlite3_result_text(context: Pointer, value: Pointer, bytes: number, free: Pointer): void;
  sqlite3_result_blob(context: Pointer, value: Pointer, bytes: number, free: Pointer): void;
  sqlite3_close_v2(db: Pointer): number;
  sqlite3_randomness(bytes: number, into: Pointer): void;
  emscripten_stack_get_current(): Pointer;
  _emscripten_stack_restore(to: Pointer): void;
}

/** A view of SQLite's heap, which lasts until that next grows. */
export const heap = (at: Pointer, bytes: number): Buffer => Buffer.from(wasm.heap8u().buffer, at, bytes);

export function check(db: Pointer, code: number): void {
  if (code !== capi.SQLITE_OK) throw new SqlError(capi.sqlite3_errmsg(db), capi.sqlite3_js_rc_str(code as never));
}

export function memoryUsed(): number {
  native.sqlite3_status(capi.SQLITE_STATUS_MEMORY_USED, OUT, SECOND_OUT, 0);
  return wasm.peek32(OUT);
}
