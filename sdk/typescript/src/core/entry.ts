import { newEntry } from "../wire/generated/codec.js";
import type { Entry } from "../wire/messages.js";

/** Makes an entry of a Save, which deletes its key if there is no value. */
export function entry(key: Uint8Array, value: Uint8Array | null): Entry {
  const made = newEntry();
  made.key = key;
  if (value) made.value = value;
  else made.deleted = true;
  return made;
}
