// Once a call has been answered with a success, no other attempt at it may write.

import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Client } from "../src/client/index.js";
import { type ActorDefinition, actor } from "../src/index.js";
import * as wire from "../src/wire/messages.js";
import { Story } from "./story.js";

const lock = actor({
  name: "lock",
  state: {},
  methods: {
    take: () => "busy",
    ask: (c): Promise<unknown> =>
      c.actor<ActorDefinition<"lock", object, { take(): string }>>("lock", "other").call.take(),
  },
});

test("a repeat that only reads saves a fence, which outlasts its host and lets only its own number pass", async () => {
  const first = await Story.awake(lock);
  deepEqual(await first.call("take", { idempotencyKey: "a" }), ['reply 1: "busy"']);
  ok(first.replies[0]?.unsaved);
  deepEqual(await first.call("take", { idempotencyKey: "a", repeat: true }), ["save 1"]);
  deepEqual(await first.saved(1), ['reply 2: "busy"']);
  equal(first.replies[1]?.unsaved, false);

  const next = new Story(lock);
  await next.lease();
  await next.state(first.saves[0]?.entries);
  deepEqual(await next.call("take", { idempotencyKey: "a" }), ["reply 1: unavailable"]);
  const fence = next.replies[0]?.error?.fence;
  await next.wait(1);
  deepEqual(await next.call("take", { idempotencyKey: "a", repeat: true, fence }), ["save 1"]);
  deepEqual(await next.saved(1), ['reply 2: "busy"']);
  deepEqual(await next.call("take", { idempotencyKey: "a", fence }), ["reply 3: unavailable"]);
});

/** Takes a repeat that only reads all the way through, and returns the fence that the next attempt meets. */
async function fenceOff(story: Story, fence = 0n): Promise<bigint> {
  await story.call("take", { idempotencyKey: "a", repeat: true, fence });
  await story.saved(story.saves.length);
  await story.call("take", { idempotencyKey: "a" });
  const met = story.replies.at(-1)?.error?.fence;
  ok(met);
  return met;
}

test("an attempt that names an earlier fence of lost state does not pass", async () => {
  const lost = await Story.awake(lock);
  const first = await fenceOff(lost);
  await lost.wait(1);
  const second = await fenceOff(lost, first);

  const story = new Story(lock);
  story.generation = lost.generation + 1n;
  await story.lease();
  await story.state();
  await fenceOff(story, second);
  deepEqual(await story.call("take", { idempotencyKey: "a", fence: first }), ["reply 3: unavailable"]);
});

test("a fence never has a number that its call names, though the clock stands still or the call met it elsewhere", async () => {
  const story = await Story.awake(lock);
  let fence = await fenceOff(await Story.awake(lock)); // this actor draws the same number
  for (const save of [1, 2]) {
    await story.call("take", { idempotencyKey: "a", repeat: true, fence });
    await story.saved(save);
    deepEqual(await story.call("take", { idempotencyKey: "a", fence }), [`reply ${2 * save}: unavailable`]);
    fence = story.replies.at(-1)?.error?.fence ?? 0n;
  }
});

test("a host marks its repeat of an inner call, disregards the first copy's read, and passes a fence", async () => {
  const story = await Story.awake(lock);
  const last = () => story.requests.at(-1) as wire.Request;
  const answer = (reply: Partial<wire.Reply>) => story.hear({ ...create(wire.ReplySchema), seq: last().seq, ...reply });
  await story.wait(14_000);
  await story.lease();
  await story.call("ask");
  await answer({ id: "other" });
  deepEqual([last().repeat, last().failsOver], [false, true]);
  await story.wait(2000);
  await story.lease();
  deepEqual(await story.wait(1000), ["request"]);
  ok(last().repeat);
  deepEqual(await answer({ body: Buffer.from('"busy"'), unsaved: true }), []);
  await answer({ error: create(wire.ErrorSchema, { code: "unavailable", fence: 7n }) });
  while (last().fence === 0n) await story.said();
  deepEqual([last().repeat, last().fence], [true, 7n]);
  deepEqual(await answer({ body: Buffer.from('"taken"') }), ['reply 1: "taken"']);
});

