import { ok } from "node:assert/strict";
import { execSync } from "node:child_process";
import { test } from "node:test";
import { pausedTime } from "../src/host/paused-time.js";

function pausedDuring(command: string): number {
  const before = pausedTime();
  execSync(command);
  return pausedTime() - before;
}

test("a pause of the process is told from code that blocks it", { skip: process.platform === "win32" }, () => {
  // A busy machine does pause the thread at times, and it must first start.
  for (let tries = 1; pausedDuring("sleep 0.5") > 250; tries++) ok(tries < 100, "blocking code is taken for a pause");
  const paused = pausedDuring(`kill -STOP ${process.pid}; sleep 2; kill -CONT ${process.pid}`);
  ok(paused > 1000, `a pause of 2 s is taken for ${paused} ms`);
});

// A failed wake is run again after every pause, so its actor could never be destroyed in a container with a CPU limit.
test("the short stops of a CPU limit are not taken for a pause", { skip: process.platform === "win32" }, () => {
  const stop = `kill -STOP ${process.pid}; sleep 0.08; kill -CONT ${process.pid}; sleep 0.02;`;
  for (let tries = 1; pausedDuring(stop.repeat(8)) > 150; tries++) ok(tries < 30, "they add up to a pause");
});
