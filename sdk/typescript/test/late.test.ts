// What a program does after its handler has returned, and what it cannot save.

import { deepEqual, doesNotThrow, equal, match, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { actor, type Connection, type Context } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";

/** Returns a log, and a check that a call fails as a bug does, with the reason in that log. */
function watchedLog() {
  const errors: string[] = [];
  const failsWith = async (call: Promise<unknown>, reason: RegExp) => {
    await rejects(call, { code: "actor_panic" });
    match(errors.splice(0).join(), reason);
  };
  return { log: { info() {}, warn() {}, error: (text: string) => void errors.push(text) }, failsWith };
}

type Act = (c: Context<{ list: number[] }, string>, kept: Connection<string>) => unknown;

/** A room with two sockets. `late` acts through the context and connection of the first one's onConnect. */
async function roomWith(act: Act) {
  const errors: string[] = [];
  const closes: number[] = [];
  let late: (() => unknown) | undefined;
  const room = actor({
    name: "room",
    state: { list: [] as number[] },
    attachment: "",
    methods: {
      next(c) {
        late?.();
        c.broadcast("next");
      },
    },
    onConnect(c, connection) {
      late ??= () => act(c, connection);
    },
    onClose: (_c, _connection, { code }) => closes.push(code),
    onAlarm() {},
  });
  const cluster = new TestCluster([room], { log: { info() {}, warn() {}, error: (line) => errors.push(line) } });
  const lobby = cluster.actor(room, "lobby");
  const sockets = [await lobby.connect(), await lobby.connect()];
  return { lobby, sockets, errors, closes, late: () => late?.() };
}

const acts: [operation: string, act: Act, closes?: boolean[]][] = [
  ["send", (_, kept) => kept.send("late"), [true, false]],
  ["close", (_, kept) => kept.close(4000), [true, false]],
  ["broadcast", (c) => c.broadcast("late"), [true, true]],
  ["broadcast", (c, except) => c.broadcast("late", { except }), [false, true]],
  ["attach", (_, kept) => kept.attach("late")],
  ["kv.put", (c) => c.kv.put("k", 1)],
  ["kv.delete", (c) => c.kv.bytes.delete("k")],
  ["alarms.set", (c) => c.alarms.set("a", 0)],
  ["alarms.cancel", (c) => c.alarms.cancel("a")],
  ["sleepAfter", (c) => c.sleepAfter(1)],
  ["c.state", (c) => c.state.list.push(1)],
  ["c.state", (c) => (c.state = { list: [1] })],
];

for (const [operation, act, closes = [false, false]] of acts) {
  test(`a late ${operation} is logged, and closes the sockets that would go on past a gap`, async () => {
    const { lobby, sockets, errors } = await roomWith(act);
    await lobby.call.next();
    deepEqual(
      sockets.map(({ closed, messages }) => [closed?.code, messages]),
      closes.map((closed) => (closed ? [1012, []] : [undefined, ["next"]])),
    );
    equal(errors.length, 1);
    match(errors[0] ?? "", new RegExp(`${operation} .*after its handler had returned.*late.test`, "s"));
    deepEqual(lobby.state, { list: [] });
  });
}

test("a timer that sends closes the sockets of an idle actor, and cannot flood the log", async () => {
  const { lobby, errors, closes, late } = await roomWith((c) => c.broadcast("late"));
  for (let i = 0; i < 1000; i++) late();
  await setImmediate();
  await lobby.sleep();
  deepEqual([closes, errors.length], [[1012, 1012], 10]);
  doesNotThrow(late);
});

test("what a test cluster runs does not depend on how long a handler takes", async () => {
  const closes: number[] = [];
  let late = () => {};
  const room = actor({
    name: "room",
    state: {},
    onConnect(c) {
      late = () => c.broadcast("late");
    },
    onClose(_c, _connection, { code }) {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 20); // as on a busy machine
      closes.push(code);
    },
  });
  const lobby = new TestCluster([room], { log: { info() {}, warn() {}, error() {} } }).actor(room, "lobby");
  for (let i = 0; i < 4; i++) await lobby.connect();
  late();
  await setImmediate();
  await lobby.sleep();
  deepEqual(closes, [1012, 1012, 1012, 1012]);
});

test("a part of the state that was kept cannot be changed", async () => {
  let kept = { done: false };
  const jobs = actor({
    name: "jobs",
    state: { jobs: [{ done: false }] },
    methods: {
      keep(c) {
        kept = c.state.jobs[0] ?? kept;
      },
    },
  });
  await new TestCluster([jobs]).actor(jobs, "k").call.keep();
  throws(() => (kept.done = true), TypeError);
});

