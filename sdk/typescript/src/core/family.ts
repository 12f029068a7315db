// A call's family is all the calls that differ from it only in their IDs and numbers, or in those of the calls that led to them.
// Giving a call an ID changes its idempotency key, and nothing says which of a family's numbers stands for which of its IDs.
// So all the calls of a family that write must be named alike: the first decides, and the target refuses one that differs.
// Without that, a handler that ran on both sides of the deploy that names its call would write twice.
//
// A family is known by the key of its first call with no ID. Nearly every call is that one, and sends and saves nothing more.
//
// Another body changes a call's key too. The target refuses that if the call has an ID, or comes of one that has.

import type { Request } from "../wire/messages.js";
import { type Bytes, fromText } from "./bytes.js";
import { Failure } from "./host.js";

/** The characters of one of `Family.bodies`, and those of them that stand for the call whatever its body. */
const [BODY_LENGTH, NAME_LENGTH] = [40, 24];
const EACH_BODY = new RegExp(`.{${BODY_LENGTH}}`, "g");

/** It is sent with "maybe", because the call's work may have been done. */
export class MayBeDone extends Failure {
  constructor(detail: string) {
    super("idempotency_key_reused", detail);
  }
}

const ANOTHER_BODY = new MayBeDone(
  "a call with this ID has taken effect with another body, so this one has not run: send the same body in every run, with no time or random number in it, and give other work another ID",
);
const NAMED_OTHERWISE = new MayBeDone(
  "an identical call has taken effect, and only one of the two has an ID, so Berth cannot tell whether this one repeats it and has not run it: ask the actor what it has done",
);

/** Whether an actor made the call. A node has made the keys of clients shorter. */
export const isInner = ({ idempotencyKey }: Request): boolean => idempotencyKey.length === 64;

/** A mark is a receipt with no reply. This one says that a call of a family has written, with an ID somewhere in its chain. */
const namedMark = (family: string): string => `=${family.slice(0, 24)}`;
/** Says that a call of a family has written, and exactly which calls of its chain had IDs. */
const namingMark = (family: string, named: number): string => `${namedMark(family)}/${named}`;

/** Says that a named call has written, or led to a write. Given all of one of `Family.bodies`, it says with which body. */
const bodyMark = (body: string): string => `#${body}`;

/** Makes one of `Family.bodies` of the keys that a named call has with no body, and with its own. */
export const namedBody = (anyBody: string, ownBody: string): string =>
  (anyBody.slice(0, NAME_LENGTH) + ownBody).slice(0, BODY_LENGTH);

const bodiesOf = ({ family }: Request): string[] => family?.bodies.match(EACH_BODY) ?? [];

/** The keys of the marks that a call leaves if it writes. */
export function marksOf(request: Request): string[] {
  const { family } = request;
  if (!family) return [];
  const bodies = bodiesOf(request).flatMap((body) => [bodyMark(body.slice(0, NAME_LENGTH)), bodyMark(body)]);
  return [namingMark(family.key, family.named), ...(family.named ? [namedMark(family.key)] : []), ...bodies];
}

/** Finds whether a call has written that may be the same work as this one, under another key. The mark stands for that call. */
export function clashOf(
  request: Request,
  remembers: (key: Bytes) => boolean,
): [mark: string, refusal: Failure] | undefined {
  const has = (key: string) => remembers(fromText(key));
  const { key, named } = request.family ?? { key: request.idempotencyKey, named: 0 };
  if (named !== 0 && (has(key) || has(namingMark(key, 0)))) return [namingMark(key, 0), NAMED_OTHERWISE];
  if (has(namedMark(key)) && (named === 0 || !has(namingMark(key, named)))) return [namedMark(key), NAMED_OTHERWISE];
  for (const body of bodiesOf(request)) {
    const mark = bodyMark(body.slice(0, NAME_LENGTH));
    if (has(mark) && !has(bodyMark(body))) return [mark, ANOTHER_BODY];
  }
  return undefined;
}
