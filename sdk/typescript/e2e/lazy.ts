// The twin of test/e2e/probe/lazy.go.

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { actor } from "@berth/sdk";

type Order = { from?: number; keys?: number; bytes?: number; mark?: number; reverse?: boolean; after?: number };

const keyOf = (i: number) => String(i).padStart(8, "0");

// The other probes need not wait for SQLite to load.
const sqlMethods = process.env.PROBE_LAZY ? (await import("./sql.js")).methods : {};

export const lazy = actor({
  name: process.argv[2] as string,
  lazy: process.env.PROBE_LAZY !== "no",
  sleepAfter: Number(process.env.PROBE_SLEEP_MS ?? 30_000),
  onStateLost() {},
  methods: {
    get() {},
    ...sqlMethods,
    fill(c, { from = 0, keys = 0, bytes = 0, mark = 0 }: Order) {
      for (let i = from; i < from + keys; i++) {
        if (bytes === 0) c.kv.delete(keyOf(i));
        else c.kv.bytes.put(keyOf(i), randomBytes(bytes).fill(mark, 0, 1));
      }
      return keys;
    },
    async mark(c, { from = 0, after }: Order) {
      if (after) await sleep(after, console.log("marking"));
      try {
        return c.kv.bytes.get(keyOf(from))?.[0] ?? -1;
      } catch {
        return -1; // as a careless handler would
      }
    },
    sum(c, { from, keys, reverse = false }: Order) {
      let [count, sum, last] = [0, 0, ""];
      const range = { from: from ? keyOf(from) : "", reverse, limit: keys ?? Number.POSITIVE_INFINITY };
      for (const [key, value] of c.kv.bytes.scan(range)) {
        [count, sum, last] = [count + 1, sum + (value[0] as number), key];
      }
      return `${count} ${sum} ${last}`;
    },
  },
});
