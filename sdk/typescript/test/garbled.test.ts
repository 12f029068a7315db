import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { entry } from "../src/core/entry.js";
import { actor } from "../src/index.js";
import { TaskRecordSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

const [HUGE, ZERO, ID] = ["\xff".repeat(8), "\0".repeat(8), "a".repeat(20)];
const bytes = (text: string) => Buffer.from(text, "latin1");
const slot = (age: string) => bytes(`\0${age}\x01\x01x\0`);

for (const [what, key, value] of [
  ["age", "a", bytes(HUGE)],
  ["slot's age", `r${ZERO}`, slot(HUGE)],
  ["slot's number", `r${HUGE}`, slot(ZERO)],
  ["count of batches", `t${ID}`, toBinary(TaskRecordSchema, create(TaskRecordSchema, { batches: 2n ** 64n - 1n }))],
  ["event's number", `v${ID}e${HUGE}`, bytes("")],
] as const) {
  test(`the largest ${what} fails only its own actor`, async () => {
    const story = new Story(actor({ name: "counter", state: 0, methods: { add: (c) => ++c.state } }));
    await story.lease();
    await story.state([entry(bytes(key), value)]);
    deepEqual(await story.call("add"), ["reply 1: actor_error"]);
  });
}
