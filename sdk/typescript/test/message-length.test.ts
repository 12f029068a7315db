// A handler that passes on a caller's "string" must not let that caller choose how much the host allocates.

import { deepEqual, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

const quiet = { info() {}, warn() {}, error() {} };
const chat = actor({ name: "chat", methods: { say: (c, text: string) => c.broadcast(text) } });

// Buffer.from takes this for an array of so many bytes. With a length of 1e9, a host takes 4 GB and is frozen for a minute.
test("a small body cannot freeze the host", async () => {
  const handle = new TestCluster([chat], { log: quiet }).actor(chat, "k");
  const before = process.cpuUsage();
  const call = handle.call.say({ length: 1e8 } as never);
  await call.catch(() => {});
  const { user, system } = process.cpuUsage(before);
  const took = Math.round((user + system) / 1000);
  ok(took < 500, `a body of 20 bytes blocked the event loop for ${took} ms`);
  await rejects(call);
});

test("a broadcast does not reach those whom it leaves out by ID", async () => {
  const room = actor({
    name: "room",
    methods: { whisper: (c) => c.broadcast("secret", { except: [...c.connections()].map(({ id }) => id) as never }) },
    onMessage() {},
  });
  const handle = new TestCluster([room], { log: quiet }).actor(room, "k");
  const socket = await handle.connect();
  await rejects(handle.call.whisper(), { code: "actor_panic" });
  deepEqual(socket.messages, []);
});
