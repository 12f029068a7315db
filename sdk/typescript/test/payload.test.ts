// What a call carries arrives as it was sent, or is refused.

import { deepEqual, equal, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/client/index.js";
import { actor, raw } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

class Money {
  cents = 1;
}

const LOST: Record<string, unknown> = {
  "an instance of Set": new Set(["a"]),
  "an instance of Map": { stock: new Map([["pen", 3]]) },
  "an instance of Date": [new Date(0)],
  "an instance of Uint8Array": { data: new Uint8Array([1, 2]) },
  "an instance of Money": new Money(),
  "an instance of Error": new Error("no"),
  "is NaN": { total: Number.NaN },
  "is a bigint": 1n,
  "is undefined": [undefined],
  "is a function": () => {},
};

const shop = actor({
  name: "shop",
  state: { calls: 0 },
  methods: {
    echo: (_, value: unknown) => value,
    kindOf: (_, value: unknown): string => typeof value,
    give(c, name: string) {
      c.state.calls++;
      return LOST[name];
    },
    async *parts(_, name: string) {
      yield LOST[name];
    },
    forward: (c, name: string): Promise<unknown> => c.actor<typeof sink>("sink", "k").call.take(LOST[name]),
    forwardBytes: (c): Promise<unknown> => c.actor<typeof sink>("sink", "k").call.take(new Uint8Array([49])),
    passOn: async (c, text: string): Promise<string> =>
      Buffer.from(await c.actor<typeof sink>("sink", "k").callEncoded("take", Buffer.from(text))).toString(),
    async *kinds(_, value: unknown) {
      yield typeof value;
    },
    bytes: () => new Uint8Array([1, 2]),
    remind: (c, at: Date | string) => c.alarms.set("a", at as Date),
  },
  onAlarm() {},
});
const sink = actor({
  name: "sink",
  methods: { take: (_, value: unknown) => value, large: raw(() => Buffer.from('{"id":637831257272814405}')) },
});

const logged: string[] = [];
const cluster = () =>
  new TestCluster([shop, sink], { log: { info() {}, warn() {}, error: (line) => logged.push(line) } });

for (const [says, value] of Object.entries(LOST)) {
  test(`a value of which a part ${says.replace(/^an /, "is an ")} is refused as input, result, part and inner input`, async () => {
    const one = cluster().actor(shop, "k");
    const message = new RegExp(`${says}, which JSON cannot keep`);
    await rejects(one.call.echo(value), { code: "bad_request", executed: "no", message });
    await rejects(one.call.give(says), { code: "actor_error", executed: "no", message });
    await rejects(one.call.forward(says), { code: "actor_error", message });
    await rejects(one.stream.parts(says)[Symbol.asyncIterator]().next(), { code: "actor_error", message });
    equal(one.state.calls, 0);

    const unsent = new Client({
      url: "http://127.0.0.1:1",
      fetch: () => Promise.reject(new Error("it was sent")),
    }).actor<typeof shop>("shop", "k");
    await rejects(unsent.call.echo(value), { code: "bad_request", executed: "no", message });
    throws(() => unsent.stream.parts(value as string), { code: "bad_request", message });
  });
}

test("what JSON keeps arrives as it was sent", async () => {
  const { call } = cluster().actor(shop, "k");
  for (const value of [
    undefined,
    null,
    -0,
    2 ** 53,
    1e21,
    1e300,
    "\ud800",
    "12345678901234567890",
    { a: [{ b: 0.1 }] },
  ]) {
    deepEqual(await call.echo(value), value);
  }
});

test("only a raw method takes or gives bytes", async () => {
  const { call } = cluster().actor(shop, "k");
  await rejects(call.bytes(), { code: "actor_error", message: /bytes with a raw method/ });
  await rejects(call.echo(new Uint8Array([1, 2])), { code: "bad_request", message: /only a raw method takes bytes/ });
});

test("a method that takes bytes does not compile unless it is raw", () => {
  // @ts-expect-error: a host would refuse all its bytes
  actor({ name: "plain", methods: { put: (_, data: Uint8Array) => data.length } });
  // @ts-expect-error: so would this
  actor({ name: "either", methods: { put: (_, data?: string | Buffer) => data?.length } });
  actor({ name: "raw", methods: { put: raw((_, data) => data.subarray(1)) } });
});

test("bytes that are valid JSON, or empty, do not reach a method that takes JSON", async () => {
  const { call, stream } = cluster().actor(shop, "k");
  const message = /the input is bytes.*callEncoded/;
  for (const bytes of [new Uint8Array([49]), new Uint8Array()]) {
    await rejects(call.kindOf(bytes), { code: "bad_request", executed: "no", message });
    await rejects(stream.kinds(bytes)[Symbol.asyncIterator]().next(), { code: "bad_request", message });
  }
  await rejects(call.forwardBytes(), { code: "actor_error", message });
});

test("JSON can be passed on without being parsed", async () => {
  const one = cluster().actor(shop, "k");
  equal(Buffer.from(await one.callEncoded("kindOf", Buffer.from("1"))).toString(), '"number"');
  const parts: string[] = [];
  for await (const part of one.streamEncoded("kinds", Buffer.from("{}"))) parts.push(Buffer.from(part).toString());
  deepEqual(parts, ['"object"']);
  equal(await one.call.passOn("[ 1 ]"), "[1]");
  await rejects(one.callEncoded("kindOf", 1e9 as never), { code: "bad_request", message: /must be a Uint8Array/ });
});

test("an object with no prototype, as from Object.groupBy or a regular expression, is sent as a plain one", async () => {
  const { call } = cluster().actor(shop, "k");
  deepEqual(await call.echo(/(?<word>\w+)/.exec("hello")?.groups), { word: "hello" });
  const hostile = Object.assign(Object.create(null), { ["__proto__"]: 1, zero: -0 });
  deepEqual(Object.entries((await call.echo([hostile]).then((all) => (all as object[])[0])) ?? {}), [
    ["__proto__", 1],
    ["zero", -0],
  ]);
  await rejects(call.echo(Object.assign(Object.create(null), { at: new Date() })), { code: "bad_request" });
});

test("JSON from another language that would be changed is refused", async () => {
  const all = cluster();
  for (const text of ['{"id":637831257272814405}', "[1e999]", '"\xff"']) {
    await rejects(all.actor(shop, "k").callEncoded("echo", Buffer.from(text, "latin1")), {
      code: "bad_request",
      message: /2\^53|UTF-8/,
    });
  }
  await rejects(all.actor(sink, "k").call.large(undefined as never), /integer over 2\^53/);
});

test("an alarm's time cannot be a string", async () => {
  await rejects(cluster().actor(shop, "k").call.remind("2030-01-01T00:00:00Z"), { code: "actor_panic" });
  equal(logged.at(-1)?.includes("is a number or a Date"), true);
});
