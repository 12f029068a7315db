// The twin of actor/actorsql/build.go. Builds of SQLite round mathematical functions differently,
// so an index that one has filled with their results misses rows in another.

import { SqlError, type SqlResult } from "./values.js";

const PREFIX = "bld";
/** Starts each stamp that this host draws. WebAssembly computes alike on every processor. */
export const OWN_BUILD = `${PREFIX}w`;

/** Is false for the stamp of an earlier release, which names no build. */
export const fromOtherBuild = (stamp: string): boolean => stamp.startsWith(PREFIX) && !stamp.startsWith(OWN_BUILD);

/** How EXPLAIN shows a call of such a function. */
const ROUNDS = /^(a?(sin|cos|tan)h?|atan2|exp|ln|log(2|10)?|pow(er)?)\(\d\)$/;

type Run = (sql: string) => SqlResult;

/** Makes those anew that depend on such a function. `read` begins no transaction, and so may fail. */
export function rebuildIndexes(read: Run, write: Run): void {
  const indexes = read(`select format('reindex main."%w"', name) from sqlite_schema where type = 'index'`);
  for (const [reindex] of indexes.rows) {
    if (explain(read, `${reindex}`).some((instruction) => ROUNDS.test(`${instruction[5]}`))) write(`${reindex}`);
  }
}

/** An index may need a collation that only Go's build has. That must not lock the other tables. */
function explain(read: Run, sql: string): SqlResult["rows"] {
  try {
    return read(`explain ${sql}`).rows;
  } catch (error) {
    if (error instanceof SqlError && error.code.startsWith("SQLITE_ERROR")) return [];
    throw error;
  }
}
