import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import { Op, RequestSchema, StateSchema, type Trial } from "../src/wire/messages.js";
import { Story } from "./story.js";

test("the trial of a suspect of many crashes is not cut short", async () => {
  const story = new Story(actor({ name: "job", methods: { work: () => new Promise(() => {}) } }));
  const other = { term: 1n, key: "default/job/other", id: "other", generation: 1n };
  await story.lease();
  await story.state([], 5);
  await story.hear(create(StateSchema, { ...other, session: 1n, crashes: 1 }));
  await story.call("work");
  await story.hear(story.trial as Trial);
  await story.hear(create(RequestSchema, { ...other, op: Op.CALL, seq: 9n, method: "work" }));
  await story.wait(2000);
  deepEqual([story.trial?.id, story.trial?.ended], ["id", false]);
});
