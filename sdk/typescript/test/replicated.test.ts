import { deepEqual, equal, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Client } from "../src/client/index.js";
import { compile } from "../src/host/kind.js";
import { actor } from "../src/index.js";
import { CopyConfirmedSchema, SavedSchema, StateSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

const counter = actor({ name: "counter", durability: "replicated", state: 0, methods: { add: (c) => ++c.state } });
const named = { term: 1n, key: "default/counter/k", id: "id", generation: 1n };
const confirmed = (name: string) => create(CopyConfirmedSchema, { ...named, lastSave: Buffer.from(name) });

test("a replicated kind waits for a copy of what it has loaded, and of what it has saved", async () => {
  const story = new Story(counter);
  await story.lease();
  await story.hear(create(StateSchema, { ...named, session: 1n, lastSave: Buffer.from("loaded") }));
  await story.call("add");
  equal(story.saves.length, 0);

  await story.hear(confirmed("loaded"));
  await story.hear(create(SavedSchema, { ...named, seq: 1n, lastSave: Buffer.from("first") }));
  await story.hear(confirmed("loaded"));
  deepEqual([story.saves.length, story.replies.length], [1, 0]);

  await story.hear(confirmed("first"));
  deepEqual(
    story.replies.map(({ error, replicated }) => [error, replicated]),
    [[undefined, true]],
  );
});

test("many attempts that wait for a copy do not look like overload", async () => {
  const story = new Story(counter);
  await story.lease();
  await story.hear(create(StateSchema, { ...named, session: 1n, lastSave: Buffer.from("loaded") }));
  await story.hear(confirmed("loaded"));
  await story.call("add", { idempotencyKey: "one" });
  await story.hear(create(SavedSchema, { ...named, seq: 1n, lastSave: Buffer.from("first") }));
  for (let i = 0; i < 32; i++) await story.call("add", { idempotencyKey: "one" });
  deepEqual(
    story.replies.map(({ error }) => [error?.code, error?.maybe]),
    [["not_replicated", true]],
  );
});

test("a read waits for the copy of a write, but not for that of another call's fence", async () => {
  const methods = { add: (c: { state: number }) => ++c.state, get: () => 0 };
  const story = new Story(actor({ name: "counter", durability: "replicated", state: 0, methods }));
  await story.lease();
  await story.hear(create(StateSchema, { ...named, session: 1n, lastSave: Buffer.from("loaded") }));
  await story.hear(confirmed("loaded"));
  await story.call("get", { idempotencyKey: "slow", repeat: true });
  await story.hear(create(SavedSchema, { ...named, seq: 1n, lastSave: Buffer.from("fence") }));
  equal(story.replies.length, 0);
  await story.call("get");
  equal(story.replies.length, 1);

  await story.call("add");
  await story.hear(create(SavedSchema, { ...named, seq: 2n, lastSave: Buffer.from("write") }));
  await story.call("get");
  equal(story.replies.length, 1);
  await story.hear(confirmed("write"));
  equal(story.replies.length, 4);
});

test("a misspelt durability is refused", async () => {
  const durability = "replicate" as "replicated";
  throws(() => compile([actor({ name: "k", durability, methods: { get() {} } })], console), /durability/);
  const handle = new Client({ url: "http://127.0.0.1:1" }).actor<typeof counter>("counter", "k");
  await rejects(handle.call.add(undefined, { durability }), { code: "bad_request" });
});

test("an older node's answer does not pass for a replicated one", async () => {
  const id = "0".repeat(20);
  const fetch = async () => new Response("1", { headers: { "Berth-Actor-Id": id } });
  const handle = new Client({ url: "http://127.0.0.1:1", fetch }).actor<typeof counter>("counter", "k", { id });
  await rejects(handle.call.add(undefined, { durability: "replicated" }), {
    code: "not_replicated",
    executed: "maybe",
    retryable: true,
  });
});

test("a wait for callers that is out of range is refused", () => {
  for (const followCallers of [0, 20, Number.NaN, true as unknown as number]) {
    throws(() => compile([actor({ name: "k", followCallers, methods: { get() {} } })], console), /followCallers/);
  }
});
