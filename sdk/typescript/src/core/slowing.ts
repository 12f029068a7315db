import type { Request } from "../wire/messages.js";

const nameOf = (key: string, method: string): string => `${key.split("/", 2)[1]}/${method}`;

/**
 * The home's word that a namespace writes faster than it is copied. A call must be refused before its handler runs,
 * when nobody knows whether it will write. So it goes by what the last call of the same method did.
 */
export class Slowing {
  until = 0;
  readonly #writers = new Set<string>();

  /** Berth's own methods, such as those of sockets and tasks, are never refused. */
  note(key: string, method: string, wrote: boolean): void {
    if (wrote && method !== "" && !method.startsWith("$")) this.#writers.add(nameOf(key, method));
    else this.#writers.delete(nameOf(key, method));
  }

  refuses(key: string, { method }: Request, now: number): boolean {
    return now < this.until && this.#writers.has(nameOf(key, method));
  }
}
