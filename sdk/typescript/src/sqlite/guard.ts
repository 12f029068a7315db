// The twin of actor/actorsql/guard.go.

import { capi, native, OUT, type Pointer, SECOND_OUT, wasm } from "./library.js";

const ALLOWED_PRAGMAS = `data_version defer_foreign_keys foreign_key_check foreign_key_list freelist_count
  incremental_vacuum index_info index_list index_xinfo integrity_check optimize page_count page_size quick_check
  table_info table_list table_xinfo user_version`.split(/\s+/);

/**
 * Says why a program's SQL may not do something, if it may not. It must not reach outside its database, and must keep
 * nothing in its connection, which can be replaced between any two statements.
 * `detail` returns, in lower case, the action's first or second argument, or its schema.
 */
export function refusal(db: Pointer, action: number, detail: (which: 0 | 1 | 2) => string): string | undefined {
  switch (action) {
    case capi.SQLITE_TRANSACTION:
    case capi.SQLITE_SAVEPOINT:
      return "transactions and savepoints are not allowed: each handler is one transaction already";
    case capi.SQLITE_ATTACH:
    case capi.SQLITE_DETACH:
      return "ATTACH and DETACH are not allowed: an actor has one database";
    case capi.SQLITE_INSERT:
      return detail(2) === "temp" ? "temporary tables, views and triggers are not allowed" : undefined;
    case capi.SQLITE_PRAGMA:
      if (detail(2) === "temp") return "pragmas on the temporary database are not allowed";
      // SQLite would forget it, and commit.
      if (detail(0) === "defer_foreign_keys" && !["1", "on", "true", "yes"].includes(detail(1)) && hasBrokenKey(db))
        return "FOREIGN KEY constraint failed: defer_foreign_keys must stay on while one is broken";
      return ALLOWED_PRAGMAS.includes(detail(0)) ? undefined : `the pragma ${detail(0)} is not allowed`;
    case capi.SQLITE_CREATE_VTABLE:
      if (["fts5", "fts5vocab"].includes(detail(1))) return undefined;
      return "virtual tables other than fts5 and fts5vocab are not allowed";
    case capi.SQLITE_FUNCTION:
      if (!["changes", "total_changes"].includes(detail(1))) return undefined;
      return `${detail(1)}() is not allowed: each statement's result has its changes`;
    default:
      return undefined;
  }
}

function hasBrokenKey(db: Pointer): boolean {
  native.sqlite3_db_status(db, capi.SQLITE_DBSTATUS_DEFERRED_FKS, OUT + 4, SECOND_OUT + 4, 0); // a prepare is using their first halves
  return wasm.peek32(OUT + 4) !== 0;
}
