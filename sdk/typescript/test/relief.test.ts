import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { entry } from "../src/core/entry.js";
import { sleepLeastRecentlyUsed } from "../src/core/relief.js";
import { actor } from "../src/index.js";
import { TaskRecordSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

test("tasks at work are stopped last, and never all", async () => {
  const record = toBinary(TaskRecordSchema, create(TaskRecordSchema, { name: "work", tries: 1 }));
  const stories = [0, 1, 2, 3].map(() => new Story(actor({ name: "worker", methods: { get: () => 0 } })));
  for (const [i, story] of stories.entries()) {
    story.time += i;
    await story.lease();
    await story.state([entry(Buffer.from(`t${"a".repeat(20)}`), record)]);
  }
  const shards = stories.map(({ shard }) => shard);
  const stopped = (overflow: number) => {
    sleepLeastRecentlyUsed(shards, 0.3, overflow);
    return shards.flatMap(({ actors }) => [...actors].map(({ leaving }) => Number(leaving)));
  };
  deepEqual(stopped(0), [0, 0, 0, 0]);
  deepEqual(stopped(0.2), [0, 0, 0, 1]);
  deepEqual(stopped(1), [0, 1, 1, 1]);
});
