// The twin of actor/actortest/places_test.go.

import { deepEqual, equal, match } from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type ActorDefinition, actor, type BerthError } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

type Method = "add" | "once" | "relay";
/** Makes a call with no ID, and ignores its error. */
type Send = (method: Method, item: string) => Promise<void>;
type Handler = (run: number, send: Send) => Promise<unknown>;
type Sink = ActorDefinition<"sink", object, Record<Method, (c: never, item: string) => void>>;

/** Runs a handler twice for one call. Its first run ends unsaved, as when its host dies. */
async function runTwice(handler: Handler): Promise<{ kept: string[]; error: BerthError | undefined }> {
  const sink = actor({
    name: "sink",
    state: { items: [] as string[] },
    methods: {
      add(c, item: string) {
        if (item === "sold out") throw new Error(item);
        c.state.items.push(item);
      },
      once(c, item: string) {
        if (!c.state.items.some((has) => has.split(" ")[0] === item.split(" ")[0])) c.state.items.push(item);
      },
      relay: (c, item: string): Promise<void> => c.actor<Sink>("sink", "k").call.add(item).catch(ignore),
    },
  });
  let runs = 0;
  const order = actor({
    name: "order",
    state: { saves: 0 },
    methods: {
      async pay(c) {
        await handler(++runs, (method, item) =>
          c
            .actor<Sink>("sink", method === "relay" ? "relay" : "k")
            .call[method](item)
            .catch(ignore),
        );
        c.state.saves++;
        if (runs === 1) throw new Error("the run ends before its save");
      },
    },
  });
  const front = actor({
    name: "front",
    methods: {
      async retry(c) {
        const pay = () => c.actor<typeof order>("order", "k").call.pay(undefined, { id: "only" });
        await pay().catch(pay);
      },
    },
  });
  const cluster = new TestCluster([sink, order, front], { log: { info() {}, warn() {}, error() {} } });
  const error = await cluster
    .actor(front, "k")
    .call.retry()
    .then(
      () => undefined,
      (thrown: BerthError) => thrown,
    );
  equal(cluster.actor(order, "k").state.saves, error ? 0 : 1);
  return { kept: [...cluster.actor(sink, "k").state.items].sort(), error };
}

function ignore(): void {}

for (const method of ["add", "relay"] as const) {
  test(`a call fails if its next run sends another body where the first wrote, through ${method}`, async () => {
    const { kept, error } = await runTwice(async (run, send) => {
      await send(method, "sold out");
      await send(method, `charge at ${run}`);
    });
    deepEqual([kept, error?.code, error?.executed], [["charge at 1"], "idempotency_key_reused", "maybe"]);
    match(`${error?.detail}`, /give each call an ID/);
  });
}

test("calls side by side with other bodies do not all write again", async () => {
  const { kept, error } = await runTwice((run, send) => Promise.all([send("add", `a${run}`), send("add", `b${run}`)]));
  deepEqual([kept, error?.code], [["a1", "b1"], "idempotency_key_reused"]);
});

const sideBySide =
  (method: Method): Handler =>
  (run, send) =>
    Promise.all([...(run === 1 ? "ab" : "dcba")].map((item, i) => sleep(i * 20).then(() => send(method, item))));

const inTurn =
  (method: Method, ...runs: string[][]): Handler =>
  async (run, send) => {
    for (const item of runs[run - 1] ?? []) await send(method, item);
  };

const RIGHT: [name: string, handler: Handler, kept: string[]][] = [
  ["it goes further", inTurn("add", ["a"], ["a", "b"]), ["a", "b"]],
  ["both wrote, in another order", inTurn("add", ["a", "b"], ["b", "a"]), ["a", "b"]],
  ["the first run wrote nothing", inTurn("add", ["sold out"], ["a"]), ["a"]],
  ["the target knows the work", inTurn("once", ["a at 1"], ["a at 2"]), ["a at 1"]],
  ["the same bodies, through one", inTurn("relay", ["a"], ["a", "b"]), ["a", "b"]],
  ["side by side, in another order", sideBySide("add"), ["a", "b", "c", "d"]],
  ["the same, through another", sideBySide("relay"), ["a", "b", "c", "d"]],
];

for (const [name, handler, kept] of RIGHT) {
  test(`a run that is right is not refused for its places: ${name}`, async () => {
    deepEqual(await runTwice(handler), { kept, error: undefined });
  });
}
