import { equal, match, ok } from "node:assert/strict";
import { test } from "node:test";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

test("neither a key nor an error's text forges a line of the log", async () => {
  const forged = "1\x1b[2K\r\nberth: forged\u2028";
  const logged: string[] = [];
  const log = { info() {}, warn() {}, error: (message: string) => logged.push(message) };
  const fail = (_: unknown, text: string) => Promise.reject(new TypeError(text));
  const buggy = actor({ name: "buggy", methods: { fail } });
  await new TestCluster([buggy], { log })
    .actor(buggy, forged)
    .call.fail(forged)
    .catch(() => {});
  equal(logged.length, 1);
  const [message = ""] = logged;
  ok(!["\x1b", "\r", "\u2028"].some((character) => message.includes(character)));
  for (const line of message.split("\n").slice(1)) match(line, /^ {2}\| /);
});
