// A receipt is the idempotency key and reply of a call that wrote, saved with its writes. Repeats are rare,
// so memory holds only which slot has the reply. Receipts expire by the actor's age: its time awake, on any host.

import { toMilliseconds, toNanoseconds } from "../wire/frame.js";
import type { Bytes } from "./bytes.js";
import type { Call } from "./call.js";
import { type LastingSlot, LastingSlots } from "./lasting-slots.js";
import { ReceiptIndex, type Run } from "./receipt-index.js";
import {
  fenceKey,
  isFenceKey,
  type Receipt,
  type ReceiptClass,
  type SavedSlot,
  type SlotKeys,
  slotSize,
  withoutFingerprint,
} from "./slots.js";

/** By class. */
export const LIFE = [30_000, 600_000] as const;
/** Expired slots are left to be overwritten, up to this many. */
const SPARE_SLOTS = 8;
const MAX_DELETES = 4096;
/** An actor may have millions, and one step holds up every other actor. So none frees many more than this. */
const FREED_PER_STEP = 4096;

/** Where a receipt is. */
export interface Slot {
  readonly number: number;
  readonly savedAt: bigint;
  /** On this host's clock. It is infinite for a receipt of repeated work. */
  readonly expires: number;
}

const NONE: readonly number[] = [];
const index = new ReceiptIndex();

/** How many more receipts a host has memory for. */
export interface Allowance {
  left: number;
  /** What is left of an empty host, if it has a limit. */
  readonly most?: number;
}

/** How many receipts take as much memory. */
const weightOf = ({ count, work }: LastingSlot): number => count + 1 + (work.length >> 8);

const isFenced = (call: Pick<Call, "fenced">): boolean => call.fenced;

/** Takes back records that nobody will look for again. */
function freeInSteps(runs: Iterator<Run>): void {
  for (let freed = 0; freed < FREED_PER_STEP; freed++) {
    const { done, value } = runs.next();
    if (done) return;
    index.free(value.first, value.last, value.count);
  }
  setImmediate(freeInSteps, runs);
}

export class Receipts {
  /** The size of all the slots on disk. */
  bytes = 0;

  readonly #allowance: Allowance;
  /** How much of that they have taken. */
  #taken = 0;
  #owner = index.newOwner();
  /** Each is in the order of expiry, and none is empty. A page that is loaded may begin another, so that slots are never sorted as a whole. */
  #runs: Run[] = [];
  /** By class: the run that the next slot joins, unless it expires before the last did. */
  readonly #open: (Run | undefined)[] = [undefined, undefined];
  #lasting: LastingSlots | undefined;
  /** The age by which each slot has expired, or been due for its first question. */
  #lastExpiry = 0;
  /** The age at which its last saved fence expires. Most actors have none to look for. */
  #fencedUntil = Number.NEGATIVE_INFINITY;
  /** No slot expires before this age. */
  #firstExpiry = Number.POSITIVE_INFINITY;
  /** Slots that have expired, and are still on disk. */
  readonly #spent: Pick<SlotKeys, "number" | "bytes">[] = [];
  /** When, on this host's clock, the actor's age was 0. */
  #born: number;
  /** The highest age that has been loaded. */
  #savedAge = 0;
  #nextNumber = 0;

  constructor(allowance: Allowance, born: number) {
    this.#allowance = allowance;
    this.#born = born;
  }

  /** Takes one page's slots. All at once, millions would hold up the host for longer than its lease. */
  load(slots: SlotKeys[]): void {
    for (const slot of slots.sort((a, b) => Number(a.savedAt - b.savedAt))) this.#enter(slot);
    this.#savedAge = Math.max(this.#savedAge, toMilliseconds(slots.at(-1)?.savedAt ?? 0n));
  }

  /** Follows the last page, with the age that was saved apart from the slots. The actor's age goes on from now. */
  resume(savedAge: number, now: number): void {
    this.#born = now - Math.max(savedAge, this.#savedAge);
    this.expire(now);
  }

