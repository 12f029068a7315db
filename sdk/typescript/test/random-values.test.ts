// Any value at all either comes back as it was, or is refused.

import { deepStrictEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { type ActorDefinition, actor, type Context } from "@berth/sdk";
import { Client } from "@berth/sdk/client";
import { TestCluster } from "@berth/sdk/testing";
import type { Bytes } from "../src/core/bytes.js";
import { decodeStored, encodeJson, encodeStorable } from "../src/host/codecs.js";
import { ActorContext } from "../src/host/context.js";

const log = { info() {}, warn() {}, error() {} };

const NAMES = ["a", "b", "", "0", "7", "-1", "length", "toJSON", "__proto__", "constructor", "\ud83d", "\ufeff"];
const PLAIN = [null, true, 0, -0, 0.1, 2 ** 53, 2 ** 60, 1e21, 5e-324, "", "\ufeffx", "\ud83d", '"\\', "é\0"];
const ODD = [undefined, Number.NaN, -1 / 0, 1n, Symbol(), () => 1, new Date(0), new Map(), /x/, Object(1), Math];

/** Draws a value, and says whether it is plain JSON for certain. */
function draw(seed: number): { value: unknown; plain: boolean } {
  let [state, plain] = [seed, true];
  const below = (n: number) => {
    state = (Math.imul(state ^ (state >>> 15), 0x2c1b3c6d) + 0x9e3779b9) | 0;
    return (state >>> 8) % n;
  };
  const pick = <T>(from: readonly T[]) => from[below(from.length)] as T;
  const define = (on: object, key: PropertyKey, value: unknown, enumerable = true) => {
    if (!Object.hasOwn(on, key)) Object.defineProperty(on, key, { value, enumerable, writable: true });
    return on;
  };
  const spoilers: ((value: object) => unknown)[] = [
    () => pick(ODD),
    (value) => define(value, pick(NAMES), pick([1, () => 2]), false),
    (value) => define(value, pick(NAMES), pick([1, () => 2])),
    (value) => define(value, Symbol(), 1),
    (value) => Object.create(value),
    (value) => Reflect.deleteProperty(value, 0) && define(value, "a", 1),
    (value) => new Proxy(new Function("return arguments")(value), {}),
    () => "abc".match(/b/),
  ];
  const make = (depth: number): unknown => {
    if (depth === 0 || below(4) === 0) return pick(PLAIN);
    const parts = Array.from({ length: pick([0, 1, 2, 9]) }, () => make(depth - 1));
    const value = below(2) ? parts : parts.reduce<object>((on, part) => define(on, pick(NAMES), part), {});
    if (below(8) > 0) return value;
    plain = false;
    return pick(spoilers)(value);
  };
  return { value: make(3), plain };
}

/** All that a program can find in a value. A property that is undefined reads as an absent one does. */
function contents(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  const keys = Reflect.ownKeys(value).filter((key) => Reflect.get(value, key) !== undefined);
  return [Object.getPrototypeOf(value), keys.map((key) => [key, contents(Reflect.get(value, key))])];
}

for (const [how, encode] of Object.entries({ saved: (v: unknown) => encodeStorable(v, "value"), sent: encodeJson })) {
  test(`a random value that is ${how} comes back as it was, or is refused`, () => {
    for (let seed = 1; seed <= 10_000; seed++) {
      const { value, plain } = draw(seed);
      let encoded: Uint8Array;
      try {
        encoded = encode(value);
      } catch (error) {
        ok(!plain, `seed ${seed}: ${error}`);
        continue;
      }
      deepStrictEqual(contents(decodeStored(encoded)), contents(value), `seed ${seed}: ${inspect(value, true)}`);
    }
  });
}

const wallet = actor({
  name: "wallet",
  methods: {
    charge: (_, _body?: string) => 1,
    forward: (c, at: number): Promise<number> => c.actor<Wallet>("wallet", NO_KEYS[at] as string).call.charge(),
  },
});
type Wallet = ActorDefinition<"wallet", undefined, { charge: () => number }>;
const NO_KEYS = [undefined, null, Promise.resolve("ann"), {}, ["ann"], 7, Number.NaN, true, "", "\ud83d"];

test("only a string is a key", async () => {
  const [client, cluster] = [new Client({ url: "http://127.0.0.1:1" }), new TestCluster([wallet], { log })];
  for (const [at, key] of NO_KEYS.entries()) {
    throws(() => client.actor("wallet", key as string), { code: "bad_request" }, inspect(key));
    throws(() => cluster.actor(wallet, key as string), { code: "bad_request" }, inspect(key));
    await rejects(cluster.actor(wallet, "bob").call.forward(at), /a key/, inspect(key));
  }
});

test("a test cluster refuses the requests that a cluster does", async () => {
  const cluster = new TestCluster([wallet], { log });
  const [one, long] = [cluster.actor(wallet, "é".repeat(512)), cluster.actor(wallet, "é".repeat(513))];
  equal(await one.call.charge("x".repeat((1 << 20) - 2), { idempotencyKey: "k".repeat(256) }), 1);
  await rejects(one.call.charge("x".repeat(1 << 20)), { code: "too_large" });
  await rejects(long.call.charge(), { code: "bad_request" });
  await rejects(long.connect(), { code: "bad_request" });
  for (const idempotencyKey of ["order 17", "", "k".repeat(257), Number.NaN, [], true] as string[]) {
    await rejects(one.call.charge("", { idempotencyKey }), { code: "bad_request" }, inspect(idempotencyKey));
  }
});

for (const lazy of [false, true]) {
  test(`what Go has saved that is not UTF-8 is refused, and not altered or skipped${lazy ? ", if lazy" : ""}`, async () => {
    const reads: Record<string, (c: Context) => unknown> = {
      scan: (c) => [...c.kv.scan()],
      reverse: (c) => [...c.kv.scan({ reverse: true })],
      alarms: (c) => c.alarms.list().map(({ name }) => name),
    };
    const kind = actor({
      name: "kind",
      lazy,
      methods: {
        save: (c, [key, value]: string[]) => ActorContext.turnOf(c).write(key as Bytes, value as Bytes),
        read: (c, how: string) => reads[how]?.(c),
      },
    });
    for (const [i, entry] of [
      ["ua\x80", "1"],
      ["u\xffa", "1"],
      ["u\xffz", "1"],
      ["ub", '"\xff"'],
      ["l\xff", ""],
    ].entries()) {
      const one = new TestCluster([kind], { log }).actor(kind, "k");
      for (const key of ["ua", "u\xffsqlite/", "u\xffsqlite/1"]) await one.call.save([key, "1"]);
      for (const how of ["scan", "reverse"]) deepStrictEqual(await one.call.read(how), [["a", 1]]);
      await one.call.save(entry);
      one.crash();
      for (const how of i < 4 ? ["scan", "reverse"] : ["alarms"]) await rejects(one.call.read(how), inspect(entry));
    }
  });
}
