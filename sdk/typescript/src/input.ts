// Checks of what a program passes in. Its types promise nothing at run time, since a value may come from a caller's JSON.

import { BerthError } from "./errors.js";

/** Whether UTF-8 keeps a text. It turns each half of a surrogate pair into U+FFFD, so two such keys would be one. */
export const isWellFormed = (text: string): boolean => !/\p{Surrogate}/u.test(text);

/** Returns an actor's key as it is. Text made of any other value, such as a promise, would put all users on one actor. */
export function checkKey(key: unknown): string {
  if (typeof key !== "string") {
    const kind = key instanceof Promise ? "a promise: await it" : key === null ? "null" : `of the type ${typeof key}`;
    throw new BerthError("bad_request", `a key must be a string, and this one is ${kind}`);
  }
  if (key === "") throw new BerthError("bad_request", "a key cannot be empty");
  if (!isWellFormed(key)) throw new BerthError("bad_request", "a key cannot hold half of a surrogate pair");
  return key;
}

/** A program with no types may give a number, or null for none. Both transports and the test kit must take those alike. */
export function ownKeyOf({ idempotencyKey: key }: { readonly idempotencyKey?: unknown }): string | undefined {
  if (key === undefined || key === null) return undefined;
  const names = typeof key === "string" || typeof key === "bigint" || Number.isFinite(key);
  if (names && /^[!-~]{1,256}$/.test(String(key))) return String(key);
  throw new BerthError("bad_request", "an idempotency key is 1 to 256 visible ASCII characters");
}

/** Not instanceof, since some test runners put a program in another realm. */
export const isBytes = (value: unknown): value is Uint8Array =>
  ArrayBuffer.isView(value) && (value as Uint8Array)[Symbol.toStringTag] === "Uint8Array";

/** Returns a Uint8Array as it is. Buffer.from and the like take `{ length: 1e9 }` for an array, and fill a gigabyte. */
export function checkBytes(value: unknown, name: string): Uint8Array {
  if (isBytes(value)) return value;
  throw new TypeError(`${name} must be a Uint8Array`);
}

/** Returns a text message as it is, unless it would arrive as another. */
export function checkText(message: string): string {
  if (isWellFormed(message)) return message;
  throw new TypeError("a text message cannot hold half of a surrogate pair: cut it between whole characters");
}

/** Returns a message that its sender can no longer change. */
export const copyMessage = (message: unknown): string | Uint8Array =>
  typeof message === "string"
    ? checkText(message)
    : new Uint8Array(checkBytes(message, "a message that is not a string"));
