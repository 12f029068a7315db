import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { sleepLeastRecentlyUsed } from "../src/core/relief.js";
import { actor, type Context } from "../src/index.js";
import { AlarmSchema, EntrySchema, Order_Kind } from "../src/wire/messages.js";
import { LEASE, Story } from "./story.js";

let story: Story;
let runs = 0;
let signal: AbortSignal | undefined;

const probe = actor({
  name: "probe",
  state: 0,
  methods: {
    add: (c) => ++c.state,
    get(c) {
      runs++;
      return c.state;
    },
    /** Time passes, and no timer or frame says so. */
    block(c) {
      story.time += LEASE;
      return c.state;
    },
    hang(c) {
      signal = c.signal;
      c.state = 99;
      return new Promise(() => {});
    },
    async *speak(c) {
      yield c.state;
    },
    async *getAndSpeak(c) {
      runs++;
      yield c.state;
    },
    async *blockThenSpeak(c) {
      story.time += LEASE;
      yield c.state;
    },
    async *flood() {
      for (;;) yield "x".repeat(200_000);
    },
    async relay(c) {
      await c.actor<typeof other>("other", "k").call.get();
    },
  },
});
const other = actor({ name: "other", methods: { get: () => 0 } });

async function begin() {
  story = await Story.awake(probe);
  runs = 0;
  return story;
}

test("no result leaves before the writes ahead of it are saved", async () => {
  const s = await begin();
  deepEqual(await s.call("add"), ["save 1"]);
  deepEqual(await s.call("add"), []);
  deepEqual(await s.call("get"), []);
  deepEqual(await s.saved(1), ["reply 1: 1", "save 2"]);
  deepEqual(await s.saved(1), []);
  deepEqual(await s.saved(2), ["reply 2: 2", "reply 3: 2"]);
});

test("a handler that blocks past the lease is not answered until that is renewed", async () => {
  const s = await begin();
  const before = s.time;
  deepEqual(await s.call("block"), []);
  deepEqual(await s.lease(before), [], "a lease that waited in the socket is as old as its heartbeat");
  deepEqual(await s.lease(), ["reply 1: 0"]);
});

test("nor ever, if the host was declared dead meanwhile; and the calls behind it never run", async () => {
  const s = await begin();
  const [blocked] = await Promise.all([s.call("block"), s.call("get")]);
  deepEqual(blocked, []);
  s.session++;
  deepEqual(await s.lease(), ["reply 1: stale_route", "reply 2: stale_route"]);
  equal(runs, 0);
});

test("a part needs a lease too", async () => {
  const s = await begin();
  deepEqual(await s.call("blockThenSpeak", { stream: true }), ["reply 1: opened"]);
  s.session++;
  deepEqual(await s.lease(), ["end: stream_broken"]);
});

test("parts, and calls to other actors, wait for earlier writes", async () => {
  const s = await begin();
  await s.call("add");
  deepEqual(await s.call("speak", { stream: true }), []);
  deepEqual(await s.call("relay"), []);
  deepEqual(await s.flow({ seq: 2n }), []);
  deepEqual(await s.saved(1), ["reply 1: 1", "reply 2: opened"]);
  deepEqual(await s.flow({ seq: 2n }), ["data: 1", "end: ", "request"]);
});

test("a stream stops at its window, and is cut off if that keeps other calls waiting", async () => {
  const s = await begin();
  deepEqual(await s.call("flood", { stream: true }), ["reply 1: opened"]);
  deepEqual(await s.flow({ seq: 1n }), ['data: "xxxxxxx', 'data: "xxxxxxx']);
  deepEqual(await s.flow({ seq: 1n, taken: 200_066n }), ["pulse: ", 'data: "xxxxxxx']);
  deepEqual(await s.wait(1500), []);
  await s.call("get");
  deepEqual(await s.wait(1000), ["end: stream_broken", "reply 2: 0"]);
});

test("a late State does not revive a generation", async () => {
  const s = await begin();
  await s.call("add");
  deepEqual(await s.order(Order_Kind.EVICT), ["reply 1: stale_route, maybe"]);
  await s.state();
  deepEqual(await s.call("get"), ["reply 2: stale_route"]);
});

