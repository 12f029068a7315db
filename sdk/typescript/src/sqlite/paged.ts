import { type Bytes, fromArray, view } from "../core/bytes.js";

export const PAGE_SIZE = 4096;
export const MALFORMED = "the database was saved in a form that this host cannot read";

/** All that a statement needs to know of a file, beside its stored pages. */
export interface FileState {
  pages: number;
  /** How many it has had. */
  migrations: number;
  /** How many pages it had once this statement's migrations had run. */
  migratedPages?: number;
  /** A statement of the handler's own has done more than read and delete. */
  adds?: boolean;
  readonly lastRowId: bigint;
  /** Another build of SQLite wrote it last. */
  readonly otherBuild?: boolean;
  readonly written: Map<number, Bytes>;
}

const [LEAST_DESCENT, MOST_BELOW] = [8, 256];

/**
 * The host reads ahead only of pages that are asked for in rising order. A statement that goes down through the file,
 * as `order by … desc` and `integrity_check` do, would take a round trip for each. So it gets stretches that were read upwards.
 */
class Descent {
  #last = 0;
  #steps = 0;
  #first = 0;
  #stretch: Bytes[] = [];

  constructor(private readonly stored: (index: number) => Bytes) {}

  read(index: number): Bytes {
    this.#steps = index < this.#last && this.#last - index <= 4 ? this.#steps + 1 : 0; // a scan skips pages here and there
    this.#last = index;
    const known = this.#stretch[index - this.#first];
    if (known !== undefined) return known;
    if (this.#steps >= LEAST_DESCENT) {
      const length = Math.min(2 * this.#steps, MOST_BELOW, index);
      this.#stretch = Array.from({ length }, (_, i) => this.stored(index - length + i));
      this.#first = index - length;
    }
    return this.stored(index);
  }
}

/** The database's file as SQLite sees it during one `exec`: the stored pages, under those that it has written. */
export abstract class PagedFile {
  readonly #descent = new Descent((index) => this.stored(index));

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
    view(into).write((this.state.written.get(index) ?? this.#descent.read(index)).slice(at % PAGE_SIZE), "latin1");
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
