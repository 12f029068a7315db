import { equal, ok } from "node:assert/strict";
import { test } from "node:test";
import type { Bytes } from "../src/core/bytes.js";
import { Draft, type Range, Table } from "../src/core/table.js";

function draftOver(keys: Iterable<string>, base = new Table<Bytes>()): Draft {
  for (const key of keys) base.set(key as Bytes, key as Bytes);
  return new Draft(base);
}

test("scans see every write among their deletions", () => {
  const keys = ["", "a", "a\0", "a\0\0", "b", "b\0", "c", "d", "e"] as Bytes[];
  let seed = 1;
  const below = (n: number) => {
    seed = (seed * 48271) % (2 ** 31 - 1);
    return seed % n;
  };
  const pick = () => keys[below(keys.length)] as Bytes;
  for (let round = 0; round < 1000; round++) {
    const live = new Set(Array.from({ length: 8 }, pick));
    const draft = draftOver(live);
    for (const key of Array.from({ length: 40 }, pick)) {
      if (below(4) === 0) live.add(key);
      else live.delete(key);
      draft.set(key, live.has(key) ? key : null);
      const range = { from: pick(), to: pick(), reverse: below(2) === 0 };
      const within = [...live].filter((key) => range.from <= key && key < range.to).sort();
      equal(draft.first(range)?.[0], within.at(range.reverse ? -1 : 0));
    }
  }
});

class CountingTable extends Table<Bytes> {
  seeks = 0;

  override ceiling(from: Bytes) {
    this.seeks++;
    return super.ceiling(from);
  }

  override before(to: Bytes) {
    this.seeks++;
    return super.before(to);
  }
}

test("draining queues takes linear time", () => {
  const queues = ["a", "b", "c"].map((from) => ({ from, to: `${from}~`, reverse: from === "c" }) as Range);
  const turns = Array.from({ length: 20_000 }, () => queues).flat();
  const [keys, base] = [turns.map(({ from }, i) => from + i), new CountingTable()];
  const draft = draftOver(keys, base);
  for (const queue of turns) {
    base.seeks = 0;
    const first = draft.first(queue);
    ok(first && base.seeks <= 2, "a scan steps over earlier deletions");
    draft.set(first[0], null);
  }
});
