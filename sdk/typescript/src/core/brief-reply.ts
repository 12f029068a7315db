// Over HTTP no deadline covers an attempt's way to the node, so even a key that an SDK chose is kept long. Its reply need not be.

import type { Request } from "../wire/messages.js";
import { MayBeDone } from "./family.js";

/** A reply this short takes little more room than a mark. */
export const LONGEST_KEPT_REPLY = 64;

/** Says that a call has written, once its reply has expired. */
export const wroteMark = ({ idempotencyKey }: Request): string => `~${idempotencyKey.split("\0", 1)[0]}`;

export const OUTLIVED_REPLY = new MayBeDone(
  "an earlier attempt at this call has taken effect, and its reply is no longer kept",
);
