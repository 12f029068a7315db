// Where the receipts of all of a process's actors are. A busy host has a million, and each lives for 30 s. As objects they took
// a quarter of its CPU time, in cache misses and in the collector, so they are records in flat memory: see journal/typescript-host.md.

import { randomInt } from "node:crypto";
import type { Bytes } from "./bytes.js";

/** The number of a record. No record has the number 0. */
export type Ref = number;

/** A list of records. */
export interface Run {
  first: Ref;
  last: Ref;
  count: number;
}

/** The part of a slot that each of its records has. */
export interface SlotUse {
  readonly number: number;
  readonly savedAt: bigint;
  /** The age at which it expires. */
  readonly until: number;
}

// The offsets of a record's fields. It starts with its key's digest, and fills one cache line.
const NEXT_IN_BUCKET = 16;
const NEXT_IN_LIST = 20;
const SLOT_BYTES = 24;
const INDEXED = 28;
const OWNER = 32;
const UNTIL = 40;
const NUMBER = 48;
const SAVED_AT = 56;
const RECORD_SIZE = 64;

const PAGE_BITS = 10;
const FIRST_BUCKETS = 1024;

const offset = (ref: Ref): number => (ref & ((1 << PAGE_BITS) - 1)) * RECORD_SIZE;

/** Four for each position in a key. They never leave the process. */
let multipliers = new Int32Array(0);
const digest = new Int32Array(4);

/**
 * Puts four multilinear hashes of a key into `digest`. Whatever two keys a caller chooses, the chance that all four agree is at most 2^-96:
 * the two differ somewhere by at most 256, and the multipliers for that position are random. SHA-256 would cost more than the whole index.
 */
function hash(owner: number, key: Bytes): void {
  if (multipliers.length < 4 * key.length) {
    const known = multipliers;
    multipliers = Int32Array.from({ length: 8 * key.length }, (_, i) => known[i] ?? randomInt(2 ** 32));
  }
  const by = multipliers;
  let a = Math.imul(owner, 0x9e3779b1); // callers may use one key at many actors
  let b = 0;
  let c = 0;
  let d = 0;
  for (let i = 0; i < key.length; i++) {
    const code = key.charCodeAt(i) + 1;
    a = (a + Math.imul(code, by[4 * i] as number)) | 0;
    b = (b + Math.imul(code, by[4 * i + 1] as number)) | 0;
    c = (c + Math.imul(code, by[4 * i + 2] as number)) | 0;
    d = (d + Math.imul(code, by[4 * i + 3] as number)) | 0;
  }
  digest[0] = a ^ (a >>> 16); // the low bits choose the bucket, and a product's are its worst
  digest[1] = b;
  digest[2] = c;
  digest[3] = d;
}

/** A hash table that grows by one bucket at a time (linear hashing), so that no step rehashes it all. */
export class ReceiptIndex {
  #pages: DataView[] = [];
  #buckets = new Int32Array(FIRST_BUCKETS);
  /** How many buckets are in use, and the highest power of two that is no more. */
  #bucketCount = FIRST_BUCKETS;
  #round = FIRST_BUCKETS;
  #made = 0;
  #held = 0;
  /** A free record stays in its bucket until it is used again, so that any number can be freed at once. */
  #free: Ref = 0;
  #owners = 0;

  /** Returns a number that no record has had. */
  newOwner(): number {
    return ++this.#owners;
  }

