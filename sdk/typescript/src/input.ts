// Checks of what a program passes in. Its types promise nothing at run time, since a value may come from a caller's JSON.

/** Whether UTF-8 keeps a text. It turns each half of a surrogate pair into U+FFFD, so two such keys would be one. */
export const isWellFormed = (text: string): boolean => !/\p{Surrogate}/u.test(text);

/** Not instanceof, since some test runners put a program in another realm. */
export const isBytes = (value: unknown): value is Uint8Array =>
  ArrayBuffer.isView(value) && (value as Uint8Array)[Symbol.toStringTag] === "Uint8Array";

/** Returns a Uint8Array as it is. Buffer.from and the like take `{ length: 1e9 }` for an array, and fill a gigabyte. */
export function checkBytes(value: unknown, name: string): Uint8Array {
  if (isBytes(value)) return value;
  throw new TypeError(`${name} must be a Uint8Array`);
}

/** Returns a message that its sender can no longer change. */
export const copyMessage = (message: unknown): string | Uint8Array =>
  typeof message === "string" ? message : new Uint8Array(checkBytes(message, "a message that is not a string"));
