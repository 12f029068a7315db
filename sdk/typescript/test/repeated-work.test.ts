// Work that Berth itself repeats takes effect once.

import { deepEqual, equal, rejects } from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { actor, type Context } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";
import * as wire from "../src/wire/messages.js";
import { Story } from "./story.js";

const [MINUTE, HOUR] = [60_000, 3_600_000];
const UPGRADED = create(wire.LeaseSchema, { term: 1n, session: 1n, duration: 1n, clusterVersion: 3 });
const log = { info() {}, warn() {}, error() {} };

const wallet = actor({
  name: "wallet",
  state: { total: 0 },
  sleepAfter: 1e9, // as if it were in use
  methods: {
    charge: (c, cents: number) => {
      c.state.total += cents;
      return "c".repeat(Math.min(cents, 2000));
    },
  },
});
type Wallet = typeof wallet;

/** Tells a handler which actor its call is for, and returns the call. */
async function innerCall(story: Story): Promise<wire.Request | undefined> {
  await story.hear(create(wire.ReplySchema, { seq: story.requests.at(-1)?.seq, id: "target" }));
  return story.requests.findLast(({ op }) => op === wire.Op.CALL);
}

test("an imported alarm keeps its calls' keys to itself", async () => {
  const invoice = actor({
    name: "invoice",
    methods: { issue() {} },
    onAlarm: (c) => c.actor<Wallet>("wallet", "ann").call.charge(1),
  });
  const keys = [];
  for (const token of ["1.4", "id/1.4", "source/1.4"]) {
    const story = new Story(invoice);
    const value = toBinary(wire.AlarmSchema, create(wire.AlarmSchema, { token }));
    await story.lease();
    await story.state([create(wire.EntrySchema, { key: Buffer.from("lbill"), value })]);
    await story.ring();
    keys.push((await innerCall(story))?.idempotencyKey);
  }
  equal(keys[0]?.length, 64);
  deepEqual([keys[1] === keys[0], keys[2] === keys[0]], [true, false]);
});

test("a close hook's call asks for a receipt that is kept", async () => {
  const story = await Story.awake(actor({ name: "room", onMessage() {}, onClose: (c) => charge(c, 1) }));
  await story.socket({ kind: wire.SocketEvent_Kind.CONNECT });
  await story.saved(1);
  await story.socket({ kind: wire.SocketEvent_Kind.CLOSE });
  equal((await innerCall(story))?.keepReceipt, true);
});

test("in the test kit, a close hook's call is not taken for the connect's", async () => {
  const room = actor({ name: "room", onConnect: (c) => charge(c, 1), onMessage() {}, onClose: (c) => charge(c, 1) });
  const cluster = new TestCluster([wallet, room]);
  await (await cluster.actor(room, "a").connect()).close();
  equal(cluster.actor(wallet, "ann").state.total, 2);
});

type Handler = Pick<Context<unknown>, "actor" | "now">;

async function charge(c: Pick<Handler, "actor">, cents: number, id?: string): Promise<void> {
  await c.actor<Wallet>("wallet", "ann").call.charge(cents, { id });
}

/** It writes nothing itself. */
const relay = actor({ name: "relay", methods: { charge: (c, cents: number) => charge(c, cents) } });
const throughRelay = (c: Handler, cents: number, id?: string) =>
  c.actor<typeof relay>("relay", "r").call.charge(cents, { id });

/** Starts an alarm at the time 0 that pays, and then fails for the first hour. */
async function failingAlarm(pay: (c: Handler) => Promise<unknown>) {
  const invoice = actor({
    name: "invoice",
    methods: { issue: (c) => c.alarms.set("due", c.now()) },
    async onAlarm(c) {
      await pay(c);
      if (c.now() < HOUR) throw new Error("the mail is down");
    },
  });
  const cluster = new TestCluster([wallet, relay, invoice], { now: 0, log });
  await cluster.actor(invoice, "a").call.issue();
  await cluster.advance(HOUR + 10 * MINUTE);
  return { total: cluster.actor(wallet, "ann").state.total, done: cluster.actor(invoice, "a").alarms.length === 0 };
}

for (const [how, pay] of Object.entries({ directly: charge, "through a relay": throughRelay })) {
  test(`an alarm that keeps failing charges once, ${how}`, async () => {
    deepEqual(await failingAlarm((c) => pay(c, 1)), { total: 1, done: true });
    deepEqual(await failingAlarm((c) => pay(c, 1, "due")), { total: 1, done: true });
  });

  test(`a named call with another body is refused for as long as it is repeated, ${how}`, async () => {
    deepEqual(await failingAlarm((c) => pay(c, 1 + c.now(), "due")), { total: 1, done: false });
  });
}