test("over HTTP a client marks its repeats, disregards the first try's read, and passes a fence", async () => {
  const tries: string[] = [];
  let answerFirst = () => {};
  const fetch = async (_url: unknown, init?: RequestInit) => {
    const headers = new Headers(init?.headers);
    switch (tries.push(`${headers.get("Berth-Attempt")} ${headers.get("Berth-Fence")}`)) {
      case 1:
        await new Promise<void>((resolve) => {
          answerFirst = resolve;
        });
        return new Response('"busy"', { headers: { "Berth-Unsaved": "true" } });
      case 2:
        answerFirst();
        await new Promise((resolve) => setTimeout(resolve, 50));
        return Response.json({ code: "unavailable", retryable: true, executed: "no", fence: "7" }, { status: 503 });
      default:
        return new Response('"taken"');
    }
  };
  const client = new Client({ url: ["http://a", "http://b"], fetch });
  equal(await client.actor<typeof lock>("lock", "k", { id: "x" }).call.take(), "taken");
  deepEqual(tries, ["first null", "repeat null", "repeat 7"]);
});

test("over HTTP a read whose reply is slow to arrive is not fenced off by each of its own copies", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let time = 0;
  t.mock.method(performance, "now", () => time);
  const nodes: string[] = [];
  let fence = 0;
  const fetch = async (url: unknown, init?: RequestInit) => {
    if (init?.method !== "POST") return Response.json({});
    nodes.push(new URL(String(url)).host);
    if (Number(new Headers(init.headers).get("Berth-Fence")) !== fence)
      return Response.json(
        { code: "unavailable", retryable: true, executed: "no", fence: `${fence}` },
        { status: 503 },
      );
    fence++; // its gateway has repeated it
    await new Promise((resolve) => setTimeout(resolve, 3000));
    return new Response('"busy"');
  };
  const client = new Client({ url: ["http://a", "http://b"], fetch });
  let result: unknown;
  const settle = (outcome: unknown) => (result = outcome);
  client.actor<typeof lock>("lock", "k", { id: "x" }).call.take().then(settle, settle);
  for (; time < 9000 && !result; time += 100) {
    await new Promise(setImmediate);
    t.mock.timers.tick(100);
  }
  deepEqual([result, nodes.length], ["busy", 3]);
  equal(nodes[2], nodes[1], "it left a node that had answered");
});

/** Returns the fence that an attempt meets, which must be another than it names. */
async function refusal(story: Story, idempotencyKey: string, fence = 0n): Promise<bigint> {
  await story.call("take", { idempotencyKey, repeat: true, fence });
  const met = story.replies.at(-1)?.error?.fence;
  ok(met && met !== fence);
  return met;
}

test("on a full disk fences are kept in memory, and a later generation fences every call", async () => {
  const story = await Story.awake(lock);
  story.shard.quotas.learn(create(wire.QuotaSchema, { namespace: "default", disk: { noWrites: true } }), story.time);
  const saved = await fenceOff(story);
  deepEqual(await story.call("take", { idempotencyKey: "a", repeat: true, fence: saved }), ['reply 3: "busy"']);
  deepEqual(await story.call("take", { idempotencyKey: "b", repeat: true }), ['reply 4: "busy"']);
  equal(story.replies.at(-1)?.unsaved, false);
  await refusal(story, "b");
  const inMemory = await refusal(story, "a", saved);
  equal(story.saves.length, 1);

  const next = new Story(lock);
  next.generation = story.generation + 1n;
  await next.lease();
  await next.state(story.saves[0]?.entries);
  await refusal(next, "b");
  await refusal(next, "a", saved);
  const inherited = await refusal(next, "a", inMemory);
  await fenceOff(next, inherited);
  await refusal(next, "a", inherited);

  await next.wait(30_000);
  await next.lease();
  await next.call("take", { idempotencyKey: "b" });
  equal(next.replies.at(-1)?.error, undefined);
});

// An actor with a short idle time is asleep again before a refused caller is back, so each attempt meets a new generation.
test("an inherited fence can be passed in a later generation, until its call is fenced again", async () => {
  const entries: wire.Entry[] = [];
  const fullDisk = create(wire.QuotaSchema, { namespace: "default", disk: { noWrites: true } });
  async function successor(last: Story): Promise<Story> {
    entries.push(...last.saves.flatMap((save) => save.entries));
    const next = new Story(lock);
    next.generation = last.generation + 1n;
    await next.lease();
    await next.state(entries);
    return next;
  }
  let story = await Story.awake(lock);
  story.shard.quotas.learn(fullDisk, story.time);
  await fenceOff(story);

  story = await successor(story);
  const [a, b] = [await refusal(story, "a"), await refusal(story, "b")];
  story = await successor(story);
  deepEqual(await story.call("take", { idempotencyKey: "a", repeat: true, fence: a }), ["save 1"]);
  await story.saved(1);

  story = await successor(story);
  story.shard.quotas.learn(fullDisk, story.time);
  await fenceOff(story, await refusal(story, "a", a)); // with a new notice
  await story.call("take", { idempotencyKey: "b", repeat: true, fence: b });
  deepEqual([story.replies.at(-1)?.error, story.saves.length], [undefined, 1]);
  await refusal(await successor(story), "b", b);
});

