// The client, against nodes that follow a script.

import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocketServer } from "ws";
import { Client } from "../src/client/index.js";
import { failure, Plan, replyWith } from "../src/framed/plan.js";
import { actor, raw } from "../src/index.js";
import { Op } from "../src/wire/messages.js";

const file = actor({ name: "file", methods: { append: raw((_, body) => body) } });

/** A node that accepts every socket, and records its messages. */
async function socketNode(t: TestContext) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0, handleProtocols: () => "berth.accepted" });
  const messages: string[] = [];
  server.on("connection", (client) => client.on("message", (data) => messages.push(String(data))));
  await once(server, "listening");
  t.after(() => {
    for (const client of server.clients) client.terminate();
    server.close();
  });
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, messages, server };
}

/** A node that answers every request, and records the bodies of calls. */
function callNode() {
  const calls: string[] = [];
  const fetch: typeof globalThis.fetch = async (url, init) => {
    if (init?.method !== "POST") return Response.json({ id: "id", home: "dc" });
    calls.push(`${String(url).split("/").at(-1)} ${Buffer.from(init.body as Uint8Array)}`);
    return new Response("");
  };
  return { client: new Client({ url: "http://node", fetch }), calls };
}

async function until(holds: () => boolean): Promise<void> {
  for (let waited = 0; waited < 10_000 && !holds(); waited += 20) await sleep(20);
}

test("a socket outlasts one bad answer of its token source", async (t) => {
  const node = await socketNode(t);
  // The README's function returns whatever the backend answers, such as a proxy's page.
  const answers = ["<html>502 Bad Gateway</html>"];
  const client = new Client({ url: node.url, token: async () => answers.shift() ?? "a.b.c" });
  const socket = client.actor("room", "k").connect();
  t.after(() => socket.close());
  let rejection: unknown;
  socket.closed.catch((error) => (rejection = error)); // without this, the process would end
  await until(() => socket.isOpen || rejection !== undefined);
  equal(rejection, undefined);
  ok(socket.isOpen);
});

test("a call sends the bytes that it was given", async () => {
  const { client, calls } = callNode();
  const handle = client.actor<typeof file>("file", "k");
  const buffer = Buffer.alloc(1);
  const replies = [..."abc"].map((letter) => {
    buffer.write(letter);
    return handle.call.append(buffer);
  });
  await Promise.all(replies);
  deepEqual(calls.toSorted(), ["append a", "append b", "append c"]);
});

test("a socket sends the bytes that it was given", async (t) => {
  const node = await socketNode(t);
  const socket = new Client({ url: node.url }).actor("room", "k").connect();
  t.after(() => socket.close());
  const buffer = Buffer.alloc(1);
  for (const letter of "abc") {
    buffer.write(letter);
    ok(socket.send(buffer));
  }
  await until(() => node.messages.length === 3);
  deepEqual(node.messages, ["a", "b", "c"]);
});

test("a socket that drops what it accepted says so", async (t) => {
  const node = await socketNode(t);
  const socket = new Client({ url: node.url }).actor("room", "k").connect();
  ok(socket.send("Hello"));
  socket.close();
  const { code } = await socket.closed;
  if (code !== 1000) return;
  await until(() => node.messages.length > 0);
  deepEqual(node.messages, ["Hello"], "the socket closed with 1000, and never sent its message");
});

test("logging a handle calls nothing", async () => {
  const { client, calls } = callNode();
  JSON.stringify({ message: "a line of a log", handle: client.actor("file", "k") });
  await sleep(200);
  deepEqual(calls, []);
});

test("the node client repeats a call that finds the disk full", () => {
  const intent = { key: "n/a/k", pin: "", home: "", method: "m", body: new Uint8Array(), idempotencyKey: "key" };
  const plan = new Plan(
    { ...intent, op: Op.CALL, keepReceipt: false, noCreate: false, trace: undefined },
    0,
    9000,
    () => 0,
  );
  let attempts = 0;
  for (let now = 0, step: unknown = 0; typeof step === "number"; attempts++) {
    now += step;
    plan.next(now);
    step = plan.answered(replyWith(failure("disk_full", "")), now);
  }
  equal(attempts, 3);
});

test("a pinned handle refuses getOrCreate", async () => {
  await rejects(callNode().client.actor("file", "k", { id: "a" }).getOrCreate(), { code: "bad_request" });
});

test("a key with half of a surrogate pair is refused", () => {
  throws(() => callNode().client.actor("file", "ab😀".slice(0, 3)), { code: "bad_request" });
});

test("a socket that is closed just after a send says whether its node got that", async (t) => {
  for (const cut of [false, true]) {
    const node = await socketNode(t);
    const socket = new Client({ url: node.url }).actor("room", "k").connect();
    await until(() => socket.isOpen);
    if (cut) for (const client of node.server.clients) client.terminate();
    socket.send("Hello");
    socket.close();
    deepEqual([(await socket.closed).code, node.messages], cut ? [1006, []] : [1000, ["Hello"]]);
  }
});

test("a socket's callbacks and arguments cannot end the process", async (t) => {
  t.mock.method(console, "error", () => {});
  const node = await socketNode(t);
  const fail = (): never => {
    throw new Error("a bug");
  };
  let queries = 0;
  const socket = new Client({ url: node.url }).actor("room", "k").connect({
    query: () => (queries++ === 0 ? fail() : {}),
    onInterrupt: fail,
    onMessage: async () => fail(),
    onClose: fail,
  });
  await until(() => socket.isOpen);
  throws(() => socket.close(1000, "x".repeat(124)), RangeError);
  throws(() => socket.send({ length: 1e9 } as never), TypeError);
  for (const client of node.server.clients) client.send("Hello");
  deepEqual(await socket.closed, { code: 1011, reason: "onMessage failed" });
});

test("a socket that is closed while it is interrupted does not report that its messages arrived", async (t) => {
  const node = await socketNode(t);
  const socket = new Client({ url: node.url }).actor("room", "k").connect({ onInterrupt: () => socket.close() });
  await until(() => socket.isOpen);
  for (const client of node.server.clients) client.terminate();
  ok(socket.send("Hello"));
  deepEqual([(await socket.closed).code, node.messages], [1006, []]);
});
