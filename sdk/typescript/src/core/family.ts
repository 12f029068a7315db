// A call's family is all the calls that differ from it only in their IDs and numbers, or in those of the calls that led to them.
// Giving a call an ID changes its idempotency key, and nothing says which of a family's numbers stands for which of its IDs.
// So all the calls of a family that write must be named alike: the first decides, and the target refuses one that differs.
// Without that, a handler that ran on both sides of the deploy that names its call would write twice.
//
// A family is known by the key of its first call with no ID. Nearly every call is that one, and sends and saves nothing more.

import type { Request } from "../wire/messages.js";
import { type Bytes, fromText } from "./bytes.js";
import { Failure } from "./host.js";

/** It is sent with "maybe", because the call that has written may be this one's work, or other work. */
export const NAMED_OTHERWISE = new Failure(
  "idempotency_key_reused",
  "an identical call has taken effect, and only one of the two has an ID, so Berth cannot tell whether this one repeats it and has not run it: ask the actor what it has done",
);

/** Whether an actor made the call. A node has made the keys of clients shorter. */
export const isInner = ({ idempotencyKey }: Request): boolean => idempotencyKey.length === 64;

/** A mark is a receipt with no reply. This one says that a call of a family has written, with an ID somewhere in its chain. */
const namedMark = (family: string): string => `=${family.slice(0, 24)}`;
/** Says that a call of a family has written, and exactly which calls of its chain had IDs. */
const namingMark = (family: string, named: number): string => `${namedMark(family)}/${named}`;

/** The keys of the marks that a call leaves if it writes. */
export function marksOf({ family }: Request): string[] {
  if (!family) return [];
  return [namingMark(family.key, family.named), ...(family.named ? [namedMark(family.key)] : [])];
}

/** Whether a call of this one's family has written, and was not named as this one is. */
export function namedOtherwise(request: Request, remembers: (key: Bytes) => boolean): boolean {
  const has = (key: string) => remembers(fromText(key));
  const { key, named } = request.family ?? { key: request.idempotencyKey, named: 0 };
  if (named === 0) return has(namedMark(key));
  return has(key) || has(namingMark(key, 0)) || (has(namedMark(key)) && !has(namingMark(key, named)));
}
