// A turn's writes that do not fit one Save go through a journal among the actor's own entries, in three phases:
//
//  1. Each part of the keys is saved as one entry. Those count for nothing yet.
//  2. The call's usual Save, with its receipt, typed state and messages, adds the mark. That is the commit.
//  3. A Save for each part writes its keys and deletes it. The last deletes the mark.
//
// Every state on the way is valid, so homes copy, move and back it up as any other. A generation that loads a committed journal
// finishes it, and one that loads only parts deletes them. See journal/large-writes.md.

import type { Entry } from "../wire/messages.js";
import { type Bytes, fromArray, view } from "./bytes.js";
import { isLazyKey } from "./cache.js";
import { MAX_TIMEOUT } from "./host.js";
import { ENTRY_CHARGE } from "./slots.js";

/** Starts the key of each part. By itself it is the key of the mark, whose value is the actor's size once the journal is gone. */
export const JOURNAL = "j" as Bytes;

/** A part ends once it has so many bytes, or keys. Each key costs its home far more than its bytes. */
const [PART_BYTES, PART_KEYS] = [1 << 20, 8 << 10];
const MARK_BYTES = 8;
const MAX_ENTRY_KEY = 2 << 10;
/** Stands for the length of a deletion's value. */
const DELETED = 2n ** 64n - 1n;

export type Write = [key: Bytes, value: Bytes | null];

/** One Save. */
export interface Step {
  readonly writes: Write[];
  /** They are saved as a part. */
  readonly stages?: boolean;
  /** That it declares for the actor. */
  readonly size: number;
  /** Shared by the steps that stage one journal, or that apply it. It begins when the first is made a Save. */
  readonly phase: { began?: number };
}

export const partKey = (part: Write[]): Bytes => (JOURNAL + (part.at(-1) as Write)[0].slice(1)) as Bytes;

const lengthOf = (part: Write[]): number =>
  part.reduce((sum, [key, value]) => sum + ENTRY_CHARGE + key.length + (value?.length ?? 0), 0);

const sizeOf = (part: Write[]): number => partKey(part).length - 1 + lengthOf(part) + ENTRY_CHARGE;

/** The header of each write is as long as ENTRY_CHARGE, so that moving a part into place never makes an actor larger. */
export function encodePart(part: Write[]): Buffer {
  const encoded = Buffer.allocUnsafe(lengthOf(part));
  let at = 0;
  for (const [key, value] of part) {
    at = encoded.writeBigUInt64BE(BigInt(key.length), at);
    at = encoded.writeBigUInt64BE(value === null ? DELETED : BigInt(value.length), at);
    at += encoded.write(key, at, "latin1");
    if (value) at += encoded.write(value, at, "latin1");
  }
  return encoded;
}

/** Returns a part's writes, or the size in the mark. It throws for what no host can have saved. */
export function decodeJournalEntry(entry: Entry): Write[] | number {
  const [encoded, part] = [view(entry.value), [] as Write[]];
  if (entry.key.length === 1 && encoded.length === MARK_BYTES) return Number(encoded.readBigInt64BE());
  for (let at = 0; at < encoded.length; ) {
    const [keyLength, length] = [Number(encoded.readBigUInt64BE(at)), encoded.readBigUInt64BE(at + 8)];
    const middle = at + ENTRY_CHARGE + keyLength;
    const end = middle + (length === DELETED ? 0 : Number(length));
    if (keyLength > MAX_ENTRY_KEY || end > encoded.length) throw new RangeError("a journal's part is cut short");
    const key = fromArray(encoded.subarray(at + ENTRY_CHARGE, middle));
    if (!isLazyKey(key) || key <= (part.at(-1)?.[0] ?? "")) throw new RangeError("a journal's part has a wrong key");
    part.push([key, length === DELETED ? null : fromArray(encoded.subarray(middle, end))]);
    at = end;
  }
  if (part.length === 0 || partKey(part) !== fromArray(entry.key)) throw new RangeError("a journal's part is misfiled");
  return part;
}

