import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as endOfTurn } from "node:timers/promises";
import { Unsent } from "../src/host/unsent.js";

function start() {
  const clock = { now: 0 };
  const flushed: string[] = [];
  const sender = (name: string) => ({ flush: () => void flushed.push(name) });
  return { clock, flushed, unsent: new Unsent(() => clock.now), a: sender("a"), b: sender("b") };
}

test("the frames of a short turn share one write for each connection", async () => {
  const { clock, flushed, unsent, a, b } = start();
  for (const sender of [a, b, a, a]) {
    unsent.add(sender);
    clock.now += 0.2;
    unsent.check();
  }
  deepEqual(flushed, []);
  await endOfTurn();
  deepEqual(flushed, ["a", "b"]);
});

test("no frame waits for the end of a long turn", async () => {
  const { clock, flushed, unsent, a, b } = start();
  unsent.add(a);
  clock.now += 1;
  unsent.add(b);
  deepEqual(flushed.splice(0), ["a", "b"]);
  unsent.add(b);
  clock.now += 1;
  unsent.check();
  deepEqual(flushed.splice(0), ["b"]);
  unsent.add(a);
  await endOfTurn();
  deepEqual(flushed, ["a"]);
});
