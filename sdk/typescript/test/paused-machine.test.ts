// A machine that is paused with its clocks wakes with leases that still seem good.

import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { PeerClock } from "../src/host/peer-clock.js";
import { actor } from "../src/index.js";
import { toNanoseconds } from "../src/wire/frame.js";
import { Story } from "./story.js";

test("a node's clock that leaps ahead shows a pause, and a late frame does not", () => {
  const clock = new PeerClock();
  clock.observe(toNanoseconds(5000), 1000);
  clock.observe(toNanoseconds(5100), 2000);
  clock.watch(toNanoseconds(6100), 2100);
  equal(clock.inStepSince, 1000);
  clock.watch(toNanoseconds(9000), 2200);
  equal(clock.inStepSince, 2200);
});

test("after a pause, a call waits for a lease that was asked for since", async () => {
  const story = await Story.awake(actor({ name: "k", methods: { read: () => 1 } }));
  const before = story.time;
  story.time += 1;
  ok(story.shard.leaseAge.need(story.time));
  await story.call("read");
  await story.lease(before);
  deepEqual(story.replies, []);
  await story.lease();
  equal(story.replies.length, 1);
});