/** The Saves that an actor owes for its large writes. */
export class Journal {
  /** Those that come before the backlog's Save. */
  readonly steps: Step[] = [];
  /** The parts that the backlog's Save is to commit, or that have been loaded. */
  parts: Write[][] = [];
  /** The latest was begun on a full disk, within its tolerance. It frees nothing until it is applied. */
  tolerated = false;
  /** How much their writes add to the actor's size. */
  #growth = 0;
  /** As in the mark, if one has been loaded. */
  #loadedSize: number | undefined;

  /** Queues the Saves that stage a turn's writes to keys. The size is the last that a backlog's Save has declared. */
  begin(writes: Iterable<Write>, size: number, growth: number): void {
    let [bytes, staged] = [PART_BYTES, size];
    this.#growth = growth;
    for (const write of [...writes].filter(([key]) => isLazyKey(key)).sort((a, b) => (a[0] < b[0] ? -1 : 1))) {
      if (bytes >= PART_BYTES || this.parts.at(-1)?.length === PART_KEYS) {
        this.parts.push([]);
        bytes = 0;
      }
      this.parts.at(-1)?.push(write);
      bytes += write[0].length - 1 + (write[1]?.length ?? 0);
    }
    const phase = {};
    for (const part of this.parts) {
      staged += sizeOf(part);
      this.steps.push({ writes: part, stages: true, size: staged, phase });
    }
  }

  /** Returns the mark that commits the staged parts, and the size to declare with it. The given one is without the journal. */
  commit(final: number): { mark: Buffer; size: number } {
    const mark = Buffer.alloc(MARK_BYTES);
    mark.writeBigInt64BE(BigInt(final));
    const size = final - this.#growth + this.partsSize + MARK_BYTES + ENTRY_CHARGE;
    this.#queueApplying(size, final);
    return { mark, size };
  }

  /**
   * Whether the next step obeys the pause of a disk that is short of space. Only staging is charged for, and no handler
   * runs until that is done. If it would outlast any call, it goes on: the home then ends the generation, which undoes it.
   */
  waitsOut(pause: number): boolean {
    return this.steps[0]?.stages === true && pause > 0 && pause <= MAX_TIMEOUT / this.steps.length;
  }

  load(entry: Entry): void {
    const decoded = decodeJournalEntry(entry);
    if (typeof decoded === "number") this.#loadedSize = decoded;
    else this.parts.push(decoded);
  }

  /**
   * Follows the last page. It is given the size of the other entries, or else that of all. It returns the writes that an earlier
   * generation has committed, and the actor's size without the journal.
   */
  resume(loaded: number, withJournal: boolean): { writes: Write[]; size: number } {
    const own = this.partsSize + (this.#loadedSize === undefined ? 0 : MARK_BYTES + ENTRY_CHARGE);
    const [others, writes] = [withJournal ? loaded - own : loaded, this.parts.flat()];
    if (this.#loadedSize !== undefined && writes.length > 0) {
      this.#queueApplying(others + own, this.#loadedSize);
      return { writes, size: this.#loadedSize };
    }
    const stale = this.parts.splice(0).map((part): Write => [partKey(part), null]);
    if (stale.length > 0) this.steps.push({ writes: stale, size: others, phase: {} });
    return { writes: [], size: others };
  }

  /** Whether a mark has been loaded. */
  get committed(): boolean {
    return this.#loadedSize !== undefined;
  }

  get partsSize(): number {
    return this.parts.reduce((sum, part) => sum + sizeOf(part), 0);
  }

  /**
   * Queues the Saves that move the parts into place. All but the last declare the size that the actor has before them.
   * That is too much, but only the sum of what a lazy actor's writes replace is known.
   */
  #queueApplying(size: number, final: number): void {
    const phase = {};
    for (const part of this.parts) {
      const writes: Write[] = [...part, [partKey(part), null]];
      if (part === this.parts.at(-1)) this.steps.push({ writes: [...writes, [JOURNAL, null]], size: final, phase });
      else this.steps.push({ writes, size, phase });
    }
    this.parts = [];
  }
}
