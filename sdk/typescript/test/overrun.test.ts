// Handlers that overrun, hang or are paused, and what they do once their turn is over.

import { deepEqual, doesNotMatch, equal, notEqual, ok } from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { actor, type Connection } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";
import {
  AlarmSchema,
  EntrySchema,
  Op,
  Order_Kind,
  RequestSchema,
  SocketEvent_Kind,
  SocketEventSchema,
} from "../src/wire/messages.js";
import { Story } from "./story.js";

const knownDueAlarm = create(EntrySchema, {
  key: Buffer.from("lx"),
  value: toBinary(AlarmSchema, create(AlarmSchema)),
});

/** Acknowledges the last Save, if there is one. */
const knownSave = (s: Story) => s.saved(Number(s.saves.at(-1)?.seq ?? 0));

/** Lets time pass under a lease, with a tick every second. */
async function knownPass(s: Story, milliseconds: number): Promise<string[]> {
  const said: string[] = [];
  for (let left = milliseconds; left > 0; left -= 1000)
    said.push(...(await s.lease()), ...(await s.wait(Math.min(left, 1000))));
  return said;
}

for (const hangs of [7, 8]) {
  test(`an actor outlives an alarm hook that hangs ${hangs} times`, async () => {
    let tries = 0;
    const onAlarm = () => (++tries <= hangs ? new Promise(() => {}) : undefined);
    // A caller would keep it awake just as well.
    const s = new Story(actor({ name: "job", sleepAfter: 3_600_000, methods: { get: () => 7 }, onAlarm }));
    await s.lease();
    await s.state([knownDueAlarm]);
    for (let round = 0; round < 200 && tries <= hangs; round++) {
      const said = [...(await s.ring()), ...(await knownPass(s, 6000)), ...(await knownSave(s))];
      if (said.includes("stopped")) {
        await s.order(Order_Kind.EVICT);
        s.generation++;
        await s.state([knownDueAlarm]);
      }
    }
    await knownSave(s);
    const reply = (await s.call("get")).join();
    ok(
      tries > hangs && reply.endsWith(": 7"),
      `after 20 minutes the alarm has had ${tries} tries, and a call gets "${reply}"`,
    );
  });
}

for (const pause of [900, 1100]) {
  test(`a close hook's writes outlast a pause of its host for ${pause} ms`, async () => {
    let pauses = 1;
    const s: Story = await Story.awake(
      actor({
        name: "room",
        callTimeout: 1000,
        onConnect() {},
        async onClose(c) {
          await Promise.resolve();
          if (pauses-- > 0) s.time += pause; // as when another actor's handler blocks the event loop
          c.kv.put("left", true);
        },
      }),
    );
    await s.socket({ kind: SocketEvent_Kind.CONNECT });
    await knownSave(s);
    for (let attempt = 0; attempt < 2; attempt++) {
      await s.lease();
      await s.socket({ kind: SocketEvent_Kind.CLOSE });
      await knownSave(s);
    }
    const keys = s.saves.flatMap((save) => save.entries.map((entry) => Buffer.from(entry.key).toString()));
    ok(keys.includes("uleft"), "the connection is gone, and its close hook has left no trace");
  });
}

for (const callTimeout of [5000, 10_000]) {
  test(`a message that overruns is not handled again, with a callTimeout of ${callTimeout}`, async () => {
    let runs = 0;
    const onMessage = () => new Promise(() => runs++);
    const s = await Story.awake(actor({ name: "room", callTimeout, onMessage }));
    await s.socket({ kind: SocketEvent_Kind.CONNECT });
    await knownSave(s);
    const event = { kind: SocketEvent_Kind.MESSAGE, connection: "0123456789abcdefghjk-1", number: 1n };
    const body = toBinary(SocketEventSchema, create(SocketEventSchema, event));
    const named = { key: "default/room/k", id: "id", generation: s.generation };
    const send = (seq: bigint) =>
      s.hear(create(RequestSchema, { ...named, op: Op.CALL, seq, method: "$socket", body, timeoutMs: 9500 }));
    await send(100n);
    await knownPass(s, 11_000);
    await knownSave(s);
    await send(101n); // its gateway's repeat
    equal(runs, 1, "the message is handled a second time, and no close was posted");
  });
}

test("a callTimeout is honoured or refused", async () => {
  let s: Story;
  let signal: AbortSignal | undefined;
  try {
    s = new Story(
      actor({
        name: "job",
        callTimeout: 120_000,
        methods: { get: () => 0 },
        onAlarm(c) {
          signal = c.signal;
          return new Promise(() => {});
        },
      }),
    );
  } catch {
    return;
  }
  await s.lease();
  await s.state([knownDueAlarm]);
  await s.ring();
  await knownPass(s, 15_000);
  equal(signal?.aborted, false, "a callTimeout of 120 s is accepted, and the alarm's hook is given up on within 15 s");
});

test("each overrun is logged, and handlers that do not return are reported until they do", async () => {
  const logged: string[] = [];
  const note = (line: string) => void logged.push(line);
  let end = () => {};
  const ended = new Promise<void>((resolve) => (end = resolve));
  const s = new Story(actor({ name: "job", methods: { hang: () => ended } }), { info: note, warn: note, error: note });
  await s.lease();
  await s.state();
  for (let n = 1; n <= 20; n++) {
    await s.call("hang");
    deepEqual(await knownPass(s, 5000), [`reply ${n}: actor_timeout`]);
  }
  equal(logged.filter((line) => line.includes("default/job/k: hang ran out of time")).length, 20);
  equal(logged.filter((line) => line.includes("have not returned")).length, 1);
  deepEqual([...s.shard.runaways.hung], ["default/job/k"]);
  end();
  deepEqual(await s.said(), []);
  equal(s.shard.runaways.hung.size, 0);
});

