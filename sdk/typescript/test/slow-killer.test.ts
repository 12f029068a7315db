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

test("slow work goes back on trial once the work beside it has finished", async () => {
  const finish: (() => void)[] = [];
  const work = () => new Promise<void>((resolve) => finish.push(resolve));
  const story = new Story(actor({ name: "job", methods: { work } }));
  const other = { term: 1n, key: "default/job/other", id: "other", generation: 1n };
  const callOther = (seq: bigint) =>
    story.hear(create(RequestSchema, { ...other, op: Op.CALL, seq, method: "work", repeat: true }));
  const echo = () => story.hear(story.trial as Trial);
  await story.lease();
  await story.state([], 1);
  await story.hear(create(StateSchema, { ...other, session: 1n, crashes: 1 }));
  await story.call("work");
  await echo();
  await callOther(9n);
  for (let i = 0; i < 2; i++) {
    await story.wait(100);
    await echo();
    await echo();
  }
  await story.wait(500);
  deepEqual([finish.length, story.trial?.ended], [2, true], "either may kill the host");
  finish[1]?.();
  await story.said();
  await story.wait(100);
  deepEqual([story.trial?.id, story.trial?.ended], ["id", false]);
  deepEqual([story.untried?.id, story.untried?.passed], ["other", true]);

  await callOther(10n);
  deepEqual([finish.length, story.trial?.ended], [2, true], "a later repeat ends that trial first");
  await echo();
  await story.wait(500);
  deepEqual([finish.length, story.trial?.ended], [3, true]);
});
