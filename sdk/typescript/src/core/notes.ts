// An actor's entries under the prefix of receipts that are not slots. They have a slot's form, so that the homes of every
// release count, copy and read them as they do receipts. See sent.ts and forgotten.ts for what they say.

import type { Entry, Save } from "../wire/messages.js";
import { type Bytes, fromArray, toArray } from "./bytes.js";
import { entry } from "./entry.js";
import { garbled } from "./garbled.js";
import { NO_REPLY } from "./host.js";
import { decodeSlot, ENTRY_CHARGE, encodeSlot, slotKey } from "./slots.js";

export const NOTE = "r";

export interface Note {
  /** On a wall clock. */
  readonly at: number;
  readonly data: Bytes;
}

export class Notes {
  /** Their size as entries. */
  bytes = 0;
  readonly #all = new Map<string, Note & { readonly bytes: number }>();
  /** These wait for whichever Save comes next. */
  readonly #unsaved = new Map<string, Uint8Array | null>();

  get count(): number {
    return this.#all.size;
  }

  keys(): Iterable<string> {
    return this.#all.keys();
  }

  load({ key, value }: Entry): void {
    const asSlot = entry(slotKey(0), value);
    const slot = garbled(asSlot) ? undefined : decodeSlot(asSlot);
    this.#enter(
      fromArray(key).slice(1),
      { at: Number(slot?.savedAt), data: slot?.receipts[0]?.idempotencyKey ?? ("" as Bytes) },
      value,
    );
  }

  get(key: string): Note | undefined {
    const note = this.#all.get(key);
    return note?.data ? note : undefined;
  }

  set(key: string, note: Note): void {
    const receipts = [{ idempotencyKey: note.data, reply: NO_REPLY }];
    const value = encodeSlot({ number: 0, receiptClass: 1, savedAt: BigInt(note.at), receipts });
    this.delete(key);
    this.#enter(key, note, value);
    this.#unsaved.set(key, value);
  }

  delete(key: string): void {
    this.bytes -= this.#all.get(key)?.bytes ?? 0;
    this.#all.delete(key);
    this.#unsaved.set(key, null);
  }

  save({ entries }: Save): void {
    for (const [key, value] of this.#unsaved) entries.push(entry(toArray((NOTE + key) as Bytes), value));
    this.#unsaved.clear();
  }

  #enter(key: string, { at, data }: Note, value: Uint8Array): void {
    const bytes = key.length + value.length + ENTRY_CHARGE;
    this.#all.set(key, { at, data, bytes });
    this.bytes += bytes;
  }
}