test("only a deploy brings a schedule's run forward", async () => {
  let answers = 0;
  const unchanged = {
    "earlier if asked later": (after: number) => (after < 2 * MINUTE ? 10 * HOUR : after + HOUR),
    "with jitter": (after: number) => after + 10 * HOUR + (++answers % 3) * HOUR,
  };
  for (let [name, next] of Object.entries(unchanged)) {
    const plan = actor({
      name: "plan",
      methods: { read() {} },
      schedules: { bill: { next: (after) => next(after), run() {} } },
    });
    const cluster = new TestCluster([plan], { now: MINUTE });
    const a = cluster.actor(plan, "a");
    const dueAfterWake = async () => {
      await a.call.read();
      await cluster.advance(MINUTE);
      return a.alarms[0]?.at;
    };
    const due = await dueAfterWake();
    deepEqual([await dueAfterWake(), await dueAfterWake(), await dueAfterWake()], [due, due, due], name);
    next = (after) => after + HOUR;
    equal(await dueAfterWake(), 5 * MINUTE + HOUR, name);
  }
});

test("a repeat of a call that changed nothing undoes no later write, and a repeated read is fresh", async () => {
  const doc = actor({
    name: "doc",
    state: { title: "" },
    methods: { set: (c, title: string) => (c.state.title = title), get: (c) => c.state.title },
  });
  for (const [draft, reply] of [
    ["draft", "draft"],
    ["long".repeat(300), "idempotency_key_reused"],
  ] as const) {
    const a = new TestCluster([doc]).actor(doc, "a");
    const [set, get] = [
      () => a.call.set(draft, { idempotencyKey: "ann" }),
      () => a.call.get(undefined, { idempotencyKey: "ann" }),
    ];
    await a.call.set(draft);
    await set().then(get);
    await a.call.set("final");
    a.crash();
    deepEqual([await set().catch(({ code }) => code), await get()], [reply, "final"]);
  }
});

test("a repeat of a call that wrote through its instance does not", async () => {
  const game = actor({
    name: "game",
    state: { goals: 0 },
    boundSockets: true,
    onMessage() {},
    methods: { score: (c) => void c.instance.transact((c) => c.state.goals++) },
  });
  const cluster = new TestCluster([game]);
  for (let i = 0; i < 2; i++) await cluster.actor(game, "a").call.score(undefined, { idempotencyKey: "goal" });
  await cluster.advance(100);
  equal(cluster.actor(game, "a").state.goals, 1);
});

test("a stream's call asks for a receipt that is kept", async () => {
  const story = await Story.awake(actor({ name: "talk", methods: { say: (c) => charge(c, 1) } }));
  await story.call("say", { stream: true });
  await story.flow({ seq: 1n });
  equal((await innerCall(story))?.keepReceipt, true);
});

test("a call is not repeated after a long gap", async () => {
  const withGap = (pay: (c: Handler) => Promise<unknown>) =>
    failingAlarm(async (c) => (c.now() === 0 || c.now() > HOUR / 2) && pay(c));
  deepEqual(await withGap((c) => charge(c, 1)), { total: 1, done: true });
  deepEqual(await withGap((c) => throughRelay(c, 1)), { total: 1, done: true });
  deepEqual(await withGap((c) => charge(c, 2000)), { total: 2000, done: true }, "a long reply");
  deepEqual(await withGap((c) => charge(c, c.now() === 0 ? 1 : 10)), { total: 11, done: true }, "a new call");
});

test("an alarm is owed until its end is saved", async () => {
  const invoice = actor({
    name: "invoice",
    methods: { issue: (c) => c.alarms.set("due", 0) },
    onAlarm: (c) => charge(c, 1),
  });
  const first = await Story.awake(invoice);
  await first.call("issue");
  await first.saved(1);
  deepEqual(await first.ring(), ["request"], "it saves nothing, so a full disk makes no difference");
  const work = (await innerCall(first))?.work;

  const next = new Story(invoice);
  const ask = () => next.call("$owed", { idempotencyKey: "", body: work });
  await next.lease();
  await next.state(first.saves.flatMap(({ entries }) => entries));
  deepEqual(await ask(), ["reply 1: true"]);
  await next.ring();
  const call = await innerCall(next);
  deepEqual(call?.work, work);
  await next.hear(create(wire.ReplySchema, { seq: call?.seq }));
  deepEqual([await ask(), await next.saved(1)], [[], ["reply 2: false"]]);
});