test("State of an earlier session, and a lease of an earlier term, count for nothing", async () => {
  const s = new Story(probe);
  [s.term, s.session] = [2n, 2n];
  await s.lease();
  s.session = 1n;
  await s.state();
  deepEqual(await s.call("get"), []);
  s.session = 2n;
  s.time += LEASE;
  await s.state();
  s.term = 1n;
  deepEqual(await s.lease(), []);
  s.term = 2n;
  deepEqual(await s.lease(), ["reply 1: 0"]);
});

test("a deposed leader's State starts nothing", async () => {
  const s = new Story(probe);
  s.term = 2n;
  await s.lease();
  s.term = 1n;
  await s.state();
  deepEqual(await s.call("get"), ["load"]);
});

test("a Save is repeated when it is overdue, and at once to a new leader", async () => {
  const s = await begin();
  await s.call("add");
  deepEqual(await s.wait(300), []);
  deepEqual(await s.wait(100), ["save 1"]);
  s.term++;
  deepEqual(await s.lease(), ["save 1"]);
});

test("a handler that overruns is aborted, and leaves no trace", async () => {
  const s = await begin();
  await s.call("hang");
  await s.wait(5000);
  equal(signal?.reason.name, "TimeoutError");
  deepEqual(await s.lease(), ["reply 1: actor_timeout"]);
  deepEqual(await s.call("get"), ["reply 2: 0"]);
});

test("a repeat takes its reply only from the use of the slot that holds its receipt", async () => {
  const s = await begin();
  const slot = (save: number) => s.saves[save]?.entries.find(({ key }) => key[0] === "r".charCodeAt(0));
  await s.call("add", { idempotencyKey: "same" });
  await s.saved(1);
  s.time += 30_000;
  await s.lease();
  deepEqual(await s.call("add", { idempotencyKey: "same" }), ["save 2"], "the first receipt has expired");
  await s.saved(2);
  deepEqual(slot(0)?.key, slot(1)?.key);

  deepEqual(await s.call("add", { idempotencyKey: "same" }), ["recall"]);
  deepEqual(await s.recalled(slot(0)), []);
  deepEqual(await s.recalled(slot(1)), ["reply 3: 2"]);
});

test("an idle actor saves its age, and then stops", async () => {
  const s = await begin();
  await s.call("add");
  await s.saved(1);
  s.time += 30_000;
  deepEqual(await s.wait(100), [], "not without a lease");
  await s.lease();
  deepEqual(await s.wait(100), ["save 2"]);
  await s.saved(2);
  deepEqual(await s.wait(100), ["stopped"]);
  await s.order(Order_Kind.EVICT);
  equal(s.shard.awake, 0);
});

test("a generator starts with its lease check, and not after the frames that came with its first Flow", async () => {
  const s = await begin();
  await s.call("getAndSpeak", { stream: true });
  const said = s.flow({ seq: 1n });
  equal(runs, 1);
  await said;
});

test("a stream that nobody answers is cut off if it keeps other calls waiting", async () => {
  const s = await begin();
  await s.call("speak", { stream: true });
  deepEqual(await s.wait(1500), []);
  await s.call("get");
  deepEqual(await s.wait(1000), ["end: stream_broken", "reply 2: 0"]);
});

test("a stream that nobody answers runs no handler, and leaves none counted as running", async () => {
  const s = await begin();
  for (let seq = 1n; seq < 12n; seq++) {
    deepEqual(await s.call("getAndSpeak", { stream: true }), [`reply ${seq}: opened`]);
    deepEqual(await s.flow({ seq, cancel: true }), ["end: stream_broken"]);
  }
  equal(runs, 0);
});

test("a slow call to another actor is not repeated so often that its host refuses it", async () => {
  const s = await begin();
  deepEqual(await s.call("relay"), ["request"]);
  // The gateway repeats each copy every second, and a host lets 32 attempts wait.
  deepEqual(await s.wait(2900), []);
  await s.lease();
  deepEqual(await s.wait(100), ["request"]);
});

test("every attempt at a slow call from another actor may wait", async () => {
  const s = await Story.awake(actor({ name: "job", methods: { work: () => new Promise<void>(() => {}) } }));
  // Copies leave at 0, 3, 6 and 9 s, and the gateway repeats each every second.
  for (let i = 0; i < 10 + 7 + 4 + 1; i++) deepEqual(await s.call("work", { idempotencyKey: "slow" }), []);
});

