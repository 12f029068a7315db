import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Clog } from "../src/core/clog.js";
import { runUntilEnded } from "../src/host/ending.js";
import { actor, type Context } from "../src/index.js";
import { EntrySchema, Order_Kind } from "../src/wire/messages.js";
import { Story } from "./story.js";

async function hangingStory() {
  const hung: Context<{ n: number }>[] = [];
  const s = new Story(
    actor({
      name: "job",
      state: { n: 1 },
      sleepAfter: 86_400_000,
      methods: {
        hang(c) {
          hung.push(c);
          return new Promise<void>(() => {});
        },
        work: () => 1,
      },
    }),
  );
  await s.lease();
  await s.state(["ua", "ub"].map((key) => create(EntrySchema, { key: Buffer.from(key), value: Buffer.from("1") })));
  const pass = async (milliseconds: number) => {
    await s.wait(milliseconds);
    await s.lease();
    await s.wait(0);
  };
  await s.call("hang");
  return { s, hung, c: hung[0] as Context<{ n: number }>, pass };
}

test("a hung handler does not keep the state of an ended generation", async () => {
  const { s, c, pass } = await hangingStory();
  const scan = c.kv.scan()[Symbol.iterator]();
  deepEqual([scan.next().value, c.state.n], [["a", 1], 1]);
  s.shortOfMemory = true;
  await s.order(Order_Kind.EVICT);
  await pass(4900);
  equal(c.kv.get("b"), 1, "it may be only slow");
  await pass(100);
  c.kv.put("b", 2);
  const reads = [
    () => c.kv.get("b"),
    () => scan.next(),
    () => c.state,
    () => c.alarms.list(),
    () => [...c.connections()],
  ];
  for (const read of reads) throws(read, { name: "AbortError" });
});

test("a hung handler keeps its state while its actor is here, or memory is ample", async () => {
  const { s, c, pass } = await hangingStory();
  s.shortOfMemory = true;
  await pass(5000);
  await pass(10_000);
  s.shortOfMemory = false;
  await s.order(Order_Kind.EVICT);
  await pass(10_000);
  equal(c.kv.get("b"), 1);
});

test("an actor whose handlers go on hanging cannot fill its host", async () => {
  const { s, hung, pass } = await hangingStory();
  const work = async () => {
    await s.call("work");
    return s.replies.at(-1)?.error?.code;
  };
  s.shortOfMemory = true;
  for (const end = s.time + 3_600_000; s.time < end; ) {
    await pass(5000);
    await s.call("hang");
  }
  ok(hung.length <= 20, `${hung.length} handlers were started in an hour, and all hang`);
  equal(await work(), "overloaded");
  s.shortOfMemory = false;
  equal(await work(), undefined);
  s.shortOfMemory = true;
  for (let i = 0; i < 120; i++) {
    await pass(5000);
    await work();
  }
  equal(await work(), undefined);
});

test("a host that hung handlers have filled ends once it has served nobody for a minute", async () => {
  const { s, pass } = await hangingStory();
  const clog = new Clog();
  const endsAt = (seconds: number, full = true) => clog.check([s.shard], seconds * 1000, full);
  await pass(5000);
  await pass(10_000);
  deepEqual([endsAt(0), endsAt(100)], [false, false], "it has an actor that it can serve");
  await s.order(Order_Kind.EVICT);
  deepEqual([endsAt(100), endsAt(130, false), endsAt(140), endsAt(199)], [false, false, false, false]);
  ok(endsAt(200));

  let left = false;
  const leave = async () => {
    left = true;
  };
  await rejects(runUntilEnded(new AbortController().signal, console, { clogged: Promise.resolve(), leave }), /filled/);
  ok(left);
});
