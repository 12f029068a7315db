// A repeat renews its receipt. That is for work that has no name (see owed.ts), such as a hook for waking that keeps failing,
// or whose name an older node has dropped.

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
