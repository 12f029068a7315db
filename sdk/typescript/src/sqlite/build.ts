// The twin of actor/actorsql/build.go. Builds of SQLite round mathematical functions differently, and only this one
// matches a blob with LIKE or GLOB. So an index that one has filled can miss rows in another.

import { type SqlArgument, SqlError, type SqlResult } from "./values.js";

const PREFIX = "bld";
/** Starts each stamp that this host draws. WebAssembly computes alike on every processor. */
export const OWN_BUILD = `${PREFIX}w`;

/** Is false for the stamp of an earlier release, which names no build. */
export const fromOtherBuild = (stamp: string): boolean => stamp.startsWith(PREFIX) && !stamp.startsWith(OWN_BUILD);

// These match how EXPLAIN shows a call of a function.
const ROUNDS = /^(a?(sin|cos|tan)h?|atan2|exp|ln|log(2|10)?|pow(er)?)\(\d\)$/;
const MATCHES = /^(like|glob)\(\d\)$/;
const MAKES_BLOB = /^(unhex|base64|zeroblob|jsonb\w*|ieee754_to_blob)\(-?\d\)$/;

/**
 * The list of suspect indexes is a table, so that it changes in one transaction with them, and outlasts the stamp.
 * One that is marked if_blobs is wrong only if it has read a blob.
 */
const CREATE_LIST = "create table if not exists berth_suspect_indexes(name primary key, if_blobs) without rowid";
const FIND_LIST = "select 1 from sqlite_schema where name = 'berth_suspect_indexes'";
const READ_LIST =
  "select name, tbl_name, if_blobs from berth_suspect_indexes join sqlite_schema using (name) where type = 'index'";
const ALL_INDEXES = `select name, format('explain reindex main."%w"', name) from sqlite_schema where type = 'index'`;

/**
 * Returns a query for a blob in each column that the index ?1 of the table ?2 names, or in all of them if it names a computed one.
 * No statement has the time to read a large table, so in a database of over 16 MiB the query reads 1,000 rows from each end.
 */
const BLOB_SEARCH = `with
  columns as (
    select c.name, hidden = 2 as computed, instr(lower(substr(sql, instr(sql, '('))), lower(c.name)) or c.name glob '*["''\`]*' as named
    from sqlite_schema s, pragma_table_xinfo(?2) c where s.name = ?1 and s.type = 'index'),
  test as (
    select group_concat(format('typeof("%w") = ''blob''', name), ' or ') as test from columns
    where not computed and (named or exists (select 1 from columns where computed and named))),
  ends(sorting) as (values ('') union all select 'order by _rowid_ desc' from pragma_table_list(?2), pragma_page_count where not wr and page_count > 4096)
  select format('select 1 from (select %s as found from main."%w" not indexed %s limit %d) where found limit 1',
    test, ?2, sorting, iif(page_count > 4096, 1000, -1))
  from test, ends, pragma_page_count where test is not null`;

type Rows = SqlResult["rows"];

const calls = (program: Rows, name: RegExp) => program.some((instruction) => name.test(`${instruction[5]}`));

const BLOB_AFFINITY = "A".charCodeAt(0);
const computesBlob = (program: Rows) =>
  calls(program, MAKES_BLOB) ||
  program.some(([, op, , p2]) => op === "Blob" || (op === "Cast" && p2 === BLOB_AFFINITY));

/** What a statement does, with its views, triggers and foreign keys. The names are in lower case. */
export class Actions {
  readonly uses = new Set<string>();
  readonly drops = new Set<string>();
  checksAll = false;

  needsIndexesOf(table: string): boolean {
    return (
      this.checksAll || this.uses.has("pragma_integrity_check") || (this.uses.has(table) && !this.drops.has(table))
    );
  }
}

/**
 * Rebuilds the indexes that another build may have filled wrongly. It does each just before a statement uses its table,
 * so that one which cannot be rebuilt fails no statement about another table, and can be dropped.
 */
export class Suspects {
  /** The database has a list of them. */
  listed = false;
  /** Says which one is being rebuilt. */
  #locking: string | undefined;

  constructor(private readonly query: (sql: string, ...args: SqlArgument[]) => Rows) {}

  /** Is called once for each connection. Returns whether it has written. */
  open(otherBuild: boolean): boolean {
    let wrote = false;
    for (const [name, explain] of otherBuild ? this.query(ALL_INDEXES) : []) {
      const program = this.#compile(`${explain}`);
      const patterns = calls(program, MATCHES);
      const certain = calls(program, ROUNDS) || (patterns && computesBlob(program));
      if (!certain && !patterns) continue;
      this.query(`${CREATE_LIST}; replace into berth_suspect_indexes values (?, ?)`, `${name}`, Number(!certain));
      wrote = true;
    }
    this.listed = this.query(FIND_LIST).length > 0;
    return wrote;
  }

  /** Makes the indexes right that a statement may use. */
  clear(statement: Actions): void {
    for (const [name, table, ifBlobs] of this.#list() as [string, string, number][]) {
      if (!statement.needsIndexesOf(table.toLowerCase())) continue;
      this.#locking = `the table ${table} cannot be used until its index ${name}, which another build of SQLite has filled, is rebuilt or dropped`;
      if (!ifBlobs || this.query(BLOB_SEARCH, name, table).some(([search]) => this.query(`${search}`).length > 0)) {
        this.query(`reindex main."${name.replaceAll('"', '""')}"`);
      }
      this.query("delete from berth_suspect_indexes where name = ?", name);
      this.#locking = undefined;
    }
  }

  /** Says so if an error came of `clear`, and not of the program's own statement. */
  explain(error: unknown): unknown {
    const why = this.#locking;
    this.#locking = undefined;
    return why && error instanceof SqlError ? new SqlError(`${why}: ${error.message}`, error.code) : error;
  }

  /** Drops the list once no index is left on it. Returns whether it has written. */
  tidy(): boolean {
    if (!this.listed || this.#list().length > 0) return false;
    this.listed = false;
    this.query("drop table if exists berth_suspect_indexes");
    return true;
  }

  #list(): Rows {
    return this.query(FIND_LIST).length > 0 ? this.query(READ_LIST) : [];
  }

  /** An index may need a collation that only Go's build has. This one can then neither read nor change it. */
  #compile(explain: string): Rows {
    try {
      return this.query(explain);
    } catch (error) {
      if (error instanceof SqlError && error.code.startsWith("SQLITE_ERROR")) return [];
      throw error;
    }
  }
}
