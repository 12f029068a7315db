// A deploy may change a kind's initial state. What a handler has assigned must not change with it.

import { deepEqual, equal, throws } from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { create } from "@bufbuild/protobuf";
import { actor, type Context } from "../src/index.js";
import { EntrySchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

const initial = { name: "", limit: 10, alerts: { email: true } };
type Settings = typeof initial;

/** Runs a handler on a saved state, or on none, and returns the state that it saves. */
async function savedBy(handler: (c: Context<Settings>) => unknown, saved?: string): Promise<unknown> {
  const s = new Story(actor({ name: "user", state: initial, methods: { run: (c) => void handler(c) } }));
  await s.lease();
  await s.state(saved ? [create(EntrySchema, { key: Buffer.from("u"), value: Buffer.from(saved) })] : []);
  await s.call("run");
  equal(s.replies[0]?.error, undefined);
  const entry = s.saves[0]?.entries.find(({ key }) => Buffer.from(key).toString() === "u");
  return entry && JSON.parse(Buffer.from(entry.value).toString());
}

test("an assignment of the initial value is saved", async () => {
  for (const saved of [undefined, '{"name":""}']) {
    deepEqual(await savedBy((c) => (c.state.limit = 10), saved), initial);
    deepEqual(await savedBy((c) => (c.state.alerts.email = true), saved), initial);
    deepEqual(await savedBy((c) => (c.state = structuredClone(initial)), saved), initial);
  }
});

test("a call that reads the initial state, or assigns what is saved, writes nothing", async () => {
  const read = (c: Context<Settings>) => {
    deepEqual(c.state, initial);
    deepEqual(structuredClone(c.state), initial);
    equal(inspect(c.state), inspect(initial));
  };
  equal(await savedBy(read), undefined);
  equal(await savedBy(read, '{"name":""}'), undefined);
  equal(await savedBy((c) => (c.state.name = ""), '{"name":""}'), undefined);
  equal(await savedBy((c) => (c.state = initial), JSON.stringify(initial)), undefined);
});

test("a late assignment to the initial state throws", async () => {
  let kept = initial;
  await savedBy((c) => (kept = c.state));
  throws(() => (kept.limit = 11), TypeError);
});

test("a sealed state takes an assignment until its handler returns, and a frozen one takes none", async () => {
  for (const saved of [undefined, '{"name":""}']) {
    let kept = initial;
    const assign = (c: Context<Settings>) => {
      kept = Object.seal(c.state);
      c.state.limit = 11;
      Object.seal(c.state.alerts).email = false;
    };
    deepEqual(await savedBy(assign, saved), { name: "", limit: 11, alerts: { email: false } });
    throws(() => (kept.limit = 12), TypeError);
    deepEqual(await savedBy((c) => (Object.seal(c.state).limit = 10), saved), initial);
    const freeze = (c: Context<Settings>) => {
      Object.freeze(c.state);
      throws(() => (c.state.limit = 11), TypeError);
    };
    equal(await savedBy(freeze, saved), undefined);
  }
});
