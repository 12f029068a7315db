// A handler that runs again may send another body in its nth call to an actor. That call must not pass for done.

import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { type ActorDefinition, actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";
import * as wire from "../src/wire/messages.js";
import { Story } from "./story.js";

const quiet = { info() {}, warn() {}, error() {} };

/** Gathers items, and has an alarm pass them on. Its first run ends just after the inner call, as when its host dies there. */
async function itemsThatAreNowhere(pushesBetweenRuns: string[]): Promise<string[]> {
  let interrupted = false;
  const sink = actor({
    name: "sink",
    state: { items: [] as string[] },
    methods: { append: (c, items: string[]) => c.state.items.push(...items) },
  });
  const batch = actor({
    name: "batch",
    state: { pending: [] as string[] },
    methods: {
      push(c, item: string) {
        c.state.pending.push(item);
        if (!c.alarms.get("flush")) c.alarms.set("flush", c.now() + 100);
      },
    },
    async onAlarm(c) {
      await c.actor<typeof sink>("sink", c.key).call.append(c.state.pending);
      if (!interrupted) {
        interrupted = true;
        throw new Error("the run ends before its save");
      }
      c.state.pending = [];
    },
  });
  const cluster = new TestCluster([sink, batch], { log: quiet });
  const batcher = cluster.actor(batch, "k");
  await batcher.call.push("a");
  await cluster.advance(200);
  for (const item of pushesBetweenRuns) await batcher.call.push(item);
  await cluster.advance(5000);

  const kept = [...cluster.actor(sink, "k").state.items, ...batcher.state.pending];
  return ["a", ...pushesBetweenRuns].filter((item) => !kept.includes(item));
}

test("control: an inner call that is repeated with the same body loses nothing", async () => {
  deepEqual(await itemsThatAreNowhere([]), []);
});

test("an inner call that succeeds has taken effect", async () => {
  deepEqual(await itemsThatAreNowhere(["b", "c"]), []);
});

test("a destroy's hook is a new call once its actor has changed, and not before", async () => {
  const account = actor({
    name: "account",
    state: { balance: 0 },
    methods: { deposit: (c) => (c.state.balance += 10) },
    async onDestroy(c) {
      await c.actor<ActorDefinition<"ledger", object, { credit(): void }>>("ledger", "k").call.credit();
    },
  });
  const disk: wire.Entry[] = [];
  const destroy = async (generation: bigint, deposits: boolean) => {
    const story = new Story(account);
    story.generation = generation;
    await story.lease();
    await story.state(disk);
    if (deposits) {
      await story.call("deposit", { idempotencyKey: `deposit-${generation}` });
      await story.saved(1);
      disk.push(...(story.saves[0]?.entries ?? []));
    }
    const named = { term: 1n, key: "default/account/k", id: "id", generation };
    await story.hear(create(wire.OrderSchema, { ...named, kind: wire.Order_Kind.STOP, destroying: true }));
    await story.hear(create(wire.ReplySchema, { seq: story.requests[0]?.seq, id: "ledger" }));
    return story.requests[1]?.idempotencyKey;
  };
  const first = await destroy(1n, true);
  deepEqual([(await destroy(2n, false)) === first, (await destroy(3n, true)) === first], [true, false]);
});
