import { isUtf8 } from "node:buffer";
import { isWellFormed } from "../input.js";

declare const brand: unique symbol;

/**
 * Bytes, one to each character of a string. Unlike a Uint8Array they cannot change, can key a Map,
 * sort as homes sort them, cost some 16 bytes of overhead, and keep no socket's buffer alive.
 */
export type Bytes = string & { readonly [brand]: true };

export const NO_BYTES = "" as Bytes;

/** A text this short is quicker to go through in JavaScript than by a call to Node. */
const SHORT = 32;

function isAscii(text: string): boolean {
  if (text.length > SHORT) return Buffer.byteLength(text) === text.length;
  for (let i = 0; i < text.length; i++) if (text.charCodeAt(i) > 127) return false;
  return true;
}

export const fromArray = (array: Uint8Array): Bytes => view(array).toString("latin1") as Bytes;

export function toArray(bytes: Bytes): Buffer {
  if (bytes.length > SHORT) return Buffer.from(bytes, "latin1");
  const array = Buffer.allocUnsafe(bytes.length);
  for (let i = 0; i < bytes.length; i++) array[i] = bytes.charCodeAt(i);
  return array;
}

export function fromText(text: string): Bytes {
  if (typeof text !== "string") throw new TypeError("a key or name must be a string");
  if (isAscii(text)) return text as Bytes;
  if (!isWellFormed(text)) throw new RangeError("a key or name cannot hold half of a surrogate pair");
  return fromArray(Buffer.from(text));
}

export const toText = (bytes: Bytes, what: string): string =>
  isAscii(bytes) ? bytes : decodeText(toArray(bytes), what);

/** Another language may have saved any bytes. Node would turn bad ones into U+FFFD, so that two keys would read as one. */
export function decodeText(bytes: Uint8Array, what: string): string {
  if (!isUtf8(bytes)) throw new Error(`${what} is not UTF-8, so no string can stand for it`);
  return view(bytes).toString();
}

/** The first key after this one. */
export const successor = (key: Bytes): Bytes => `${key}\0` as Bytes;

/** The same memory, with Buffer's methods. */
export const view = (array: Uint8Array): Buffer =>
  Buffer.isBuffer(array) ? array : Buffer.from(array.buffer, array.byteOffset, array.length);