  /** Returns the record of a key that expires last, or 0. It may have expired. */
  find(owner: number, key: Bytes): Ref {
    hash(owner, key);
    let ref = this.#buckets[this.#bucketOf(digest[0] as number)] as Ref;
    while (ref !== 0 && !this.#matches(ref, owner)) ref = this.#int(ref, NEXT_IN_BUCKET);
    return ref;
  }

  /** Adds a record after another, or after none. Only a slot's last has that slot's size, and only an empty slot's has no key. */
  add(owner: number, key: Bytes | undefined, use: SlotUse, slotBytes: number, after: Ref): Ref {
    const ref = this.#allocate();
    const page = this.#page(ref);
    const at = offset(ref);
    page.setInt32(at + NEXT_IN_LIST, 0, true);
    page.setInt32(at + SLOT_BYTES, slotBytes, true);
    page.setFloat64(at + OWNER, owner, true);
    page.setFloat64(at + UNTIL, use.until, true);
    page.setFloat64(at + NUMBER, use.number, true);
    page.setBigUint64(at + SAVED_AT, use.savedAt, true);
    if (after !== 0) this.#setInt(after, NEXT_IN_LIST, ref);
    if (key === undefined) return ref;

    // An expired receipt and a live one may share a key.
    const other = this.find(owner, key);
    if (other !== 0 && this.until(other) > use.until) return ref;
    if (other !== 0) this.#unlink(other);
    for (let i = 0; i < digest.length; i++) page.setInt32(at + 4 * i, digest[i] as number, true);
    this.#link(ref);
    return ref;
  }

  /** Takes back a record whose owner may still look for its key. */
  remove(ref: Ref): void {
    this.#unlink(ref);
    this.free(ref, ref, 1);
  }

  /** Takes back a list of records that nobody will look for again. With the last of all, it gives up its memory. */
  free(first: Ref, last: Ref, count: number): void {
    this.#setInt(last, NEXT_IN_LIST, this.#free);
    this.#free = first;
    this.#held -= count;
    if (this.#held > 0 || this.#pages.length <= 1) return;
    this.#pages = [];
    this.#buckets = new Int32Array(FIRST_BUCKETS);
    this.#bucketCount = this.#round = FIRST_BUCKETS;
    this.#made = this.#free = 0;
  }

  next(ref: Ref): Ref {
    return this.#int(ref, NEXT_IN_LIST);
  }

  slotBytes(ref: Ref): number {
    return this.#int(ref, SLOT_BYTES);
  }

  until(ref: Ref): number {
    return this.#page(ref).getFloat64(offset(ref) + UNTIL, true);
  }

  number(ref: Ref): number {
    return this.#page(ref).getFloat64(offset(ref) + NUMBER, true);
  }

  savedAt(ref: Ref): bigint {
    return this.#page(ref).getBigUint64(offset(ref) + SAVED_AT, true);
  }

  #allocate(): Ref {
    this.#held++;
    const reused = this.#free;
    if (reused !== 0) {
      this.#free = this.next(reused);
      this.#unlink(reused);
      return reused;
    }
    const ref = ++this.#made;
    this.#pages[ref >>> PAGE_BITS] ??= new DataView(new ArrayBuffer(RECORD_SIZE << PAGE_BITS));
    // Most keys that are looked for are new, and an empty bucket says so with one cache miss.
    while (this.#bucketCount < 2 * this.#made) this.#split();
    return ref;
  }

  #split(): void {
    if (this.#bucketCount === this.#buckets.length) {
      const buckets = new Int32Array(2 * this.#bucketCount);
      buckets.set(this.#buckets);
      this.#buckets = buckets;
    }
    const bucket = this.#bucketCount - this.#round;
    let ref = this.#buckets[bucket] as Ref;
    this.#buckets[bucket] = 0;
    if (++this.#bucketCount === 2 * this.#round) this.#round *= 2;
    while (ref !== 0) {
      const next = this.#int(ref, NEXT_IN_BUCKET);
      this.#link(ref);
      ref = next;
    }
  }

  #bucketOf(hashed: number): number {
    const bucket = hashed & (2 * this.#round - 1);
    return bucket < this.#bucketCount ? bucket : bucket - this.#round;
  }

  #matches(ref: Ref, owner: number): boolean {
    for (let i = 0; i < digest.length; i++) if (this.#int(ref, 4 * i) !== digest[i]) return false;
    return this.#page(ref).getFloat64(offset(ref) + OWNER, true) === owner;
  }

  #link(ref: Ref): void {
    const bucket = this.#bucketOf(this.#int(ref, 0));
    this.#setInt(ref, NEXT_IN_BUCKET, this.#buckets[bucket] as Ref);
    this.#setInt(ref, INDEXED, 1);
    this.#buckets[bucket] = ref;
  }

  #unlink(ref: Ref): void {
    if (this.#int(ref, INDEXED) === 0) return;
    this.#setInt(ref, INDEXED, 0);
    const bucket = this.#bucketOf(this.#int(ref, 0));
    const next = this.#int(ref, NEXT_IN_BUCKET);
    let before = this.#buckets[bucket] as Ref;
    if (before === ref) {
      this.#buckets[bucket] = next;
      return;
    }
    while (this.#int(before, NEXT_IN_BUCKET) !== ref) before = this.#int(before, NEXT_IN_BUCKET);
    this.#setInt(before, NEXT_IN_BUCKET, next);
  }

  #page(ref: Ref): DataView {
    return this.#pages[ref >>> PAGE_BITS] as DataView;
  }

  #int(ref: Ref, field: number): number {
    return this.#page(ref).getInt32(offset(ref) + field, true);
  }

  #setInt(ref: Ref, field: number, value: number): void {
    this.#page(ref).setInt32(offset(ref) + field, value, true);
  }
}
