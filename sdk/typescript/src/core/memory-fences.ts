// A full disk has no room for a fence for each repeated read. So while room is short, a generation keeps its fences in
// memory, and saves only a notice that it does: the fence of the empty key, which no call has. A later generation that
// finds a notice cannot know which calls were answered, so it fences every call until the notice expires.

import type { Bytes } from "./bytes.js";

/** For how long a notice allows fences in memory. It then still outlasts every attempt at their calls. */
export const NOTICE_EVERY = 10_000;
const LIFE = 30_000;

/** One generation's fences. Their numbers follow the first, which is unlike any age, and any other generation's. */
export class MemoryFences {
  /** Until then, a call that this generation has not fenced must name the first number. */
  inheritedUntil = Number.NEGATIVE_INFINITY;
  /** The Save that has the latest notice. */
  noticeIn = 0;
  noticeUntil = Number.NEGATIVE_INFINITY;

  readonly #first: bigint;
  #count = 0n;
  // By call. 0 says that this generation has saved the call's latest fence. The older half is dropped as a whole.
  #recent = new Map<Bytes, bigint>();
  #older = new Map<Bytes, bigint>();
  #recentSince = Number.NEGATIVE_INFINITY;
  #lastAt = Number.NEGATIVE_INFINITY;

  /** Takes 32 bits that depend on the actor's ID and generation. */
  constructor(hash: number) {
    this.#first = (1n << 62n) | (BigInt(hash) << 30n);
  }

  /** Returns the number that an attempt at a call must name, or 0 if only a saved fence counts. */
  fence(idempotencyKey: Bytes, now: number): bigint {
    if (now - this.#lastAt >= LIFE) {
      this.#recent.clear();
      this.#older.clear();
    }
    const number = this.#recent.get(idempotencyKey) ?? this.#older.get(idempotencyKey);
    return number ?? (now < this.inheritedUntil ? this.#first : 0n);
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
