/** An integer is a bigint only if a number cannot hold it exactly. */
export type SqlValue = null | number | bigint | string | Uint8Array;

/** A boolean is stored as 0 or 1. */
export type SqlArgument = SqlValue | boolean;

export interface SqlResult {
  /** Those of the last statement. */
  columns: string[];
  rows: SqlValue[][];
  /** Counts the rows that were inserted, updated or deleted, other than by triggers and foreign keys. */
  changes: number;
  /** That of the database's latest insert. */
  lastInsertRowId: number | bigint;
}

/** A statement has failed, and has changed nothing. */
export class SqlError extends Error {
  override name = "SqlError";

  constructor(
    message: string,
    /** SQLite's name for the cause, such as `SQLITE_CONSTRAINT_UNIQUE`. */
    readonly code: string,
  ) {
    super(message);
  }
}
