import { type Bytes, successor } from "./bytes.js";

/** Entries that can be read in order. */
export interface Entries {
  get(key: Bytes): Bytes | undefined;
  /** The first key at or after the given one. */
  ceiling(from: Bytes): Bytes | undefined;
}

/** Yields the entries that have a prefix, in order. Keys that are written ahead of it are seen. */
export function* scan(entries: Entries, prefix: string, from = prefix): Generator<[key: Bytes, value: Bytes]> {
  let key = entries.ceiling((from > prefix ? from : prefix) as Bytes);
  for (; key?.startsWith(prefix); key = entries.ceiling(successor(key))) yield [key, entries.get(key) as Bytes];
}

/** A map that can be read in order. It pays for the order only once someone has asked for it. */
export class Table<V> {
  readonly #values = new Map<Bytes, V>();
  #sorted: Bytes[] | undefined;

  get size(): number {
    return this.#values.size;
  }

  get(key: Bytes): V | undefined {
    return this.#values.get(key);
  }

  set(key: Bytes, value: V): void {
    if (this.#sorted && !this.#values.has(key)) this.#sorted.splice(rank(this.#sorted, key), 0, key);
    this.#values.set(key, value);
  }

  delete(key: Bytes): void {
    if (this.#values.delete(key)) this.#sorted?.splice(rank(this.#sorted, key), 1);
  }

  clear(): void {
    this.#values.clear();
    this.#sorted = undefined;
  }

  ceiling(from: Bytes): Bytes | undefined {
    this.#sorted ??= [...this.#values.keys()].sort();
    return this.#sorted[rank(this.#sorted, from)];
  }

  /** In no particular order. */
  [Symbol.iterator](): Iterator<[Bytes, V]> {
    return this.#values.entries();
  }
}

/** How many of the keys come before this one. */
function rank(sorted: readonly Bytes[], key: Bytes): number {
  let [low, high] = [0, sorted.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if ((sorted[middle] as Bytes) < key) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** More than an entry adds to a frame. Without it, a Save of many small writes would be too much for a node. */
const ENTRY_OVERHEAD = 16;

/** The last write to each key, where null deletes. */
export class Writes extends Table<Bytes | null> {
  bytes = 0;

  override set(key: Bytes, value: Bytes | null): void {
    const old = this.get(key);
    this.bytes += (value?.length ?? 0) + (old === undefined ? key.length + ENTRY_OVERHEAD : -(old?.length ?? 0));
    super.set(key, value);
  }
}

/** An actor's entries as one handler sees them: with its own writes laid over. */
export class Draft implements Entries {
  readonly #base: Table<Bytes>;
  writes: Writes | undefined;

  constructor(base: Table<Bytes>) {
    this.#base = base;
  }

  get(key: Bytes): Bytes | undefined {
    const written = this.writes?.get(key);
    return written === undefined ? this.#base.get(key) : (written ?? undefined);
  }

  set(key: Bytes, value: Bytes | null): void {
    this.writes ??= new Writes();
    this.writes.set(key, value);
  }

  ceiling(start: Bytes): Bytes | undefined {
    for (let from = start; ; ) {
      const [old, own] = [this.#base.ceiling(from), this.writes?.ceiling(from)];
      const key = own === undefined || (old !== undefined && old < own) ? old : own;
      if (key === undefined || this.get(key) !== undefined) return key;
      from = successor(key);
    }
  }
}
