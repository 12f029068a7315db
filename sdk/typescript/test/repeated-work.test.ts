// Work that Berth itself repeats takes effect once.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import * as wire from "../src/wire/messages.js";
import { Story } from "./story.js";

const wallet = actor({
  name: "wallet",
  state: { total: 0 },
  sleepAfter: 1e9, // as if it were in use
  methods: { charge: (c, cents: number) => (c.state.total += cents) },
});
type Wallet = typeof wallet;

/** Tells a handler which actor its call is for, and returns the call. */
async function innerCall(story: Story): Promise<wire.Request | undefined> {
  await story.hear(create(wire.ReplySchema, { seq: story.requests.at(-1)?.seq, id: "target" }));
  return story.requests.findLast(({ op }) => op === wire.Op.CALL);
}

test("an imported alarm keeps its calls' keys to itself", async () => {
  const invoice = actor({
    name: "invoice",
    methods: { issue() {} },
    onAlarm: (c) => c.actor<Wallet>("wallet", "ann").call.charge(1),
  });
  const keys = [];
  for (const token of ["1.4", "id/1.4", "source/1.4"]) {
    const story = new Story(invoice);
    const value = toBinary(wire.AlarmSchema, create(wire.AlarmSchema, { token }));
    await story.lease();
    await story.state([create(wire.EntrySchema, { key: Buffer.from("lbill"), value })]);
    await story.ring();
    keys.push((await innerCall(story))?.idempotencyKey);
  }
  equal(keys[0]?.length, 64);
  deepEqual([keys[1] === keys[0], keys[2] === keys[0]], [true, false]);
});
