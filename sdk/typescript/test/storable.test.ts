// What is saved must read back as it is, or be refused.

import { deepEqual, equal, throws } from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { parseState } from "../src/host/context.js";
import { checkStorable } from "../src/host/storable.js";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

const quiet = { info() {}, warn() {}, error() {} };

type Settings = Record<string, Record<string, string>>;

function set(byUser: Settings, user: string, name: string, value: string): void {
  byUser[user] ??= {};
  byUser[user][name] = value;
}

const polluted = () => ({}) as Record<string, unknown>;

test("control: outside Berth, a dictionary with no prototype takes any key", () => {
  set(Object.create(null), "__proto__", "sdkAdmin", "yes");
  equal(polluted().sdkAdmin, undefined);
});

// A Map is refused, and Object.create(null) is the other usual way to take keys from strangers.
test("a dictionary with no prototype does not come back with one", async (t) => {
  t.after(() => delete (Object.prototype as Record<string, unknown>).sdkAdmin);
  const settings = actor({
    name: "settings",
    state: { byUser: Object.create(null) as Settings },
    methods: { set: (c, input: [string, string, string]) => set(c.state.byUser, ...input) },
  });
  try {
    await new TestCluster([settings], { log: quiet }).actor(settings, "k").call.set(["__proto__", "sdkAdmin", "yes"]);
  } catch {
    // Refusing the kind or the call is as good.
  }
  equal(polluted().sdkAdmin, undefined, "one call has given every object of the host a property");
});

test("an integer that another language saved is refused, and not rounded", () => {
  throws(() => parseState('{"id":1152921504606846977}', undefined), RangeError);
  const exact = { text: '"1152921504606846977', own: 2 ** 60, fraction: 0.12345678901234568, safe: -(2 ** 53) };
  deepEqual(parseState(JSON.stringify(exact), undefined), exact);
});

test("an array with named properties is refused", () => {
  throws(() => checkStorable(Object.assign([1], { total: 1 }), "state"), TypeError);
});

// Some parsers make their dictionaries so, since that is faster.
test("a dictionary whose prototype is an empty dictionary is refused too", () => {
  throws(() => checkStorable({ byUser: Object.create(Object.create(null)) }, "state"), TypeError);
  checkStorable(runInNewContext("({ list: [{}] })"), "state");
});

test("a long text with many escapes can be read beside a long number", () => {
  const state = { text: "\n".repeat(1_000_000), at: 1_700_000_000_000_000 };
  deepEqual(parseState(JSON.stringify(state), undefined), state);
});
