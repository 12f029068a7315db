import { equal } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import * as wire from "../src/wire/messages.js";
import { Story } from "./story.js";

const PART = new Uint8Array(1 << 20);

const writer = actor({
  name: "writer",
  state: {},
  methods: {
    large(c) {
      for (const key of "xyz") c.kv.bytes.put(key, PART);
    },
    plain(c) {
      c.kv.bytes.put("x", PART);
    },
  },
});

test("journals give their turns to the oldest", async () => {
  const story = new Story(writer);
  await story.lease();
  await story.hear(create(wire.LeaseSchema, { term: 1n, session: 1n, duration: 1n, clusterVersion: 2 }));
  for (const id of "abcd-") {
    const named = { term: 1n, key: `default/writer/${id}`, id, generation: 1n };
    const call = { op: wire.Op.CALL, seq: BigInt(story.time++), method: id === "-" ? "plain" : "large" };
    await story.hear(create(wire.StateSchema, { ...named, session: 1n }));
    await story.hear(create(wire.RequestSchema, { ...named, ...call, idempotencyKey: id }));
  }
  for (const { term, id, generation, seq } of story.saves) {
    story.time++;
    await story.hear(create(wire.SavedSchema, { term, id, generation, seq }));
  }
  // Each has three parts to stage, a small commit that waits for no turn, and three parts to apply. The plain Save stays fifth.
  // A turn passes on before the actor that had it asks again, so the two oldest alternate.
  equal(story.saves.map((save) => save.id).join(""), "abab-aabbcdcdccddabababcdcdcd");
});
