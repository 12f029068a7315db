// The twin of actor/actorsql/file.go. The format is in docs/host-protocol.md.

import { randomFillSync } from "node:crypto";
import { type Bytes, fromArray, toArray, view } from "../core/bytes.js";
import { DATABASE } from "../core/cache.js";
import { demand, readKey } from "../core/keys.js";
import { Miss } from "../core/pages.js";
import { StateFreed } from "../core/table.js";
import { MAX_WRITTEN_VALUES, type Turn } from "../core/turn.js";

export const PAGE_SIZE = 4096;
const [STAMP_SIZE, HEADER_SIZE] = [12, 28];
const EXPORT_PAGES = 64;
const MALFORMED = "the database was saved in a form that this host cannot read";

const pageKey = (index: number) =>
  (DATABASE + String.fromCharCode(index >>> 24, (index >>> 16) & 255, (index >>> 8) & 255, index & 255)) as Bytes;

function whole(index: number, page: Bytes | undefined): Bytes {
  if (page?.length === PAGE_SIZE) return page;
  throw new Error(`the database is damaged: page ${index} is missing, or has the wrong size`);
}

/** The database's file during one `exec`. The handler gets none of its writes before `save`. */
export class DatabaseFile {
  /**
   * Drawn at random for each change, so it names one content of the file. A counter would not do, since a failed handler
   * or a restore takes the file back, and other contents would then get the same number. A file that was never saved has none.
   */
  stamp: string | undefined;
  pages = 0;
  readonly lastRowId: bigint = 0n;
  /** How many it has had. */
  migrations = 0;

  readonly #turn: Turn;
  readonly #storedPages: number;
  readonly #storedMigrations: number;
  readonly #written = new Map<number, Bytes>();

  constructor(turn: Turn) {
    this.#turn = turn;
    const header = this.#get(DATABASE);
    if (header !== undefined) {
      if (header.length !== HEADER_SIZE) throw new Error(MALFORMED);
      const fields = toArray(header);
      this.stamp = header.slice(0, STAMP_SIZE);
      this.pages = fields.readUInt32BE(12);
      this.lastRowId = fields.readBigInt64BE(16);
      this.migrations = fields.readUInt32BE(24);
    }
    this.#storedPages = this.pages;
    this.#storedMigrations = this.migrations;
  }

  /** Reads within one page, and reports whether the file goes that far. */
  read(into: Uint8Array, at: number): boolean {
    const index = Math.floor(at / PAGE_SIZE);
    if (index >= this.pages) {
      into.fill(0);
      return false;
    }
    const page = whole(index, this.#written.get(index) ?? this.#get(pageKey(index)));
    view(into).write(page.slice(at % PAGE_SIZE), "latin1");
    return true;
  }

  write(page: Uint8Array, at: number): void {
    if (page.length !== PAGE_SIZE || at % PAGE_SIZE !== 0) throw new Error(MALFORMED);
    // SQLite skips the page at 1 GiB, and may skip one that it has freed at once.
    while (this.pages < at / PAGE_SIZE) this.#written.set(this.pages++, "\0".repeat(PAGE_SIZE) as Bytes);
    this.#written.set(at / PAGE_SIZE, fromArray(page));
    this.pages = Math.max(this.pages, at / PAGE_SIZE + 1);
    // The host refuses this, so that the call fails with too_large as any other would.
    if (this.#written.size * PAGE_SIZE > MAX_WRITTEN_VALUES) this.save(this.lastRowId);
  }

  truncate(size: number): void {
    while (this.pages * PAGE_SIZE > size) this.#written.delete(--this.pages);
  }

  /** Makes the writes the handler's. */
  save(lastRowId: bigint): void {
    if (this.#written.size === 0 && this.migrations === this.#storedMigrations) return;
    this.#checkTurn();
    for (const [index, page] of this.#written) this.#turn.write(pageKey(index), page);
    for (let index = this.pages; index < this.#storedPages; index++) this.#turn.write(pageKey(index), null);
    const header = randomFillSync(Buffer.alloc(HEADER_SIZE), 0, STAMP_SIZE);
    header.writeUInt32BE(this.pages, 12);
    header.writeBigInt64BE(lastRowId, 16);
    header.writeUInt32BE(this.migrations, 24);
    this.#turn.write(DATABASE, fromArray(header));
    this.stamp = header.toString("latin1", 0, STAMP_SIZE);
    this.#checkTurn();
  }

  /** Waits for its pages without blocking the host. */
  async *export(): AsyncGenerator<Uint8Array, undefined> {
    for (let first = 0; first < this.pages; first += EXPORT_PAGES) {
      const count = Math.min(this.pages - first, EXPORT_PAGES);
      const part = new Uint8Array(count * PAGE_SIZE);
      for (let i = 0; i < count; i++) {
        view(part).write(whole(first + i, await this.#fetch(pageKey(first + i))), i * PAGE_SIZE, "latin1");
      }
      const header = await this.#fetch(DATABASE);
      if (header?.slice(0, STAMP_SIZE) !== this.stamp) throw new Error("the database was changed during its export");
      yield part;
    }
    return undefined;
  }

  #get(key: Bytes): Bytes | undefined {
    for (;;) {
      this.#checkTurn();
      const value = readKey(this.#turn, key);
      if (!(value instanceof Miss)) return value;
      demand(this.#turn, value);
    }
  }

  async #fetch(key: Bytes): Promise<Bytes | undefined> {
    for (;;) {
      this.#checkTurn();
      const value = readKey(this.#turn, key);
      if (!(value instanceof Miss)) return value;
      await this.#turn.actor.pages?.fetch(value);
    }
  }

  /** A turn that has failed drops some of its writes, so its pages would no longer make a database. */
  #checkTurn(): void {
    const { over, returned, failure } = this.#turn;
    if (over || returned)
      throw new StateFreed("the database was used after its handler had returned or been given up on");
    if (failure) throw new Error(failure.detail);
  }
}
