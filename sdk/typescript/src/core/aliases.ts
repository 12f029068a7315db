// A deploy that gives a call an ID changes the call's idempotency key, and one handler may run on both sides of that deploy.
// So a named call carries aliases: the keys that it could have had with no ID. Its target refuses it if one of those has written.
// If the named call writes first, the target saves a mark for each alias, and refuses a call that comes later under that key.
// Neither gets the other's reply, since that may belong to other work with the same body.

import { Op, type Request } from "../wire/messages.js";
import { type Bytes, fromText } from "./bytes.js";
import { Failure } from "./host.js";

/** A loop that retried a call with no ID may have written under any of its numbers, so the first few are aliases. */
const ALIASED_TRIES = 5;
/** They multiply along a chain of named calls. */
export const MAX_ALIASES = 32;

export const MADE_UNDER_ALIAS = new Failure(
  "idempotency_key_reused",
  "another run of this handler has made the same call, one with an ID and one without, and it took effect: treat it as done, or ask the actor if the handler makes several such calls",
);

/** The numbers that a named call could have had. Those below `next` are taken by this run's calls with no ID, which are other work. */
export function aliasedNumbers(next: number, position: number): string[] {
  const tries = Array.from({ length: ALIASED_TRIES }, (_, n) => n).filter((n) => n !== position);
  return [position, ...tries].map((n) => String(next + n));
}

export const isCall = ({ op }: Request): boolean => op === Op.CALL || op === Op.ALIASED_CALL;

const markKey = (idempotencyKey: string): string => `=${idempotencyKey}`;

/** The keys of the marks that a call leaves if it writes. */
export function marksOf({ aliases, idempotencyKey }: Request): string[] {
  return [...(aliases?.keys ?? []), ...(aliases?.besideNamed ? [idempotencyKey] : [])].map(markKey);
}

/** Whether a call that has no receipt of its own may have taken effect under another key. */
export function madeUnderAlias(request: Request, remembers: (key: Bytes) => boolean): boolean {
  const marked = (key: string) => remembers(fromText(markKey(key)));
  // A key with both a receipt and a mark was used beside a named call, by a program that means both.
  if (request.aliases?.keys.some((key) => remembers(fromText(key)) && !marked(key))) return true;
  return !request.aliases?.besideNamed && marked(request.idempotencyKey);
}

/** What a node or a host of release 0.1.0 says to an ALIASED_CALL. */
export const OLD_REFUSAL = /^unknown operation$|^a host takes only calls$| is not taken on this connection$/;
export const NEEDS_UPGRADE =
  "a call with an ID met a node or a host of Berth 0.1.0: upgrade all nodes, and the hosts of the actors that it reaches, before giving calls IDs";
