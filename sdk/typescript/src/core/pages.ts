// A read that a lazy actor's cache cannot answer returns a Miss. Whoever made it fetches the page, and reads again.
//
// An actor asks for one page at a time, and only of a gap between its spans. The question is dropped if a turn ends before
// the answer has come. So no key in a page can have been written since it was asked for, and all earlier writes there were
// acknowledged by then. The page is therefore right, however late it is and whichever leader sent it.

import { newReadPage } from "../wire/generated/codec.js";
import type { Page, ReadPage } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { type Bytes, fromArray, toArray } from "./bytes.js";
import { Cache, CacheBudget, DATABASE } from "./cache.js";
import { type Host, RESEND_EVERY } from "./host.js";
import type { Range } from "./table.js";

/** It doubles, up to the most, while each miss is where the last page ended. */
export const [FIRST_READ, MOST_READ] = [4 << 10, 256 << 10];
/** A database's header comes with its first pages, which have the schema and the tables' roots. */
const DATABASE_READ = 32 << 10;
/** The largest entry that a page brings without having been asked for so many bytes. */
export const SMALL_ENTRY = 32 << 10;
/** No page is asked for while this much of a shard's is unanswered, or pages would queue ahead of leases and calls. */
const WINDOW = 512 << 10;
/** A longer wait for a page is Berth's fault, and is given back to the handler. */
const SLOW_PAGE = 20;

/** The keys that a handler has overwritten without having read them, and how much its writes add if those were absent. */
export interface Unmeasured {
  readonly keys: Bytes[];
  done: number;
  growth: number;
}

/** What a read lacks: a page of a gap, or only the sizes of some keys, or a page of a task's values. */
export class Miss {
  constructor(
    readonly gap: Range,
    readonly sizes?: Unmeasured,
    readonly values?: { readonly bytes: number; take(page: Page): void },
  ) {}
}

const MAX_MEASURED = 512;

/** An actor's open question. */
interface Read {
  readonly miss: Miss;
  readonly message: ReadPage;
  readonly waiters: (() => void)[];
  /** As in its cache, when it was made. */
  readonly evictions: number;
  /** Once it counts towards the window: what it was last sent to, and when to send it again. */
  asked: { term: bigint; reconnections: number; again: number } | undefined;
  /** Up to when the wait has been given back. */
  since: number;
}

const weightOf = ({ message }: Read): number => Math.max(message.bytes, SMALL_ENTRY / 4);

/** What a shard's lazy actors share. */
export class ShardPages {
  readonly budget: CacheBudget;
  number = 0n;
  /** The bytes that have been asked for. */
  asked = 0;
  /** Those whose questions wait for room in the window. */
  readonly waiting = new Set<Reader>();

  constructor(host: Host) {
    this.budget = host.cache ?? new CacheBudget(0);
  }
}

/** What one generation of a lazy actor loads on demand. Its tasks' values are asked for apart, so that they hold up no key. */
export class Pages {
  readonly cache: Cache;
  readonly #actor: Actor;
  readonly #keys: Reader;
  #values: Reader | undefined;

  constructor(actor: Actor) {
    this.#actor = actor;
    this.cache = new Cache(actor.shard.pages.budget);
    this.#keys = new Reader(actor, this.cache);
  }

  get waiting(): boolean {
    return this.#keys.waiting || this.#values?.waiting === true;
  }

  /** Resolves once the read that has just missed is worth trying again. The generation must not be over. */
  fetch(miss: Miss): Promise<void> {
    return this.#readerOf(miss).fetch(miss);
  }

  /** Blocks the host for a page, and reports whether that came in time. */
  fetchNow(miss: Miss, insists: boolean): boolean {
    return this.#readerOf(miss).fetchNow(miss, insists);
  }

  onPage(page: Page): void {
    this.#keys.onPage(page);
    this.#values?.onPage(page);
  }

  /** Sends again each open question that is overdue, or whose leader is new. */
  askAgain(): void {
    this.#keys.askAgain();
    this.#values?.askAgain();
  }

  tick(): void {
    this.#keys.tick();
    this.#values?.tick();
  }

  /** A turn's writes could make the page stale that has been asked for. */
  endTurn(): void {
    this.#keys.drop();
  }

  close(): void {
    this.#keys.drop();
    this.#values?.drop();
    this.cache.close();
  }

  #readerOf(miss: Miss): Reader {
    if (!miss.values) return this.#keys;
    this.#values ??= new Reader(this.#actor, this.cache);
    return this.#values;
  }
}

/** Has one question open at a time. */
class Reader {
  readonly #actor: Actor;
  #read: Read | undefined;
  /** Where the last page ended, and how much to ask for if the next begins there. */
  #edge: Bytes | undefined;
  #ahead = 0;
  /** It ended at a small span, so the edge is beyond that. */
  #hopped = false;

  constructor(
    actor: Actor,
    private readonly cache: Cache,
  ) {
    this.#actor = actor;
  }

  get waiting(): boolean {
    return this.#read !== undefined;
  }

