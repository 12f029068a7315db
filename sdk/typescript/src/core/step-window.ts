// One actor may have 16,384 steps, each with a call. All sent at once, they would wait for this process for so long
// that each was repeated, and other actors' calls would wait behind them.

import type { Actor } from "./actor.js";
import type { TaskCalls } from "./task-calls.js";

const WINDOW = 512;
/** A call counts for no longer than this, or those to a datacenter that is cut off would stop all the others. */
const COUNTS_FOR = 1000;

/** A call's place in the window. */
export interface Place {
  readonly since: number;
}

type Waiter = (place: Place | undefined) => void;

/** Bounds the calls that a host's steps have just made. Actors take turns. */
export class StepWindow {
  readonly #now: () => number;
  /** Oldest first. */
  readonly #places = new Set<Place>();
  readonly #waiting = new Map<Actor, Set<Waiter>>();
  readonly #waitersOf = new WeakMap<TaskCalls, Set<Waiter>>();

  constructor(now: () => number) {
    this.#now = now;
  }

  /** It gives no place if the step's try ends first. */
  enter(calls: TaskCalls): Promise<Place | undefined> {
    return new Promise((resolve) => {
      if (calls.over) return resolve(undefined);
      const { actor } = calls;
      this.#waiting.set(actor, (this.#waiting.get(actor) ?? new Set<Waiter>()).add(resolve));
      this.#waitersOf.set(calls, (this.#waitersOf.get(calls) ?? new Set<Waiter>()).add(resolve));
      this.admit();
    });
  }

  /** Ends the waits of a try that is over, which would otherwise use up its actor's turns. */
  abandon(calls: TaskCalls): void {
    const line = this.#waiting.get(calls.actor);
    for (const waiter of this.#waitersOf.get(calls) ?? []) if (line?.delete(waiter)) waiter(undefined);
    if (line?.size === 0) this.#waiting.delete(calls.actor);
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
      const [first] = line;
      if (first && line.delete(first)) first(place);
      this.#waiting.delete(actor);
      if (line.size > 0) this.#waiting.set(actor, line);
    }
  }
}
