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

test("steps' calls leave a window at a time, and neither slow ones nor a wide actor stop the others", async () => {
  const arrived: string[] = [];
  let open = () => {};
  const gate = new Promise<void>((resolve) => (open = resolve));
  const other = actor({
    name: "other",
    methods: {
      async get(c) {
        arrived.push(c.key);
        await gate;
      },
    },
  });
  const wide = actor({
    name: "wide",
    tasks: {
      async fan(task, name: string) {
        const call = (_: unknown, i: number) =>
          task.step(`call-${i}`, (step) => step.actor<typeof other>("other", `${name}-${i}`).call.get());
        await Promise.all(Array.from({ length: name === "narrow" ? 1 : 256 }, call));
      },
    },
    methods: { start: (c, name: string) => c.tasks.start("fan", name), hold: () => gate },
  });
  const cluster = new TestCluster([wide, other]);
  const held = cluster.actor(wide, "held").call.hold(); // so that the clock does not wait for the handlers
  for (let i = 0; i < 6; i++) await cluster.actor(wide, "k").call.start(`${i}`);
  while (arrived.length < 512) await setImmediate();
  await cluster.actor(wide, "narrow").call.start("narrow");
  await cluster.advance(1000);
  while (arrived.length < 1024) await setImmediate();
  ok(arrived.slice(0, 1024).includes("narrow-0"));
  equal(arrived.length, 1024);
  open();
  await held;
  while (arrived.length < 6 * 256 + 1) await setImmediate();
});

test("a cancelled task's calls stop waiting for the window", async () => {
  let [arrived, ended] = [0, 0];
  let open = () => {};
  const gate = new Promise<void>((resolve) => (open = resolve));
  const other = actor({
    name: "other",
    methods: {
      async get() {
        arrived++;
        await gate;
      },
    },
  });
  const wide = actor({
    name: "wide",
    tasks: {
      async fan(task, name: string) {
        const call = (_: unknown, i: number) =>
          task.step(`call-${i}`, (step) =>
            step
              .actor<typeof other>("other", `${name}-${i}`)
              .call.get()
              .finally(() => ended++),
          );
        await Promise.all(Array.from({ length: 256 }, call));
      },
    },
    methods: {
      start: (c, name: string) => c.tasks.start("fan", name).id,
      cancel: (c, id: string) => c.tasks.cancel(id),
      hold: () => gate,
    },
  });
  const cluster = new TestCluster([wide, other]);
  const held = cluster.actor(wide, "held").call.hold(); // so that the clock does not wait for the handlers
  const { call } = cluster.actor(wide, "k");
  for (const name of ["a", "b"]) await call.start(name);
  while (arrived < 512) await setImmediate();
  const id = await call.start("c");
  for (let i = 0; i < 100; i++) await setImmediate();
  await call.cancel(id);
  for (let i = 0; i < 100; i++) await setImmediate();
  const endedByCancel = ended;
  open();
  await held;
  equal(endedByCancel, 256);
});
