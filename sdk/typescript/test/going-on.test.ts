// Work that must not stop for good.

import { deepEqual, equal, ok } from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

const HOUR = 3_600_000;
const quiet = { info() {}, warn() {}, error() {} };

test("a schedule starts and goes on though its function gives past times for an hour", async () => {
  const now = Date.now();
  const next = (after: number) => after + HOUR / 4 - (Math.floor((after - now) / HOUR) % 3 === 0 ? HOUR : 0);
  const clock = actor({
    name: "clock",
    state: { last: 0 },
    methods: { last: (c) => c.state.last },
    schedules: { tick: { next, run: (c, at) => Object.assign(c.state, { last: at }) } },
  });
  const cluster = new TestCluster([clock], { now, log: quiet });
  const a = cluster.actor(clock, "a");
  await a.call.last();
  await cluster.advance(5 * HOUR);
  ok((await a.call.last()) > now + 4 * HOUR);
});

test("a test's clock goes on past a hook that never returns", { timeout: 60_000 }, async () => {
  let aborted = 0;
  const stuck = actor({
    name: "stuck",
    callTimeout: 200,
    methods: { plan: (c) => c.alarms.set("ask", c.now()) },
    async onAlarm(c) {
      await once(c.signal, "abort");
      aborted++;
    },
  });
  const cluster = new TestCluster([stuck], { log: quiet });
  await cluster.actor(stuck, "a").call.plan();
  await cluster.advance(700);
  equal(aborted, 1);
});

test("a task ends though a handler that looks at it is always next", async () => {
  const polls = new EventEmitter();
  const worker = actor({
    name: "worker",
    tasks: { work: () => once(polls, "poll") },
    methods: {
      start: (c) => c.tasks.start("work").id,
      async poll(c, id: string) {
        const status = c.tasks.get(id)?.status;
        polls.emit("poll");
        await setImmediate();
        return status;
      },
    },
  });
  const a = new TestCluster([worker]).actor(worker, "a");
  const id = await a.call.start();
  const seen = await Promise.all(Array.from({ length: 100 }, () => a.call.poll(id)));
  deepEqual([seen[0], seen[99]], ["running", "completed"]);
});
