// The entries in which an actor's receipts and age are saved. Every SDK must agree on these:
// see "What is saved" in docs/host-protocol.md.

import { toMilliseconds, toNanoseconds } from "../wire/frame.js";
import type { Entry } from "../wire/messages.js";
import { type Bytes, fromArray, view } from "./bytes.js";

const RECEIPT_PREFIX = "r".charCodeAt(0);
const AGE_KEY = Buffer.from("a");
const SLOT_HEADER = 9;
const PUT = 1;
/** Added to the size of each entry, so that empty ones are not free. */
export const ENTRY_CHARGE = 16;
/** What a slot counts for beside its value. */
const SLOT_CHARGE = 8 + ENTRY_CHARGE;

/** Buffer's own methods for a bigint do arithmetic on it, and each step of that allocates. */
const eightBytes = new DataView(new ArrayBuffer(8));

const atMost = (limit: bigint) => (saved: bigint) => {
  if (saved > limit) throw new RangeError("a saved number is too large to add to");
  return saved;
};

/** These throw for what no actor reaches: an age of 146 years, in nanoseconds, and as high a count of anything. */
const checkAge = atMost(1n << 62n);
export const checkCount = atMost(1n << 48n);

/** Whether a receipt lasts 30 s or, for a call with keep_receipt, 10 minutes. */
export type ReceiptClass = 0 | 1;

/** A zero byte and a fingerprint of the call may follow a key. This is the part that every call under the key shares. */
export function withoutFingerprint(idempotencyKey: Bytes): Bytes {
  const end = idempotencyKey.indexOf("\0");
  return end < 0 ? idempotencyKey : (idempotencyKey.slice(0, end) as Bytes);
}

/** A call's fence is saved as a receipt with no reply, under this key. It stops no other call under the call's key. */
export const fenceKey = (idempotencyKey: Bytes): Bytes => `!${idempotencyKey.replaceAll("\0", "!")}` as Bytes;

export const isFenceKey = (key: Bytes): boolean => key[0] === "!";

/** With a request's `work` after it, this is the first key in a slot of repeated work. No UTF-8 has it. */
export const WORK_MARK = "\xff";

export interface Receipt {
  readonly idempotencyKey: Bytes;
  readonly reply: Uint8Array;
}

/** One Save's receipts of one class. */
export interface SavedSlot {
  readonly number: number;
  readonly receiptClass: ReceiptClass;
  /** The actor's age at the time, in nanoseconds. Exact, since it tells one use of a slot from the next. */
  readonly savedAt: bigint;
  readonly receipts: readonly Receipt[];
}

export function slotKey(number: number): Buffer {
  const key = Buffer.allocUnsafe(9);
  key[0] = RECEIPT_PREFIX;
  key.writeUInt32BE(Math.floor(number / 2 ** 32), 1);
  key.writeUInt32BE(number >>> 0, 5);
  return key;
}

/** The most that a receipt adds to a slot. */
export const receiptSize = ({ idempotencyKey, reply }: Receipt): number => 6 + idempotencyKey.length + reply.length;

const fieldSize = (length: number): number => length + Math.ceil((32 - Math.clz32(length | 1)) / 7);

/** What a slot adds to its actor's size: its number, its value and the charge for an entry. */
export const slotSize = (receipts: readonly Receipt[]): number =>
  receipts.reduce(
    (size, { idempotencyKey, reply }) => size + 1 + fieldSize(idempotencyKey.length) + fieldSize(reply.length),
    SLOT_HEADER + SLOT_CHARGE,
  );

/** Returns a slot's value. */
export function encodeSlot({ receiptClass, savedAt, receipts }: SavedSlot): Buffer {
  const value = Buffer.allocUnsafe(slotSize(receipts) - SLOT_CHARGE);
  value[0] = receiptClass;
  eightBytes.setBigUint64(0, savedAt);
  for (let i = 0; i < 8; i++) value[1 + i] = eightBytes.getUint8(i);
  let at = SLOT_HEADER;
  for (const { idempotencyKey, reply } of receipts) {
    value[at++] = PUT;
    at = writeLength(value, at, idempotencyKey.length);
    for (let i = 0; i < idempotencyKey.length; i++) value[at++] = idempotencyKey.charCodeAt(i);
    at = writeLength(value, at, reply.length);
    value.set(reply, at);
    at += reply.length;
  }
  return value;
}

