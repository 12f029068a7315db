// A full disk has no room for a fence for each repeated read. So while room is short, a generation keeps its fences in
// memory, and saves only a notice that it does: the fence of the empty key, which no call has. A later generation that
// finds a notice cannot know which calls were answered, so it fences every call until the notice expires.

import type { Bytes } from "./bytes.js";

/** For how long a notice allows fences in memory. It then still outlasts every attempt at their calls. */
export const NOTICE_EVERY = 10_000;
const LIFE = 30_000;

const numberUnlikeAnAge = (hash: number): bigint => (1n << 62n) | (BigInt(hash) << 30n);

/** One generation's fences. Their numbers follow the first, which is unlike any age, and any other generation's. */
export class MemoryFences {
  /** The Save that has the latest notice. */
  noticeIn = 0;
  noticeUntil = Number.NEGATIVE_INFINITY;

  readonly #first: bigint;
  #count = 0n;
  // Until then, a call that this generation has not fenced must name this number plus that of its saved fence.
  #inherited = 0n;
  #inheritedUntil = Number.NEGATIVE_INFINITY;
  // By call. 0 says that this generation has saved the call's latest fence. The older half is dropped as a whole.
  #recent = new Map<Bytes, bigint>();
  #older = new Map<Bytes, bigint>();
  #recentSince = Number.NEGATIVE_INFINITY;
  #lastAt = Number.NEGATIVE_INFINITY;

  /** Takes 32 bits that depend on the actor's ID and generation. */
  constructor(hash: number) {
    this.#first = numberUnlikeAnAge(hash);
  }

  /**
   * Takes 32 bits that depend on the actor's ID and on the notice that it has loaded. They must not depend on the
   * generation, or an actor that is asleep again before a refused caller is back would refuse every attempt.
   */
  inherit(hash: number, until: number): void {
    this.#inherited = numberUnlikeAnAge(hash);
    this.#inheritedUntil = until;
  }

  /** Fences every call, with a number that no attempt from before this generation knows. */
  fenceEveryCall(now: number): void {
    this.#inherited = this.#first;
    this.#inheritedUntil = now + LIFE;
  }

  /** Returns the number that an attempt at a call must name, given that of its saved fence or 0. */
  fence(idempotencyKey: Bytes, saved: bigint, now: number): bigint {
    if (now - this.#lastAt >= LIFE) {
      this.#recent.clear();
      this.#older.clear();
    }
    const number = this.#recent.get(idempotencyKey) ?? this.#older.get(idempotencyKey);
    if (number !== undefined) return number || saved;
    return now < this.#inheritedUntil ? this.#inherited + saved : saved;
  }

  add(idempotencyKey: Bytes, now: number): void {
    this.#put(idempotencyKey, this.#first + ++this.#count, now);
  }

  noteSaved(idempotencyKey: Bytes, now: number): void {
    this.#put(idempotencyKey, 0n, now);
  }

  #put(idempotencyKey: Bytes, number: bigint, now: number): void {
    if (now - this.#recentSince >= LIFE)
      [this.#recent, this.#older, this.#recentSince] = [new Map(), this.#recent, now];
    this.#recent.set(idempotencyKey, number);
    this.#lastAt = now;
  }
}
