// The client's framed connections, against nodes that follow a script.

import { deepEqual, equal, notEqual, ok, rejects } from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { Duplex } from "node:stream";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { WebSocketServer } from "ws";
import { NodeList } from "../src/client/node-list.js";
import { Client } from "../src/framed/index.js";
import { LargeLimit } from "../src/framed/large-limit.js";
import { Link } from "../src/framed/link.js";
import { Multiplexer } from "../src/framed/multiplexer.js";
import { Pool } from "../src/framed/pool.js";
import { now } from "../src/host/clock.js";
import { Tokens } from "../src/token.js";
import { Decoder, Encoder, type Message } from "../src/wire/frame.js";
import { PingSchema, ReplySchema, StatusSchema, WelcomeSchema } from "../src/wire/messages.js";

const call = { op: "call", namespace: "n", name: "a", key: "k", method: "m", timeout: 9000 } as const;

/** Writes one binary WebSocket message, in so many pieces that are 100 ms apart. */
async function write(socket: Duplex, message: Message, pieces: number): Promise<void> {
  const encoder = new Encoder();
  encoder.add(0, message);
  const payload = encoder.take();
  const bytes = Buffer.concat([Buffer.from([0x82, payload.length]), payload]);
  for (let piece = 0; piece < pieces; piece++) {
    if (piece > 0) await sleep(100);
    socket.write(bytes.subarray((piece * bytes.length) / pieces, ((piece + 1) * bytes.length) / pieces));
  }
}

/**
 * Two nodes. They refuse the first few questions about their URLs, and send each reply in so many pieces.
 * If their disks are full, the first to be sent a request hangs up on every one, and the other refuses it behind a fence.
 * They hold their replies until so many requests have come. If they are behind, they then echo no pings.
 * If they are also talking, they answer each with a status, and so are never taken for frozen.
 * With a fence, they take only a request that names it, and whose client says that it passes fences itself.
 * Each datacenter adds its own number to that.
 * They hang up at so many requests, before they answer any.
 * If the token expires, they hang up at the first request, and refuse every connection after that, as they do while they are not reachable.
 */
