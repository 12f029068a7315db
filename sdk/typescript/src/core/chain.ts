/** What can be in a chain, and in only one. */
export interface Linked<T> {
  earlier: T | undefined;
  later: T | undefined;
}

/**
 * A set that keeps its order, for members that come and go with every call. A `Set` would keep making new tables, and in V8 each
 * points to the next. Once one had reached the old generation, all that the later ones ever held would follow it there.
 */
export class Chain<T extends Linked<T>> {
  #first: T | undefined;
  #last: T | undefined;

  has(member: T): boolean {
    return member.earlier !== undefined || member === this.#first;
  }

  add(member: T): void {
    if (this.has(member)) return;
    member.earlier = this.#last;
    if (this.#last) this.#last.later = member;
    else this.#first = member;
    this.#last = member;
  }

  delete(member: T): void {
    if (!this.has(member)) return;
    const { earlier, later } = member;
    if (earlier) earlier.later = later;
    else this.#first = later;
    if (later) later.earlier = earlier;
    else this.#last = earlier;
    member.earlier = member.later = undefined;
  }

  /** A copy, so members may come and go while it is read. */
  list(): T[] {
    const members: T[] = [];
    for (let member = this.#first; member; member = member.later) members.push(member);
    return members;
  }
}
