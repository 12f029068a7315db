// What a handler can do, by way of the test cluster.

import { deepEqual, equal, rejects } from "node:assert/strict";
import { test } from "node:test";
import { type ActorDefinition, actor, BadRequest, type Context, local, raw } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";

const DAY = 86_400_000;
const log = { info() {}, warn() {}, error() {} };

test("a failed call undoes its writes, and drops the locals that it used", async () => {
  const disposed: number[] = [];
  const titles = local(
    (c) => new Map(c.kv.scan<string>()),
    (map) => disposed.push(map.size),
  );
  const shelf = actor({
    name: "shelf",
    methods: {
      put(c, title: string) {
        c.local(titles).set(title, title);
        c.kv.put(title, title);
        if (title === "bad") throw new BadRequest("not that one");
        return c.local(titles).size;
      },
      echo: raw((_, body) => body),
    },
  });
  const books = new TestCluster([shelf]).actor(shelf, "books");
  equal(await books.call.put("a"), 1);
  await rejects(books.call.put("bad"), { code: "bad_request", detail: "not that one" });
  equal(await books.call.put("b"), 2);
  deepEqual(await books.call.echo(Uint8Array.of(0, 255)), Uint8Array.of(0, 255));
  await books.sleep();
  deepEqual(disposed, [2, 2]);
});

for (const failing of ["direct", "view"] as const) {
  test(`a local that holds another keeps nothing of a failed call: ${failing}`, async () => {
    type C = Context<unknown>;
    const document = local((c) => ({ text: c.kv.get<string>("text") ?? "" }));
    const view = local((c: C) => ({ document: c.local(document) }));
    const write = (c: C, kept: { text: string }, more: string) => {
      kept.text += more;
      c.kv.put("text", kept.text);
      if (more === "!") throw new Error("no");
      return kept.text;
    };
    const editor = actor({
      name: "editor",
      methods: {
        direct: (c: C, more: string) => write(c, c.local(document), more),
        view: (c: C, more: string) => write(c, c.local(view).document, more),
      },
    });
    const { call } = new TestCluster([editor]).actor(editor, "k");
    await call.view("a");
    await rejects(call[failing]("!"), { code: "actor_error" });
    await call.direct("b");
    equal(await call.view("c"), "abc");
  });
}

test("hooks run in order, and lost state is an error unless one deals with it", async () => {
  const events: string[] = [];
  const methods = { get: () => "ok" };
  const bare = actor({ name: "bare", methods });
  const hooked = actor({
    name: "hooked",
    methods,
    onWake: () => events.push("wake"),
    onSleep: () => events.push("sleep"),
    onDestroy: () => events.push("destroy"),
    onStateLost: () => events.push("lost"),
  });
  const cluster = new TestCluster([bare, hooked]);
  const [a, b] = [cluster.actor(hooked, "a"), cluster.actor(bare, "b")];
  await a.call.get();
  await cluster.advance(40_000);
  equal(a.awake, false);
  a.loseState();
  await a.destroy();
  deepEqual(events, ["wake", "sleep", "lost", "wake", "destroy"]);
  b.loseState();
  await rejects(b.call.get(), { code: "state_lost" });
});

test("after a rollback the hook is told how old the state is, and that it is from no backup", async () => {
  const told: (number | undefined)[] = [];
  const kind = actor({
    name: "kind",
    state: 0,
    methods: { add: (c: Context<number>) => ++c.state },
    onStateLost: (c) => told.push(c.stateAsOf, c.backupTime),
  });
  const a = new TestCluster([kind]).actor(kind, "a");
  await a.call.add();
  const disks = a.backup();
  await a.call.add();
  a.rollBack(disks);
  equal(await a.call.add(), 2);
  deepEqual(told, [disks.time, undefined]);
});

test("restored state is served only after the hook has been told, once, and its alarms ring", async () => {
  const told: (number | undefined)[] = [];
  const spec = {
    state: 0,
    methods: {
      add(c: Context<number>) {
        c.alarms.set("bell", c.now() + 5000);
        return ++c.state;
      },
    },
    onAlarm(c: Context<number>) {
      c.state += 10;
    },
  };
  const bare = actor({ name: "bare", ...spec });
  const hooked = actor({ name: "hooked", ...spec, onStateLost: (c) => told.push(c.backupTime) });
  const cluster = new TestCluster([bare, hooked]);
  const [a, b] = [cluster.actor(hooked, "a"), cluster.actor(bare, "b")];
  let time = 0;
  for (const each of [a, b]) {
    await each.call.add();
    const backup = each.backup();
    time = backup.time;
    await each.call.add();
    equal(each.restore(backup), false);
    each.loseState();
    equal(each.restore(backup), true);
  }
  // With no hook, an actor goes on from an operator's restore, but not from disks that went back in time.
  const c = cluster.actor(bare, "c");
  await c.call.add();
  c.rollBack(c.backup());
  await rejects(c.call.add(), { code: "state_lost", message: /an older one is kept/ });
  await cluster.advance(6000);
  deepEqual([a.state, b.state, c.state], [11, 11, 1]);
  b.crash();
  equal(await b.call.add(), 12);
  a.crash();
  equal(await a.call.add(), 12);
  deepEqual(told, [time]);
});

