import { type Bytes, successor } from "./bytes.js";
import { Emptied } from "./emptied.js";

/** Entries that can be read in order. */
export interface Entries {
  get(key: Bytes): Bytes | undefined;
  /** The first key at or after the given one. */
  ceiling(from: Bytes): Bytes | undefined;
}

/** The keys from one up to, and not including, another. */
export interface Range {
  from: Bytes;
  to: Bytes;
  /** It is read from its end. */
  readonly reverse: boolean;
}

/** Entries that can be read in either order. */
interface Reversible extends Entries {
  /** The last key before the given one. */
  before(to: Bytes): Bytes | undefined;
}

/** Yields the entries that have a prefix, in order. Keys that are written ahead of it are seen. */
export function* scan(entries: Entries, prefix: string, from = prefix): Generator<[key: Bytes, value: Bytes]> {
  let key = entries.ceiling((from > prefix ? from : prefix) as Bytes);
  for (; key?.startsWith(prefix); key = entries.ceiling(successor(key))) yield [key, entries.get(key) as Bytes];
}

/** A map that can be read in order. It pays for the order only once someone has asked for it. */
export class Table<V> {
  // Most tables never have a second entry, and a Map costs 200 bytes and two cache misses.
  #onlyKey: Bytes | undefined;
  #onlyValue: V | undefined;
  #values: Map<Bytes, V> | undefined;
  #sorted: SortedKeys | undefined;

  get size(): number {
    return this.#values?.size ?? (this.#onlyKey === undefined ? 0 : 1);
  }

