import { deepEqual, equal, notEqual, throws } from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { WebSocket, WebSocketServer } from "ws";
import { Client, type SocketOptions } from "../src/client/index.js";
import { Client as NodeClient } from "../src/framed/index.js";
import { encodeMessage } from "../src/host/sockets.js";

/** Connects through two nodes that answer no handshake by themselves, and nothing else either if they are frozen. */
function connecting(t: TestContext, frozen: boolean, options: SocketOptions = {}) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const attempts: {
    host: string;
    offered: string[];
    onopen?: () => void;
    onmessage?: (event: { data: string }) => void;
    onclose?: (close: { code: number; reason: string; wasClean?: boolean }) => void;
  }[] = [];
  const messages: unknown[] = [];
  const own = Object.getOwnPropertyDescriptor(globalThis, "WebSocket") ?? { value: undefined };
  class Unanswered {
    readonly host: string;
    readonly protocol = "berth.accepted";
    readonly offered: string[];
    constructor(url: string, offered: string[]) {
      this.offered = offered;
      this.host = new URL(url).host;
      attempts.push(this);
    }
    send() {}
    close() {}
  }
  Object.defineProperty(globalThis, "WebSocket", { value: Unanswered, configurable: true });
  const fetch = () => (frozen ? new Promise<Response>(() => {}) : Promise.resolve(new Response("ok")));
  const socket = new Client({ url: ["http://a", "http://b"], fetch })
    .actor("room", "k")
    .connect({ onMessage: (message) => messages.push(message), ...options });
  t.after(() => {
    socket.close();
    Object.defineProperty(globalThis, "WebSocket", own);
  });
  const pass = async (ms: number) => {
    for (let passed = 0; passed <= ms; passed += 100) {
      await setImmediate();
      if (passed < ms) t.mock.timers.tick(100);
    }
    return attempts.length;
  };
  return { attempts, messages, pass, socket };
}

test("a connect goes on from a node that is stopping", async (t) => {
  const { attempts, pass } = connecting(t, false);
  await pass(0);
  attempts[0]?.onclose?.({ code: 1013, reason: "unavailable: the node is stopping" });
  equal(await pass(100), 2);
  notEqual(attempts[0]?.host, attempts[1]?.host);
});

test("a connect goes on from a node that has gone silent", async (t) => {
  const { attempts, pass } = connecting(t, true);
  equal(await pass(4100), 2);
  notEqual(attempts[0]?.host, attempts[1]?.host);
});

test("a connect waits ten seconds for a node that is only slow", async (t) => {
  const { pass } = connecting(t, false);
  deepEqual([await pass(9900), await pass(200)], [1, 2]);
});

test("a socket leaves a node that has been silent for about six seconds", async (t) => {
  const { attempts, messages, pass } = connecting(t, false);
  await pass(0);
  attempts[0]?.onopen?.();
  for (const data of ["\0", "plain", "\0", "\0\0", "\0"]) {
    equal(await pass(4000), 1);
    attempts[0]?.onmessage?.({ data });
  }
  deepEqual([await pass(5900), await pass(1300)], [1, 2]);
  notEqual(attempts[0]?.host, attempts[1]?.host);
  deepEqual(messages, ["plain", "\0"]);
});

test("a socket waits longer for a large message that its node has announced", async (t) => {
  const { attempts, pass } = connecting(t, false);
  await pass(0);
  attempts[0]?.onopen?.();
  attempts[0]?.onmessage?.({ data: `\0${80 << 10}` });
  deepEqual([await pass(15_900), await pass(1300)], [1, 2]);
});

test("a socket with no heartbeat waits for as long as its connection does", async (t) => {
  const { attempts, messages, pass } = connecting(t, false, { heartbeat: false });
  await pass(0);
  attempts[0]?.onopen?.();
  attempts[0]?.onmessage?.({ data: "\0" });
  deepEqual([await pass(20_000), messages], [1, ["\0"]]);
});

test("a connection that breaks during a close is not taken for its answer, though its code is 1005", async (t) => {
  const { attempts, pass, socket } = connecting(t, false);
  await pass(0);
  attempts[0]?.onopen?.();
  socket.send("edit");
  socket.close();
  attempts[0]?.onclose?.({ code: 1005, reason: "", wasClean: false });
  equal((await socket.closed).code, 1006);
});

for (const code of [1000, 1012]) {
  test(`a close waits while its node sends heartbeats, and reports its answer of ${code}`, async (t) => {
    const { attempts, pass, socket } = connecting(t, false);
    await pass(0);
    attempts[0]?.onopen?.();
    socket.send("edit");
    socket.close();
    for (let beats = 0; beats < 10; beats++) {
      await pass(2000);
      attempts[0]?.onmessage?.({ data: "\0" });
    }
    attempts[0]?.onclose?.({ code, reason: "" });
    equal((await socket.closed).code, code);
  });
}

