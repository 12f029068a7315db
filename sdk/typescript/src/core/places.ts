// The twin of internal/sdkcore/host/places.go, which says why a call with no ID has a place.

import type { Request } from "../wire/messages.js";
import { type Bytes, fromText } from "./bytes.js";
import { MayBeDone } from "./family.js";

/** The characters of one of `Request.places`, and those of them that stand for the place, whichever call has it. */
export const PLACE_LENGTH = 32;
const NAME_LENGTH = 20;
const EACH_PLACE = new RegExp(`.{${PLACE_LENGTH}}`, "g");

/** Fails a call that would write though another body has taken one of its places. They count from 1. */
export class Displaced extends MayBeDone {
  constructor(readonly takenPlace: number) {
    super(
      "an earlier run of this request's handler has made a call that took effect, and this run sent another body in its place, which has not been saved: " +
        "send the same bodies in the same order in every run, with no time or random number in them, or give each call an ID",
    );
  }
}

/** Whether a handler is that of a caller, who can be told of a failure. */
export const givesPlaces = ({ idempotencyKey, method, work }: Request): boolean =>
  idempotencyKey !== "" && !method.startsWith("$") && work.length === 0;

/** Makes one of `Request.places` of the key that stands for a place, and that of the call which has it. */
export const placeOf = (name: string, idempotencyKey: string): string =>
  (name.slice(0, NAME_LENGTH) + idempotencyKey).slice(0, PLACE_LENGTH);

const placesOf = ({ places }: Request): string[] => (places ? (places.match(EACH_PLACE) ?? []) : []);

/** The keys of the marks that a call leaves if it writes. Its own receipt says which call has the last place, if that is its own. */
export const placeMarks = (request: Request): string[] =>
  placesOf(request).flatMap((place) => {
    const name = `@${place.slice(0, NAME_LENGTH)}`;
    return request.idempotencyKey.startsWith(place.slice(NAME_LENGTH)) ? [name] : [name, `@${place}`];
  });

/** Which of the places of a call with no receipt another has taken, counting from 1, or else 0. */
export function takenPlace(request: Request, remembers: (key: Bytes) => boolean): number {
  const has = (mark: string) => remembers(fromText(`@${mark}`));
  return placesOf(request).findIndex((place) => has(place.slice(0, NAME_LENGTH)) && !has(place)) + 1;
}
