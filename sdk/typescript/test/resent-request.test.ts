// A browser sends a request again by itself if a connection that it had used before breaks. The page sees only the second answer.

import { deepEqual, notEqual } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client } from "../src/client/index.js";
import { actor, type BerthError } from "../src/index.js";
import { knownBug } from "./known-bug.js";
import { Story } from "./story.js";

/** A client that finds none of Node.js's modules, as in a browser. */
function inBrowser(t: TestContext, answer: (headers: Headers) => Promise<Response>): Client {
  t.mock.method(globalThis, "fetch", (_url: unknown, init?: RequestInit) => answer(new Headers(init?.headers)));
  const { getBuiltinModule } = process;
  Object.assign(process, { getBuiltinModule: undefined });
  t.after(() => Object.assign(process, { getBuiltinModule }));
  return new Client({ url: "http://node" });
}

test("a browser's first copy of a call does not run after its second has been answered", async (t) => {
  let runs = 0;
  const lock = actor({ name: "lock", state: {}, methods: { take: () => `run ${++runs}` } });
  const story = await Story.awake(lock);
  const deliver = async (headers: Headers) => {
    const [idempotencyKey, repeat] = [headers.get("Idempotency-Key") ?? "", headers.get("Berth-Attempt") === "repeat"];
    const said = await story.call("take", { idempotencyKey, repeat });
    return said.includes("save 1") ? story.saved(1) : said;
  };
  let firstCopy = new Headers();
  const client = inBrowser(t, async (headers) => {
    firstCopy = headers; // which is held up on its way
    deepEqual(await deliver(headers), ['reply 1: "run 1"']);
    return Response.json("run 1");
  });
  await client.actor<typeof lock>("lock", "k", { id: "x" }).call.take();
  deepEqual(await deliver(firstCopy), ["reply 2: unavailable"]);
});

knownBug("resent-request-told-no", "a browser is not told no of a call whose first copy took effect", async (t) => {
  // The first copy was saved, and its connection broke. This is the answer to the second.
  const refusal = { code: "overloaded", retryable: true, executed: "no" };
  const client = inBrowser(t, async () => Response.json(refusal, { status: 429 }));
  const call = client.actor("counter", "k", { id: "x" }).call.add?.(1, { timeout: 5 });
  notEqual(await call?.catch((error: BerthError) => error.executed), "no");
});
