import { deepEqual, equal, rejects } from "node:assert/strict";
import { test } from "node:test";
import { PeerClock } from "../src/host/peer-clock.js";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";
import { toNanoseconds } from "../src/wire/frame.js";
import { Story } from "./story.js";

const tally = actor({
  name: "tally",
  state: 0,
  methods: {
    add: (c, by: number | undefined) => (c.state += by ?? 1),
    get: (c) => c.state,
    async *speak(c) {
      yield c.state;
    },
  },
});

test("a call that waited past its deadline does not run", async () => {
  const s = await Story.awake(tally);
  deepEqual(await s.call("add", { timeoutMs: 300, timeoutFrom: toNanoseconds(s.time - 300) }), ["reply 1: timeout"]);
});

test("a stream that is answered after its deadline does not run", async () => {
  const s = await Story.awake(tally);
  deepEqual(await s.call("speak", { stream: true, timeoutMs: 300 }), ["reply 1: opened"]);
  s.time += 300;
  deepEqual(await s.flow({ seq: 1n }), ["end: stream_broken"]);
});

test("pings that waited through a freeze do not make old requests look new", () => {
  const theirs = (ours: number) => toNanoseconds(ours + 3_600_000);
  for (let frozeAt = 1000; frozeAt < 12_000; frozeAt += 200) {
    const clock = new PeerClock();
    const thawedAt = frozeAt + 3800;
    for (let sent = 200; sent < thawedAt; sent += 200) {
      clock.observe(theirs(sent), sent > frozeAt ? thawedAt : sent);
      equal(clock.translate(theirs(sent)), toNanoseconds(sent));
    }
  }
});

test("a different call under a key that is in use waits for the receipt, and is then refused", async () => {
  const s = await Story.awake(tally);
  deepEqual(await s.call("add", { idempotencyKey: "key\0first" }), ["save 1"]);
  deepEqual(await s.call("get", { idempotencyKey: "key\0different" }), ["reply 2: unavailable"]);
  await s.saved(1);
  deepEqual(await s.call("get", { idempotencyKey: "key\0different" }), ["recall"]);
  const slot = s.saves[0]?.entries.find(({ key }) => key[0] === "r".charCodeAt(0));
  deepEqual(await s.recalled(slot), ["reply 3: idempotency_key_reused"]);
});

test("a TestCluster scopes idempotency keys as a node does", async () => {
  const visits = new TestCluster([tally]).actor(tally, "visits");
  const once = { idempotencyKey: "once" };
  equal(await visits.as("ann").call.add(1, once), 1);
  equal(await visits.as("bob").call.add(1, once), 2);
  await rejects(visits.as("ann").call.add(5, once), { code: "idempotency_key_reused", retryable: false });
  equal(await visits.as("ann").call.add(1, once), 1);
});
