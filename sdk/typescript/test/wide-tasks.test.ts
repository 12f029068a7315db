import { equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Outgoing } from "../src/core/outgoing.js";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

test("an event of one step does not visit the calls of every other", async (t) => {
  const steps = 256;
  let answered = 0;
  // The calls are answered one at a time.
  let last = Promise.resolve();
  const get = () => {
    last = last.then(() => setImmediate());
    return last;
  };
  const other = actor({ name: "other", methods: { get } });
  const wide = actor({
    name: "wide",
    tasks: {
      async fan(task) {
        const calls = Array.from({ length: steps }, (_, i) =>
          task.step(`call-${i}`, (step) => step.actor<typeof other>("other", `${i}`).call.get()),
        );
        answered = (await Promise.all(calls)).length;
      },
    },
    methods: { start: (c) => c.tasks.start("fan") },
  });
  const pump = t.mock.method(Outgoing.prototype, "pump");
  const began = performance.now();
  const cluster = new TestCluster([wide, other]);
  await cluster.actor(wide, "k").call.start();
  await cluster.advance(0);
  equal(answered, steps);
  const ticks = (performance.now() - began) / 50;
  ok(pump.mock.callCount() < (10 + ticks) * steps, `${pump.mock.callCount()} visits`);
});