test("reading a state that another language saved does not write it", async () => {
  const s = new Story(actor({ name: "ledger", state: { id: 0, added: 0 }, methods: { get: (c) => c.state.added } }));
  await s.lease();
  await s.state([create(EntrySchema, { key: Buffer.from("u"), value: Buffer.from(`{"id":9007199254740991}`) })]);
  deepEqual(await s.call("get"), ["reply 1: 0"]);
});

test("a state with an integer that would be rounded is neither shown nor written", async () => {
  const s = new Story(actor({ name: "ledger", state: { id: 0, added: 0 }, methods: { add: (c) => ++c.state.added } }));
  await s.lease();
  await s.state([create(EntrySchema, { key: Buffer.from("u"), value: Buffer.from(`{"id":9007199254740993}`) })]);
  deepEqual(await s.call("add"), ["reply 1: actor_panic"]);
});

const dueAlarm = (key: Buffer) => create(EntrySchema, { key, value: toBinary(AlarmSchema, create(AlarmSchema)) });

test("an alarm runs once, though its name is not UTF-8", async () => {
  const s = new Story(actor({ name: "clock", methods: { get: () => 0 }, onAlarm() {} }));
  await s.lease();
  await s.state([dueAlarm(Buffer.from("l\xff", "latin1"))]);
  deepEqual(await s.ring(), ["save 1"]);
  await s.saved(1);
  deepEqual(await s.ring(), []);
});

test("an alarm does not ring before its setting is saved", async () => {
  let rung = 0;
  const s = await Story.awake(
    actor({ name: "clock", methods: { set: (c) => c.alarms.set("mail", 0) }, onAlarm: () => void rung++ }),
  );
  deepEqual(await s.call("set"), ["save 1"]);
  await s.ring(); // as for an alarm that this one has replaced
  equal(rung, 0);
  await s.saved(1);
  equal(rung, 1);
});

test("an alarm is put off if waking outlasts its ring", async () => {
  const onWake = () => new Promise(() => {});
  const s = new Story(actor({ name: "slow", callTimeout: 10_000, methods: { get: () => 0 }, onWake, onAlarm() {} }));
  await s.lease();
  await s.state([dueAlarm(Buffer.from("lname"))]);
  await s.ring();
  deepEqual(await s.wait(10_000), ["save 1"]);
  equal(fromBinary(AlarmSchema, s.saves[0]?.entries[0]?.value as Uint8Array).failures, 1);
});

test("a host that is short of memory puts an idle actor to sleep, and frees its state", async () => {
  const s = await Story.awake(probe);
  await s.call("get");
  sleepLeastRecentlyUsed([s.shard], 0.1);
  deepEqual(await s.wait(200), ["stopped"]);
  await s.order(Order_Kind.EVICT);
  for (const { storage } of s.shard.actors) equal(storage.entries.size, 0);
});

test("a host that is out of memory refuses calls and gives up loads, until it has room again", async () => {
  const s = await Story.awake(probe);
  Object.assign(s.shard.host, { outOfMemory: true });
  deepEqual(await s.call("get"), ["reply 1: overloaded"]);
  Object.assign(s.shard.host, { outOfMemory: false });
  deepEqual(await s.call("get"), ["reply 2: 0"]);

  s.generation++;
  deepEqual(await s.call("get"), ["load"]);
  Object.assign(s.shard.host, { outOfMemory: true });
  deepEqual(await s.state(), ["reply 3: stale_route", "stopped"]);
});

test("a call that overtakes its State waits a little before asking for it", async () => {
  const s = await Story.awake(probe);
  s.generation++;
  deepEqual(await s.call("get", { stateSent: true }), []);
  deepEqual(await s.wait(100), ["load"]);
  deepEqual(await s.state(), ["reply 1: 0"]);
});

test("the hook for sleep waits for a backlog", async () => {
  const fill = (c: Context<unknown>) => c.kv.put("large", "x".repeat(1 << 20));
  const s = await Story.awake(actor({ name: "large", methods: { fill }, onSleep: () => runs++ }));
  runs = 0;
  await s.call("fill");
  await s.call("fill");
  await s.order(Order_Kind.STOP);
  equal(runs, 0);
  await s.saved(1);
  equal(runs, 1);
});

test("a Save is repeated as soon as its leader is connected again", async () => {
  const s = await Story.awake(probe);
  await s.call("add");
  await s.wait(400);
  await s.wait(100);
  equal(s.saves.length, 2);
  s.shard.reconnected(1);
  await s.wait(10);
  equal(s.saves.length, 3);
});
