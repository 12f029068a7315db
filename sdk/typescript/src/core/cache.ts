// A lazy actor has only some of its keys in memory: the ranges, called spans, of which it has every entry. Only there does the
// lack of an entry mean that a key is absent. The typed state is not among them.
//
// A span is evicted only once its last write has been acknowledged. So the home's disks are right about all that lies outside
// the spans. pages.ts reads that. See journal/loading-on-demand.md.

import { type Bytes, NO_BYTES, successor } from "./bytes.js";
import { type Range, rank, Table } from "./table.js";

/** The range of the entries that are loaded on demand. */
export const FIRST_KEY = "u\0" as Bytes;
export const KEYS_END = "v" as Bytes;
/** Starts the keys that hold the actor's database. They sort after all UTF-8, so no handler can name one. */
export const DATABASE = "u\xffsqlite/" as Bytes;
export const DATABASE_END = "u\xffsqlite0" as Bytes;

export const isLazyKey = (key: Bytes): boolean => key >= FIRST_KEY && key < KEYS_END;

/** About how much memory a span and an entry take besides their keys and values. */
const [SPAN_OVERHEAD, ENTRY_OVERHEAD] = [384, 64];
/** A span that writes have made larger than this is split, so that it can be evicted in parts. */
const MAX_SPAN = 64 << 10;
/** Bounds the spans that one step evicts. */
const MAX_EVICTED = 8 << 10;
/** A page stays for so long whatever the budget, or it could be evicted before the handler that waits for it has run. */
const SHORTEST_STAY = 20;
/** Bounds what is kept in memory for a handler that must be run again, or has prefetched. */
export const MAX_HELD = 64 << 20;
const SMALL_SPAN = 32 << 10;
/** A span of one tiny entry takes about so many times the memory that the entry takes of a page. */
const SPAN_BYTES_PER_PAGE_BYTE = 12;

const sizeOf = (key: Bytes, value: Bytes): number => key.length + value.length + ENTRY_OVERHEAD;

/** A place in a ring. By itself it is in none. */
class Link {
  earlier: Link = this;
  later: Link = this;

  leave(): void {
    this.earlier.later = this.later;
    this.later.earlier = this.earlier;
    this.earlier = this.later = this;
  }

  moveBefore(other: Link): void {
    this.leave();
    [this.earlier, this.later] = [other.earlier, other];
    other.earlier = this.earlier.later = this;
  }
}

export class Span extends Link {
  bytes = 0;
  /** The Save with its last write. */
  writtenIn = 0;

  constructor(
    readonly cache: Cache,
    public from: Bytes,
    readonly to: Bytes,
    /** In order. */
    readonly keys: Bytes[],
    readonly values: Bytes[],
    readonly readAt = Number.NEGATIVE_INFINITY,
  ) {
    super();
  }

  get(key: Bytes): Bytes | undefined {
    const at = rank(this.keys, key);
    return this.keys[at] === key ? this.values[at] : undefined;
  }

  ceiling(from: Bytes): Bytes | undefined {
    return this.keys[rank(this.keys, from)];
  }

  before(to: Bytes): Bytes | undefined {
    const at = rank(this.keys, to);
    return at > 0 ? this.keys[at - 1] : undefined;
  }
}

/** The budget that the caches of a host's actors share. */
export class CacheBudget {
  bytes = 0;
  /** The spans that may be evicted follow this, the least recently used first. */
  readonly clean = new Link();
  /** The spans of generations that have ended. */
  readonly ended: Iterator<[Bytes, Span]>[] = [];

  /** It is below the budget after memory has been short. */
  limit: number;

  constructor(private readonly budget: number) {
    this.limit = budget;
  }

  /** Gives up so many bytes, and reports whether it could without falling below a quarter of its budget. */
  shrink(bytes: number): boolean {
    this.limit = Math.max(Math.min(this.limit, this.bytes - bytes), this.budget / 4);
    return this.limit > this.budget / 4;
  }

  /** Is called at each tick, and takes about a minute to undo that. */
  regrow(): void {
    this.limit = Math.min(this.limit + this.budget / 1024, this.budget);
  }

  /** Evicts spans until the host is within its budget, or one step has done enough. */
  trim(now: number): void {
    for (let work = 0; work < MAX_EVICTED; work++) {
      const [ended, oldest] = [this.ended.at(-1)?.next(), this.clean.later];
      if (ended?.done) this.ended.pop();
      else if (ended) ended.value[1].leave();
      else if (this.bytes > this.limit && oldest instanceof Span && now >= oldest.readAt + SHORTEST_STAY)
        oldest.cache.evict(oldest);
      else return;
    }
  }
}

/** What one generation knows of its keys. */
export class Cache {
  bytes = 0;
  /** How many spans that had been written it has evicted. */
  evictions = 0;
  heldBytes = 0;

  readonly #budget: CacheBudget;
  /** By their ends. */
  #spans = new Table<Span>();
  readonly #dirty = new Set<Span>();
  #held: Set<Span> | undefined;
  #passing = 0;

  constructor(budget: CacheBudget) {
    this.#budget = budget;
  }

  /** Returns the span that has a key. */
  find(key: Bytes): Span | undefined {
    const span = this.#endingAt(successor(key));
    return span && span.from <= key ? span : undefined;
  }

