import { view } from "../core/bytes.js";
import { checkStorable, parseStored, stringifyStored } from "./storable.js";

// No bytes stand for undefined. Buffer's own methods are several times cheaper than TextEncoder's for short texts.

export const encodeJson = (value: unknown): Uint8Array => Buffer.from(JSON.stringify(value) ?? "");

/** For what is saved, which must read back as it is. */
export function encodeStorable(value: unknown, name: string): Uint8Array {
  if (value !== undefined) checkStorable(value, name);
  return Buffer.from(stringifyStored(value) ?? "");
}

export const decodeJson = (bytes: Uint8Array): unknown =>
  bytes.length > 0 ? JSON.parse(view(bytes).toString()) : undefined;

export const decodeStored = (bytes: Uint8Array): unknown =>
  bytes.length > 0 ? parseStored(view(bytes).toString()) : undefined;
