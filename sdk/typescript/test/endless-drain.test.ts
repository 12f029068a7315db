// Once a call has broken a limit or its deadline, none of its writes will be saved. A loop that empties a queue must still end.

import { equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

const quiet = { info() {}, warn() {}, error() {} };
/** Only the test has this bound. Without it, the process would never run anything else. */
const ENDLESS = 1000;

async function queueOf(jobs: number, bytes: number, work?: () => Promise<void>) {
  const seen = { rounds: 0 };
  const queue = actor({
    name: "queue",
    methods: {
      add: (c, n: number) => c.kv.put(`todo/${n}`, "x".repeat(bytes)),
      async drain(c) {
        for (; seen.rounds < ENDLESS; seen.rounds++) {
          const [first] = c.kv.scan<string>({ prefix: "todo/" });
          if (!first) return;
          if (work) await work();
          c.kv.put(first[0].replace("todo", "done"), first[1]);
          c.kv.delete(first[0]);
        }
      },
    },
  });
  const cluster = new TestCluster([queue], { log: quiet });
  const handle = cluster.actor(queue, "k");
  for (let n = 0; n < jobs; n++) await handle.call.add(n);
  return { cluster, handle, seen };
}

test("control: a queue of 1 MB is emptied", async () => {
  const { handle, seen } = await queueOf(10, 100_000);
  await handle.call.drain();
  equal(seen.rounds, 10);
});

test("a call that writes too much ends", async () => {
  const { handle, seen } = await queueOf(700, 100_000);
  await rejects(handle.call.drain(), { code: "too_large" });
  ok(seen.rounds <= 700, `the handler took ${seen.rounds} jobs from a queue of 700, and would have gone on for ever`);
});

test("a handler that overruns does not take one job for ever", async () => {
  let resume = () => {};
  const slow = new Promise<void>((resolve) => (resume = resolve));
  const { cluster, handle, seen } = await queueOf(3, 1, () => slow);
  const failed = rejects(handle.call.drain(), { code: "actor_timeout" });
  await setImmediate();
  await cluster.advance(6000);
  await failed;
  resume();
  await setImmediate();
  ok(seen.rounds <= 3, `the handler took ${seen.rounds} jobs from a queue of 3, and would have gone on for ever`);
});
