// A program for uncaught.test.ts, whose one handler leaves behind the mistake that its argument names.

import { setTimeout as sleep } from "node:timers/promises";
import { rootCertificates } from "node:tls";
import { actor, type Context, serve } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";

type Mistake = (c: Context<{ count: number }, undefined>, state: { count: number }) => unknown;

// A promise that is made outside any handler.
let rejectShared: (error: Error) => void;
void new Promise((_, reject) => {
  rejectShared = reject;
});

const mistakes: Record<string, Mistake> = {
  timer: (_, state) => setTimeout(() => state.count++),
  promise: (_, state) => sleep(1).then(() => state.count++),
  listener: (c, state) => c.signal.addEventListener("abort", () => state.count++),
  microtask: (c) => queueMicrotask(() => BigInt(c.connection("nobody") as never)),
  shared: () => rejectShared(new Error("the pool is closed")),
  nothing: () => {},
};

const counter = actor({
  name: "counter",
  state: { count: 0 },
  methods: {
    add: (c) => ++c.state.count,
    slip(c) {
      mistakes[process.argv[2] as string]?.(c, c.state);
    },
  },
});

// No node listens there. The call only sets the process up as a host's.
const log = { info() {}, warn() {}, error: console.log };
void serve([counter], { nodes: ["127.0.0.1:1"], ca: rootCertificates[0] as string, log });

const cluster = new TestCluster([counter]);
await cluster.actor(counter, "culprit").call.slip();
if (process.argv[2] === "nothing") setTimeout(() => JSON.parse("the program's own mistake"));
await sleep(50);
console.log(
  "counted",
  await cluster.actor(counter, "culprit").call.add(),
  await cluster.actor(counter, "other").call.add(),
);
process.exit(0);
