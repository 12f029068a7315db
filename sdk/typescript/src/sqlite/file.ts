// The twin of actor/actorsql/file.go. The format is in docs/host-protocol.md.

import { randomFillSync } from "node:crypto";
import { type Bytes, fromArray, toArray, view } from "../core/bytes.js";
import { DATABASE } from "../core/cache.js";
import { demand, readKey } from "../core/keys.js";
import { Miss } from "../core/pages.js";
import { ENTRY_CHARGE } from "../core/slots.js";
import { StateFreed } from "../core/table.js";
import { MAX_WRITTEN_VALUES, type Turn } from "../core/turn.js";
import { fromOtherBuild, OWN_BUILD } from "./build.js";
import { type FileState, MALFORMED, PAGE_SIZE, PagedFile } from "./paged.js";

const [STAMP_SIZE, HEADER_SIZE] = [12, 28];
const EXPORT_PAGES = 64;
export const CHANGED = "the database was changed during its export, or during a statement that was being awaited";

const pageKey = (index: number) =>
  (DATABASE + String.fromCharCode(index >>> 24, (index >>> 16) & 255, (index >>> 8) & 255, index & 255)) as Bytes;

function whole(index: number, page: Bytes | undefined): Bytes {
  if (page?.length === PAGE_SIZE) return page;
  throw new Error(`the database is damaged: page ${index} is missing, or has the wrong size`);
}

/** A turn that has failed drops some of its writes, so its pages would no longer make a database. */
function checkTurn({ over, returned, failure }: Turn): void {
  if (over || returned)
    throw new StateFreed("the database was used after its handler had returned or been given up on");
  if (failure) throw new Error(failure.detail);
}

function get(turn: Turn, key: Bytes): Bytes | undefined {
  for (;;) {
    checkTurn(turn);
    const value = readKey(turn, key);
    if (!(value instanceof Miss)) return value;
    demand(turn, value);
  }
}

/** Is `get` without blocking the host. */
async function fetch(turn: Turn, key: Bytes): Promise<Bytes | undefined> {
  for (;;) {
    checkTurn(turn);
    const value = readKey(turn, key);
    if (!(value instanceof Miss)) return value;
    await turn.actor.pages?.fetch(value);
  }
}

function stateOf(header: Bytes | undefined): FileState {
  if (header === undefined) return { pages: 0, migrations: 0, lastRowId: 0n, written: new Map() };
  if (header.length !== HEADER_SIZE) throw new Error(MALFORMED);
  const fields = toArray(header);
  return {
    pages: fields.readUInt32BE(12),
    lastRowId: fields.readBigInt64BE(16),
    otherBuild: fromOtherBuild(header),
    migrations: fields.readUInt32BE(24),
    written: new Map(),
  };
}

/** An actor's file. The handler gets none of its writes before `save`. */
export class DatabaseFile extends PagedFile {
  /**
   * Drawn at random for each change, so it names one content of the file. A counter would not do, since a failed handler
   * or a restore takes the file back, and other contents would then get the same number. A file that was never saved has none.
   */
  stamp: string | undefined;

  readonly #turn: Turn;
  readonly #storedPages: number;
  readonly #storedMigrations: number;

  constructor(turn: Turn, header = get(turn, DATABASE)) {
    super(stateOf(header), MAX_WRITTEN_VALUES);
    this.#turn = turn;
    this.stamp = header?.slice(0, STAMP_SIZE);
    this.#storedPages = this.state.pages;
    this.#storedMigrations = this.state.migrations;
  }

  /** Does not block the host. */
  static async open(turn: Turn): Promise<DatabaseFile> {
    return new DatabaseFile(turn, await fetch(turn, DATABASE));
  }

  protected stored(index: number): Bytes {
    return whole(index, get(this.#turn, pageKey(index)));
  }

  /** The host refuses this, so that the call fails with too_large as any other would. */
  protected overflow(): void {
    this.save(this.state.lastRowId);
  }

  /** Makes the writes the handler's. */
  save(lastRowId: bigint): void {
    const [turn, { written, pages, migrations }] = [this.#turn, this.state];
    if (written.size === 0 && migrations === this.#storedMigrations) return;
    checkTurn(turn);
    this.#checkUnchanged();
    for (const [index, page] of written) turn.write(pageKey(index), page);
    for (let index = pages; index < this.#storedPages; index++) turn.write(pageKey(index), null);
    const header = randomFillSync(Buffer.alloc(HEADER_SIZE), 0, STAMP_SIZE);
    header.write(OWN_BUILD);
    header.writeUInt32BE(pages, 12);
    header.writeBigInt64BE(lastRowId, 16);
    header.writeUInt32BE(migrations, 24);
    turn.write(DATABASE, fromArray(header));
    this.stamp = header.toString("latin1", 0, STAMP_SIZE);
    this.#noteEffect();
    checkTurn(turn);
  }

  /** Tells the quotas what the statements were for. Their pages do not show that: a delete may grow the file. */
  #noteEffect(): void {
    const [{ pages, migratedPages = 0, adds = true }, stored] = [this.state, this.#storedPages];
    // A new file has nothing to read or to delete.
    const excusedPages = stored === 0 ? 0 : Math.max((adds ? migratedPages : pages) - stored, 0);
    const earlier = this.#turn.statements;
    this.#turn.statements = {
      excused: (earlier?.excused ?? 0) + excusedPages * (pageKey(0).length - 1 + PAGE_SIZE + ENTRY_CHARGE),
      adds: earlier?.adds || adds || stored === 0,
    };
  }

  /** Waits for one stored page, and copies it with as many of the next as fit and are in memory. Returns how many that made. */
  async readRun(first: number, into: Uint8Array): Promise<number> {
    let page = await fetch(this.#turn, pageKey(first));
    this.#checkUnchanged();
    for (let count = 1; ; count++) {
      view(into).write(whole(first + count - 1, page), (count - 1) * PAGE_SIZE, "latin1");
      if (count * PAGE_SIZE === into.length || first + count >= this.#storedPages) return count;
      const next = readKey(this.#turn, pageKey(first + count));
      if (next instanceof Miss || next?.length !== PAGE_SIZE) return count;
      page = next;
    }
  }

  /** Waits for its pages without blocking the host. */
  async *export(): AsyncGenerator<Uint8Array, undefined> {
    for (let first = 0; first < this.#storedPages; first += EXPORT_PAGES) {
      const count = Math.min(this.#storedPages - first, EXPORT_PAGES);
      const part = new Uint8Array(count * PAGE_SIZE);
      await this.passing(async () => {
        for (let done = 0; done < count; ) done += await this.readRun(first + done, part.subarray(done * PAGE_SIZE));
      });
      yield part;
    }
    return undefined;
  }

  /** What is read meanwhile is not kept for a handler that is being run again, since it is read without blocking. */
  passing<T>(read: () => Promise<T>): Promise<T> {
    return this.#turn.actor.pages?.cache.withoutHolding(read) ?? read();
  }

  /** Only its own turn can have changed it, while something was awaited. */
  #checkUnchanged(): void {
    const header = this.#turn.draft.writes?.get(DATABASE);
    if (header && header.slice(0, STAMP_SIZE) !== this.stamp) throw new Error(CHANGED);
  }
}
