import type { Bytes } from "./bytes.js";

const SPLIT_AT = 8192;
const PART_BITS = 10;

/** A map that splits into many once it is large. A `Map` grows by copying all its entries, which for millions takes a second. */
export class SplitMap<V> {
  #parts = [new Map<Bytes, V>()];
  #size = 0;

  get size(): number {
    return this.#size;
  }

  get(key: Bytes): V | undefined {
    return this.#partOf(key).get(key);
  }

  set(key: Bytes, value: V): void {
    const part = this.#partOf(key);
    const before = part.size;
    this.#size += part.set(key, value).size - before;
    if (this.#parts.length > 1 || this.#size < SPLIT_AT) return;
    this.#parts = Array.from({ length: 1 << PART_BITS }, () => new Map());
    for (const [key, value] of part) this.#partOf(key).set(key, value);
  }

  delete(key: Bytes): void {
    if (this.#partOf(key).delete(key) && --this.#size === 0 && this.#parts.length > 1) this.clear();
  }

  clear(): void {
    this.#parts = [new Map()];
    this.#size = 0;
  }

  #partOf(key: Bytes): Map<Bytes, V> {
    let hash = 0;
    if (this.#parts.length > 1) {
      for (let at = 0; at < key.length; at++) hash = Math.imul(hash ^ key.charCodeAt(at), 0x9e3779b1);
    }
    return this.#parts[hash >>> (32 - PART_BITS)] as Map<Bytes, V>;
  }
}
