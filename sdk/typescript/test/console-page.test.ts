// The console's requests, with no browser. It shares no code with the client.

import { deepEqual, equal, rejects } from "node:assert/strict";
import { type TestContext, test } from "node:test";

// All that its modules need of a page in order to load.
Object.defineProperty(globalThis, "sessionStorage", { value: {}, configurable: true });
Object.defineProperty(globalThis, "location", { value: { host: "node" }, configurable: true });
const { request } = await import(new URL("../../../../console/web/api.js", import.meta.url).href);

const call = () => request("/call/add", { method: "POST", headers: { "Berth-Attempt": "repeat" }, body: "1" });

/** Plays an actor that wants a fence named, and returns what each request has said. */
function fenceEveryCall(t: TestContext, fence: () => string): string[] {
  const seen: string[] = [];
  t.mock.method(globalThis, "fetch", async (_: string, init: RequestInit) => {
    const [headers, wanted] = [new Headers(init.headers), fence()];
    seen.push(`${headers.get("Berth-Attempt")} ${headers.get("Berth-Fence")} ${init.body}`);
    if (headers.get("Berth-Fence") === wanted) return new Response("done");
    const problem = JSON.stringify({ code: "unavailable", detail: "fenced", fence: wanted });
    return new Response(problem, { status: 503, headers: { "Content-Type": "application/problem+json" } });
  });
  return seen;
}

test("the console's call passes the fence that follows a loss of state", async (t) => {
  const seen = fenceEveryCall(t, () => "4611686018427387905");
  equal((await call()).text, "done");
  deepEqual(seen, ["repeat null 1", "repeat 4611686018427387905 1"]);
});

test("the console gives up on a fence that keeps changing", async (t) => {
  let number = 0;
  fenceEveryCall(t, () => String(++number));
  await rejects(call(), { code: "unavailable", maybe: true });
});

/** Answers over plain HTTP, as a browser shows it to a page. */
function answerWith(t: TestContext, body: string | null, init: ResponseInit) {
  const response = () => Object.defineProperty(new Response(body, init), "url", { value: "http://node/v1" });
  t.mock.method(globalThis, "fetch", async () => response());
}

test("the console takes an answer that ended within its headers for none", async (t) => {
  for (const status of [200, 422]) {
    answerWith(t, null, { status });
    await rejects(call(), { code: "unreachable", maybe: true });
  }
  answerWith(t, null, { headers: { "Content-Length": "0" } });
  equal((await call()).text, "");
});

test("a proxy's error leaves the console's call in doubt", async (t) => {
  answerWith(t, "Gateway Timeout", { status: 504 });
  await rejects(call(), { maybe: true });
});
