import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { actor, type Connection, type Instance } from "../src/index.js";
import { Home } from "../src/testing/home.js";
import { TestCluster } from "../src/testing/index.js";

const log = { info() {}, warn() {}, error() {} };
const [MINUTE, HOUR] = [60_000, 3_600_000];

test("ephemeral and large messages keep their places", async () => {
  const room = actor({
    name: "room",
    onMessage(c, connection, message) {
      c.broadcast("typing", { ephemeral: true, except: connection });
      c.broadcast(message);
      connection.send("sent", { ephemeral: true });
    },
  });
  const lobby = new TestCluster([room]).actor(room, "k");
  const [ada, bob] = [await lobby.connect(), await lobby.connect()];
  for (const size of [1, (1 << 20) + 1, 32 << 20]) {
    const text = "".padEnd(size, "abcdefg");
    await ada.send(text);
    const heard = [ada, bob].map(({ messages }) => messages.splice(0).map((m) => (m === text ? "it" : m.slice(0, 9))));
    deepEqual(heard, [
      ["it", "sent"],
      ["typing", "it"],
    ]);
  }
  await rejects(ada.send(new Uint8Array((32 << 20) + 1)), { code: "too_large" });
  equal(ada.closed?.code, 1009);
});

test("a timer sends and saves until something fails", async () => {
  let kept!: { instance: Instance<number>; connection: Connection };
  const room = actor({
    name: "room",
    state: 0,
    boundSockets: true,
    onConnect(c, connection) {
      kept = { instance: c.instance, connection };
    },
  });
  const cluster = new TestCluster([room], { log });
  const lobby = cluster.actor(room, "k");
  const ada = await lobby.connect();
  const { instance, connection } = kept;
  connection.send("one");
  const first = instance.transact((c) => ++c.state);
  instance.broadcast("two");
  const failed = instance.transact((c) => Promise.reject(`no ${++c.state}`));
  const last = instance.transact((c) => ++c.state);
  connection.send("never");
  await cluster.advance(0);
  deepEqual([ada.messages, ada.closed?.code, await first, lobby.state], [["one", "two"], 1012, 1, 1]);
  await rejects(failed, { code: "actor_error" });
  await rejects(last, { code: "unavailable", executed: "no" });
  ok(instance.signal.aborted);

  const bob = await lobby.connect();
  kept.connection.send("again", { ephemeral: true });
  kept.connection.close(4000);
  await cluster.advance(0);
  deepEqual([bob.messages, bob.closed?.code], [["again"], 4000]);
});

test("a schedule repeats through sleep and failures", async () => {
  let [failing, interval] = [false, HOUR];
  const runs: number[] = [];
  const kind = actor({
    name: "digest",
    methods: { alarms: (c) => c.alarms.list().length },
    schedules: {
      hourly: {
        next: (after) => after + interval,
        run: (_, at) => (failing ? Promise.reject("no") : runs.push(at / MINUTE)),
      },
    },
  });
  const cluster = new TestCluster([kind], { now: 0, log });
  const wake = async () => equal(await cluster.actor(kind, "k").call.alarms(), 0);
  await wake();
  await cluster.advance(90 * MINUTE);
  await wake(); // which must not put it off
  await cluster.advance(HOUR);
  deepEqual(runs.splice(0), [60, 120]);

  failing = true;
  await cluster.advance(3 * HOUR);
  failing = false;
  await cluster.advance(30 * MINUTE);
  deepEqual(runs.splice(0), [180]);

  interval = MINUTE; // as after a deploy
  await wake();
  await cluster.advance(2 * MINUTE);
  deepEqual(runs, [361, 362]);

  interval = 0;
  throws(() => new TestCluster([kind]), /"hourly" gives/);
});

// The actor wakes just after a run, on a host whose clock has yet to reach the time of that run.
for (const [name, next, want] of [
  ["on the hour", (after: number) => after - (after % HOUR) + HOUR, [HOUR, 2 * HOUR]],
  ["with an interval", (after: number) => after + HOUR, [HOUR, 2 * HOUR]],
  ["with one time", (after: number) => (after < HOUR ? HOUR : undefined), [HOUR]],
] as const) {
  test(`a schedule ${name} does not run again on a clock that is behind`, async (t) => {
    const runs: number[] = [];
    const kind = actor({
      name: "bill",
      methods: { wake() {} },
      schedules: { charge: { next, run: (_, at) => runs.push(at) } },
    });
    const cluster = new TestCluster([kind], { now: 0, log });
    const bill = cluster.actor(kind, "k");
    await bill.call.wake();
    await cluster.advance(HOUR);
    await bill.sleep();
    t.mock.method(Home.prototype, "wall", function (this: Home) {
      return this.elapsed - 1000;
    });
    await bill.call.wake();
    await cluster.advance(90 * MINUTE);
    deepEqual(runs, want);
  });
}

test("a timer that sends to nobody does not keep its actor awake", async () => {
  let instance!: Instance<undefined>;
  const room = actor({
    name: "room",
    boundSockets: true,
    onConnect(c) {
      instance = c.instance;
    },
  });
  const cluster = new TestCluster([room], { log });
  const play = async () => {
    for (let second = 0; second < 60; second++) {
      instance.broadcast("frame", { ephemeral: second % 2 === 0 });
      await cluster.advance(1000);
    }
  };
  const ada = await cluster.actor(room, "k").connect();
  await play();
  deepEqual([ada.messages.length, instance.signal.aborted], [60, false]);
  await ada.close();
  await play();
  ok(instance.signal.aborted);
});
