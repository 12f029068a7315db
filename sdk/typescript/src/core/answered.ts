// A call that assigns what is there already writes nothing, and so looks like a read. Repeated after another's write, it would undo that.
// So a success that wrote nothing leaves a mark with its reply, if its caller chose its key. A repeat still runs, and a read gets a
// fresh answer. But one that would write saves nothing, and gets the first reply.

import type { Actor } from "./actor.js";
import { LONGEST_KEPT_REPLY } from "./brief-reply.js";
import { type Bytes, toArray } from "./bytes.js";
import type { Call } from "./call.js";
import { Failure } from "./host.js";
import { Displaced } from "./places.js";
import { mayRecur } from "./renewal.js";

/** Bounds a reply that is saved though its own call has no receipt there. */
export const MAX_KEPT_REPLY = 1024;
/** That for a handler which has called others. If one is on an older host, even a read's repeat needs the reply. */
const MAX_CALLERS_REPLY = 16 << 10;
/** How many bytes of receipts an actor may have and still save such a reply. A wake loads them all. */
const MAX_CALLERS_REPLIES = 32 << 20;

/** Reads must not use up the room of writes. So a mark has its reply, and is left at all, only while so many percent of that are free. */
const [ROOM_FOR_REPLIES, ROOM_FOR_MARKS] = [75, 50];

export const ANSWERED = new Failure(
  "idempotency_key_reused",
  "a request with this idempotency key has succeeded without changing anything, so this repeat may change nothing either, and the first reply was too long to keep",
);

/** As a fence's key does, it has the fingerprint in the part that is looked up. The mark of a mark stands for it if the reply is too long. */
const markOf = (idempotencyKey: Bytes): Bytes => `?${idempotencyKey.replaceAll("\0", "?")}` as Bytes;

const hasCallersKey = ({ request }: Call): boolean =>
  request.keepReceipt && !request.briefReply && request.idempotencyKey !== "" && !mayRecur(request) && !request.stream;

function wasAnswered(actor: Actor, call: Call): boolean {
  const { storage, shard } = actor;
  if (!hasCallersKey(call)) return false;
  if (call.called && !shard.passesOnlyReads) return false; // an older node drops onlyReads, so its calls may write
  const mark = markOf(call.idempotencyKey);
  return storage.remembers(mark) || storage.remembers(markOf(mark)) || !!shard.host.answers.find(actor, call);
}

/** Whether a call, or one that led to it, has succeeded before without writing. */
const repeatsAnswer = (actor: Actor, call: Call): boolean => call.request.onlyReads || wasAnswered(actor, call);

/** Why a handler's writes would be refused, if they would. So must those of its calls be, or half of its work would be done. */
export const refusalOfWrites = (actor: Actor, call: Call): Failure | undefined =>
  repeatsAnswer(actor, call) ? ANSWERED : call.displaced ? new Displaced(call.displaced) : undefined;

/** Whether a call that may only read has failed for that. A host of an earlier release does not find its method. */
export const refusesWrite = (code: string): boolean => code === ANSWERED.code || code === "unknown_method";

/** Has the first reply read for a call that has failed with ANSWERED, and reports whether that was kept. */
export function recallAnswer(actor: Actor, call: Call): boolean {
  const { storage, calls, shard } = actor;
  call.receiptKey = markOf(call.idempotencyKey);
  call.receipt = storage.receipts?.find(call.receiptKey, shard.host.now());
  if (call.receipt) {
    calls.recall(call);
    return true;
  }
  const reply = shard.host.answers.find(actor, call)?.reply;
  if (reply) calls.hold(call, reply);
  return reply !== undefined;
}

/** The room for receipts, lowered on a short disk to allow only marks, or nothing once the home has no room for those. */
function roomForAnswers({ key, storage, shard: { quotas } }: Actor): number {
  const room = Math.min(storage.receiptRoom, quotas.receiptRoom(key));
  if (!quotas.shortOfRoom(key)) return room;
  return quotas.takesMarks(key) ? Math.min(room, ROOM_FOR_MARKS) : 0;
}

/**
 * Follows a success that wrote nothing. Reads must go on when there is no room, so those leave no mark.
 * What is not saved goes to RecentAnswers.
 */
export function markAnswer(actor: Actor, call: Call, reply: Uint8Array): void {
  const { storage } = actor;
  if (!hasCallersKey(call) || wasAnswered(actor, call)) return;
  const room = roomForAnswers(actor);
  call.answerUnsaved = room < ROOM_FOR_MARKS;
  if (call.answerUnsaved) return;
  const mark = markOf(call.idempotencyKey);
  const savesLong = call.called && (storage.receipts?.bytes ?? 0) < MAX_CALLERS_REPLIES;
  const longest = room < ROOM_FOR_REPLIES ? LONGEST_KEPT_REPLY : savesLong ? MAX_CALLERS_REPLY : MAX_KEPT_REPLY;
  call.answerUnsaved = reply.length > longest;
  if (call.answerUnsaved) storage.addMark(call.request, toArray(markOf(mark)).toString());
  else storage.addMark(call.request, toArray(mark).toString(), reply);
}
