import { decodeText } from "../core/bytes.js";
import { checkStorable, parseStored, stringifySent, stringifyStored, Unsendable } from "../storable.js";

// No bytes stand for undefined. Buffer's own methods are several times cheaper than TextEncoder's for short texts.

/** For a result or a part. Its caller was to get the value, and so may hear what is wrong with it. */
export function encodeJson(value: unknown): Uint8Array {
  try {
    return Buffer.from(stringifySent(value, "the result"));
  } catch (error) {
    throw error instanceof Unsendable ? new Error(error.message) : error;
  }
}

/** For what is saved, which must read back as it is. */
export function encodeStorable(value: unknown, name: string): Uint8Array {
  if (value !== undefined) checkStorable(value, name);
  return Buffer.from(stringifyStored(value) ?? "");
}

export const decodeStored = (bytes: Uint8Array): unknown =>
  bytes.length > 0 ? parseStored(decodeText(bytes, "the JSON")) : undefined;
