import { type Bytes, successor } from "./bytes.js";
import type { Range, Table } from "./table.js";

/**
 * The ranges of keys that a turn has deleted all of, as its scans have found.
 * A handler that drains a queue would otherwise step over all its earlier deletions for each key.
 */
export class Emptied {
  /** The end of each, under its start. */
  readonly #ends: Table<Bytes>;

  constructor(empty: Table<Bytes>) {
    this.#ends = empty;
  }

  /** Returns what is left of a range after any empty part at which its reading starts. */
  skip(range: Range): Range {
    const [from, to] = this.#lastBefore(range.reverse ? range.to : successor(range.from));
    if (range.reverse) return to >= range.to ? { ...range, to: from } : range;
    return to > range.from ? { ...range, from: to } : range;
  }

  /** Joins the range to those that it touches. */
  add(start: Bytes, end: Bytes): void {
    const [[earlier, earlierEnd], [, laterEnd]] = [this.#lastBefore(start), this.#lastBefore(successor(end))];
    const [from, to] = [earlierEnd >= start ? earlier : start, laterEnd > end ? laterEnd : end];
    for (let key = this.#ends.ceiling(from); key !== undefined && key < to; key = this.#ends.ceiling(from))
      this.#ends.delete(key);
    this.#ends.set(from, to);
  }

  /** Takes out a key that has been given a value. */
  fill(key: Bytes): void {
    const [from, to] = this.#lastBefore(successor(key));
    if (key >= to) return;
    this.#ends.set(from, key);
    this.#ends.set(successor(key), to);
  }

  /** Returns the last range that starts before a key, or else an empty one. */
  #lastBefore(key: Bytes): [from: Bytes, to: Bytes] {
    const from = this.#ends.before(key) ?? ("" as Bytes);
    return [from, this.#ends.get(from) ?? from];
  }
}