  /** Returns the span at which the reading of a range starts, or else the gap to read. */
  reach({ from, to, reverse }: Range): Span | Range {
    const span = this.#endingAt(reverse ? to : successor(from));
    if (span && (reverse ? span.from < to : span.from <= from)) {
      this.#use(span);
      return span;
    }
    if (!reverse) return { from, to: span && span.from < to ? span.from : to, reverse };
    const earlier = this.#spans.before(to);
    return { from: earlier !== undefined && earlier > from ? earlier : from, to, reverse };
  }

  /** Takes a range that no span touches. */
  add(from: Bytes, to: Bytes, keys: Bytes[], values: Bytes[], now?: number): Span {
    const span = new Span(this, from, to, keys, values, now);
    this.#grow(
      span,
      keys.reduce((sum, key, i) => sum + sizeOf(key, values[i] as Bytes), SPAN_OVERHEAD + 2 * from.length),
    );
    this.#spans.set(to, span);
    this.#use(span);
    return span;
  }

  /** Makes the writes to lazy keys the actor's own, and keeps them until a Save is acknowledged. */
  apply(writes: Iterable<[Bytes, Bytes | null]>, save: number): void {
    for (const [key, value] of writes) {
      if (!isLazyKey(key)) continue;
      const span = this.find(key) ?? this.add(key, successor(key), [], []);
      const { keys, values } = span;
      const at = rank(keys, key);
      const replaces = keys[at] === key ? 1 : 0;
      if (replaces) this.#grow(span, -sizeOf(key, values[at] as Bytes));
      if (value === null) {
        keys.splice(at, replaces);
        values.splice(at, replaces);
      } else {
        keys.splice(at, replaces, key);
        values.splice(at, replaces, value);
        this.#grow(span, sizeOf(key, value));
      }
      this.#pin(span, save);
      if (span.bytes > MAX_SPAN && keys.length > 1) this.#split(span);
    }
  }

  /** Lets go of the spans whose writes the home now has. */
  acknowledged(save: number): void {
    for (const span of this.#dirty) {
      if (span.writtenIn > save) continue;
      this.#dirty.delete(span);
      this.#rest(span);
    }
  }

  /** Keeps each span that is used from now on, so that a handler which is run again gets further each time. */
  hold(): void {
    this.#held ??= new Set();
  }

  async withoutHolding<T>(read: () => Promise<T>): Promise<T> {
    this.#passing++;
    try {
      return await read();
    } finally {
      this.#passing--;
    }
  }

  release(): void {
    const held = this.#held;
    [this.#held, this.heldBytes] = [undefined, 0];
    for (const span of held ?? []) this.#rest(span);
  }

  evict(span: Span): void {
    if (span.writtenIn > 0) this.evictions++;
    this.#grow(span, -span.bytes);
    this.#spans.delete(span.to);
    span.leave();
  }

  /** Returns the span that a scan from some point gets to first, unless to read that again would take longer than a round trip. */
  smallBeyond(at: Bytes, reverse: boolean): Span | undefined {
    let span = this.#endingAt(reverse ? at : successor(at));
    if (reverse && !(span && span.from < at)) span = this.#spans.get(this.#spans.before(at) ?? NO_BYTES);
    return span && span.bytes <= SMALL_SPAN ? span : undefined;
  }

  /**
   * Evicts about a page of the small spans that follow a gap, and returns the gap that is left. Each key that was written
   * unread is a span of its own, so a scan over those would otherwise take a round trip for each.
   */
  clearWay({ from, to, reverse }: Range, pageBytes: number, now: number): Range {
    for (let room = SPAN_BYTES_PER_PAGE_BYTE * pageBytes; room > 0; ) {
      const span = this.smallBeyond(reverse ? from : to, reverse);
      if (!span || this.#dirty.has(span) || this.#held?.has(span) || now < span.readAt + SHORTEST_STAY) break;
      room -= span.bytes;
      if (reverse) from = span.from;
      else to = span.to;
      this.evict(span);
    }
    return { from, to, reverse };
  }

  /** Follows the end of the generation. Nothing is known from then on. */
  close(): void {
    this.#budget.bytes -= this.bytes;
    this.#budget.ended.push(this.#spans[Symbol.iterator]());
    [this.#spans, this.#held, this.bytes] = [new Table(), undefined, 0];
    this.#dirty.clear();
  }

  /** The first span that ends at or after a key. */
  #endingAt(key: Bytes): Span | undefined {
    const end = this.#spans.ceiling(key);
    return end === undefined ? undefined : this.#spans.get(end);
  }

  #grow(span: Span, bytes: number): void {
    span.bytes += bytes;
    this.bytes += bytes;
    this.#budget.bytes += bytes;
  }

  #use(span: Span): void {
    if (this.#held?.has(span) === false && this.#passing === 0 && this.heldBytes <= MAX_HELD) {
      this.#held.add(span);
      this.heldBytes += span.bytes;
      span.leave();
    }
    this.#rest(span);
  }

  #rest(span: Span): void {
    if (!this.#dirty.has(span) && !this.#held?.has(span)) span.moveBefore(this.#budget.clean);
  }

  #pin(span: Span, save: number): void {
    span.writtenIn = save;
    span.leave();
    this.#dirty.add(span);
  }

  #split(span: Span): void {
    const half = span.keys.length >> 1;
    const [from, to] = [span.from, span.keys[half] as Bytes];
    const first = this.add(from, to, span.keys.splice(0, half), span.values.splice(0, half));
    this.#pin(first, span.writtenIn);
    span.from = to;
    this.#grow(span, SPAN_OVERHEAD + 2 * from.length - first.bytes);
  }
}
