// Receipts expire by their actor's age, and a caller knows only how long ago it sent a call. An actor that has slept since, or had
// no host, still has all its receipts of that time. So one of its notes lists the minutes of its age in which it last saved
// receipts that may be asked for again, each with the minute of the wall clock by which it had.

import type { Request } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { wasAnswered } from "./answered.js";
import { fromArray, NO_BYTES, toArray } from "./bytes.js";
import type { Call } from "./call.js";
import { MayBeDone } from "./family.js";
import type { Notes } from "./notes.js";
import { LIFE } from "./receipts.js";

export const FORGOTTEN_KEY = "";
const MINUTE = 60_000;
/** The size of two minutes, in that note. */
const PAIR = 8;

export const MAY_BE_FORGOTTEN = new MayBeDone(
  "this call was sent long ago and may have taken effect then, but its target no longer remembers, so it has not been made again: catch this error, and ask the actor what it has done",
);

/** The `unheardMs` of a call that may not write at all, and nor may those that it leads to. */
const ONLY_READS = 1n << 53n;

/** That of a handler's calls. If its own writes would be refused, so must theirs be, or half of its work would be done. */
export const unheardToPass = (actor: Actor, call: Call): bigint =>
  wasAnswered(actor, call) || mayHaveForgotten(actor, call.request) ? ONLY_READS : call.request.unheardMs;

const listOf = (notes: Notes | undefined): Buffer => toArray(notes?.get(FORGOTTEN_KEY)?.data ?? NO_BYTES);

/** Whether some receipts may have expired that the first pair of a list stands for. */
const expired = (list: Buffer, age: number): boolean =>
  list.length >= PAIR && list.readUInt32BE() * MINUTE + LIFE[1] <= age;

/** Comes with each Save of such receipts. */
export function noteKept(notes: Notes, age: number, wall: number): void {
  const pair = Buffer.allocUnsafe(PAIR);
  pair.writeUInt32BE(Math.floor(age / MINUTE) >>> 0);
  pair.writeUInt32BE((Math.floor(wall / MINUTE) + 1) >>> 0, PAIR / 2);
  let list = listOf(notes);
  if (list.length >= PAIR && list.readUInt32BE(list.length - PAIR) === pair.readUInt32BE())
    list = list.subarray(0, -PAIR);
  while (expired(list.subarray(PAIR), age)) list = list.subarray(PAIR);
  const data = fromArray(Buffer.concat([list, pair]));
  if (data !== notes.get(FORGOTTEN_KEY)?.data) notes.set(FORGOTTEN_KEY, { at: 0, data });
}

/** Whether a call may have had a receipt that has expired, or must be refused as if so. */
export function mayHaveForgotten({ storage, shard: { host } }: Actor, { unheardMs }: Request): boolean {
  if (!unheardMs) return false;
  if (unheardMs === ONLY_READS) return true;
  const sent = Math.floor((host.wall() - Number(unheardMs)) / MINUTE);
  const age = storage.receipts?.age(host.now()) ?? 0;
  for (let list = listOf(storage.notes); expired(list, age); list = list.subarray(PAIR)) {
    if (list.readUInt32BE(PAIR / 2) >= sent) return true; // a minute to spare, since a receipt is not renewed at every repeat
  }
  return false;
}
