import { type Bytes, fromArray, view } from "../core/bytes.js";

export const PAGE_SIZE = 4096;
export const MALFORMED = "the database was saved in a form that this host cannot read";

/** All that a statement needs to know of a file, beside its stored pages. */
export interface FileState {
  pages: number;
  /** How many it has had. */
  migrations: number;
  readonly lastRowId: bigint;
  readonly written: Map<number, Bytes>;
}

/** The database's file as SQLite sees it during one `exec`: the stored pages, under those that it has written. */
export abstract class PagedFile {
  constructor(
    public state: FileState,
    private readonly maxWritten: number,
  ) {}

  protected abstract stored(index: number): Bytes;

  /** Throws, since more has been written than any handler may. */
  protected abstract overflow(): void;

  /** Reads within one page, and reports whether the file goes that far. */
  read(into: Uint8Array, at: number): boolean {
    const index = Math.floor(at / PAGE_SIZE);
    if (index >= this.state.pages) {
      into.fill(0);
      return false;
    }
    view(into).write((this.state.written.get(index) ?? this.stored(index)).slice(at % PAGE_SIZE), "latin1");
    return true;
  }

  write(page: Uint8Array, at: number): void {
    const { state } = this;
    if (page.length !== PAGE_SIZE || at % PAGE_SIZE !== 0) throw new Error(MALFORMED);
    // SQLite skips the page at 1 GiB, and may skip one that it has freed at once.
    while (state.pages < at / PAGE_SIZE) state.written.set(state.pages++, "\0".repeat(PAGE_SIZE) as Bytes);
    state.written.set(at / PAGE_SIZE, fromArray(page));
    state.pages = Math.max(state.pages, at / PAGE_SIZE + 1);
    if (state.written.size * PAGE_SIZE > this.maxWritten) this.overflow();
  }

  truncate(size: number): void {
    while (this.state.pages * PAGE_SIZE > size) this.state.written.delete(--this.state.pages);
  }
}