async function twoNodes(
  t: TestContext,
  {
    refusals = 0,
    pieces = 1,
    addrs = [1n, 2n] as readonly bigint[],
    full = false,
    hold = 0,
    behind = false,
    talking = false,
    fence = 0n,
    expires = false,
    reachable = (): boolean => true,
    refusal = 401,
    hangUps = 0,
  },
) {
  const seen = { urls: [] as string[], greeted: 0, asked: 0, requests: 0, keys: [] as string[] };
  const held: (() => void)[] = [];
  let lost: bigint | undefined;
  for (const addr of addrs) {
    const ownFence = fence && fence + (addr >> 8n);
    const server = createServer((_, response) => {
      seen.asked++;
      if (seen.asked <= refusals) response.writeHead(429).end("{}");
      else response.end(JSON.stringify({ urls: seen.urls }));
    });
    const verifyClient = (_: unknown, answer: (accepted: boolean, status: number) => void) =>
      answer(reachable() && (!expires || seen.requests === 0), refusal);
    const sockets = new WebSocketServer({ server, verifyClient }).on("connection", (client, { socket }) => {
      const decoder = new Decoder();
      let written = Promise.resolve();
      const send = (message: Message, pieces = 1) => {
        written = written.then(() => write(socket, message, pieces));
      };
      client.on("message", (chunk: Buffer) => {
        for (const { message } of decoder.frames(chunk)) {
          if (message.$typeName === "berth.v1.Hello") {
            seen.greeted++;
            send(create(WelcomeSchema, { addr, shards: 1, nodes: ["first", "second"] }));
            if (behind) send(create(StatusSchema, { leads: [1n] }));
          } else if (message.$typeName === "berth.v1.Ping") {
            if (!behind || seen.requests === 0) send(create(PingSchema, { sentAt: message.sentAt, echo: true }));
            else if (talking) send(create(StatusSchema, { leads: [1n] }));
          } else if (message.$typeName === "berth.v1.Request" && (expires || seen.requests < hangUps)) {
            seen.requests++;
            client.terminate();
          } else if (message.$typeName === "berth.v1.Request" && full) {
            lost ??= addr;
            if (lost === addr) client.terminate();
            else send(create(ReplySchema, { seq: message.seq, error: { code: "disk_full", endsDoubt: true } }));
          } else if (message.$typeName === "berth.v1.Request" && message.fence !== ownFence) {
            const error = message.passesFences ? { code: "unavailable", fence: ownFence } : { code: "bad_request" };
            send(create(ReplySchema, { seq: message.seq, error }));
          } else if (message.$typeName === "berth.v1.Request") {
            held.push(() => send(create(ReplySchema, { seq: message.seq, id: "id", generation: 1n }), pieces));
            seen.requests++;
            seen.keys.push(message.idempotencyKey);
            if (seen.requests >= hold) for (const reply of held.splice(0)) reply();
          }
        }
      });
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    seen.urls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    t.after(() => {
      server.close().closeAllConnections();
      for (const client of sockets.clients) client.terminate();
    });
  }
  return seen;
}

test("a node whose reply is still arriving over a slow link is not taken for silent", async (t) => {
  const nodes = await twoNodes(t, { pieces: 15 });
  const outcome = await new Multiplexer(new NodeList(nodes.urls), undefined, () => {}).send(call);
  equal(outcome?.id, "id");
});

test("a number is the same idempotency key in a frame as over HTTP, and null is none", async (t) => {
  const nodes = await twoNodes(t, {});
  const overHttp: typeof fetch = async (_, init) => {
    if (init?.method === "POST") nodes.keys.push(new Headers(init.headers).get("Idempotency-Key") ?? "");
    return Response.json({ id: "id" });
  };
  for (const options of [{}, { fetch: overHttp }]) {
    const handle = new Client({ url: nodes.urls, timeout: 9000, ...options }).actor("a", "k");
    for (const idempotencyKey of [0, 7, null, null]) await handle.call.m?.(undefined, { idempotencyKey } as never);
    const [zero, seven, first, second] = nodes.keys.splice(0);
    deepEqual([zero, seven], ["0", "7"]);
    notEqual(first, second);
  }
});

test("a client that could not learn of the other nodes asks again", async (t) => {
  const nodes = await twoNodes(t, { refusals: 1 });
  await new Multiplexer(new NodeList(nodes.urls.slice(0, 1)), undefined, () => {}).send(call);
  for (let waited = 0; waited < 10_000 && nodes.greeted < 2; waited += 20) await sleep(20);
  equal(nodes.greeted, 2);
});

test("a silent node is given up sooner once another has taken one of its shards", async (t) => {
  const nodes = await twoNodes(t, {});
  const connect = (url = "") =>
    new Promise<Link>((welcomed) => new Link(url, undefined, { welcomed, statusChanged() {}, replied() {} }));
  const [link, other] = [await connect(nodes.urls[0]), await connect(nodes.urls[1])];
  const links = [link, other];

  // Nothing is awaited from here on, so the link hears nothing after the first tick.
  const heard = now();
  link.tick(heard, links);
  const silentAfter = (silence: number, own: bigint[], others: bigint[]) => {
    link.status = create(StatusSchema, { leads: own });
    other.status = create(StatusSchema, { leads: others });
    link.tick(heard + silence, links);
    return link.silent;
  };
  equal(silentAfter(349, [3n, 3n], [0n, 4n]), false);
  equal(silentAfter(351, [3n, 3n], [0n, 4n]), true);
  equal(silentAfter(749, [3n, 0n], [0n, 4n]), false);
  equal(silentAfter(749, [3n, 3n], [0n, 2n]), false);
  equal(silentAfter(751, [3n, 0n], [0n, 4n]), true);
});

for (const [where, addrs, want] of [
  ["one datacenter", [0x101n, 0x102n], { code: "disk_full", executed: "no" }],
  ["two datacenters", [0x101n, 0x201n], { executed: "maybe" }],
] as const) {
  test(`a get-or-create that is lost, and then refused for a full disk, in ${where}`, async (t) => {
    const nodes = await twoNodes(t, { addrs, full: true });
    const multiplexer = new Multiplexer(new NodeList(nodes.urls), undefined, () => {});
    await rejects(multiplexer.send({ op: "getOrCreate", namespace: "n", name: "a", key: "k", timeout: 5000 }), want);
  });
}

const upload = { ...call, body: new Uint8Array(512 << 10) };

for (const talking of [false, true]) {
  test(`a crowd of large calls is not sent to a node that is behind, and ${talking ? "still talks" : "silent"}`, async (t) => {
    const nodes = await twoNodes(t, { addrs: [1n], hold: Number.POSITIVE_INFINITY, behind: true, talking });
    const multiplexer = new Multiplexer(new NodeList(nodes.urls), undefined, () => {});
    const calls = Array.from({ length: 64 }, () =>
      multiplexer.send({ ...upload, timeout: 4000 }).catch((error) => error),
    );
    const refused = (await Promise.all(calls)).filter(
      (error) => error?.code === "overloaded" && error.executed === "no",
    );
    ok(
      refused.length >= 32 && nodes.requests <= 64 - refused.length,
      `${nodes.requests} came, ${refused.length} refused`,
    );
  });
}

test("large calls to slow handlers are all sent", async (t) => {
  const nodes = await twoNodes(t, { addrs: [1n], hold: 12 });
  const multiplexer = new Multiplexer(new NodeList(nodes.urls), undefined, () => {});
  const outcomes = await Promise.all(Array.from({ length: 12 }, () => multiplexer.send(upload)));
  ok(outcomes.every((outcome) => outcome?.id === "id"));
});

test("a large call that has ended gives back its room", async (t) => {
  t.mock.method(LargeLimit.prototype, "review", () => {}); // a limit that grew would hide a leak
  const nodes = await twoNodes(t, { addrs: [1n] });
  const multiplexer = new Multiplexer(new NodeList(nodes.urls), undefined, () => {});
  for (let i = 0; i < 12; i++) equal((await multiplexer.send(upload))?.id, "id");
});

test("a get-or-create passes the fence of a shard that has rejoined, and does not leave that to its gateway", async (t) => {
  const nodes = await twoNodes(t, { fence: 7n });
  const multiplexer = new Multiplexer(new NodeList(nodes.urls), undefined, () => {});
  const outcome = await multiplexer.send({ op: "getOrCreate", namespace: "n", name: "a", key: "k", timeout: 5000 });
  equal(outcome?.id, "id");
});

test("a get-or-create passes a fence in the datacenter where it met it", async (t) => {
  const nodes = await twoNodes(t, { fence: 7n, addrs: [0x101n, 0x201n] });
  const multiplexer = new Multiplexer(new NodeList(nodes.urls), undefined, () => {});
  // The second node may not be connected at first.
  for (let i = 0; i < 20; i++) {
    const outcome = await multiplexer.send({ op: "getOrCreate", namespace: "n", name: "a", key: "k", timeout: 5000 });
    equal(outcome?.id, "id");
  }
});

test("a call that is under way when its token expires says so, and not that no node can be reached", async (t) => {
  const nodes = await twoNodes(t, { addrs: [1n], expires: true });
  const multiplexer = new Multiplexer(new NodeList(nodes.urls), undefined, () => {});
  await rejects(multiplexer.send({ ...call, timeout: 4000 }), { code: "unauthenticated", executed: "maybe" });
});

test("a refusal of the token is forgotten once another node has taken one", async (t) => {
  // This node refuses the first dial, and answers no other. The second node is reached only after that, and is then lost.
  let dials = 0;
  const refusing = createServer().on("upgrade", (_, socket) => {
    socket.on("error", () => {});
    t.after(() => socket.destroy());
    if (++dials === 1) socket.end("HTTP/1.1 401 Unauthorized\r\n\r\n");
  });
  await once(refusing.listen(0, "127.0.0.1"), "listening");
  t.after(() => refusing.close());
  const nodes = await twoNodes(t, {
    addrs: [2n],
    refusals: Number.POSITIVE_INFINITY,
    expires: true,
    reachable: () => dials > 1,
    refusal: 503,
  });
  const urls = [`http://127.0.0.1:${(refusing.address() as AddressInfo).port}`, ...nodes.urls];
  const multiplexer = new Multiplexer(new NodeList(urls), undefined, () => {});
  let code: string | undefined;
  while (nodes.requests === 0) {
    await sleep(20);
    code = await multiplexer.send({ ...call, timeout: 1000 }).then(
      () => undefined,
      (error) => error.code,
    );
  }
  ok(code === "unavailable" || code === "timeout", code);
});

test("a refusal of the token is not final while the next is awaited", async (t) => {
  const nodes = await twoNodes(t, { addrs: [1n], expires: true });
  const tokens = new Tokens("expires", 60_000);
  t.mock.getter(tokens, "awaited", () => true);
  const multiplexer = new Multiplexer(new NodeList(nodes.urls), tokens, () => {});
  await rejects(multiplexer.send({ ...call, timeout: 4000 }), { retryable: true, executed: "maybe" });
});

/** Makes every wait between dials the longest that it can be: the ninth refusal in a row is followed by one of 5 s or more. */
const waitLongest = (t: TestContext) => t.mock.method(Math, "random", () => 1);

test("a call in doubt does not wait out the backoff from a refusal that no longer holds", async (t) => {
  waitLongest(t);
  // The node hangs up on the call, and refuses nine dials. The tenth would come after the call's deadline.
  let dials = 0;
  const nodes = await twoNodes(t, { addrs: [1n], hangUps: 1, reachable: () => ++dials === 1 || dials > 10 });
  const multiplexer = new Multiplexer(new NodeList(nodes.urls), undefined, () => {});
  equal((await multiplexer.send({ ...call, timeout: 10_000 }))?.id, "id");
});

test("once a node has taken the token, those that refused it are dialled again", async (t) => {
  waitLongest(t);
  let dials = 0;
  const refusing = await twoNodes(t, { addrs: [1n], reachable: () => ++dials > 9 });
  const down = await twoNodes(t, { addrs: [2n], reachable: () => dials >= 9, refusal: 503, refusals: 1000 });
  const pool = new Pool(new NodeList([...refusing.urls, ...down.urls]), undefined, { replied() {}, changed() {} });
  t.after(() => pool.close());
  pool.open();
  while (down.greeted === 0) await sleep(20);
  for (let waited = 0; waited < 4000 && dials === 9; waited += 20) await sleep(20);
  ok(dials > 9);
});