test("an alarm wakes its actor, and backs off when it or the waking fails", async () => {
  let wakes = 0;
  const clock = actor({
    name: "clock",
    state: [] as string[],
    methods: { set: (c, at: number) => c.alarms.set("bell", at, { loud: true }) },
    onWake() {
      if (++wakes === 2) throw new Error("not yet");
    },
    onAlarm(c, { failures, payload }) {
      if (failures < 2) throw new Error("nor yet");
      c.state.push(`${JSON.stringify(payload)} at ${c.now() - 30 * DAY}`);
    },
  });
  const cluster = new TestCluster([clock], { now: 0, log });
  const tower = cluster.actor(clock, "tower");
  await tower.call.set(30 * DAY);
  await cluster.advance(30 * DAY - 1);
  deepEqual([tower.awake, tower.alarms.length], [false, 1]);
  await cluster.advance(DAY);
  deepEqual([tower.state, tower.alarms], [['{"loud":true} at 3000'], []]);
});

test("a stream saves when it ends, and not if its reader leaves", async () => {
  const poet = actor({
    name: "poet",
    state: { poems: 0 },
    methods: {
      async *recite(c, lines: number) {
        for (let i = 0; i < lines; i++) yield i;
        return ++c.state.poems;
      },
    },
  });
  const homer = new TestCluster([poet]).actor(poet, "homer");
  for await (const line of homer.stream.recite(1e9)) if (line === 2) break;
  const poem = homer.stream.recite(10_000);
  let lines = 0;
  for await (const line of poem) equal(line, lines++);
  deepEqual([lines, poem.result, homer.state], [10_000, 1, { poems: 1 }]);
});

test("sockets outlast their actor's generation", async () => {
  const room = actor({
    name: "room",
    attachment: { said: 0 },
    onMessage(c, connection, message) {
      connection.attach({ said: connection.attachment.said + 1 });
      if (message === "bye") connection.close(4000);
      else c.broadcast(message, { except: connection });
    },
    onClose: (c, { attachment }, { code }) => c.broadcast(`${code} after ${attachment.said}`),
  });
  const cluster = new TestCluster([room]);
  const lobby = cluster.actor(room, "lobby");
  const [ada, bob] = [await lobby.connect(), await lobby.connect()];
  await ada.send(Uint8Array.of(1));
  lobby.crash();
  await ada.send("bye");
  await cluster.advance(1);
  await lobby.destroy();
  deepEqual([ada.messages, ada.closed?.code], [[], 4000]);
  deepEqual([bob.messages, bob.closed?.code], [[Uint8Array.of(1), "4000 after 2"], 4410]);
});

test("a repeat does not write twice, even after a crash", async () => {
  const tally = actor({ name: "tally", state: 0, methods: { add: (c) => ++c.state } });
  const visits = new TestCluster([tally]).actor(tally, "visits");
  equal(await visits.call.add(undefined, { idempotencyKey: "once" }), 1);
  visits.crash();
  equal(await visits.call.add(undefined, { idempotencyKey: "once" }), 1);
  equal(await visits.call.add(), 2);
});

test("a cycle is an error, and a call that is not awaited is only a warning", async () => {
  const warnings: string[] = [];
  type Peer = ActorDefinition<"peer", undefined, { pass(c: never, keys: string[]): void }>;
  const peer = actor({
    name: "peer",
    methods: {
      async pass(c, [next, ...rest]: string[]) {
        if (next) await c.actor<Peer>("peer", next).call.pass(rest);
      },
      forget: (c) => void c.actor<Peer>("peer", "stranger").call.pass([]),
    },
  });
  const cluster = new TestCluster([peer], { log: { ...log, warn: (message) => warnings.push(message) } });
  const a = cluster.actor(peer, "a");
  await a.call.pass(["b", "c"]);
  await rejects(a.call.pass(["b", "a"]), { code: "actor_error", detail: /call_cycle/ });
  await a.call.forget();
  await cluster.advance(1);
  equal(warnings.length, 1);
});

test("a handler's call is not sent if its key or method would overfill a frame", async () => {
  type Peer = ActorDefinition<"peer", undefined, Record<string, () => void>>;
  const long = "x".repeat(17 << 20);
  const peer = actor({
    name: "peer",
    methods: {
      longKey: (c) => c.actor<Peer>("peer", long).call.pass?.(),
      longMethod: (c) => c.actor<Peer>("peer", "b").call[long]?.(),
    },
  });
  const { call } = new TestCluster([peer], { log }).actor(peer, "a");
  await rejects(call.longKey(), { code: "actor_error", detail: /key or method is far too long/ });
  await rejects(call.longMethod(), { code: "actor_error", detail: /key or method is far too long/ });
});

test("a call of more small writes than a node would take fails, and its actor goes on", async () => {
  const eraser = actor({
    name: "eraser",
    methods: {
      erase(c, count: number) {
        for (let i = 0; i < count; i++) c.kv.delete(i.toString(36));
      },
    },
  });
  const handle = new TestCluster([eraser]).actor(eraser, "k");
  await rejects(handle.call.erase(360_000), { code: "too_large" }); // their keys alone are under 2 MiB
  await handle.call.erase(1000);
});

test("a test chooses who calls", async () => {
  const door = actor({
    name: "door",
    methods: { who: (c) => c.subject },
    onMessage(c, connection) {
      connection.send(c.subject);
    },
  });
  const front = new TestCluster([door]).actor(door, "front");
  equal(await front.as("ann").call.who(), "ann");
  equal(await front.call.who(), "");
  const socket = await front.as("bob").connect();
  await socket.send("who?");
  deepEqual(socket.messages, ["bob"]);
});
