// On Node.js the client learns of its datacenter's other nodes at once. Its streams and sockets must use them too.

import { deepEqual, ok } from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { WebSocketServer } from "ws";
import { Client } from "../src/framed/index.js";
import { Decoder, Encoder, type Message } from "../src/wire/frame.js";
import { PingSchema, ReplySchema, WelcomeSchema } from "../src/wire/messages.js";

/** Two nodes that name each other, and answer every call, stream and socket. */
async function twoNodes(t: TestContext) {
  const nodes = { urls: [] as string[], kills: [] as (() => void)[], greeted: 0 };
  for (const addr of [1n, 2n]) {
    const server = createServer(({ url, method }, response) => {
      if (url === "/v1/nodes") response.end(JSON.stringify({ urls: nodes.urls }));
      else if (method === "POST") response.end("data: 1\n\nevent: result\ndata: 2\n\n");
      else response.end(JSON.stringify({ id: "id", home: "dc" }));
    });
    const sockets = new WebSocketServer({ server }).on("connection", (client, { url }) => {
      if (url !== "/v1/frames") return;
      const [decoder, encoder] = [new Decoder(), new Encoder()];
      const send = (message: Message) => {
        encoder.add(0, message);
        client.send(encoder.take());
      };
      client.on("message", (chunk: Buffer) => {
        for (const { message } of decoder.frames(chunk)) {
          if (message.$typeName === "berth.v1.Hello") {
            nodes.greeted++;
            send(create(WelcomeSchema, { addr, shards: 1, nodes: ["first", "second"] }));
          } else if (message.$typeName === "berth.v1.Ping") {
            send(create(PingSchema, { sentAt: message.sentAt, echo: true }));
          } else if (message.$typeName === "berth.v1.Request") {
            send(create(ReplySchema, { seq: message.seq, id: "id", generation: 1n }));
          }
        }
      });
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    const kill = () => {
      server.close().closeAllConnections();
      for (const client of sockets.clients) client.terminate();
    };
    nodes.urls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    nodes.kills.push(kill);
    t.after(kill);
  }
  return nodes;
}

async function until(holds: () => boolean): Promise<void> {
  for (let waited = 0; waited < 10_000 && !holds(); waited += 20) await sleep(20);
}

/** The client is given the first so many nodes. It connects to both, and then the first goes for good. */
async function afterTheFirstNodeHasGone(t: TestContext, given: number) {
  const nodes = await twoNodes(t);
  const handle = new Client({ url: nodes.urls.slice(0, given) }).actor("room", "k");
  await handle.call.say?.();
  await until(() => nodes.greeted >= 2);
  nodes.kills[0]?.();
  await handle.call.say?.(); // calls go on

  const socket = handle.connect();
  t.after(() => socket.close());
  const parts: unknown[] = [];
  try {
    for await (const part of handle.stream.history?.(undefined, { timeout: 5000 }) ?? []) parts.push(part);
  } catch (error) {
    parts.push(String(error));
  }
  await until(() => socket.isOpen);
  return { parts, socketOpened: socket.isOpen };
}

test("control: streams and sockets go on to another node that the client was given", async (t) => {
  const { parts, socketOpened } = await afterTheFirstNodeHasGone(t, 2);
  deepEqual(parts, [1]);
  ok(socketOpened);
});

test("streams and sockets use the nodes that the client has learned", async (t) => {
  deepEqual(await afterTheFirstNodeHasGone(t, 1), { parts: [1], socketOpened: true });
});

test("an idle client remembers the nodes that it has learned", async (t) => {
  const nodes = await twoNodes(t);
  const handle = new Client({ url: nodes.urls[0] }).actor("room", "k");
  await handle.call.say?.();
  await until(() => nodes.greeted >= 2);
  nodes.kills[0]?.();
  await handle.call.say?.();
  await sleep(31_000); // its connections close after 30 s
  await handle.call.say?.();
});

test("clients that share connections share their nodes, however their URLs are spelled", async (t) => {
  const nodes = await twoNodes(t);
  await new Client({ url: nodes.urls[0] }).actor("room", "k").call.say?.();
  const handle = new Client({ url: `${nodes.urls[0]}/` }).actor("room", "k");
  await handle.call.say?.();
  await until(() => nodes.greeted >= 2);
  nodes.kills[0]?.();
  const socket = handle.connect();
  t.after(() => socket.close());
  await until(() => socket.isOpen);
  ok(socket.isOpen);
});
