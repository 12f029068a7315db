// How a board's records lie among its actor's keys.

import type { Space } from "@berth/sdk";
import type { RoomSnapshot } from "@tldraw/sync-core";

export type Document = RoomSnapshot["documents"][0];
/** With no value, it deletes. */
export type Write = [key: string, value?: Uint8Array];

/** A value holds no more. The rest of a larger record, such as an image, follows under its ID, a NUL and a number. */
const PIECE = 2 << 20;

const keyOf = (id: string, piece: number) => (piece === 0 ? id : `${id}\0${String(piece).padStart(2, "0")}`);

export const fitsInKey = (id: string): boolean => /^[^\0\p{Surrogate}]{1,250}$/u.test(id);

export function apply(kv: Space<Uint8Array>, writes: Write[]): void {
  for (const [key, value] of writes) {
    if (value) kv.put(key, value);
    else kv.delete(key);
  }
}

/** Knows the size of each record that is saved, or is queued to be. */
export class Records {
  bytes = 0;
  readonly #sizes = new Map<string, number>();

  load(kv: Space<Uint8Array>): Document[] {
    const records: Uint8Array[][] = [];
    for (const [key, value] of kv.scan()) {
      if (key.includes("\0")) records.at(-1)?.push(value);
      else records.push([value]);
    }
    return records.map((pieces) => {
      const encoded = Buffer.concat(pieces);
      const document: Document = JSON.parse(encoded.toString());
      this.#resize(document.state.id, encoded.length);
      return document;
    });
  }

  /** Returns the writes that replace or delete a record. They must be saved together. */
  change(id: string, document?: Document): Write[] {
    const encoded = Buffer.from(JSON.stringify(document) ?? "");
    const pieces = Math.ceil(Math.max(encoded.length, this.#sizes.get(id) ?? 0) / PIECE);
    this.#resize(id, encoded.length);
    return Array.from({ length: pieces }, (_, i) => {
      const piece = encoded.subarray(i * PIECE, (i + 1) * PIECE);
      return [keyOf(id, i), piece.length > 0 ? piece : undefined];
    });
  }

  #resize(id: string, bytes: number): void {
    this.bytes += bytes - (this.#sizes.get(id) ?? 0);
    if (bytes > 0) this.#sizes.set(id, bytes);
    else this.#sizes.delete(id);
  }
}