for (const [name, { pause, computes, fails, rest, want }] of Object.entries({
  "a pause is not an overrun": { pause: 2000, computes: false, fails: false, rest: 900, want: "7" },
  "a handler can overrun after a pause": {
    pause: 1000,
    computes: false,
    fails: false,
    rest: 1000,
    want: "actor_timeout",
  },
  "a failure that a pause may have caused is retryable": {
    pause: 2000,
    computes: false,
    fails: true,
    rest: 0,
    want: "timeout",
  },
  "a handler that blocks the event loop overruns": {
    pause: 2000,
    computes: true,
    fails: false,
    rest: 0,
    want: "actor_timeout",
  },
})) {
  test(name, async () => {
    let end = () => {};
    const ended = new Promise<void>((resolve) => (end = resolve));
    async function work() {
      await ended;
      if (fails) throw new Error("no answer came in time");
      return 7;
    }
    const s = await Story.awake(actor({ name: "job", callTimeout: 1000, methods: { work } }));
    await s.call("work");
    s.time += pause;
    if (computes) s.cpuTime += pause;
    const said = await s.wait(rest);
    end();
    deepEqual([...said, ...(await s.said())], [`reply 1: ${want}`]);
  });
}

/** Has the event loop blocked for a second at a time with no computing, as by `execSync`, until the host says something. */
async function blockUntilHeard(s: Story): Promise<string[]> {
  const said: string[] = [];
  for (let seconds = 0; seconds < 60 && said.length === 0; seconds++) {
    s.time += 1000;
    said.push(...(await s.lease()), ...(await s.wait(0)));
  }
  return said;
}

test("a message that keeps blocking the event loop overruns, and is not handled again", async () => {
  let runs = 0;
  const s = await Story.awake(actor({ name: "room", callTimeout: 1000, onMessage: () => new Promise(() => runs++) }));
  await s.socket({ kind: SocketEvent_Kind.CONNECT });
  await knownSave(s);
  await s.socket({ kind: SocketEvent_Kind.MESSAGE, number: 1n });
  await blockUntilHeard(s);
  equal(s.saves[1]?.outbox?.posts[0]?.code, 1011);
  await knownSave(s);
  await s.socket({ kind: SocketEvent_Kind.MESSAGE, number: 1n }); // its gateway's repeat
  equal(runs, 1);
});

test("a message that always blocks and then throws closes its socket", async () => {
  const onMessage = () => {
    s.time += 1200;
    throw new Error("no");
  };
  const s: Story = await Story.awake(actor({ name: "room", callTimeout: 1000, onMessage }));
  await s.socket({ kind: SocketEvent_Kind.CONNECT });
  await knownSave(s);
  for (let repeats = 0; repeats < 20 && s.saves.length === 1; repeats++) {
    await s.lease();
    await s.socket({ kind: SocketEvent_Kind.MESSAGE, number: 1n });
  }
  equal(s.saves[1]?.outbox?.posts[0]?.code, 1011, "the socket was never closed");
});

test("a hook for sleep that keeps blocking the event loop is given up on", async () => {
  const s = await Story.awake(actor({ name: "job", methods: { get: () => 0 }, onSleep: () => new Promise(() => {}) }));
  await s.call("get");
  await s.order(Order_Kind.STOP);
  deepEqual(await blockUntilHeard(s), ["stopped"]);
});

test("one long pause is not a message's overrun", async () => {
  const s = await Story.awake(actor({ name: "room", callTimeout: 1000, onMessage: () => new Promise(() => {}) }));
  await s.socket({ kind: SocketEvent_Kind.CONNECT });
  await knownSave(s);
  await s.socket({ kind: SocketEvent_Kind.MESSAGE, number: 1n });
  s.time += 60_000;
  deepEqual([...(await s.lease()), ...(await s.wait(0))], ["reply 2: timeout"]);
});

test("a late send closes its socket though the actor has slept", async () => {
  let kept: Connection<unknown> | undefined;
  const room = actor({
    name: "room",
    methods: { next: (c) => c.broadcast("second") },
    onConnect(_, connection) {
      kept = connection;
    },
  });
  const lobby = new TestCluster([room], { log: { info() {}, warn() {}, error() {} } }).actor(room, "lobby");
  const socket = await lobby.connect();
  await lobby.sleep();
  kept?.send("first");
  await lobby.call.next();
  notEqual(socket.closed, undefined, `the socket is open, and has had only ${JSON.stringify(socket.messages)}`);
});

test("the text of an unexpected exception stays out of the caller's error", async () => {
  const vault = actor({
    name: "vault",
    methods: {
      open() {
        throw new TypeError("Failed to parse URL from postgres://app:hunter2@db.internal");
      },
    },
  });
  const handle = new TestCluster([vault], { log: { info() {}, warn() {}, error() {} } }).actor(vault, "k");
  const error = await handle.call.open().catch((error: unknown) => error);
  doesNotMatch(`${error} ${JSON.stringify(error)}`, /hunter2/);
});
