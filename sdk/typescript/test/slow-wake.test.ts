import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import { Order_Kind, OrderSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

for (const [takes, runs] of [
  [4900, 1],
  [5000, 0],
] as const) {
  test(`a destroy runs its hook ${runs} times if the hook for waking takes ${takes} ms of its 5000`, async () => {
    let wake = () => {};
    let ran = 0;
    const onWake = () => new Promise<void>((resolve) => (wake = resolve));
    const s = await Story.awake(actor({ name: "job", methods: { get: () => 0 }, onWake, onDestroy: () => void ran++ }));
    const stop = { term: 1n, key: "default/job/k", id: "id", generation: 1n, kind: Order_Kind.STOP, destroying: true };
    await s.hear(create(OrderSchema, stop));
    const said = [...(await s.wait(takes)), ...(await s.lease())];
    wake();
    deepEqual([...said, ...(await s.said())], ["stopped"]);
    equal(ran, runs);
  });
}

for (const [pause, failures, wakes, runs] of [
  [800, 1, 2, 1],
  [800, 2, 2, 0],
  [0, 1, 1, 0],
] as const) {
  test(`a destroy runs its hook ${runs} times after ${failures} failed wakes with pauses of ${pause} ms`, async () => {
    let woke = 0;
    let ran = 0;
    function onWake() {
      if (++woke > failures) return;
      s.time += pause;
      throw new Error("no answer came in time");
    }
    const s = await Story.awake(actor({ name: "job", methods: { get: () => 0 }, onWake, onDestroy: () => void ran++ }));
    const stop = { term: 1n, key: "default/job/k", id: "id", generation: 1n, kind: Order_Kind.STOP, destroying: true };
    await s.hear(create(OrderSchema, stop));
    await s.lease();
    deepEqual([woke, ran], [wakes, runs]);
  });
}

const destroy = create(OrderSchema, {
  term: 1n,
  key: "default/job/k",
  id: "id",
  generation: 1n,
  kind: Order_Kind.STOP,
  destroying: true,
});

for (const [cause, runs] of [
  ["pauses", 1],
  ["pauses of a busy host", 1],
  ["blocking code", 0],
] as const) {
  test(`a destroy runs its hook ${runs} times after 27 s of ${cause} in one wake`, async () => {
    let wake = () => {};
    let ran = 0;
    const onWake = () => new Promise<void>((resolve) => (wake = resolve));
    const s = await Story.awake(actor({ name: "job", methods: { get: () => 0 }, onWake, onDestroy: () => void ran++ }));
    await s.hear(destroy);
    const gap = cause === "pauses of a busy host" ? 180 : 900;
    for (let passed = 0; passed < 27_000; passed += gap) {
      s.time += gap;
      if (cause !== "blocking code") s.pausedTime += gap;
      if (cause === "pauses of a busy host") s.cpuTime += 100; // since the last tick
      await s.wait(0);
      await s.lease();
    }
    wake();
    await s.said();
    equal(ran, runs);
  });
}

test("a wake before a destroy is run again as often as it fails after a real pause", async () => {
  let woke = 0;
  let ran = 0;
  function onWake() {
    if (++woke > 3) return;
    s.time += 800;
    s.pausedTime += 800;
    throw new Error("no answer came in time");
  }
  const s = await Story.awake(actor({ name: "job", methods: { get: () => 0 }, onWake, onDestroy: () => void ran++ }));
  await s.hear(destroy);
  await s.lease();
  deepEqual([woke, ran], [4, 1]);
});
