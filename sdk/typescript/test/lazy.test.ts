// Keys that are loaded on demand. The rules that both cores share are in test/transcripts/lazy.txt.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { actor, type Context, local, type ScanOptions } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";
import { BlockingBudget } from "../src/host/blocking.js";
import { Home } from "../src/testing/home.js";

const log = { info() {}, warn() {}, error() {} };

function selected(model: Map<string, string>, { prefix = "", from = "", reverse, limit }: ScanOptions) {
  const wanted = (key: string) => key.startsWith(prefix) && (!from || key === from || key < from === reverse);
  const keys = [...model.keys()].filter(wanted).sort();
  return (reverse ? keys.reverse() : keys).slice(0, limit).map((key) => [key, model.get(key)]);
}

/** Has every page come too late for a handler that waits for it. */
function delayPages(t: TestContext): void {
  t.mock.method(Home.prototype, "readNow", () => undefined);
}

for (const mode of ["whole", "lazy", "late"]) {
  test(`keys read as a Map does: ${mode}`, async (t) => {
    if (mode === "late") delayPages(t);
    let model = new Map<string, string>();
    const map = actor({
      name: "map",
      lazy: mode !== "whole",
      methods: {
        use(c, seed: number) {
          let state = seed;
          const below = (n: number) => {
            state = (Math.imul(state ^ (state >>> 15), 0x2c1b3c6d) + 0x9e3779b9) | 0;
            return (state >>> 8) % n;
          };
          const anyKey = (least: number) =>
            Array.from({ length: least + below(4) }, () => "\0abc\u00e9"[below(5)]).join("");
          const draft = new Map(model);
          for (let steps = below(12); steps > 0; steps--) {
            const [key, choice] = [anyKey(1), below(6)];
            const scan = { prefix: anyKey(-1), from: anyKey(-1), reverse: below(2) === 0, limit: below(8) || 1000 };
            if (choice < 2) draft.set(key, `${seed}`.padEnd([0, 10, 900, 900, 3000, 40_000][below(6)] as number));
            if (choice < 2) c.kv.put(key, draft.get(key));
            else if (choice === 2 && draft.delete(key)) c.kv.delete(key);
            else if (choice < 5) equal(c.kv.get(key), draft.get(key));
            else deepEqual([...c.kv.scan(scan)], selected(draft, scan));
          }
          if (seed % 8 === 0) throw new Error("as asked");
          model = draft;
        },
      },
    });
    const cluster = new TestCluster([map], { log });
    for (let seed = 1; seed < 1500; seed++) {
      const used = cluster.actor(map, "a").call.use(seed);
      await (seed % 8 === 0 ? rejects(used, /as asked/) : used);
      await cluster.advance([0, 0, 200, 0, 200, 0, 31_000][seed % 7] as number); // which empties the cache, or ends the generation
    }
  });
}

type Fill = { from?: number; keys: number; bytes?: number };

const runs: string[] = [];
const careless = (c: Context<unknown>) => {
  runs.push("read");
  try {
    return c.kv.get("k0");
  } catch {
    c.kv.put("k0", "absent");
    return "absent";
  }
};
const shelf = actor({
  name: "shelf",
  lazy: true,
  methods: {
    fill(c, { from = 0, keys = 1, bytes = 0 }: Fill) {
      for (let i = from; i < from + keys; i++) c.kv.put(`k${i}`, "here".padEnd(bytes));
    },
    read: careless,
    async count(c, prefetch: boolean) {
      runs.push("count");
      if (prefetch) await c.kv.prefetch();
      let count = 0;
      for (const _ of c.kv.bytes.scan()) count++;
      return count;
    },
    async *stream(c) {
      yield "first";
      yield careless(c);
    },
    few: (c, limit: number) => [...c.kv.scan({ limit })],
  },
  onSleep: (c) => c.kv.put("parting", c.kv.get("k1") ?? null),
});

async function asleep(t: TestContext, ...fills: Fill[]) {
  delayPages(t);
  const a = new TestCluster([shelf], { log }).actor(shelf, "a");
  for (const fill of fills) await a.call.fill(fill);
  a.crash();
  runs.length = 0;
  return a;
}

test("a handler that catches a late read changes nothing, and runs again before later calls", async (t) => {
  const a = await asleep(t, { keys: 2 });
  deepEqual(await Promise.all([a.call.read(), a.call.count(true)]), ["here", 2]);
  deepEqual(runs, ["read", "read", "count"]);
});

