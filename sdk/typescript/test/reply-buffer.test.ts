import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { actor, raw } from "../src/index.js";
import { Story } from "./story.js";

// A reply waits for earlier writes to be saved, and the next handlers run meanwhile.
test("a reply is what its handler returned, though the buffer is used again", async () => {
  const buffer = Buffer.from("0");
  const next = raw(() => buffer.fill(buffer.readUInt8() + 1));
  const s = await Story.awake(actor({ name: "tally", methods: { next, write: (c) => c.kv.put("k", 1) } }));
  for (const method of ["write", "next", "next"]) await s.call(method);
  deepEqual((await s.saved(1)).slice(1), ["reply 2: 1", "reply 3: 2"]);
});
