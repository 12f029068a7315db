import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Client } from "../src/client/index.js";
import { actor } from "../src/index.js";
import { type Entry, EntrySchema, Order_Kind, OrderSchema, QuotaSchema, StateSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

const named = { term: 1n, key: "default/notes/k", id: "id", generation: 1n };
const quota = { namespace: "default", actorBytes: 1n << 30n, room: 1n << 30n };

/** Starts a generation with no state, whose hook for waking writes 100 bytes. */
async function wake(limits: object, page: { entries?: Entry[]; lost?: boolean } = {}) {
  const seen: string[] = [];
  const story = new Story(
    actor({
      name: "notes",
      state: "",
      sleepAfter: 1000,
      onWake(c) {
        c.state = "x".repeat(100);
      },
      onDestroy(c) {
        seen.push(c.state);
      },
      methods: { get: (c) => c.state.length },
    }),
  );
  await story.lease();
  await story.hear(create(StateSchema, { ...named, ...page, session: 1n, quota: { ...quota, ...limits } }));
  return { story, seen };
}

const full = (hookRoom: bigint) => ({ disk: { noGrowth: true }, limitsHooks: true, hookRoom });

test("a hook for waking is refused only if it has no room", async () => {
  deepEqual(await (await wake(full(1000n))).story.call("get"), ["save 1"]);
  deepEqual(await (await wake(full(10n))).story.call("get"), ["reply 1: disk_full"]);
});

test("a destroy runs its hook on a full disk, and past a quota", async () => {
  for (const [limits, saves] of [
    [full(1000n), 1],
    [full(0n), 0],
    [{ room: 0n }, 1],
    [{ disk: { pause: 60_000_000_000n } }, 1],
    [{ disk: { pause: 60_000_000_000n }, limitsHooks: true, hookRoom: 1000n }, 0],
  ] as const) {
    const { story, seen } = await wake(limits);
    await story.hear(create(OrderSchema, { ...named, kind: Order_Kind.STOP, destroying: true }));
    deepEqual(seen, ["x".repeat(100)]);
    equal(story.saves.length, saves);
  }
});

test("a hook for waking that the home would refuse for its rate is refused by its host", async () => {
  const paused = (hookWrites: bigint) => ({ disk: { hookPause: 60_000_000_000n, hookWrites } });
  deepEqual(await (await wake(paused(1000n))).story.call("get"), ["save 1"]);
  deepEqual(await (await wake(paused(10n))).story.call("get"), ["reply 1: disk_full"]);
});

test("a hook for waking that changes nothing needs no room", async () => {
  const index = actor({
    name: "notes",
    state: {},
    onWake(c) {
      c.kv.put("index", "x".repeat(100));
    },
    methods: { get: () => 1 },
  });
  const first = await Story.awake(index);
  deepEqual(await first.call("get"), ["save 1"]);
  const story = new Story(index);
  await story.lease();
  const disk = { hookPause: 60_000_000_000n };
  const entries = first.saves[0]?.entries;
  await story.hear(create(StateSchema, { ...named, session: 1n, entries, quota: { ...quota, disk } }));
  deepEqual(await story.call("get"), ["reply 1: 1"]);
});

test("an actor that could not wake again stays awake until it could", async () => {
  const { story } = await wake(full(1000n));
  await story.call("get");
  await story.saved(1);
  story.shard.quotas.learn(create(QuotaSchema, { ...quota, ...full(10n) }), story.time);
  deepEqual(await story.wait(2000), []);
  story.shard.quotas.learn(create(QuotaSchema, quota), story.time);
  await story.lease(story.time + 6000);
  deepEqual(await story.wait(6000), ["stopped"]);
});

test("a repeat that finds the disk full is refused behind a fence, unless its actor once lost its state", async () => {
  const { story } = await wake(full(10n));
  deepEqual(await story.call("get", { idempotencyKey: "a", repeat: true }), ["save 1"]);
  deepEqual(await story.saved(1), ["reply 1: disk_full"]);
  ok(story.replies[0]?.error?.endsDoubt);
  story.shard.quotas.learn(create(QuotaSchema, quota), story.time);
  deepEqual(await story.call("get", { idempotencyKey: "a" }), ["reply 2: unavailable"]);

  const entries = [create(EntrySchema, { key: Buffer.from("uk"), value: Buffer.from("1") })];
  const lost = (await wake(full(10n), { entries, lost: true })).story;
  deepEqual(await lost.call("get", { repeat: true }), ["reply 1: disk_full"]);
  equal(lost.replies[0]?.error?.endsDoubt, false);
});

const counter = actor({ name: "counter", state: 0, methods: { add: (c) => ++c.state } });

test("over HTTP a call in doubt is said to be refused only behind a fence", async (t) => {
  let time = 0;
  t.mock.method(performance, "now", () => time);
  for (const [endsDoubt, want] of [
    [true, { code: "disk_full", executed: "no" }],
    [false, { code: "unavailable", executed: "maybe" }],
  ] as const) {
    const fetch = async (_url: unknown, init?: RequestInit) => {
      if (new Headers(init?.headers).get("Berth-Attempt") === "first")
        return Response.json({ code: "timeout", retryable: true, executed: "maybe" }, { status: 504 });
      time += 60_000;
      const refusal = { code: "disk_full", retryable: true, executed: "no", ends_doubt: endsDoubt };
      return Response.json(refusal, { status: 507 });
    };
    const client = new Client({ url: "http://a", fetch });
    await rejects(client.actor<typeof counter>("counter", "k", { id: "x" }).call.add(), want);
  }
});
