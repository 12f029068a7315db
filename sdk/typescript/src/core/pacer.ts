import { asHost } from "./origin.js";

const TURN = 10;

/**
 * Shares the event loop between handlers and the host's own work. Handlers that never wait would
 * otherwise follow one another with no timer or socket served, until the host had lost its leases.
 */
export class Pacer {
  readonly #now: () => number;
  #turnEnds: number | undefined;
  #waiting: (() => void)[] = [];

  constructor(now: () => number) {
    this.#now = now;
  }

  /** Whether handlers have had their share of this turn of the loop. */
  get spent(): boolean {
    if (this.#turnEnds !== undefined) return this.#now() >= this.#turnEnds;
    this.#turnEnds = this.#now() + TURN;
    asHost(() => setImmediate(() => this.#nextTurn()));
    return false;
  }

  /** Calls back in a later turn, in the order asked. Only for use while this one is spent. */
  later(resume: () => void): void {
    this.#waiting.push(resume);
  }

  #nextTurn(): void {
    this.#turnEnds = undefined;
    let resumed = 0;
    while (resumed < this.#waiting.length && !this.spent) this.#waiting[resumed++]?.();
    this.#waiting = this.#waiting.slice(resumed);
  }
}