test("an actor's close is not taken for the echo of the client's", async (t) => {
  const mine = { code: 4001, reason: "mine" };
  for (const answer of [mine, { code: 1000, reason: "" }, { code: 4001, reason: "kicked" }]) {
    await t.test(JSON.stringify(answer), async (t) => {
      const { attempts, pass, socket } = connecting(t, false);
      await pass(0);
      attempts[0]?.onopen?.();
      socket.send("edit");
      socket.close(mine.code, mine.reason);
      attempts[0]?.onclose?.({ ...answer, wasClean: true });
      deepEqual(await socket.closed, answer);
    });
  }
});

test("an actor's close with the client's own code and reason is not taken for the echo", async (t) => {
  for (const reason of ["", "mine", "\0", "é".repeat(61), "x".repeat(123)]) {
    await t.test(JSON.stringify(reason), async (t) => {
      const { attempts, pass, socket } = connecting(t, false);
      await pass(0);
      attempts[0]?.onopen?.();
      socket.send("edit");
      socket.close(1000, reason);
      const marks = attempts[0]?.offered.includes("berth.mark-closes") && reason.length < 123;
      attempts[0]?.onclose?.({ code: 1000, reason: marks ? `\0${reason}` : reason, wasClean: true });
      equal((await socket.closed).code, 1006);
    });
  }
});

test("an actor's close is reported without its mark", async (t) => {
  for (const crossed of [false, true]) {
    await t.test(crossed ? "it crosses the client's" : "it comes alone", async (t) => {
      const { attempts, pass, socket } = connecting(t, false);
      await pass(0);
      attempts[0]?.onopen?.();
      socket.send("edit");
      if (crossed) socket.close();
      attempts[0]?.onclose?.({ code: 1000, reason: "\0kicked", wasClean: true });
      deepEqual(await socket.closed, { code: 1000, reason: "kicked" });
    });
  }
});

test("a close that comes after the actor's is not confirmed by it", async (t) => {
  for (const how of ["close", "signal"]) {
    await t.test(how, async (t) => {
      const controller = new AbortController();
      const { attempts, pass, socket } = connecting(t, false, { signal: controller.signal });
      await pass(0);
      attempts[0]?.onopen?.();
      socket.send("edit");
      attempts[0]?.onclose?.({ code: 1000, reason: "\0", wasClean: true });
      deepEqual(await socket.closed, { code: 1000, reason: "" });
      if (how === "close") socket.close();
      else controller.abort();
      equal((await socket.closed).code, 1006);
    });
  }
});

test("only a node's close asks for a new token", async (t) => {
  const server = await listening(t);
  const client = new NodeClient({ url: server.url, token: () => "token" });
  for (const code of [4001, 4401]) {
    let connects = 0;
    server.accept = (socket) => {
      if (++connects === 2) socket.close(code, "\0unauthenticated: wrong room code");
      else socket.close(connects === 1 ? 4401 : 4999, connects === 1 ? "unauthenticated: expired" : "");
    };
    const closed = await new Promise((onClose) => client.actor("room", "k").connect({ onClose }));
    deepEqual(closed, { code, reason: "unauthenticated: wrong room code" });
  }
});

test("a text arrives with its byte order mark, or is refused if UTF-8 cannot carry it", async (t) => {
  const server = await listening(t);
  server.accept = (socket) => socket.send("\ufeffhello");
  // As that of Node.js 24 does.
  class DropsMark extends WebSocket {
    override emit(event: string, ...args: unknown[]) {
      return super.emit(event, ...(event === "message" ? [new TextDecoder().decode(args[0] as Buffer), false] : args));
    }
  }
  const own = Object.getOwnPropertyDescriptor(globalThis, "WebSocket") ?? { value: undefined };
  Object.defineProperty(globalThis, "WebSocket", { value: DropsMark, configurable: true });
  t.after(() => Object.defineProperty(globalThis, "WebSocket", own));
  const message = await new Promise((onMessage) => {
    const socket = new NodeClient({ url: server.url }).actor("room", "k").connect({ onMessage });
    t.after(() => socket.close());
    throws(() => socket.send("\ud83d"), /surrogate/);
  });
  equal(message, "\ufeffhello");
  throws(() => encodeMessage("\ud83d"), /surrogate/);
});

/** Stands in for a node that accepts every socket. */
async function listening(t: TestContext) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0, handleProtocols: () => "berth.accepted" });
  await once(server, "listening");
  t.after(() => server.close());
  const node = { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, accept(_: WebSocket) {} };
  server.on("connection", (socket) => node.accept(socket));
  return node;
}

test("what is sent before the first connection arrives whole, or is said to be missed", async (t) => {
  const server = await listening(t);
  for (const [count, bytes, want] of [
    [1100, 1, [false, 1101]],
    [50, 1 << 20, [true, 1]],
  ] as const) {
    let [arrived, wasMissed] = [0, false];
    server.accept = (socket) => socket.on("message", () => arrived++);
    const socket = new NodeClient({ url: server.url }).actor("room", "k").connect({
      onOpen({ missed }) {
        wasMissed = missed;
        socket.send("last");
        socket.close();
      },
    });
    for (let i = 0; i < count; i++) socket.send(new Uint8Array(bytes));
    await socket.closed;
    deepEqual([wasMissed, arrived], want);
  }
});
