// One actor may have 16,384 steps, each with a call. All sent at once, they would wait for this process for so long
// that each was repeated, and other actors' calls would wait behind them.

import type { Actor } from "./actor.js";
import { Queue } from "./queue.js";

const WINDOW = 512;
/** A call counts for no longer than this, or those to a datacenter that is cut off would stop all the others. */
const COUNTS_FOR = 1000;

/** A call's place in the window. */
export interface Place {
  readonly since: number;
}

/** Bounds the calls that a host's steps have just made. Actors take turns. */
export class StepWindow {
  readonly #now: () => number;
  /** Oldest first. */
  readonly #places = new Set<Place>();
  readonly #waiting = new Map<Actor, Queue<(place: Place) => void>>();

  constructor(now: () => number) {
    this.#now = now;
  }

  enter(actor: Actor): Promise<Place> {
    return new Promise((resolve) => {
      if (!this.#waiting.has(actor)) this.#waiting.set(actor, new Queue());
      this.#waiting.get(actor)?.push(resolve);
      this.admit();
    });
  }

  leave(place: Place): void {
    this.#places.delete(place);
    this.admit();
  }

  /** Must be called now and then while any call waits. */
  admit(): void {
    if (this.#waiting.size === 0) return;
    const now = this.#now();
    for (const place of this.#places) {
      if (now < place.since + COUNTS_FOR) break;
      this.#places.delete(place);
    }
    for (const [actor, line] of this.#waiting) {
      if (this.#places.size >= WINDOW) return;
      const place = { since: now };
      this.#places.add(place);
      line.shift()?.(place);
      this.#waiting.delete(actor);
      if (line.first) this.#waiting.set(actor, line);
    }
  }
}