  fetch(miss: Miss): Promise<void> {
    if (!this.#read) {
      this.#read = this.#prepare(miss);
      this.#actor.shard.pages.waiting.add(this);
      this.#askInTurn();
    }
    return new Promise((resume) => this.#read?.waiters.push(resume));
  }

  fetchNow(miss: Miss, insists: boolean): boolean {
    this.drop(); // that page could overlap this one
    const read = this.#prepare(miss);
    const page = this.#actor.shard.readNow(read.message, insists);
    this.#excuseWait(read);
    if (page) this.#take(read, page);
    return page !== undefined;
  }

  onPage(page: Page): void {
    const read = this.#read;
    if (read?.message.number !== page.number) return;
    this.#excuseWait(read);
    this.#take(read, page);
    this.drop();
    this.#actor.advance();
  }

  /** Ends the open question, if there is one. Whoever waited for it reads again. */
  drop(): void {
    const [read, line] = [this.#read, this.#actor.shard.pages];
    if (!read) return;
    this.#read = undefined;
    line.waiting.delete(this);
    if (read.asked) line.asked -= weightOf(read);
    for (const resume of read.waiters) resume();
    this.#askInTurn();
  }

  askAgain(): void {
    const [asked, { term, reconnections, host }] = [this.#read?.asked, this.#actor.shard];
    if (asked && (asked.term !== term || asked.reconnections !== reconnections || host.now() >= asked.again))
      this.#ask(this.#read as Read);
  }

  tick(): void {
    if (this.#read) this.#excuseWait(this.#read);
  }

  #askInTurn(): void {
    const line = this.#actor.shard.pages;
    for (const next of line.waiting) {
      if (line.asked >= WINDOW) return;
      line.waiting.delete(next);
      line.asked += weightOf(next.#read as Read);
      next.#ask(next.#read as Read);
    }
  }

  #ask(read: Read): void {
    const { shard } = this.#actor;
    const timeout = RESEND_EVERY * (1 + Math.min(Math.floor(weightOf(read) / MOST_READ), 3));
    read.asked = { term: shard.term, reconnections: shard.reconnections, again: shard.host.now() + timeout };
    shard.busy.add(this.#actor);
    shard.send(shard.leader, read.message);
  }

  #prepare(miss: Miss): Read {
    const [{ gap, sizes }, { key, id, generation, shard, storage }] = [miss, this.#actor];
    const message = Object.assign(newReadPage(), { key, id, generation, reverse: gap.reverse });
    message.session = shard.session;
    message.number = ++shard.pages.number;
    message.lastSave = toArray(storage.lastSave);
    const goesOn = !sizes && this.#edge === (gap.reverse ? gap.to : gap.from);
    message.bytes = goesOn ? this.#ahead : FIRST_READ;
    const { from, to } =
      goesOn && this.#hopped ? this.cache.clearWay(gap, Math.min(message.bytes, MOST_READ), shard.host.now()) : gap;
    message.from = toArray(from);
    message.to = toArray(to);
    if (!sizes && gap.from === DATABASE) message.bytes = Math.max(message.bytes, DATABASE_READ);
    if (miss.values) message.bytes = miss.values.bytes;
    for (const measured of sizes?.keys.slice(sizes.done, sizes.done + MAX_MEASURED) ?? []) {
      if (message.bytes >= SMALL_ENTRY) break; // the question takes room in the window too
      message.measure.push(toArray(measured));
      message.bytes += measured.length - 1;
    }
    return { miss, message, waiters: [], evictions: this.cache.evictions, asked: undefined, since: shard.host.now() };
  }

  /** Keeps a slow page from counting against the running handler. Its overrun would be final, and would close a socket. */
  #excuseWait(read: Read): void {
    const [{ turn }, now] = [this.#actor.runner, this.#actor.shard.host.now()];
    if (!turn || now - read.since < SLOW_PAGE) return;
    turn.extend(now - read.since);
    read.since = now;
  }

  #take({ miss, message, evictions }: Read, page: Page): void {
    if (miss.values) {
      miss.values.take(page);
      return;
    }
    const { shard } = this.#actor;
    const now = shard.host.now();
    let [from, to] = [fromArray(page.from), fromArray(page.to)];
    shard.pages.budget.trim(now);
    if (miss.sizes) {
      miss.sizes.done += page.measured;
      miss.sizes.growth -= Number(page.measuredBytes);
      // This was asked across spans, whose writes the home may lack. The gap at its start has had none,
      // unless a span with writes has been evicted since.
      const known = evictions !== this.cache.evictions || this.cache.find(from);
      to = known ? from : this.cache.reach({ from, to, reverse: false }).to;
    } else {
      this.#edge = message.reverse ? from : to;
      const span = this.cache.smallBeyond(this.#edge, message.reverse);
      this.#hopped = span !== undefined && (message.reverse ? span.to >= from : span.from <= to);
      if (this.#hopped) this.#edge = message.reverse ? span?.from : span?.to;
      this.#ahead = Math.max(Math.min(2 * message.bytes, MOST_READ), page.nextBytes);
    }
    if (from >= to) return;
    const entries = message.reverse ? [...page.entries].reverse() : page.entries;
    const [keys, values] = [entries.map(({ key }) => fromArray(key)), entries.map(({ value }) => fromArray(value))];
    this.cache.add(from, to, keys, values, now);
  }
}
