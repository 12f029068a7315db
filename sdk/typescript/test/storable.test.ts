// What is saved must read back as it is, or be refused.

import { deepEqual, equal, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { parseState } from "../src/host/context.js";
import { actor, raw } from "../src/index.js";
import { checkStorable } from "../src/storable.js";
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
  throws(() => parseState('{"id":1152921504606846977}', { initialState: undefined }), RangeError);
  const exact = { text: '"1152921504606846977', own: 2 ** 60, fraction: 0.12345678901234568, safe: -(2 ** 53) };
  deepEqual(parseState(JSON.stringify(exact), { initialState: undefined }), exact);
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
  deepEqual(parseState(JSON.stringify(state), { initialState: undefined }), state);
});

test("the whole state cannot be undefined if its initial value would come back", async () => {
  const methods = {
    set: (c: { state: unknown }, value?: unknown) => void Object.assign(c, { state: value }),
  };
  const voucher = actor({ name: "voucher", state: { worth: 5 } as unknown, methods });
  const bare = actor({ name: "bare", state: undefined as unknown, methods });
  const cluster = new TestCluster([voucher, bare], { log: quiet });
  const [one, other] = [cluster.actor(voucher, "k"), cluster.actor(bare, "k")];
  await rejects(one.call.set(), { code: "actor_panic" });
  await one.call.set(null);
  await rejects(one.call.set(), { code: "actor_panic" });
  equal(one.state, null);
  await other.call.set(1);
  await other.call.set();
  equal(other.state, undefined);
});

test("an attachment cannot be undefined if its initial value would come back", async () => {
  for (const initial of ["guest", undefined]) {
    const room = actor({
      name: "room",
      attachment: initial as unknown,
      onConnect(_, connection) {
        connection.attach("admin");
        connection.attach(undefined);
        connection.send(`${connection.attachment}`);
      },
    });
    const connecting = new TestCluster([room], { log: quiet }).actor(room, "k").connect();
    if (initial) await rejects(connecting, { code: "actor_panic" });
    else deepEqual((await connecting).messages, ["undefined"]);
  }
});

test("-0 reads back as -0 wherever it is saved, and 0 can replace it", async () => {
  const nest = (zero: number) => ({ 'a"': [1, "-0", null, { zero }] });
  let found: unknown[] = [];
  const keeper = actor({
    name: "keeper",
    state: nest(-0),
    attachment: nest(1),
    methods: {
      set(c, sign: number) {
        const value = { ...nest(sign * 0), omitted: undefined };
        c.state = value;
        c.kv.put("k", value);
        c.alarms.set("a", c.now() + 1e9, value);
        for (const connection of c.connections()) connection.attach(value);
      },
      read(c) {
        found = [c.state, c.kv.get("k"), c.alarms.get("a")?.payload, [...c.connections()][0]?.attachment];
      },
    },
    onConnect() {},
    onAlarm() {},
  });
  const one = new TestCluster([keeper]).actor(keeper, "k");
  await one.connect();
  await one.call.read();
  deepEqual(found[0], nest(-0));
  for (const sign of [1, -1, 1]) {
    await one.call.set(sign);
    await one.sleep();
    await one.call.read();
    deepEqual(found, Array(4).fill(nest(sign * 0)));
  }
});

test("bytes from another realm travel as bytes", async () => {
  const meter = actor({ name: "meter", methods: { echo: raw((_, body) => body) } });
  const reply = await new TestCluster([meter]).actor(meter, "k").call.echo(runInNewContext("Uint8Array.of(1, 2)"));
  deepEqual(reply, Uint8Array.of(1, 2));
});

test("an instance of a class that extends Array is refused", () => {
  class Queue extends Array<number> {}
  throws(() => checkStorable({ jobs: Queue.from([1]) }, "state"), /state.jobs is an instance of Queue/);
});

test("a property whose key is a symbol is refused", () => {
  for (const value of [{}, []]) throws(() => checkStorable(Object.assign(value, { [Symbol()]: 1 }), "state"), /symbol/);
  checkStorable(Object.defineProperty({}, Symbol(), { value: 1 }), "state"); // as libraries mark objects
});

test("an arguments object is refused", () => {
  const args = new Function("return arguments")(1, 2);
  throws(() => checkStorable({ args }, "state"), /state.args is an arguments object/);
});

test("a property that is not enumerable is refused", () => {
  for (const value of [{}, [], Array(100).fill(0)]) {
    Object.defineProperty(value, "secret", { value: 1 });
    throws(() => checkStorable({ value }, "state"), /state.value (has the property secret|is an array with named)/);
  }
});
