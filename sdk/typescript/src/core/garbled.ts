// Entries that a host must read, and cannot. Some other program may have saved one, or a restore brought it.
// That must cost only its own actor, and not each host in turn that the actor is given to.

import { fromBinary } from "@bufbuild/protobuf";
import {
  AlarmSchema,
  ConnectionSchema,
  type Entry,
  OutboxSchema,
  StepRecordSchema,
  TaskEventSchema,
  TaskRecordSchema,
} from "../wire/messages.js";
import { view } from "./bytes.js";
import { decodeJournalEntry } from "./journal.js";
import { checkCount, decodeAge, decodeSlotKeys, type SlotKeys } from "./slots.js";

export function garbled(entry: Entry): boolean {
  try {
    read(entry);
    return false;
  } catch {
    return true;
  }
}

/** Returns an entry's slot, unless it is none or is garbled. */
export function readSlot(entry: Entry): SlotKeys | undefined {
  try {
    return decodeSlotKeys(entry);
  } catch {
    return undefined;
  }
}

/** The letters are those of docs/host-protocol.md. */
function read(entry: Entry): unknown {
  switch (String.fromCharCode(entry.key[0] ?? 0)) {
    case "a":
      return decodeAge(entry);
    case "b":
      return view(entry.value).readBigUInt64BE();
    case "c":
      return fromBinary(ConnectionSchema, entry.value);
    case "j":
      return decodeJournalEntry(entry);
    case "l":
      return fromBinary(AlarmSchema, entry.value);
    case "o":
      return fromBinary(OutboxSchema, entry.value);
    case "r":
      return decodeSlotKeys(entry);
    case "t": {
      const { batches, outputBytes } = fromBinary(TaskRecordSchema, entry.value);
      return [batches, outputBytes].map(checkCount);
    }
    case "v": {
      const sort = String.fromCharCode(entry.key[21] ?? 0); // after the task's ID
      if (sort === "s") return fromBinary(StepRecordSchema, entry.value);
      if (sort === "e" && entry.key.length === 30) checkCount(view(entry.key).readBigUInt64BE(22));
      return sort === "e" && fromBinary(TaskEventSchema, entry.value);
    }
    default:
      return undefined;
  }
}

/** For a message that another host made, which may be any program. */
export function unlessGarbled<T>(decode: () => T): T | undefined {
  try {
    return decode();
  } catch {
    return undefined;
  }
}
