// Berth repeats some work without end, and the first repeat of a call after its receipt had expired would take effect again.

import type { Request } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import type { Bytes } from "./bytes.js";
import { isInner } from "./family.js";
import { LIFE } from "./receipts.js";

/** How much of a kept receipt's life may pass before a repeat saves it anew. */
const RENEW_AFTER = 30_000;

/** Whether an actor has made a call, and may make it again much later. */
export const mayRecur = (request: Request): boolean => request.keepReceipt && isInner(request);

/** Whether a receipt or a mark that a call has found is to be saved anew. */
export function wantsRenewal({ storage, shard, key }: Actor, request: Request, found: Bytes): boolean {
  const now = shard.host.now();
  const left = (storage.receipts?.find(found, now)?.expires ?? now) - now;
  return mayRecur(request) && left < LIFE[1] - RENEW_AFTER && !storage.clogged && !shard.quotas.shortOfRoom(key);
}