test("an object of the program's own can still be changed after it was put into the state", async () => {
  const settings = { limits: [1] };
  const user = actor({
    name: "user",
    state: { settings: { limits: [0] } },
    methods: {
      adopt(c) {
        settings.limits.push(2);
        c.state.settings = settings;
      },
    },
  });
  const ada = new TestCluster([user]).actor(user, "k");
  await ada.call.adopt();
  await ada.call.adopt();
  settings.limits.push(3);
  deepEqual(ada.state, { settings: { limits: [1, 2, 2] } });
});

test("a property may be deleted, unless its initial value would come back", async () => {
  const user = actor({
    name: "user",
    state: { name: "Ada" } as Record<string, string>,
    methods: { set: (c, key: string) => (c.state[key] = "x"), remove: (c, key: string) => delete c.state[key] },
  });
  const { log, failsWith } = watchedLog();
  const ada = new TestCluster([user], { log }).actor(user, "k");
  await ada.call.set("other");
  await ada.call.remove("other");
  await failsWith(ada.call.remove("name"), /state.name was deleted/);
  deepEqual(ada.state, { name: "Ada" });
});

class Point {
  x = 0;
}
const cycle: unknown[] = [];
cycle.push(cycle);
const unsaveable = {
  Map: new Map([[1, 2]]),
  Set: new Set([1]),
  Date: new Date(),
  Uint8Array: new Uint8Array(1),
  Point: new Point(),
  NaN: Number.NaN,
  Infinity: Number.POSITIVE_INFINITY,
  bigint: 1n,
  function: () => {},
  symbol: Symbol(),
  undefined: [undefined],
  circular: cycle,
};

for (const [name, value] of Object.entries(unsaveable)) {
  test(`JSON cannot keep a ${name}, so it is refused wherever it would be saved`, async () => {
    const nested = { a: [{ b: value }] };
    const keeper = actor({
      name: "keeper",
      state: {} as { any?: unknown },
      attachment: {} as unknown,
      methods: {
        state(c) {
          c.state.any = nested;
        },
        kv: (c) => c.kv.put("k", nested),
        alarm: (c) => c.alarms.set("a", 0, nested),
      },
      onConnect: (_, connection) => connection.attach(nested),
      onAlarm() {},
    });
    const { log, failsWith } = watchedLog();
    const kept = new TestCluster([keeper], { log }).actor(keeper, "k");
    const detail = name === "circular" ? /circular/ : new RegExp(`\\.a\\[0\\]\\.b.* ${name}`);
    for (const attempt of [kept.call.state, kept.call.kv, kept.call.alarm, () => kept.connect()]) {
      await failsWith(attempt(), detail);
    }
    deepEqual(kept.state, {});
    const methods = { get() {} };
    throws(() => new TestCluster([actor({ name: "initial", state: nested as unknown, methods })]), detail);
  });
}

test("a property may be undefined, unless its initial value would come back", async () => {
  const user = actor({
    name: "user",
    state: { name: "Ada" } as Record<string, string | undefined>,
    methods: { unset: (c, key: string) => (c.state[key] = undefined) },
  });
  const { log, failsWith } = watchedLog();
  const ada = new TestCluster([user], { log }).actor(user, "k");
  await ada.call.unset("other");
  await failsWith(ada.call.unset("name"), /state.name is undefined/);
});

// The compiler is the test of this one.
export function types() {
  type Tree = string | null | Tree[] | { [key: string]: Tree };
  interface Plain {
    pair: readonly [number, string];
    optional?: { any: unknown; flag: boolean };
    children: Plain[];
    tree: Tree;
  }
  actor({ name: "plain", state: {} as Plain, methods: { get: (c) => c.state.pair[0] satisfies number } });
  // @ts-expect-error: JSON cannot keep a Map
  actor({ name: "map", state: { users: new Map<string, number>() } });
  // @ts-expect-error: nor a Date, even if there is none yet
  actor({ name: "date", state: { visits: [] as { at?: Date }[] } });
  // @ts-expect-error: nor a Set
  actor({ name: "set", attachment: new Set<string>() });
}

for (const changes of [true, false]) {
  test(`an object that a handler put into the state is ${changes ? "reported if it changes" : "left alone"}`, async () => {
    const errors: string[] = [];
    const log = { info() {}, warn() {}, error: (line: string) => errors.push(line) };
    const item = { tags: ["a"] };
    const shelf = actor({
      name: "shelf",
      state: { items: [] as { tags: string[] }[] },
      methods: { add: (c) => c.state.items.push(item), list: (c) => c.state.items },
    });
    const one = new TestCluster([shelf], { log }).actor(shelf, "k");
    await one.call.add();
    if (changes) item.tags[0] = "late";
    deepEqual(await one.call.list(), [{ tags: ["a"] }]);
    equal(errors.length, Number(changes));
  });
}
