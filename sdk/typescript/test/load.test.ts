import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { Capacity } from "../src/core/capacity.js";
import { Load } from "../src/core/load.js";
import { actor } from "../src/index.js";
import { toNanoseconds } from "../src/wire/frame.js";
import * as wire from "../src/wire/messages.js";
import { LEASE, Story } from "./story.js";

const ROUND = 2000;

/** Its actor's calls each take a twentieth of a round. */
async function busyStory(movedHere = false): Promise<Story> {
  const story: Story = new Story(
    actor({
      name: "doc",
      sleepAfter: 3_600_000,
      methods: {
        work() {
          story.time += ROUND / 20;
          story.cpuTime += ROUND / 20;
        },
      },
    }),
  );
  Object.assign(story.shard.host, { load: new Load() });
  await story.lease();
  await story.state([], 0, { spread: movedHere });
  story.shard.host.load?.report(story.time);
  return story;
}

/** Begins a new round, answers its heartbeat, and reports whether the actor then stops after a call. */
async function moves(
  story: Story,
  change: MessageInitShape<typeof wire.SpreadSchema> = {},
  after = ROUND / 4,
): Promise<boolean> {
  await story.wait(ROUND);
  story.shard.host.load?.report(story.time);
  const { term, session } = story;
  const spread = Object.assign(create(wire.SpreadSchema, { concurrency: 1, largest: 1, actors: 1 }), change);
  const times = { askedAt: toNanoseconds(story.time), duration: toNanoseconds(LEASE) };
  await story.hear(create(wire.LeaseSchema, { term, session, spread, ...times }));
  await story.wait(after);
  await story.call("work", { idempotencyKey: "" });
  equal(story.replies.at(-1)?.error, undefined);
  return story.shard.running("id") === undefined;
}

test("only the actors that a Spread allows move", async () => {
  const changes = [{}, { kinds: ["default/doc"] }, { kinds: ["default/other"] }, { largest: 0.04 }, { actors: 0 }];
  const moved = [];
  for (const change of changes) moved.push(await moves(await busyStory(), change));
  deepEqual(moved, [true, true, false, false, false]);
});

test("an actor that has moved stays, unless it is asked again later", async () => {
  const story = await busyStory(true);
  ok(!(await moves(story, { again: true })));
  await story.wait(60_000);
  ok(!(await moves(story)));
  ok(await moves(story, { again: true }));
});

test("a host reports its handlers' time for each second", async () => {
  const story = await busyStory();
  for (let i = 0; i < 10; i++) await story.call("work", { idempotencyKey: "" });
  await story.wait(ROUND / 2);
  equal(story.shard.host.load?.report(story.time).mean.toFixed(2), "0.50");
});

test("an actor that is seldom called is the last to go", async () => {
  const story = await busyStory();
  ok(!(await moves(story, {}, 0)));
  await story.call("work", { idempotencyKey: "" });
  equal(story.shard.running("id"), undefined);
});

test("a host reports late ticks as its delay, but is unsure of one pause", () => {
  const delayOf = (late: (tick: number) => number) => {
    const load = new Load();
    let [now, last] = [0, load.report(0)];
    for (let tick = 1; tick <= 100; tick++) {
      now += 100 + late(tick);
      load.delay.tick(now);
      if (tick % 5 === 0) last = load.report(now);
    }
    return last.delay - 2 * last.delayError;
  };
  equal(delayOf(() => 20).toFixed(3), "0.020");
  ok(delayOf((tick) => (tick === 90 ? 1000 : 0)) <= 0);
  equal(
    delayOf((tick) => (tick < 50 ? 20 : 0)),
    0,
  );
});

test("a host that was slow regains its capacity over minutes", async () => {
  const story = await busyStory();
  for (let i = 0; i < 10; i++) await story.call("work", { idempotencyKey: "" });
  await moves(story, { capacity: 0.4 });
  const capacityAfter = (time: number) => story.shard.host.load?.report(story.time + time).capacity.toFixed(1);
  deepEqual([ROUND, 60_000, 300_000].map(capacityAfter), ["0.4", "0.6", "1.0"]);
});

test("a host regains nothing while it has half of what made it slow", () => {
  const afterAnHour = (mean: number) => {
    const capacity = new Capacity();
    capacity.lower(0, 0.4, 2);
    return capacity.regain(3_600_000, { mean, error: 0.1 });
  };
  deepEqual([0.7, 0.9, 2.1, 2.3].map(afterAnHour), [1, 0.4, 0.4, 1]);
});

test("a shard is idle only once it has had a lease and forgotten its actors", async () => {
  const story = new Story(actor({ name: "doc", methods: { get() {} } }));
  const idle = [story.shard.idle];
  for (const event of [
    () => story.lease(),
    () => story.state(),
    () => story.order(wire.Order_Kind.EVICT),
    async () => [await story.wait(5000), await story.lease(), await story.wait(100)],
  ]) {
    await event();
    idle.push(story.shard.idle);
  }
  deepEqual(idle, [false, true, false, false, true]);
});
