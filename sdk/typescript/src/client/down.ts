/** A node is taken to be down once so many connections in a row have failed, each within FORGET_AFTER of the last. */
const FAILURES = 5;
const FORGET_AFTER = 1000;
/** And then only for this long after the last, so that its return is soon seen. */
const DOWN_FOR = 100;

/**
 * The nodes to which no connection can be made. In an outage every waiting request would otherwise find that out for itself
 * at each retry, for far more CPU time than it takes to serve one. See journal/bugs/every-retry-dials-a-dead-node.md.
 */
export class DownNodes {
  readonly #byUrl = new Map<string, { readonly failures: number; readonly at: number; readonly error: unknown }>();

  failed(url: string, error: unknown): void {
    const at = performance.now();
    for (const [other, last] of this.#byUrl) if (at - last.at > FORGET_AFTER) this.#byUrl.delete(other);
    this.#byUrl.set(url, { failures: (this.#byUrl.get(url)?.failures ?? 0) + 1, at, error });
  }

  answered(url: string): void {
    this.#byUrl.delete(url);
  }

  /** Returns the error of the last connection, if it is too soon for another. */
  errorOf(url: string): unknown {
    const last = this.#byUrl.get(url);
    return last && last.failures >= FAILURES && performance.now() < last.at + DOWN_FOR ? last.error : undefined;
  }
}
