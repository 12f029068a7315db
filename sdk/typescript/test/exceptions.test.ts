import { deepEqual, doesNotMatch, equal, match, strictEqual } from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { test } from "node:test";
import { actor, BadRequest, type BerthError } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

async function outcomeOf(handler: () => unknown) {
  const errors: string[] = [];
  const log = { info() {}, warn() {}, error: (text: string) => void errors.push(text) };
  const vault = actor({ name: "vault", methods: { open: () => void handler() } });
  const handle = new TestCluster([vault], { log }).actor(vault, "k");
  const { code, detail } = (await handle.call.open().catch((error: unknown) => error)) as BerthError;
  return { code, detail, logged: errors.join() };
}

const throws = (value: unknown) => () => {
  throw value;
};

test("the text of what a handler did not mean to throw goes only to the log", async () => {
  for (const handler of [
    () => JSON.parse("hunter2"),
    () => readFileSync("/no/hunter2"),
    () => strictEqual("hunter2", "guess"),
    () => execFileSync(process.execPath, ["-e", "process.exit(1)", "hunter2"]),
    () => createRequire(import.meta.url)("/no/hunter2"),
    () => structuredClone(() => "hunter2"),
    throws(new URIError("hunter2")),
    throws({ password: "hunter2" }),
  ]) {
    const { code, detail, logged } = await outcomeOf(handler);
    equal(code, "actor_panic");
    doesNotMatch(detail, /hunter2/);
    match(logged, /hunter2/);
  }
});

test("an error that a handler gives on purpose reaches its caller", async () => {
  class SoldOut extends Error {}
  for (const [thrown, code] of [
    [new Error("sold out"), "actor_error"],
    [new SoldOut("sold out"), "actor_error"],
    ["sold out", "actor_error"],
    [new BadRequest("sold out"), "bad_request"],
  ]) {
    deepEqual(await outcomeOf(throws(thrown)), { code, detail: "sold out", logged: "" });
  }
});
