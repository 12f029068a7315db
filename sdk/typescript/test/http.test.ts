import { deepEqual, equal, rejects } from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client } from "../src/client/index.js";
import { actor, raw } from "../src/index.js";

const probe = actor({ name: "probe", methods: { echo: raw((_, body) => body) } });

setFlagsFromString("--expose-gc");
const collectGarbage = runInNewContext("gc") as () => void;
/** For a test that would otherwise hang if it failed. */
const bounded = { timeout: 60_000 };

// The two ways to make a request must fail alike, since what is safe to repeat depends on how.
for (const [name, fetch] of [
  ["node:http", undefined],
  ["fetch", globalThis.fetch],
] as const) {
  async function node(t: TestContext, listener: RequestListener) {
    const server = createServer(listener).listen(0, "127.0.0.1");
    await once(server, "listening");
    t.after(() => server.close().closeAllConnections());
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    return { server, call: new Client({ url, fetch }).actor<typeof probe>("probe", "k", { id: "a" }).call };
  }

  test(`${name}: a long reply comes whole, with its headers`, async (t) => {
    const { call } = await node(t, (request, response) => request.pipe(response.setHeader("Berth-Host", "h")));
    const body = Uint8Array.from({ length: 300_000 }, (_, i) => i % 251);
    let host = "";
    deepEqual(await call.echo(body, { onReply: (from) => (host = from.host) }), body);
    equal(host, "h");
  });

  test(`${name}: half a reply is none, and the call is repeated`, async (t) => {
    let attempts = 0;
    const { call } = await node(t, (request, response) => {
      if (++attempts > 1) response.end("whole");
      else response.writeHead(200, { "Content-Length": 5 }).write("wh", () => request.socket.destroy());
    });
    equal(Buffer.from(await call.echo(new Uint8Array())).toString(), "whole");
  });

  test(`${name}: a caller who gives up hangs up, and is left in doubt`, async (t) => {
    const { server, call } = await node(t, () => {});
    const controller = new AbortController();
    const result = call.echo(new Uint8Array(), { signal: controller.signal });
    const [, response] = await once(server, "request");
    controller.abort();
    await Promise.all([rejects(result, { code: "aborted", executed: "maybe" }), once(response, "close")]);
  });

  test(`${name}: a caller hangs up on half a reply, also after a garbage collection`, bounded, async (t) => {
    const { server, call } = await node(t, (_, response) =>
      response.writeHead(200, { "Content-Length": 5 }).write("wh"),
    );
    const controller = new AbortController();
    const result = call.echo(new Uint8Array(), { signal: controller.signal });
    const [, response] = await once(server, "request");
    for (let i = 0; i < 5; i++) {
      await sleep(20);
      collectGarbage();
    }
    controller.abort();
    await Promise.all([rejects(result, { code: "aborted", executed: "maybe" }), once(response, "close")]);
  });

  test(`${name}: a call is repeated if a proxy tires of waiting for it`, async (t) => {
    let attempts = 0;
    const { call } = await node(t, (_, response) => response.writeHead(++attempts > 1 ? 200 : 408).end("text"));
    await call.echo(new Uint8Array());
    equal(attempts, 2);
  });

  test(`${name}: a refused connection has executed nothing`, async (t) => {
    const { server, call } = await node(t, () => {});
    await once(server.close(), "close");
    const timedOut = (error: { code: string }) => error.code === "timeout"; // on a machine that slow, nobody can tell
    await rejects(
      call.echo(new Uint8Array(), { timeout: 500 }),
      (error: { code: string; executed: string }) => timedOut(error) || error.executed === "no",
    );
  });
}

for (const [stalls, fetch] of Object.entries({
  "an answer": () => new Promise<Response>(() => {}),
  "a reply's body": async () => new Response(new ReadableStream()),
  "a refusal's body": async () => new Response(new ReadableStream(), { status: 503 }),
})) {
  test(`a call times out waiting for ${stalls}, though its fetch ignores the signal`, bounded, async () => {
    const { call } = new Client({ url: "http://a", fetch, timeout: 100 }).actor<typeof probe>("probe", "k", {
      id: "a",
    });
    await rejects(call.echo(new Uint8Array()), { code: "timeout" });
  });
}

test("a redirect is neither followed nor taken for a refusal", async (t) => {
  const paths: unknown[] = [];
  const server = createServer((request, response) =>
    response.writeHead(paths.push(request.url) > 1 ? 200 : 307, { Location: "/elsewhere" }).end("text"),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  await new Client({ url, fetch }).actor<typeof probe>("probe", "k", { id: "a" }).call.echo(new Uint8Array());
  deepEqual(paths, [paths[0], paths[0]]);
});

test("requests that wait for a dead node share its dials, and are served once it is back", bounded, async (t) => {
  let [now, dials, back] = [0, 0, false];
  t.mock.method(performance, "now", () => now);
  const fetch = async () => {
    dials++;
    if (back) return Response.json({ id: "a", home: "us-east" });
    throw new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } });
  };
  const client = new Client({ url: "http://node", fetch });
  const found = Array.from({ length: 100 }, (_, i) => client.actor("probe", `k${i}`).getOrCreate());
  await sleep(100);
  const whileDown = dials;
  [now, back] = [100, true];
  deepEqual(new Set((await Promise.all(found)).map(({ id }) => id)), new Set("a"));
  equal(whileDown, 100);
});

test("a pinned handle's output is pinned, and is not asked for again once its actor has gone", async () => {
  const pins: unknown[] = [];
  const fetch = async (_: unknown, init?: RequestInit) => {
    pins.push(new Headers(init?.headers).get("Berth-Actor-Id"));
    return Response.json(
      { code: "stale_actor", detail: "", retryable: pins.length === 1, executed: "no" },
      { status: 409 },
    );
  };
  const output = new Client({ url: "http://a", fetch }).actor("a", "k", { id: "pin" }).output("0".repeat(20));
  await rejects(output[Symbol.asyncIterator]().next(), { code: "stale_actor" });
  deepEqual(pins, ["pin"]);
});
