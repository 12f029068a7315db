interface Kept {
  readonly value: unknown;
  readonly drop: () => void;
}

/** What an actor keeps in memory. A failed call's writes are undone, and what it did to these cannot be, so they are dropped. */
export class Locals {
  readonly #kept = new Map<object, Kept>();
  /** The running handler has got one of them. */
  #used = false;
  /** It must not run the user's code. */
  onClear: (() => void) | undefined;

  /** Has them dropped if the running handler fails, or the next if none runs. */
  use(): void {
    this.#used = true;
  }

  get(key: object): { readonly value: unknown } | undefined {
    const kept = this.#kept.get(key);
    if (kept) this.#used = true;
    return kept;
  }

  keep(key: object, value: unknown, drop: () => void): void {
    this.#kept.set(key, { value, drop });
    this.#used = true;
  }

  /** Drops one whose build has failed, unless it has gone already. */
  drop(key: object, value: unknown): void {
    const kept = this.#kept.get(key);
    if (!kept || kept.value !== value) return;
    this.#kept.delete(key);
    queueMicrotask(kept.drop);
  }

  /**
   * Drops all of them or none, since one may hold another, as a view holds its document. A document that was kept
   * would have what a failed call did through the view, and a view that was kept would have the old document.
   */
  endTurn(failed: boolean): void {
    if (failed && this.#used) this.clear();
    this.#used = false;
  }

  clear(): void {
    // It is the user's code, which must not run in the middle of the host's.
    for (const { drop } of this.#kept.values()) queueMicrotask(drop);
    this.#kept.clear();
    this.onClear?.();
  }
}
