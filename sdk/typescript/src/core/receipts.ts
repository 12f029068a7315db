// A receipt is the idempotency key and reply of a call that wrote, saved with its writes. Repeats are rare,
// so memory holds only which slot has the reply. Receipts expire by the actor's age: its time awake, on any host.

import { toMilliseconds, toNanoseconds } from "../wire/frame.js";
import type { Entry } from "../wire/messages.js";
import type { Bytes } from "./bytes.js";
import type { Call } from "./call.js";
import { Queue } from "./queue.js";
import {
  decodeAge,
  decodeSlot,
  fenceKey,
  type Receipt,
  type ReceiptClass,
  type SavedSlot,
  slotSize,
  withoutFingerprint,
} from "./slots.js";

const LIFE = [30_000, 600_000] as const;
/** Expired slots are left to be overwritten, up to this many. */
const SPARE_SLOTS = 8;
const MAX_DELETES = 4096;

export interface Slot {
  readonly number: number;
  readonly savedAt: bigint;
  /** On this host's clock. */
  readonly expires: number;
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
  readonly #byKey = new Map<Bytes, Slot>();
  /** By class, oldest first. */
  readonly #live = [new Queue<Slot>(), new Queue<Slot>()] as const;
  /** Slots that have expired, and are still on disk. */
  readonly #spent: Pick<Slot, "number" | "bytes">[] = [];
  /** When, on this host's clock, the actor's age was 0. */
  readonly #born: number;
  #nextNumber = 0;

  /** Takes the entries that earlier generations saved. */
  constructor(allowance: Allowance, now: number, entries: readonly Entry[] = []) {
    this.#allowance = allowance;
    const slots = entries.flatMap((entry) => decodeSlot(entry) ?? []).sort((a, b) => Number(a.savedAt - b.savedAt));
    const savedAge = entries.reduce((age, entry) => decodeAge(entry) ?? age, 0);
    this.#born = now - Math.max(savedAge, toMilliseconds(slots.at(-1)?.savedAt ?? 0n));
    for (const slot of slots) this.#enter(slot);
    this.expire(now);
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
    return slot && now < slot.expires ? slot : undefined;
  }

  /** Returns the number of a call's latest fence, or 0. */
  fence(idempotencyKey: Bytes, now: number): bigint {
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
    const slot = { number, receiptClass, savedAt, receipts };
    this.#enter(slot);
    return slot;
  }

  /** Frees the memory of those that expire by the given time. */
  expire(by: number): void {
    for (const live of this.#live) {
      for (let slot = live.first; slot && slot.expires <= by; slot = live.first) {
        live.shift();
        this.#spent.push({ number: slot.number, bytes: slot.bytes });
        this.#allowance.left += slot.keys.length;
        for (const key of slot.keys) {
          if (this.#byKey.get(key) === slot) this.#byKey.delete(key);
        }
      }
    }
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

  #enter({ number, receiptClass, savedAt, receipts }: SavedSlot): void {
    const expires = this.#born + toMilliseconds(savedAt) + LIFE[receiptClass];
    const keys = receipts.map((receipt) => withoutFingerprint(receipt.idempotencyKey));
    const slot = { number, savedAt, expires, keys, bytes: slotSize(receipts) };
    this.bytes += slot.bytes;
    this.#live[receiptClass].push(slot);
    this.#nextNumber = Math.max(this.#nextNumber, number + 1);
    this.#allowance.left -= slot.keys.length;
    for (const key of slot.keys) {
      // An expired receipt and a live one may share a key.
      const other = this.#byKey.get(key);
      if (!other || other.expires <= expires) this.#byKey.set(key, slot);
    }
  }
}
