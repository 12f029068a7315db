import { equal, rejects } from "node:assert/strict";
import { test } from "node:test";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

test("a full actor takes a new schedule's alarm, and keeps its own going", async () => {
  let deployed = false;
  const timers = actor({
    name: "timers",
    state: { rung: 0 },
    schedules: { daily: { next: (after) => (deployed ? Number(after) + 1e8 : undefined), run() {} } },
    methods: {
      fill(c) {
        for (let i = 0; i < 1024; i++) c.alarms.set(`${i}`, c.now() + (i === 0 ? 1000 : 1e8));
      },
      add: (c) => c.alarms.set("more", c.now() + 1e8),
    },
    onAlarm(c) {
      c.state.rung++;
      c.alarms.set("0", c.now() + 1e8);
    },
  });
  const cluster = new TestCluster([timers]);
  const full = cluster.actor(timers, "k");
  await full.call.fill();
  await full.sleep();
  deployed = true;
  await cluster.advance(2000);
  equal(full.state.rung, 1);
  await rejects(full.call.add(), { code: "too_large" });
});