test("no fence is kept in memory before its notice is saved, or once that is 10 s old", async () => {
  const story = await Story.awake(lock);
  story.shard.quotas.learn(create(wire.QuotaSchema, { namespace: "default", receiptsFull: true }), story.time);
  await story.call("take", { idempotencyKey: "a", repeat: true });
  await story.call("take", { idempotencyKey: "b", repeat: true });
  await story.saved(1);
  await story.wait(10_000);
  await story.lease();
  deepEqual(await story.call("take", { idempotencyKey: "c", repeat: true }), ["save 2"]);

  // Two results that wait for one Save are released together, so the second comes before the first one's notice is saved.
  const other = await Story.awake(lock);
  await other.call("take", { idempotencyKey: "a", repeat: true });
  other.shard.quotas.learn(create(wire.QuotaSchema, { namespace: "default", receiptsFull: true }), other.time);
  await other.call("take", { idempotencyKey: "b", repeat: true });
  await other.call("take", { idempotencyKey: "c", repeat: true });
  deepEqual(await other.saved(1), ['reply 1: "busy"', "save 2"]);
});

// Call "a" was answered, and its receipt was lost with its write. Another attempt at it is still about.
test("no attempt from before a loss runs", async () => {
  const older = create(wire.EntrySchema, { key: Buffer.from("b"), value: Buffer.from([0, 0, 0, 0, 0, 0, 0, 1]) });
  async function wake(generation: bigint, entries: wire.Entry[] = []): Promise<Story> {
    const story = new Story(lock);
    story.generation = generation;
    await story.lease();
    await story.state(entries, 0, { lost: true, accepted: true });
    if (story.saves.length > 0) await story.saved(1);
    return story;
  }
  const first = await wake(5n, [older]);
  const fence = await refusal(first, "a");
  deepEqual(await first.call("take", { idempotencyKey: "a", fence }), ['reply 2: "busy"']);

  const second = await wake(6n, [older]);
  await refusal(second, "a", fence);

  const third = await wake(
    7n,
    second.saves[0]?.entries.filter((entry) => !entry.deleted),
  );
  await refusal(third, "a", fence);
  await third.wait(30_000);
  await third.lease();
  await third.call("take", { idempotencyKey: "b" });
  equal(third.replies.at(-1)?.error, undefined);
});

test("no attempt from before a rejoin runs", async () => {
  const story = await Story.awake(lock);
  const { term, session } = story;
  await story.hear(create(wire.LeaseSchema, { term, session, duration: 1n, rejoinFence: 77n }));
  const fence = await refusal(story, "a");
  deepEqual(await story.call("take", { idempotencyKey: "a", fence }), ['reply 2: "busy"']);
  await story.lease();
  deepEqual(await story.call("take", { idempotencyKey: "b" }), ['reply 3: "busy"']);
});

test("no attempt writes after a repeat has failed", async () => {
  const story = await Story.awake(actor({ name: "lock", methods: { take: () => Promise.reject("declined") } }));
  deepEqual(await story.call("take", { idempotencyKey: "a" }), ["reply 1: actor_error"]);
  deepEqual(await story.call("take", { idempotencyKey: "a", repeat: true }), ["save 1"]);
  await story.saved(1);
  deepEqual(
    story.replies.map(({ unsaved, error }) => [unsaved, error?.endsDoubt]),
    [
      [true, false],
      [false, true],
    ],
  );
  deepEqual(await story.call("take", { idempotencyKey: "a" }), ["reply 3: unavailable"]);
});

test("over HTTP, the failure of a first attempt is no answer once a second has left", async () => {
  let repeated = () => {};
  const fetch = async (_: unknown, init?: RequestInit) => {
    const attempt = new Headers(init?.headers).get("Berth-Attempt");
    if (attempt === "first") {
      await new Promise<void>((resolve) => (repeated = resolve));
      const problem = { code: "actor_error", detail: "declined", retryable: false, executed: "no" };
      return Response.json(problem, { status: 422, headers: { "Berth-Unsaved": "true" } });
    }
    if (attempt === "repeat") repeated();
    await new Promise((resume) => setTimeout(resume, 100));
    return Response.json("taken");
  };
  const client = new Client({ url: ["http://a", "http://b"], fetch });
  equal(await client.actor<typeof lock>("lock", "k", { id: "x" }).call.take(), "taken");
});
