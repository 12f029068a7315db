// The host's own work on a call's writes must not block the event loop for longer than its lease.

import { ok } from "node:assert/strict";
import { test } from "node:test";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

const LEASE = 1200;
const keyOf = (n: number) => `e/${String(n).padStart(9, "0")}`;

const log = actor({
  name: "log",
  state: { next: 0 },
  methods: {
    append(c, count: number) {
      for (let i = 0; i < count; i++) c.kv.put(keyOf(c.state.next++), 1);
    },
    /** Any scan, alarm or socket has the same effect: the host keeps the keys sorted from then on. */
    oldest(c) {
      for (const [key] of c.kv.scan()) return key;
      return null;
    },
    trim(c, count: number) {
      for (let i = 0; i < count; i++) c.kv.delete(keyOf(i));
    },
  },
});

/** The actor has 11 MB of state, and the call writes 1.1 MB. It counts processor time, so a busy machine adds little. */
async function timeToTrim(scanned: boolean): Promise<number> {
  const handle = new TestCluster([log]).actor(log, "k");
  for (let i = 0; i < 8; i++) await handle.call.append(50_000);
  if (scanned) await handle.call.oldest();
  const before = process.cpuUsage();
  await handle.call.trim(40_000);
  const { user, system } = process.cpuUsage(before);
  return Math.round((user + system) / 1000);
}

test("control: deleting keys is quick in an actor that has never scanned", async () => {
  const took = await timeToTrim(false);
  ok(took < LEASE, `it took ${took} ms`);
});

test("deleting keys does not freeze the host", async () => {
  const took = await timeToTrim(true);
  ok(took < LEASE, `the host's event loop was blocked for ${took} ms, and its lease is ${LEASE} ms`);
});