/** Returns where the varint ends. */
function writeLength(to: Buffer, from: number, length: number): number {
  let at = from;
  let rest = length;
  for (; rest >= 0x80; rest >>>= 7) to[at++] = (rest & 0x7f) | 0x80;
  to[at++] = rest;
  return at;
}

/** Where a receipt's key and reply are in a slot's value. */
type Visit = (value: Buffer, keyAt: number, keyEnd: number, replyAt: number, replyEnd: number) => void;

/** Visits each receipt of an entry, and returns what else it has, unless it is no slot. It throws if one is cut short. */
function parseSlot(entry: Entry, visit: Visit): Omit<SavedSlot, "receipts"> | undefined {
  const [key, value] = [view(entry.key), view(entry.value)];
  const receiptClass = value[0];
  if (key.length !== 9 || key[0] !== RECEIPT_PREFIX || value.length <= SLOT_HEADER) return undefined;
  if (receiptClass !== 0 && receiptClass !== 1) return undefined;

  let at = SLOT_HEADER;
  const skipField = () => {
    let length = 0;
    for (let shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
      byte = value.readUInt8(at++);
      length |= (byte & 0x7f) << shift;
    }
    at += length;
    if (length < 0 || at > value.length) throw new RangeError("a receipt runs past its slot");
    return at - length;
  };
  while (value[at++] === PUT) {
    const keyAt = skipField();
    const keyEnd = at;
    visit(value, keyAt, keyEnd, skipField(), at);
  }
  return {
    number: Number(checkCount(key.readBigUInt64BE(1))),
    receiptClass,
    savedAt: checkAge(value.readBigUInt64BE(1)),
  };
}

export function decodeSlot(entry: Entry): SavedSlot | undefined {
  const receipts: Receipt[] = [];
  const slot = parseSlot(entry, (value, keyAt, keyEnd, replyAt, replyEnd) => {
    receipts.push({
      idempotencyKey: fromArray(value.subarray(keyAt, keyEnd)),
      reply: value.subarray(replyAt, replyEnd),
    });
  });
  return slot && { ...slot, receipts };
}

/** As much of a slot as a host keeps in memory. */
export interface SlotKeys extends Omit<SavedSlot, "receipts"> {
  /** Without their fingerprints. */
  readonly keys: readonly Bytes[];
  /** What its mark names, if it has one. That is not among the keys. */
  readonly work?: Bytes | undefined;
  /** As slotSize has it. */
  readonly bytes: number;
}

/** Makes only one object for each receipt, since an actor that wakes may have millions. */
export function decodeSlotKeys(entry: Entry): SlotKeys | undefined {
  const keys: Bytes[] = [];
  let work: Bytes | undefined;
  const slot = parseSlot(entry, (value, keyAt, keyEnd) => {
    if (keys.length === 0 && !work && value[0] === 1 && keyEnd > keyAt && value[keyAt] === WORK_MARK.charCodeAt(0)) {
      work = value.toString("latin1", keyAt + 1, keyEnd) as Bytes;
      return;
    }
    let end = keyAt;
    while (end < keyEnd && value[end] !== 0) end++;
    keys.push(value.toString("latin1", keyAt, end) as Bytes);
  });
  return slot && { ...slot, keys, work, bytes: entry.value.length + SLOT_CHARGE };
}

export function encodeAge(age: number): Pick<Entry, "key" | "value"> {
  const value = Buffer.allocUnsafe(8);
  value.writeBigUInt64BE(toNanoseconds(age));
  return { key: AGE_KEY, value };
}

export function decodeAge({ key, value }: Entry): number | undefined {
  return AGE_KEY.equals(key) && value.length === 8
    ? toMilliseconds(checkAge(view(value).readBigUInt64BE()))
    : undefined;
}