for (const [name, answer, kept] of [
  ["it is owed", { body: Buffer.from("true") }, true],
  ["nobody answers", undefined, true],
  ["its actor has an old host", { error: { code: "unknown_method" } }, true],
  ["it is over", { body: Buffer.from("false") }, false],
  ["its actor is destroyed", { error: { code: "not_found" }, binding: { destroyed: true } }, false],
  ["its actor is not imported yet", { error: { code: "not_found" } }, true],
] as const) {
  test(`a receipt of repeated work is ${kept ? "kept" : "freed"} if ${name}`, async () => {
    const story = await Story.awake(
      actor({ name: "till", state: { n: 0 }, sleepAfter: 1e9, methods: { add: (c) => ++c.state.n } }),
    );
    const work = toBinary(
      wire.WorkSchema,
      create(wire.WorkSchema, { key: "default/invoice/a", name: Buffer.from("l1.1/due") }),
    );
    const call = () => story.call("add", { idempotencyKey: "a".repeat(64), keepReceipt: true, work });
    const pass = async (time: number) => {
      await story.wait(time);
      await story.lease();
      await story.wait(100);
    };
    await call();
    await story.saved(1);
    await pass(9 * MINUTE);
    equal(story.requests.length, 0);
    await pass(2 * MINUTE);
    const [question] = story.requests;
    deepEqual([question?.key, question?.method, question?.noCreate], ["default/invoice/a", "$owed", true]);
    if (answer) await story.hear(create(wire.ReplySchema, { seq: question?.seq, ...answer }));
    await pass(HOUR);
    deepEqual(await call(), [kept ? "recall" : "save 2"]);
    await pass(HOUR);
    await story.order(wire.Order_Kind.EVICT);
    equal(story.shard.host.receipts.left, 1000);
  });
}

test("a chain that keeps failing between two calls charges once, though its wallet restarts", async () => {
  const order = actor({
    name: "order",
    methods: {
      async place(c) {
        await c.actor<Wallet>("wallet", "stock").call.charge(1);
        if (c.now() === 0 || c.now() >= HOUR) await charge(c, 1);
        if (c.now() < HOUR) throw new Error("the mail is down");
      },
    },
  });
  const invoice = actor({
    name: "invoice",
    methods: { issue: (c) => c.alarms.set("due", 0) },
    onAlarm: (c) => c.actor<typeof order>("order", "a").call.place(),
  });
  const cluster = new TestCluster([wallet, order, invoice], { now: 0, log });
  const ann = cluster.actor(wallet, "ann");
  await cluster.actor(invoice, "a").call.issue();
  await cluster.advance(MINUTE);
  ann.crash();
  await ann.call.charge(0);
  await cluster.advance(HOUR + 10 * MINUTE);
  deepEqual([ann.state.total, cluster.actor(invoice, "a").alarms], [1, []]);
});

test("a step that fails long after its call does not make that again", async () => {
  const order = actor({
    name: "order",
    tasks: {
      ship: (t) =>
        t.step("ship", async (s) => {
          await charge(s, 1);
          await t.sleep("packing", HOUR);
          if (s.failures === 0) throw new Error("the van has left");
        }),
    },
    methods: { place: (c) => c.tasks.start("ship").id },
  });
  const cluster = new TestCluster([wallet, order], { log });
  const id = await cluster.actor(order, "a").call.place();
  await cluster.advance(HOUR + 10 * MINUTE);
  deepEqual([cluster.actor(wallet, "ann").state.total, cluster.actor(order, "a").task(id)?.status], [1, "completed"]);
});

test("a step that meets a held actor loses no try", async () => {
  let tries = 0;
  let giveUp = (_why: string) => {};
  const pay = (s: Pick<Handler, "actor">) =>
    Promise.race([charge(s, ++tries), new Promise((_, fail) => (giveUp = fail))]);
  const order = actor({
    name: "order",
    taskTries: 1,
    tasks: { pay: (t) => t.step("pay", pay) },
    methods: { place: (c) => c.tasks.start("pay") },
  });
  const story = await Story.awake(order);
  await story.hear(UPGRADED);
  await story.call("place");
  await story.saved(1);
  const error = { code: "held_for_restore" };
  await story.hear(create(wire.ReplySchema, { seq: (await innerCall(story))?.seq, error }));
  giveUp("the wallet is held");
  await story.said();
  await story.saved(2);
  await story.wait(1000);
  await story.ring();
  await story.saved(3);
  equal(tries, 2);
});

