// The twin of the kind in experiments/agents. A token is its number, and when it was emitted.

import { setTimeout as sleep } from "node:timers/promises";
import { actor, serve } from "../src/index.js";

const talker = actor({
  name: process.argv[2] as string,
  tasks: {
    answer: (t) =>
      t.step("talk", async ({ emit, signal }) => {
        // An interval would fall short of the rate, since Node.js counts each from when the last one fired.
        for (let n = 0, due = performance.now(); !signal.aborted; due += 20) {
          await sleep(Math.max(Math.round(due - performance.now()), 1));
          await emit([n++, Math.round((performance.timeOrigin + performance.now()) * 1000)]);
        }
      }),
  },
  methods: {
    start: (c) => c.tasks.start("answer"),
    get: (c) => c.tasks.list().length,
    cancel: (c, id: string) => c.tasks.cancel(id),
  },
});

process.stdin.on("end", () => process.exit()).resume(); // the benchmark has ended
await serve([talker]);
