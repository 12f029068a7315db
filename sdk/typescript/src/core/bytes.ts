import { isWellFormed } from "../input.js";

declare const brand: unique symbol;

/**
 * Bytes, one to each character of a string. Unlike a Uint8Array they cannot change, can key a Map,
 * sort as homes sort them, cost some 16 bytes of overhead, and keep no socket's buffer alive.
 */
export type Bytes = string & { readonly [brand]: true };

export const NO_BYTES = "" as Bytes;

const isAscii = (text: string) => Buffer.byteLength(text) === text.length;

export const fromArray = (array: Uint8Array): Bytes => view(array).toString("latin1") as Bytes;

export const toArray = (bytes: Bytes): Buffer => Buffer.from(bytes, "latin1");

export function fromText(text: string): Bytes {
  if (typeof text !== "string") throw new TypeError("a key or name must be a string");
  if (isAscii(text)) return text as Bytes;
  if (!isWellFormed(text)) throw new RangeError("a key or name cannot hold half of a surrogate pair");
  return fromArray(Buffer.from(text));
}

export const toText = (bytes: Bytes): string => (isAscii(bytes) ? bytes : toArray(bytes).toString());

/** The first key after this one. */
export const successor = (key: Bytes): Bytes => `${key}\0` as Bytes;

/** The same memory, with Buffer's methods. */
export const view = (array: Uint8Array): Buffer =>
  Buffer.isBuffer(array) ? array : Buffer.from(array.buffer, array.byteOffset, array.length);