test("a repeat of a call that changed nothing lets no other actor write, and reads others afresh", async () => {
  const till = actor({
    name: "till",
    state: { total: 0 },
    methods: { add: (c) => ++c.state.total, total: (c) => c.state.total },
  });
  const tillOf = (c: Handler) => c.actor<typeof till>("till", "a").call;
  const shop = actor({
    name: "shop",
    state: { stock: 0 },
    methods: {
      restock: (c) => ++c.state.stock,
      buy: async (c) => (c.state.stock ? [--c.state.stock, await tillOf(c).add()] : "sold out"),
      takings: (c) => tillOf(c).total(),
    },
  });
  const a = new TestCluster([till, shop], { log }).actor(shop, "a");
  const buy = () => a.call.buy(undefined, { idempotencyKey: "order" });
  const takings = () => a.call.takings(undefined, { idempotencyKey: "poll" });
  await buy();
  await a.call.restock();
  deepEqual([await buy(), await takings(), a.state.stock], ["sold out", 0, 1]);
  await a.call.buy();
  equal(await takings(), 1);
});

test("a named call with another body is refused after a long gap", async () => {
  const pay = async (c: Handler) => (c.now() === 0 || c.now() > HOUR / 2) && charge(c, 1 + c.now(), "due");
  deepEqual(await failingAlarm(pay), { total: 1, done: false });
});

test("an actor in the middle of a chain does not run again after a long gap", async () => {
  const billing = actor({
    name: "billing",
    state: { issued: 0 },
    sleepAfter: 1e9,
    methods: { bill: (c) => c.actor<Wallet>("wallet", `${++c.state.issued}`).call.charge(1) },
  });
  const plan = actor({
    name: "plan",
    methods: { start: (c) => c.alarms.set("due", 0) },
    async onAlarm(c) {
      if (c.now() === 0 || c.now() > HOUR) await c.actor<typeof billing>("billing", "a").call.bill();
      if (c.now() <= HOUR) throw new Error("the mail is down");
    },
  });
  const cluster = new TestCluster([wallet, billing, plan], { now: 0, log });
  await cluster.actor(plan, "a").call.start();
  await cluster.advance(HOUR + 10 * MINUTE);
  await cluster.actor(wallet, "2").call.charge(0);
  deepEqual([cluster.actor(wallet, "1").state.total, cluster.actor(wallet, "2").state.total], [1, 0]);
});

test("a replicated alarm that has failed for long may still make a new call", async () => {
  const invoice = actor({
    name: "invoice",
    durability: "replicated",
    methods: { issue: (c) => c.alarms.set("due", 0) },
    async onAlarm(c) {
      if (c.now() === 0 || c.now() > HOUR) for (const cents of [1, 10]) await charge(c, cents);
      if (c.now() <= HOUR) throw new Error("the mail is down");
      await charge(c, 100);
    },
  });
  const cluster = new TestCluster([wallet, invoice], { now: 0, log });
  await cluster.actor(invoice, "a").call.issue();
  await cluster.advance(HOUR + 10 * MINUTE);
  equal(cluster.actor(wallet, "ann").state.total, 111);
});

test("the reply of a read that has called others is saved up to 16 KiB, and a longer one stays on its host", async () => {
  let words = 500;
  const till = actor({ name: "till", methods: { text: () => "long".repeat(words) } });
  const shop = actor({
    name: "shop",
    state: { stock: 0 },
    methods: {
      restock: (c) => ++c.state.stock,
      buy: async (c) => (c.state.stock ? --c.state.stock : c.actor<typeof till>("till", "a").call.text()),
    },
  });
  const a = new TestCluster([till, shop], { log }).actor(shop, "a");
  const first = await a.call.buy(undefined, { idempotencyKey: "order" });
  words = 5000;
  const long = await a.call.buy(undefined, { idempotencyKey: "long" });
  await a.call.restock();
  equal(await a.call.buy(undefined, { idempotencyKey: "long" }), long);
  a.crash();
  equal(await a.call.buy(undefined, { idempotencyKey: "order" }), first);
  await rejects(a.call.buy(undefined, { idempotencyKey: "long" }), { code: "idempotency_key_reused" });
});

test("reads leave half of the room for receipts to writes", async () => {
  const saved: string[] = [];
  for (const receiptRoom of [75, 74, 50, 49]) {
    const s = new Story(actor({ name: "job", methods: { read: () => "x".repeat(900) } }));
    await s.lease();
    await s.state([]);
    s.shard.quotas.learn(create(wire.QuotaSchema, { namespace: "default", receiptRoom }), s.time);
    await s.call("read", { keepReceipt: true, idempotencyKey: "poll" });
    const bytes = s.saves.at(-1)?.receiptBytes ?? 0n;
    saved.push(bytes > 900n ? "a reply" : bytes > 0n ? "a mark" : "nothing");
  }
  deepEqual(saved, ["a reply", "a mark", "a mark", "nothing"]);
});

