// What a handler reads and writes must be what it seems.

import { deepEqual, notEqual, ok } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { actor, type Connection } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

const quiet = { info() {}, warn() {}, error() {} };

test("a handler that outlives its generation does not see an empty actor", async () => {
  let resume = () => {};
  const seen: unknown[] = [];
  const order = actor({
    name: "order",
    state: { paid: false },
    methods: {
      pay(c) {
        c.state.paid = true;
        c.kv.put("receipt", 7);
      },
      async remind(c) {
        if (seen.length > 0) return;
        await new Promise<void>((resolve) => (resume = resolve));
        try {
          seen.push({ paid: c.state.paid, receipt: c.kv.get("receipt"), keys: [...c.kv.scan()].length });
        } catch {
          seen.push("refused");
        }
      },
    },
  });
  const handle = new TestCluster([order], { log: quiet }).actor(order, "k");
  await handle.call.pay();
  const call = handle.call.remind();
  await setImmediate();
  handle.crash(); // an EVICT, as after a pause of the host, or the move of an actor that is streaming
  resume();
  await call;
  if (seen[0] !== "refused") deepEqual(seen[0], { paid: true, receipt: 7, keys: 1 });
});

// Cutting a string between the two halves of an emoji leaves a lone surrogate. So does "\ud83d" in a caller's JSON.
const [first, second] = ["ab😀".slice(0, 3), "ab🧠".slice(0, 3)] as const;

test("different keys hold different values", async () => {
  notEqual(first, second);
  const notes = actor({
    name: "notes",
    methods: {
      put: (c, [key, value]: [string, string]) => c.kv.put(key, value),
      get: (c, key: string) => c.kv.get(key),
    },
  });
  const handle = new TestCluster([notes], { log: quiet }).actor(notes, "k");
  const saved = await handle.call.put([first, "mine"]).then(
    () => true,
    () => false,
  );
  if (!saved) return; // refusing such a key is as good
  await handle.call.put([second, "theirs"]);
  deepEqual(await handle.call.get(first), "mine");
});

test("a socket that lost a message closes though its actor has slept", async () => {
  let kept: Connection | undefined;
  const room = actor({
    name: "room",
    methods: { say: (c, text: string) => c.broadcast(text) },
    onConnect(_, connection) {
      kept = connection;
    },
  });
  const handle = new TestCluster([room], { log: quiet }).actor(room, "k");
  const socket = await handle.connect();
  await handle.sleep();
  await handle.call.say("one");
  kept?.send("two"); // as from a timer
  await handle.call.say("three");
  ok(
    socket.closed || socket.messages.includes("two"),
    `the socket is open, and has had ${JSON.stringify(socket.messages)}`,
  );
});
