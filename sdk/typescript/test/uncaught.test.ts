import { equal, match } from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const program = fileURLToPath(new URL("uncaught-host.js", import.meta.url));
const run = (mistake: string) => spawnSync(process.execPath, [program, mistake], { encoding: "utf8" });

for (const mistake of ["timer", "promise", "listener", "microtask"]) {
  test(`a host logs an error in a ${mistake} that a handler left behind, and serves on`, () => {
    const { status, stdout, stderr } = run(mistake);
    equal(status, 0, stderr);
    match(stdout, /default\/counter\/culprit: uncaught error 1 .*TypeError.*counted 1 1/s);
  });
}

test("a host logs a rejection that it cannot attribute, and serves on", () => {
  const { status, stdout, stderr } = run("shared");
  equal(status, 0, stderr);
  match(stdout, /the pool is closed.*counted 1 1/s);
});

test("a host serves on if a hung handler reads its freed state in a shared emitter's listener", () => {
  const hung = fileURLToPath(new URL("hung-listener-host.js", import.meta.url));
  const { status, stdout, stderr } = spawnSync(process.execPath, [hung], { encoding: "utf8" });
  equal(status, 0, stderr);
  match(stdout, /freed the state.*still serving/s);
});

test("an uncaught error that no handler caused still ends the process", () => {
  const { status, stderr } = run("nothing");
  equal(status, 1);
  match(stderr, /SyntaxError/);
});
