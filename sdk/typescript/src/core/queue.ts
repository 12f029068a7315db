interface Link<T> {
  readonly item: T;
  next: Link<T> | undefined;
}

/** First in, first out. An array would do, but shifting a long one copies it. */
export class Queue<T> {
  #head: Link<T> | undefined;
  #tail: Link<T> | undefined;

  get first(): T | undefined {
    return this.#head?.item;
  }

  get empty(): boolean {
    return this.#head === undefined;
  }

  push(item: T): void {
    const link = { item, next: undefined };
    if (this.#tail) this.#tail.next = link;
    else this.#head = link;
    this.#tail = link;
  }

  unshift(item: T): void {
    this.#head = { item, next: this.#head };
    this.#tail ??= this.#head;
  }

  shift(): T | undefined {
    const item = this.first;
    this.#head = this.#head?.next;
    if (!this.#head) this.#tail = undefined;
    return item;
  }

  /** Visits every item in order, and drops those that are not to be kept. */
  retain(keep: (item: T) => boolean): void {
    let link = this.#head;
    this.#head = this.#tail = undefined;
    for (; link; link = link.next) {
      if (keep(link.item)) this.push(link.item);
    }
  }

  *[Symbol.iterator](): Iterator<T> {
    for (let link = this.#head; link; link = link.next) yield link.item;
  }
}
