// A receipt is the idempotency key and reply of a call that wrote, saved with its writes. Repeats are rare,
// so memory holds only which slot has the reply. Receipts expire by the actor's age: its time awake, on any host.

import { toMilliseconds, toNanoseconds } from "../wire/frame.js";
import type { Bytes } from "./bytes.js";
import type { Call } from "./call.js";
import { Queue } from "./queue.js";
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
import { SplitMap } from "./split-map.js";

const LIFE = [30_000, 600_000] as const;
/** Expired slots are left to be overwritten, up to this many. */
const SPARE_SLOTS = 8;
const MAX_DELETES = 4096;
/** An actor may have millions, and one step holds up every other actor. So none frees many more than this. */
const FREED_PER_STEP = 4096;

/** Where a receipt is. */
export interface Slot {
  readonly number: number;
  readonly savedAt: bigint;
  /** On this host's clock. */
  readonly expires: number;
}

interface LiveSlot {
  readonly number: number;
  readonly savedAt: bigint;
  /** The age at which it expires. */
  readonly until: number;
  readonly keys: readonly Bytes[];
  readonly bytes: number;
}

/** How many more receipts a host has memory for. */
export interface Allowance {
  left: number;
}

export class Receipts {
  /** The size of all the slots on disk. */
  bytes = 0;

  readonly #allowance: Allowance;
  /** How much of that they have taken. */
  #taken = 0;
  readonly #byKey = new SplitMap<LiveSlot>();
  /** Each is in the order of expiry. A page that is loaded may begin another, so that slots are never sorted as a whole. */
  #runs: Queue<LiveSlot>[] = [];
  /** By class: the run that the next slot joins, unless it expires before the last did. */
  readonly #open: ({ run: Queue<LiveSlot>; until: number } | undefined)[] = [undefined, undefined];
  /** The age at which its last saved fence expires. Most actors have none to look for. */
  #fencedUntil = Number.NEGATIVE_INFINITY;
  /** No slot expires before this age. */
  #firstExpiry = Number.POSITIVE_INFINITY;
  /** Slots that have expired, and are still on disk. */
  readonly #spent: Pick<LiveSlot, "number" | "bytes">[] = [];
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
    this.#runs = [];
    this.#open.fill(undefined);
    this.#byKey.clear();
  }

  get count(): number {
    return this.#byKey.size;
  }

  get hasSlots(): boolean {
    return this.#byKey.size + this.#spent.length > 0;
  }

  age(now: number): number {
    return now - this.#born;
  }

  find(idempotencyKey: Bytes, now: number): Slot | undefined {
    const slot = this.#byKey.get(withoutFingerprint(idempotencyKey));
    if (!slot) return undefined;
    const expires = this.#born + slot.until;
    return now < expires ? { number: slot.number, savedAt: slot.savedAt, expires } : undefined;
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
    const fenced = calls.filter((call) => call.fenced);
    let age = toNanoseconds(this.age(now));
    for (const { idempotencyKey } of fenced) {
      const last = this.fence(idempotencyKey, now);
      if (last > age) age = last;
    }
    while (fenced.some(({ fence }) => fence === age + 1n)) age++;
    return age;
  }

  /** Returns the slot to save them in: an expired one if there is one. */
  add(receiptClass: ReceiptClass, receipts: readonly Receipt[], savedAt: bigint): SavedSlot {
    const reused = this.#spent.pop();
    this.bytes -= reused?.bytes ?? 0;
    const number = reused?.number ?? this.#nextNumber;
    const keys = receipts.map((receipt) => withoutFingerprint(receipt.idempotencyKey));
    this.#enter({ number, receiptClass, savedAt, keys, bytes: slotSize(receipts) });
    return { number, receiptClass, savedAt, receipts };
  }

  /** Frees the memory of those that have expired, or of as many as one step may. Reports whether that was all. */
  expire(now: number): boolean {
    if (now < this.#born + this.#firstExpiry) return true;
    let freed = 0;
    this.#firstExpiry = Number.POSITIVE_INFINITY;
    for (const run of this.#runs) {
      for (let slot = run.first; slot && this.#born + slot.until <= now && freed < FREED_PER_STEP; slot = run.first) {
        run.shift();
        this.#spent.push({ number: slot.number, bytes: slot.bytes });
        freed += slot.keys.length;
        for (const key of slot.keys) {
          if (this.#byKey.get(key) === slot) this.#byKey.delete(key);
        }
      }
      this.#firstExpiry = Math.min(this.#firstExpiry, run.first?.until ?? Number.POSITIVE_INFINITY);
    }
    this.#runs = this.#runs.filter((run) => !run.empty);
    this.#allowance.left += freed;
    this.#taken -= freed;
    return now < this.#born + this.#firstExpiry;
  }

  /** Whether one Save can delete all the expired slots. */
  get nearlyTidy(): boolean {
    return this.#spent.length <= MAX_DELETES;
  }

  /** Returns expired slots to delete. Before sleep, none is kept spare. */
  takeSurplus(sleeping: boolean): number[] {
    const surplus = this.#spent.splice(Math.max(sleeping ? 0 : SPARE_SLOTS, this.#spent.length - MAX_DELETES));
    for (const slot of surplus) this.bytes -= slot.bytes;
    return surplus.map((slot) => slot.number);
  }

  #enter({ number, receiptClass, savedAt, keys, bytes }: SlotKeys): void {
    const until = toMilliseconds(savedAt) + LIFE[receiptClass];
    const slot = { number, savedAt, until, keys, bytes };
    let open = this.#open[receiptClass];
    if (!open || open.run.empty || open.until > until) {
      open = this.#open[receiptClass] = { run: new Queue(), until };
      this.#runs.push(open.run);
    }
    open.run.push(slot);
    open.until = until;
    this.#firstExpiry = Math.min(this.#firstExpiry, until);
    this.bytes += slot.bytes;
    this.#nextNumber = Math.max(this.#nextNumber, number + 1);
    this.#allowance.left -= keys.length;
    this.#taken += keys.length;
    for (const key of keys) {
      if (isFenceKey(key)) this.#fencedUntil = Math.max(this.#fencedUntil, until);
      // An expired receipt and a live one may share a key.
      const other = this.#byKey.get(key);
      if (!other || other.until <= until) this.#byKey.set(key, slot);
    }
  }
}