test("the hook for sleep runs again too", async (t) => {
  const a = await asleep(t, { keys: 2 });
  await a.call.fill({ keys: 0 });
  await a.sleep();
  deepEqual((await a.call.few(3))[2], ["parting", "here"]);
});

test("a stream breaks, since it cannot run again", async (t) => {
  const [a, parts] = [await asleep(t, { keys: 1 }), [] as unknown[]];
  await rejects(async () => {
    for await (const part of a.stream.stream()) parts.push(part);
  }, /could not be read at once/);
  ok(!parts.includes("absent"));
  equal(await a.call.read(), "here");
});

test("prefetch spares a scan its reruns", async (t) => {
  const a = await asleep(t, { keys: 100, bytes: 10_000 });
  equal(await a.call.count(true), 100);
  deepEqual(runs, ["count"]);
});

test("a handler that would have to keep over 64 MiB fails, and its actor goes on", async (t) => {
  const a = await asleep(t, ...Array.from({ length: 36 }, (_, from) => ({ from, keys: 1, bytes: 2_000_000 })));
  await rejects(a.call.count(false), { code: "too_large" });
  await rejects(a.call.few(-1));
  deepEqual(await a.call.few(0), []);
});

test("a handler that is run again does not repeat its calls to other actors", async (t) => {
  delayPages(t);
  const counter = actor({ name: "counter", state: 0, methods: { add: (c) => ++c.state } });
  const caller = actor({
    name: "caller",
    lazy: true,
    methods: {
      fill: (c) => c.kv.put("k", "here"),
      async twice(c) {
        const { call } = c.actor<typeof counter>("counter", "a");
        return [await call.add(), c.kv.get("k"), await call.add()];
      },
    },
  });
  const a = new TestCluster([counter, caller], { log }).actor(caller, "a");
  await a.call.fill();
  a.crash();
  deepEqual(await a.call.twice(), [1, "here", 2]);
});

test("misses that are each quick enough stop a host for only a quarter of its time", async () => {
  let [time, blocked] = [0, 0];
  const budget = new BlockingBudget(() => time);
  for (; time < 10_000; time++) {
    if (budget.deadline(false) !== undefined) {
      [time, blocked] = [time + 12, blocked + 12];
      budget.waitedSince(time - 12);
    }
    await setImmediate();
  }
  ok(blocked > 2400 && blocked < 2800, `it was stopped for ${blocked} ms of 10 s`);
  ok(budget.deadline(true));
});

for (const how of ["at once", "awaited", "after its handler"]) {
  test(`a local that catches a late read is not kept: built ${how}`, async (t) => {
    delayPages(t);
    const disposed: unknown[] = [];
    const copy = local(
      (c: Context) => (how === "at once" ? careless(c) : setImmediate().then(() => careless(c))),
      (value) => disposed.push(value),
    );
    const keeper = actor({
      name: "keeper",
      lazy: true,
      methods: { fill: (c) => c.kv.put("k0", "here"), warm: (c) => void c.local(copy), read: (c) => c.local(copy) },
    });
    const a = new TestCluster([keeper], { log }).actor(keeper, "a");
    await a.call.fill();
    a.crash();
    if (how === "after its handler") await a.call.warm().then(() => setImmediate());
    equal(await a.call.read(), "here");
    deepEqual(new Set(disposed), new Set(["absent"]));
  });
}

for (const end of ["is left", "breaks"]) {
  test(`the next call is not charged for the pages of a stream that ${end}`, async (t) => {
    delayPages(t);
    const store = actor({
      name: "store",
      lazy: true,
      methods: {
        fill: (c, key: string) => c.kv.bytes.put(key, new Uint8Array(2_000_000)),
        count: (c) => [...c.kv.bytes.scan({ prefix: "b" })].length,
        async *stream(c) {
          await c.kv.prefetch({ prefix: "a" });
          yield "first";
          await setImmediate();
          yield end === "breaks" ? c.kv.get("c") : await new Promise(() => {});
        },
      },
    });
    const a = new TestCluster([store], { log }).actor(store, "a");
    for (let i = 0; i < 38; i++) await a.call.fill(`${i < 14 ? "a" : "b"}${i}`);
    a.crash();
    let count: Promise<number> | undefined;
    const read = async () => {
      for await (const _ of a.stream.stream()) {
        count = a.call.count();
        if (end === "is left") break;
      }
    };
    await (end === "breaks" ? rejects(read) : read());
    equal(await count, 24);
  });
}
