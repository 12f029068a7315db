// Streams over the client's framed connections.

import { deepEqual, equal, rejects } from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { WebSocketServer } from "ws";
import { Client } from "../src/framed/index.js";
import { Reader } from "../src/framed/streams.js";
import { now } from "../src/host/clock.js";
import { Decoder, Encoder, type Message } from "../src/wire/frame.js";
import {
  type Flow,
  Part_Kind,
  PartSchema,
  PingSchema,
  ReplySchema,
  type Request,
  WelcomeSchema,
} from "../src/wire/messages.js";

const text = (value: unknown) => new TextEncoder().encode(JSON.stringify(value));

/** A node that takes no call over HTTP. It gives each request to `answer`, and each stream one part when it is started, unless it dies then. */
async function node(
  t: TestContext,
  answer: (request: Request, reply: (opened: boolean) => void) => void,
  dies = false,
) {
  const events = new EventEmitter();
  const server = createServer((_, response) => response.writeHead(400).end("{}"));
  const sockets = new WebSocketServer({ server }).on("connection", (client) => {
    const [decoder, encoder, started] = [new Decoder(), new Encoder(), new Set<bigint>()];
    const send = (message: Message) => {
      encoder.add(0, message);
      client.send(encoder.take());
    };
    client.on("message", (chunk: Buffer) => {
      for (const { message } of decoder.frames(chunk)) {
        if (message.$typeName === "berth.v1.Hello") send(create(WelcomeSchema, { addr: 1n, shards: 1 }));
        if (message.$typeName === "berth.v1.Ping") send(create(PingSchema, { sentAt: message.sentAt, echo: true }));
        if (message.$typeName === "berth.v1.Request") {
          answer(message, (opened) => send(create(ReplySchema, { seq: message.seq, id: "id", opened })));
        }
        if (message.$typeName !== "berth.v1.Flow") continue;
        const { seq, cancel } = message;
        if (cancel || started.has(seq)) events.emit(cancel ? "cancelled" : "alive");
        else if (dies) client.terminate();
        else send(create(PartSchema, { seq, body: text("first") }));
        started.add(seq);
      }
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const hangUp = () => {
    for (const client of sockets.clients) client.terminate();
  };
  t.after(() => {
    server.close().closeAllConnections();
    hangUp();
  });
  const handle = new Client({ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` }).actor("a", "k");
  return { events, hangUp, talk: handle.stream.talk as NonNullable<typeof handle.stream.talk> };
}

test("a stream's reader says that it is there, so that a frozen one is missed, and says when it leaves", async (t) => {
  const { events, talk } = await node(t, (request, reply) => reply(request.stream));
  const cancelled = once(events, "cancelled");
  for await (const part of talk()) {
    equal(part, "first");
    await once(events, "alive");
    break;
  }
  await cancelled;
});

test("a stream whose connection ends, even before its first part, is broken and not run again", async (t) => {
  for (const early of [false, true]) {
    let requests = 0;
    const { hangUp, talk } = await node(t, (_, reply) => reply(++requests > 0), early);
    const read = async () => {
      for await (const _ of talk()) hangUp();
    };
    await rejects(read, { code: "stream_broken", executed: "maybe", streamOpened: true, actorId: "id" });
    equal(requests, 1);
  }
});

test("a stream that opens after its caller has given up is cancelled", async (t) => {
  const caller = new AbortController();
  const { events, talk } = await node(t, (_, reply) => {
    caller.abort();
    reply(true);
  });
  const cancelled = once(events, "cancelled");
  await rejects(talk(undefined, { signal: caller.signal })[Symbol.asyncIterator]().next(), { code: "aborted" });
  await cancelled;
});

test("a result that comes in place of a stream is no success", async (t) => {
  const { talk } = await node(t, (_, reply) => reply(false));
  await rejects(talk()[Symbol.asyncIterator]().next(), { code: "parts_lost", executed: "maybe" });
});

function opened(inDoubt = false) {
  const flows: Flow[] = [];
  const link = { url: "", closed: false, send: (_: number, flow: Message) => flows.push(flow as Flow) > 0 };
  const reader = new Reader({ link, shard: 0 }, create(ReplySchema, { id: "id" }), inDoubt, () => {});
  const receive = (part: MessageInitShape<typeof PartSchema>) => reader.receive(create(PartSchema, part), now());
  return { reader, flows, receive, parts: reader.read(undefined) };
}

test("a part that is missing breaks its stream, after the parts before it", async () => {
  for (const kind of [Part_Kind.DATA, Part_Kind.PULSE, Part_Kind.END]) {
    const { flows, receive, parts } = opened();
    receive({ body: text(1) });
    receive({ kind, index: 2n });
    deepEqual((await parts.next()).value, text(1));
    await rejects(parts.next(), { code: "stream_broken" });
    equal(flows.at(-1)?.cancel, true);
  }
});

test("only what is taken makes room in the window, and a host that overruns it breaks its stream", async () => {
  const { flows, receive, parts } = opened();
  const body = new Uint8Array(128 << 10);
  receive({ body });
  receive({ body, index: 1n });
  await parts.next();
  equal(flows.at(-1)?.taken, BigInt(body.length + 64));
  receive({ body, index: 2n });
  equal(flows.at(-1)?.cancel, false);
  receive({ body, index: 3n });
  equal(flows.at(-1)?.cancel, true);
});

test("a stream whose host is silent is broken", async () => {
  const { reader, parts } = opened();
  const next = parts.next();
  reader.tick(now() + 5000);
  await rejects(next, { code: "stream_broken" });
});

test("a stream's error is in doubt if an earlier attempt is", async () => {
  for (const inDoubt of [false, true]) {
    const { receive, parts } = opened(inDoubt);
    receive({ error: { code: "actor_error" } });
    await rejects(parts.next(), { code: "actor_error", executed: inDoubt ? "maybe" : "no", streamOpened: true });
  }
});
