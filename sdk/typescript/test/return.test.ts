// A forgotten await lets a helper go on a few microtasks after its handler has returned, before the call has ended.

import { deepEqual, equal, match, ok } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { actor, type Context, local } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";

type C = Context<{ paid: boolean }>;

async function after(awaits: number, act: () => void): Promise<void> {
  for (let i = 0; i < awaits; i++) await null;
  act();
}

/** Returns which of a helper's five changes took effect, the socket's close code, and what was logged. */
async function pay(method: "plain" | "promise" | "generator", awaits: number) {
  const errors: string[] = [];
  const start = (c: C) => {
    c.kv.put("due", true);
    c.broadcast("early");
    void after(awaits, () => {
      c.state.paid = true;
      c.kv.put("paid", true);
      c.kv.delete("due");
      c.alarms.set("paid", c.now() + 1e9);
      c.broadcast("paid");
    });
  };
  const payer = actor({
    name: "payer",
    state: { paid: false },
    methods: {
      plain: start,
      promise: async (c: C) => start(c),
      async *generator(c: C) {
        yield 1;
        start(c);
      },
      get: (c: C) => [c.state.paid, c.kv.get("paid") === true, !c.kv.get("due"), c.alarms.list().length > 0],
    },
    onConnect() {},
    onAlarm() {},
  });
  const log = { info() {}, warn() {}, error: (line: string) => errors.push(line) };
  const one = new TestCluster([payer], { log }).actor(payer, "k");
  const socket = await one.connect();
  await one.call[method]();
  await setImmediate();
  await one.sleep();
  equal(socket.messages[0], "early");
  return { effects: [...(await one.call.get()), socket.messages.includes("paid")], code: socket.closed?.code, errors };
}

for (const method of ["plain", "promise", "generator"] as const) {
  test(`what a helper does just after a handler is saved whole, or is late: ${method}`, async () => {
    for (let awaits = 0; awaits < 12; awaits++) {
      const { effects, code, errors } = await pay(method, awaits);
      // JavaScript tells of a promise's end only after the microtasks that were queued before it.
      const late = awaits > (method === "plain" ? 0 : 1);
      deepEqual([awaits, effects, code], [awaits, Array(5).fill(!late), late ? 1012 : undefined]);
      match(errors.join(), late ? /after its handler had returned/ : /^$/);
    }
  });
}

const log = { info() {}, warn() {}, error() {} };

test("a send just after onConnect closes the new socket, after what was sent in time", async () => {
  for (let awaits = 1; awaits < 12; awaits++) {
    const room = actor({
      name: "room",
      onConnect(_, connection) {
        connection.send("early");
        void after(awaits, () => connection.send("late"));
      },
    });
    const lobby = new TestCluster([room], { log }).actor(room, "k");
    const socket = await lobby.connect();
    await setImmediate();
    await lobby.sleep();
    deepEqual([awaits, socket.messages, socket.closed?.code], [awaits, ["early"], 1012]);
  }
});

test("a write just after a handler cannot fail its call, or reach a local", async () => {
  const cache = local((c) => c.kv.get<string>("late") ?? "nothing");
  for (let awaits = 1; awaits < 12; awaits++) {
    let helper: Promise<unknown> | undefined;
    const shelf = actor({
      name: "shelf",
      methods: {
        start(c) {
          helper = after(awaits, () => {
            c.kv.put("large", "x".repeat(3 << 20));
            c.kv.put("late", "late");
            c.local(cache);
          }).catch((error) => error);
        },
        get: (c) => c.local(cache),
      },
    });
    const { call } = new TestCluster([shelf], { log }).actor(shelf, "k");
    await call.start();
    ok((await helper) instanceof DOMException);
    equal(await call.get(), "nothing");
  }
});
