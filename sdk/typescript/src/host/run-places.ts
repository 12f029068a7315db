// See core/places.ts.

/** The milliseconds for which a displaced call waits for its run to make another, whose place it can try. */
const PLACE_WAIT = 1000;

/** Hands out the places of one run's calls to one actor and method. */
export class Places {
  #next = 0;
  #underWay = 0;
  /** Those of the calls that have been under way together. */
  #untried: number[] = [];
  readonly #waiting = new Set<() => void>();

  /** Returns a new call's position. */
  take(): number {
    if (this.#underWay++ === 0) this.#untried = [];
    this.#untried.push(this.#next);
    for (const wake of this.#waiting) wake();
    return this.#next++;
  }

  leave(): void {
    this.#underWay--;
  }

  /** Returns a position that a displaced call may try, if there is one in time. The latest is the likeliest to be free. */
  async find(taken: number, longest: number): Promise<number | undefined> {
    let [late, wake] = [false, () => {}];
    const stir = () => wake();
    const timer = setTimeout(
      () => {
        late = true;
        wake();
      },
      Math.min(PLACE_WAIT, longest),
    );
    this.#waiting.add(stir);
    try {
      while (!late) {
        const position = this.#untried.pop();
        if (position === undefined) await new Promise<void>((resolve) => (wake = resolve));
        else if (position !== taken) return position;
      }
      return undefined;
    } finally {
      clearTimeout(timer);
      this.#waiting.delete(stir);
    }
  }
}
