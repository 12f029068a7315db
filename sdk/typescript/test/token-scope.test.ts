// A node scopes idempotency keys by the token, so a request in doubt must not be repeated under a token of another scope.

import { deepEqual, equal } from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { mock, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { WebSocketServer } from "ws";
import type { ActorHandle } from "../src/client/handle.js";
import { Client as HttpClient } from "../src/client/index.js";
import type { BerthError } from "../src/errors.js";
import { Client } from "../src/framed/index.js";
import { Decoder, Encoder, type Message } from "../src/wire/frame.js";
import { Op, PingSchema, ReplySchema, WelcomeSchema } from "../src/wire/messages.js";

// Only the tests move the wall clock. A token that had expired during a stall would show a wrong clock, and be kept for a minute.
let wallClock = Date.now();
mock.method(Date, "now", () => wallClock);

/** Its tokens are about to expire, so it is asked again as soon as is allowed. */
function source(next: object) {
  let claims: object = { sub: "ann", berth: { actor: "counter" } };
  return {
    token: () =>
      `e30.${Buffer.from(JSON.stringify({ exp: Date.now() / 1000 + 0.4, ...claims })).toString("base64url")}.x`,
    /** Resolves once the last token is due to be replaced. */
    async change() {
      claims = next;
      wallClock += 300;
      await sleep(300);
    },
  };
}

const outcome = (request: Promise<unknown>) =>
  request.then(
    () => "done",
    ({ code, executed }: BerthError) => `${code} ${executed}`,
  );

/** A node that hangs up on the first request with an idempotency key, and answers all others. */
async function framedNode(t: TestContext, beforeHangingUp: () => Promise<void>) {
  const node = { url: "", keyed: 0 };
  const server = createServer((_, response) => response.end(JSON.stringify({ urls: [node.url] })));
  const sockets = new WebSocketServer({ server }).on("connection", (client) => {
    const decoder = new Decoder();
    const send = (message: Message) => {
      const encoder = new Encoder();
      encoder.add(0, message);
      client.send(encoder.take());
    };
    client.on("message", (chunk: Buffer) => {
      for (const { message } of decoder.frames(chunk)) {
        if (message.$typeName === "berth.v1.Hello") send(create(WelcomeSchema, { addr: 1n, shards: 1, nodes: ["a"] }));
        if (message.$typeName === "berth.v1.Ping") send(create(PingSchema, { sentAt: message.sentAt, echo: true }));
        if (message.$typeName !== "berth.v1.Request") continue;
        if (message.idempotencyKey) node.keyed++;
        if (message.idempotencyKey && node.keyed === 1) void beforeHangingUp().then(() => client.terminate());
        else {
          const generation = message.op === Op.CALL ? 1n : 0n;
          send(create(ReplySchema, { seq: message.seq, id: "id", generation, settledMs: 60_000 }));
        }
      }
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  node.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  t.after(() => {
    server.close().closeAllConnections();
    for (const client of sockets.clients) client.terminate();
  });
  return node;
}

/** A node that fails the first request with an idempotency key, and answers all others. */
function httpNode(fail: () => Promise<Response>) {
  const node = {
    keyed: 0,
    async fetch(_url: unknown, init?: RequestInit) {
      const keyed = new Headers(init?.headers).has("Idempotency-Key");
      if (keyed) node.keyed++;
      return keyed && node.keyed === 1 ? fail() : Response.json({ id: "id", home: "dc" });
    },
  };
  return node;
}

const refusal = (code: string, executed: string) => Response.json({ code, detail: "", executed }, { status: 503 });

type Handle = ActorHandle<never> & { call: { add(): Promise<unknown> }; stream: { add(): AsyncIterable<unknown> } };
const handleOf = (client: HttpClient) => client.actor("counter", "k") as unknown as Handle;

for (const [change, next, sameKeys] of [
  ["has another subject", { sub: "bob", berth: { actor: "counter" } }, false],
  ["is no longer narrowed", { sub: "ann", berth: {} }, false],
  ["is narrowed otherwise", { sub: "ann", berth: { actor: "room" } }, true],
] as const) {
  const want = sameKeys ? ["done", 2] : ["unauthenticated maybe", 1];
  for (const [name, request] of [
    ["call", (handle: Handle) => handle.call.add()],
    ["move", (handle: Handle) => handle.move("dc")],
  ] as const) {
    test(`a ${name} in doubt over frames, when the next token ${change}`, async (t) => {
      const { token, change } = source(next);
      const node = await framedNode(t, change);
      const handle = handleOf(new Client({ url: node.url, token }));
      deepEqual([await outcome(request(handle)), node.keyed], want);
      equal(await outcome(request(handle)), "done");
    });

    test(`a ${name} in doubt over HTTP, when the next token ${change}`, async () => {
      const { token, change } = source(next);
      const node = httpNode(() => change().then(() => refusal("unavailable", "maybe")));
      const handle = handleOf(new HttpClient({ url: "http://node", token, fetch: node.fetch }));
      deepEqual([await outcome(request(handle)), node.keyed], want);
      equal(await outcome(request(handle)), "done");
    });
  }
}

test("a stream in doubt is not started again under another subject", async () => {
  const { token, change } = source({ sub: "bob" });
  const node = httpNode(() => change().then(() => refusal("unavailable", "maybe")));
  const handle = handleOf(new HttpClient({ url: "http://node", token, fetch: node.fetch }));
  deepEqual(
    [await outcome(handle.stream.add()[Symbol.asyncIterator]().next()), node.keyed],
    ["unauthenticated maybe", 1],
  );
});

test("a call whose token was refused takes another subject's, unless a browser may have sent it twice", async (t) => {
  const { getBuiltinModule } = process;
  t.after(() => Object.assign(process, { getBuiltinModule }));
  for (const inBrowser of [false, true]) {
    if (inBrowser) Object.assign(process, { getBuiltinModule: undefined });
    const { token, change } = source({ sub: "bob" });
    const node = httpNode(() => change().then(() => refusal("unauthenticated", "no")));
    const handle = handleOf(new HttpClient({ url: "http://node", token, fetch: node.fetch }));
    deepEqual([await outcome(handle.call.add()), node.keyed], inBrowser ? ["unauthenticated maybe", 1] : ["done", 2]);
  }
});
