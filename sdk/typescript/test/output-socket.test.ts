import { deepEqual, equal } from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { WebSocket, WebSocketServer } from "ws";
import { overFetch } from "../src/client/http.js";
import { overSocket } from "../src/client/output-socket.js";
import type { RawConstructor } from "../src/client/socket.js";

test("a browser reads output over a WebSocket, or else over HTTP", async (t) => {
  const server = createServer((_, response) => response.end("plain")).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  const verifyClient = ({ req }: { req: { url?: string } }) => !req.url?.startsWith("/old");
  new WebSocketServer({ server, verifyClient }).on("connection", (socket, { url = "", headers }) => {
    if (url.startsWith("/refused")) socket.send("a problem");
    else for (const text of [url, ` ${headers["sec-websocket-protocol"]}`]) socket.send(Buffer.from(text));
    socket.close();
  });
  await once(server, "listening");
  const read = async (path: string) => {
    const http = overSocket(WebSocket as unknown as RawConstructor, overFetch());
    const headers = { Authorization: "Bearer T", "Berth-Actor-Id": "x" };
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}${path}?after=`;
    const answer = await http(url, { method: "GET", headers, body: undefined }).answer;
    return [answer.ok, await answer.text()];
  };
  deepEqual(await read("/new"), [true, "/new?after=&berth-actor-id=x berth.accepted,berth.token.T"]);
  deepEqual(await read("/refused"), [false, "a problem"]);
  equal((await read("/old"))[1], "plain");
});

test("a page whose policy forbids the WebSocket reads over HTTP", async () => {
  class Forbidden {
    onerror: (() => void) | null = null;
    constructor() {
      queueMicrotask(() => this.onerror?.());
    }
  }
  const plain = overFetch(async () => new Response("plain"));
  const http = overSocket(Forbidden as unknown as RawConstructor, plain);
  const answer = await http("http://node/?after=", { method: "GET", headers: {}, body: undefined }).answer;
  equal(await answer.text(), "plain");
});
