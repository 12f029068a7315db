// A proxy that sets Host to its backend's address, as nginx's proxy_pass does by default, makes a node take the client for a direct one.
// The node then names URLs that the client cannot reach. The client must not give up the one that it was given.

import { equal } from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { WebSocketServer } from "ws";
import { Client as HttpClient } from "../src/client/index.js";
import { Client as NodeClient } from "../src/framed/index.js";
import { Decoder, Encoder, type Message } from "../src/wire/frame.js";
import { PingSchema, ReplySchema, WelcomeSchema } from "../src/wire/messages.js";

/** What a client sees of a node behind a proxy. Its own port takes no connection from outside. */
async function proxiedNode(t: TestContext, rewritesHost: boolean) {
  const closed = createServer();
  await once(closed.listen(0, "127.0.0.1"), "listening");
  const urls = rewritesHost ? [`http://127.0.0.1:${(closed.address() as AddressInfo).port}`] : [];
  const server = createServer(({ url }, response) =>
    response.end(JSON.stringify(url === "/v1/nodes" ? { urls } : { id: "id", home: "dc" })),
  );
  const sockets = new WebSocketServer({ server }).on("connection", (client) => {
    const [decoder, encoder] = [new Decoder(), new Encoder()];
    const send = (message: Message) => {
      encoder.add(0, message);
      client.send(encoder.take());
    };
    client.on("message", (chunk: Buffer) => {
      for (const { message } of decoder.frames(chunk)) {
        if (message.$typeName === "berth.v1.Hello") {
          send(create(WelcomeSchema, { addr: 1n, shards: 1, nodes: ["only"] }));
        } else if (message.$typeName === "berth.v1.Ping") {
          send(create(PingSchema, { sentAt: message.sentAt, echo: true }));
        } else if (message.$typeName === "berth.v1.Request") {
          send(create(ReplySchema, { seq: message.seq, id: "id", generation: 1n }));
        }
      }
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  closed.close();
  const dropConnections = () => {
    for (const client of sockets.clients) client.terminate();
  };
  t.after(() => {
    server.close().closeAllConnections();
    dropConnections();
  });
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, dropConnections };
}

const outcome = (request: Promise<unknown>) => request.then(() => "answered", String);

async function inABrowser(t: TestContext, rewritesHost: boolean): Promise<string> {
  const { url } = await proxiedNode(t, rewritesHost);
  const handle = new HttpClient({ url, fetch, timeout: 5000 }).actor("room", "k");
  await sleep(5100); // after which it asks for the nodes' URLs
  await handle.getOrCreate();
  await sleep(500);
  return outcome(handle.getOrCreate());
}

async function onNode(t: TestContext, rewritesHost: boolean): Promise<string> {
  const { url, dropConnections } = await proxiedNode(t, rewritesHost);
  const handle = new NodeClient({ url, timeout: 5000 }).actor("room", "k");
  await handle.getOrCreate();
  await sleep(500);
  dropConnections(); // as when the proxy is reloaded, or the node restarts
  await sleep(100);
  return outcome(handle.getOrCreate());
}

test("control: both clients go on through a proxy that keeps the Host", async (t) => {
  equal(await inABrowser(t, false), "answered");
  equal(await onNode(t, false), "answered");
});

test("the http client keeps the url that it was given", async (t) => {
  equal(await inABrowser(t, true), "answered");
});

test("the node client keeps the url that it was given", async (t) => {
  equal(await onNode(t, true), "answered");
});

test("a client with one url leaves a frozen node behind it, and stays away", async () => {
  // The proxy takes the first three affinities that it sees to the frozen node.
  const frozen = new Set<string | null>();
  let silences = 0;
  const fetch: typeof globalThis.fetch = async (_, init) => {
    const affinity = new Headers(init?.headers).get("Berth-Affinity");
    if (frozen.size < 3) frozen.add(affinity);
    if (frozen.has(affinity)) return new Promise(() => silences++);
    return Response.json({ id: "id", home: "dc", urls: [] });
  };
  const handle = new HttpClient({ url: "http://proxy", fetch }).actor("room", "k");
  equal(await outcome(handle.getOrCreate()), "answered");
  equal(await outcome(handle.getOrCreate()), "answered");
  equal(silences, 3);
});

for (const node of ["answers", "refuses the page's probes"]) {
  test(`a client with one url sends no copy of a slow request whose node ${node}`, async () => {
    let requests = 0;
    const fetch: typeof globalThis.fetch = async (url, init) => {
      if (node !== "answers" && String(url).endsWith("/healthz")) throw new TypeError("Failed to fetch");
      if (init?.method !== "GET") {
        requests++;
        await sleep(2600);
      }
      return Response.json({ id: "id", home: "dc", urls: [] });
    };
    const handle = new HttpClient({ url: "http://proxy", fetch }).actor("room", "k");
    equal(await outcome(handle.getOrCreate()), "answered");
    equal(requests, 1);
  });
}