test("a full disk keeps the mark of an answer for another host, for as long as it has room for that", async () => {
  const got: string[] = [];
  for (const [first, takesMarks] of [
    ["sold out", true],
    ["x".repeat(900), true],
    ["sold out", false],
  ] as const) {
    let inStock = false;
    const kind = actor({
      name: "job",
      state: { sold: 0 },
      methods: { buy: (c) => (inStock ? ++c.state.sold : first) },
    });
    const [full, other] = [new Story(kind), new Story(kind)];
    await full.lease();
    await full.state([]);
    const disk = { noGrowth: true, noWrites: true, takesMarks };
    full.shard.quotas.learn(create(wire.QuotaSchema, { namespace: "default", receiptRoom: 100, disk }), full.time);
    await full.call("buy", { keepReceipt: true, idempotencyKey: "order" });
    inStock = true;
    await other.lease();
    await other.state(full.saves.flatMap((save) => save.entries));
    await other.call("buy", { keepReceipt: true, idempotencyKey: "order" });
    const saved = full.saves.at(-1)?.receiptBytes ?? 0n;
    const mark = saved > 900n ? "a long mark" : saved > 0n ? "a short mark" : "no mark";
    got.push(`${mark}, and the repeat ${other.saves.length > 0 ? "writes" : "does not write"}`);
  }
  const marked = "a short mark, and the repeat does not write";
  deepEqual(got, [marked, marked, "no mark, and the repeat writes"]);
});

test("a repeat of a call that changed nothing writes nothing, though room is short", async () => {
  let inStock = false;
  const s = new Story(
    actor({ name: "job", state: { sold: 0 }, methods: { buy: (c) => (inStock ? ++c.state.sold : "sold out") } }),
  );
  await s.lease();
  await s.state([]);
  const quota = { namespace: "default", receiptRoom: 49, actorBytes: 1n << 20n, room: 1n << 20n };
  s.shard.quotas.learn(create(wire.QuotaSchema, quota), s.time);
  await s.call("buy", { keepReceipt: true, idempotencyKey: "order" });
  inStock = true;
  await s.call("buy", { keepReceipt: true, idempotencyKey: "order" });
  deepEqual(s.saves, []);
  deepEqual(
    s.replies.map(({ body }) => Buffer.from(body).toString()),
    ['"sold out"', '"sold out"'],
  );
});

for (const [name, saves, want] of [
  ["two sleeps", [5, 5, 5], '"sold out"'],
  ["an earlier state", [5, 4], '"a new answer"'],
  ["a loss and a sleep", [5, 4, 5], '"a new answer"'],
  ["no numbers", [0, 0], '"a new answer"'],
] as const) {
  test(`an actor that once lost its state keeps an unsaved answer unless it loses more: ${name}`, async () => {
    let inStock = false;
    const buy = (c: Context<{ sold: number }>) => (inStock && ++c.state.sold ? "a new answer" : "sold out");
    const s = new Story(actor({ name: "job", state: { sold: 0 }, methods: { buy } }));
    await s.lease();
    const quota = { namespace: "default", receiptRoom: 49, actorBytes: 1n << 20n, room: 1n << 20n };
    s.shard.quotas.learn(create(wire.QuotaSchema, quota), s.time);
    const entries = [create(wire.EntrySchema, { key: Buffer.from("uk"), value: Buffer.from("1") })];
    for (const save of saves) {
      await s.order(wire.Order_Kind.EVICT);
      s.generation++;
      const lastSave = Uint8Array.of(...new Uint8Array(15), save, Number(s.generation));
      await s.state(entries, 0, { lost: true, lastSave });
      if (!inStock) await s.call("buy", { keepReceipt: true, idempotencyKey: "order" });
      inStock = true;
    }
    await s.call("buy", { keepReceipt: true, idempotencyKey: "order" });
    await s.saved(1);
    deepEqual(
      s.replies.map(({ body }) => Buffer.from(body).toString()),
      ['"sold out"', want],
    );
  });
}

test("reads that call others do not fill their actor", async () => {
  const s = await Story.awake(
    actor({
      name: "job",
      methods: {
        page(c) {
          c.actor<Wallet>("wallet", "a")
            .call.charge(0)
            .catch(() => {});
          return "x".repeat(16_000);
        },
      },
    }),
  );
  s.shard.host.receipts.left = 1e6;
  for (let i = 1; i <= 2500; i++) {
    await s.call("page", { keepReceipt: true, idempotencyKey: `k${i}` });
    await s.saved(i);
  }
  equal(Number(s.saves.at(-1)?.receiptBytes) >> 20, 32);
});
