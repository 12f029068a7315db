// What edits.ts runs in each page of the browser.

import { rectangle, User } from "./user.js";

/** A user who remembers its own edits. */
export class Editor extends User {
  /** Each shape's last x, by its ID, or null if it was removed. */
  readonly edits = new Map<string, number | null>();
  round = 0;
  #editing: ReturnType<typeof setInterval> | undefined;

  paste(shapes: number): void {
    this.#put(Array.from({ length: shapes }, (_, i) => rectangle(`pasted-${i}`, i)));
  }

  /** Adds a shape, moves one, and at times deletes an old and a new one, whether or not it is connected. */
  keepEditing(name: string, parity: number): void {
    this.#editing = setInterval(() => {
      const round = ++this.round;
      this.#put([rectangle(`${name}-${round}`, round), rectangle(`${name}-dragged`, round)]);
      if (round % 7 > 0) return;
      // tldraw's client forgets the removal of a shape whose addition a lost socket has left unconfirmed.
      const own = Array.from({ length: round }, (_, back) => rectangle(`${name}-${round - back}`).id);
      const newestConfirmed = own.filter((id) => this.edits.get(id) && !this.isAdding(id)).slice(0, 1);
      for (const id of [rectangle(`pasted-${2 * round + parity}`).id, ...newestConfirmed]) {
        this.store.remove([id]);
        this.edits.set(id, null);
      }
    }, 50);
  }

  stopEditing(): [id: string, x: number | null][] {
    clearInterval(this.#editing);
    return [...this.edits];
  }

  /** The last of another's rounds that it has seen. */
  roundOf(other: string): number {
    return Number(this.store.get(rectangle(`${other}-dragged`).id)?.x);
  }

  #put(shapes: ReturnType<typeof rectangle>[]): void {
    this.store.put(shapes);
    for (const { id, x } of shapes) this.edits.set(id, x);
  }
}

Object.assign(globalThis, { Editor });