  /** Gives their memory back to the host, once the generation is over. */
  release(): void {
    this.#allowance.left += this.#taken;
    this.#taken = 0;
    for (const { first, last, count } of this.#runs) index.free(first, last, count);
    if (this.#lasting) freeInSteps(this.#lasting[Symbol.iterator]());
    this.#runs = [];
    this.#lasting = undefined;
    this.#open.fill(undefined);
    this.#owner = index.newOwner();
  }

  get count(): number {
    return this.#taken;
  }

  get hasSlots(): boolean {
    return this.#taken + this.#spent.length > 0;
  }

  get anyLasting(): boolean {
    return this.#lasting !== undefined;
  }

  /** Whether staying awake would free any. It would not free those whose work has been found to be owed. */
  mayShrink(now: number): boolean {
    return this.#runs.length + this.#spent.length > 0 || this.age(now) <= this.#lastExpiry;
  }

  /** Returns a slot of repeated work that is to be asked about, and then kept or freed. */
  takeDue(now: number): LastingSlot | undefined {
    return this.#lasting?.take(this.age(now));
  }

  keep(slot: LastingSlot, now: number): void {
    this.#lasting?.add(slot, this.age(now) + LIFE[1]);
  }

  free(slot: LastingSlot): void {
    this.#lasting?.delete(slot);
    this.#take(-weightOf(slot));
    while (slot.count > 0) this.#dropFirst(slot);
  }

  age(now: number): number {
    return now - this.#born;
  }

  find(idempotencyKey: Bytes, now: number): Slot | undefined {
    const ref = index.find(this.#owner, withoutFingerprint(idempotencyKey));
    if (ref === 0) return undefined;
    const expires = this.#born + index.until(ref);
    return now < expires ? { number: index.number(ref), savedAt: index.savedAt(ref), expires } : undefined;
  }

  /** Returns the number of a call's latest fence, or 0. */
  fence(idempotencyKey: Bytes, now: number): bigint {
    if (now >= this.#born + this.#fencedUntil) return 0n;
    const slot = this.find(fenceKey(idempotencyKey), now);
    return slot ? slot.savedAt + 1n : 0n;
  }

  /**
   * Returns the age for a slot with these calls in it. Each of their fences gets a number that no attempt can know yet.
   * It is above that of the call's last fence, even if the clock has not moved. Nor is it the one that the call names,
   * which may be from an earlier actor of the key, or from state that was lost.
   */
  ageToSave(calls: readonly Pick<Call, "idempotencyKey" | "fence" | "fenced">[], now: number): bigint {
    let age = toNanoseconds(this.age(now));
    if (!calls.some(isFenced)) return age;
    const fenced = calls.filter(isFenced);
    for (const { idempotencyKey } of fenced) {
      const last = this.fence(idempotencyKey, now);
      if (last > age) age = last;
    }
    while (fenced.some(({ fence }) => fence === age + 1n)) age++;
    return age;
  }

  /** Returns the slot to save them in: an expired one if there is one. */
  add(receiptClass: ReceiptClass, receipts: readonly Receipt[], savedAt: bigint, work?: Bytes): SavedSlot {
    const reused = this.#spent.pop();
    this.bytes -= reused?.bytes ?? 0;
    const number = reused?.number ?? this.#nextNumber;
    const keys = receipts.map((receipt) => withoutFingerprint(receipt.idempotencyKey));
    if (work) keys.shift();
    this.#enter({ number, receiptClass, savedAt, keys, work, bytes: slotSize(receipts) });
    return { number, receiptClass, savedAt, receipts };
  }

  /** Frees the memory of those that have expired, or of as many as one step may. Reports whether that was all. */
  expire(now: number): boolean {
    if (now < this.#born + this.#firstExpiry) return true;
    let freed = 0;
    this.#firstExpiry = Number.POSITIVE_INFINITY;
    for (const run of this.#runs) {
      for (; run.count > 0 && this.#born + index.until(run.first) <= now && freed < FREED_PER_STEP; freed++)
        this.#dropFirst(run);
      if (run.count > 0) this.#firstExpiry = Math.min(this.#firstExpiry, index.until(run.first));
    }
    if (this.#runs.some((run) => run.count === 0)) this.#runs = this.#runs.filter((run) => run.count > 0);
    this.#take(-freed);
    return now < this.#born + this.#firstExpiry;
  }

  get anySpent(): boolean {
    return this.#spent.length > 0;
  }

  /** Whether one Save can delete all the expired slots. */
  get nearlyTidy(): boolean {
    return this.#spent.length <= MAX_DELETES;
  }

  /** Returns expired slots to delete. Before sleep, none is kept spare. */
  takeSurplus(sleeping: boolean): readonly number[] {
    if (!sleeping && this.#spent.length <= SPARE_SLOTS) return NONE;
    const surplus = this.#spent.splice(Math.max(sleeping ? 0 : SPARE_SLOTS, this.#spent.length - MAX_DELETES));
    for (const slot of surplus) this.bytes -= slot.bytes;
    return surplus.map((slot) => slot.number);
  }

  #enter({ number, receiptClass, savedAt, keys, work, bytes }: SlotKeys): void {
    const until = toMilliseconds(savedAt) + LIFE[receiptClass];
    const use = { number, savedAt, until: work ? Number.POSITIVE_INFINITY : until };
    const lasting = work ? { first: 0, last: 0, count: 0, work } : undefined;
    const run = lasting ?? this.#runFor(receiptClass, until);
    const records = Math.max(keys.length, 1); // a slot with no receipt must be deleted too
    for (let i = 0; i < records; i++) {
      const key = keys[i];
      if (key !== undefined && isFenceKey(key)) this.#fencedUntil = Math.max(this.#fencedUntil, until);
      run.last = index.add(this.#owner, key, use, i === records - 1 ? bytes : 0, run.last);
      run.first ||= run.last;
    }
    run.count += records;
    this.bytes += bytes;
    this.#nextNumber = Math.max(this.#nextNumber, number + 1);
    this.#lastExpiry = Math.max(this.#lastExpiry, until);
    this.#take(lasting ? weightOf(lasting) : records);
    if (!lasting) return;
    this.#lasting ??= new LastingSlots();
    this.#lasting.add(lasting, until);
  }

  #runFor(receiptClass: ReceiptClass, until: number): Run {
    let run = this.#open[receiptClass];
    if (!run || run.count === 0 || index.until(run.last) > until) {
      run = this.#open[receiptClass] = { first: 0, last: 0, count: 0 };
      this.#runs.push(run);
    }
    this.#firstExpiry = Math.min(this.#firstExpiry, until);
    return run;
  }

  /** A slot is spent with its last receipt. */
  #dropFirst(run: Run): void {
    const ref = run.first;
    const bytes = index.slotBytes(ref);
    if (bytes > 0) this.#spent.push({ number: index.number(ref), bytes });
    run.first = index.next(ref);
    run.count--;
    index.remove(ref);
  }

  #take(count: number): void {
    this.#allowance.left -= count;
    this.#taken += count;
  }
}