  get(key: Bytes): V | undefined {
    if (this.#values) return this.#values.get(key);
    return this.#onlyKey === key ? this.#onlyValue : undefined;
  }

  set(key: Bytes, value: V): void {
    if (!this.#values && (this.#onlyKey ?? key) === key) {
      this.#onlyKey ??= key;
      this.#onlyValue = value;
      return;
    }
    const values = this.#inMap();
    if (this.#sorted && !values.has(key)) this.#sorted.add(key);
    values.set(key, value);
  }

  delete(key: Bytes): void {
    if (this.#onlyKey === key) this.#onlyKey = this.#onlyValue = undefined;
    else if (this.#values?.delete(key)) this.#sorted?.delete(key);
  }

  #inMap(): Map<Bytes, V> {
    this.#values ??= new Map(this);
    this.#onlyKey = this.#onlyValue = undefined;
    return this.#values;
  }

  ceiling(from: Bytes): Bytes | undefined {
    return this.#inOrder().ceiling(from);
  }

  before(to: Bytes): Bytes | undefined {
    return this.#inOrder().before(to);
  }

  #inOrder(): SortedKeys {
    this.#sorted ??= new SortedKeys([...this.#inMap().keys()].sort());
    return this.#sorted;
  }

  /** In no particular order. */
  [Symbol.iterator](): Iterator<[Bytes, V]> {
    if (this.#values) return this.#values.entries();
    const only: [Bytes, V][] = this.#onlyKey === undefined ? [] : [[this.#onlyKey, this.#onlyValue as V]];
    return only.values();
  }
}

const MAX_PAGE = 512;

/**
 * Keys in pages, none of them empty. In a single array each insertion or deletion would move all later keys,
 * and a commit of many would hold up the host for longer than its lease.
 */
class SortedKeys {
  readonly #pages: Bytes[][] = [];

  constructor(sorted: Bytes[]) {
    for (let at = 0; at < sorted.length; at += MAX_PAGE / 2) this.#pages.push(sorted.slice(at, at + MAX_PAGE / 2));
  }

  ceiling(from: Bytes): Bytes | undefined {
    const page = this.#pages[this.#find(from)];
    return page?.[rank(page, from)];
  }

  before(to: Bytes): Bytes | undefined {
    const at = this.#find(to);
    const page = this.#pages[at] ?? [];
    return page[rank(page, to) - 1] ?? this.#pages[at - 1]?.at(-1);
  }

  add(key: Bytes): void {
    const at = this.#find(key);
    const page = this.#pages[at];
    if (!page) this.#pages.push([key]);
    else page.splice(rank(page, key), 0, key);
    if (page && page.length > MAX_PAGE) this.#pages.splice(at + 1, 0, page.splice(MAX_PAGE / 2));
  }

  delete(key: Bytes): void {
    const at = this.#find(key);
    const page = this.#pages[at] as Bytes[];
    page.splice(rank(page, key), 1);
    if (page.length === 0) this.#pages.splice(at, 1);
  }

  /** The first page that ends at or after the key, or else the last. */
  #find(key: Bytes): number {
    let [low, high] = [0, this.#pages.length - 1];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if ((this.#pages[middle]?.at(-1) as Bytes) < key) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}

/** How many of the keys come before this one. */
export function rank(sorted: readonly Bytes[], key: Bytes): number {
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
  /** The part of those that is handlers' keys, and the part that is their values. The typed state is in neither. */
  keyBytes = 0;
  valueBytes = 0;

  override set(key: Bytes, value: Bytes | null): void {
    const old = this.get(key);
    const keyBytes = old === undefined ? key.length + ENTRY_OVERHEAD : 0;
    const valueBytes = (value?.length ?? 0) - (old?.length ?? 0);
    this.bytes += keyBytes + valueBytes;
    if (key.length > 1 && key[0] === "u") {
      this.keyBytes += keyBytes && keyBytes - 1;
      this.valueBytes += valueBytes;
    }
    super.set(key, value);
  }
}

/** What a read throws once the state that it would read has gone, or a key cannot be loaded in time. */
export class StateFreed extends DOMException {
  constructor(message = "the handler was given up on, and its host has freed the state that it could read") {
    super(message, "AbortError");
  }
}

/** An actor's entries as one handler sees them: with its own writes laid over. */
export class Draft implements Entries {
  #entries: Table<Bytes> | undefined;
  #emptied: Emptied | undefined;
  writes: Writes | undefined;

  constructor(base: Table<Bytes>) {
    this.#entries = base;
  }

  /** From now on every read throws, even in a scan that has begun. Any answer would be wrong. */
  drop(): void {
    this.#entries = this.#emptied = this.writes = undefined;
  }

  emptied(): Draft {
    return this.#entries && this.writes ? new Draft(this.#entries) : this;
  }

  copy(): Draft {
    const copy = new Draft(this.#base);
    for (const [key, value] of this.writes ?? []) copy.set(key, value);
    return copy;
  }

  get #base(): Table<Bytes> {
    if (this.#entries) return this.#entries;
    throw new StateFreed();
  }

  get(key: Bytes): Bytes | undefined {
    const written = this.writes?.get(key);
    return written === undefined ? this.#base.get(key) : (written ?? undefined);
  }

  set(key: Bytes, value: Bytes | null): void {
    if (!this.#entries) return;
    this.writes ??= new Writes();
    this.writes.set(key, value);
    if (value !== null) this.#emptied?.fill(key);
  }

  /** Returns the entry at which the reading of a range starts, with the writes laid over some entries. */
  first(range: Range, under: Reversible = this.#base): [key: Bytes, value: Bytes] | undefined {
    for (;;) {
      const { from: start, to: end, reverse } = this.#emptied?.skip(range) ?? range;
      const old = reverse ? under.before(end) : under.ceiling(start);
      const own = reverse ? this.writes?.before(end) : this.writes?.ceiling(start);
      const key = own === undefined || (old !== undefined && old < own !== reverse) ? old : own;
      if (key === undefined || key < start || key >= end) return undefined;
      const value = key === own ? this.writes?.get(key) : under.get(key);
      if (value !== null) return [key, value as Bytes];
      this.#emptied ??= new Emptied(new Table());
      if (reverse) this.#emptied.add(key, range.to);
      else this.#emptied.add(range.from, successor(key));
    }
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
