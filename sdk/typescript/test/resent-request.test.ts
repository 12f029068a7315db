// A browser sends a request again by itself if a connection that it had used before breaks. The page sees only the second answer.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client, type ClientOptions } from "../src/client/index.js";
import { actor } from "../src/index.js";
import { Story } from "./story.js";

/** A client that finds none of Node.js's modules, as in a browser. */
function inBrowser(
  t: TestContext,
  answer: (headers: Headers, verb: string) => Promise<Response>,
  options: ClientOptions = {},
): Client {
  let tickets = 0;
  t.mock.method(globalThis, "fetch", async (url: unknown, init: RequestInit) =>
    String(url).endsWith("/ticket")
      ? Response.json({ ticket: `ticket-${++tickets}` })
      : answer(new Headers(init.headers), init.method ?? ""),
  );
  const { getBuiltinModule } = process;
  Object.assign(process, { getBuiltinModule: undefined });
  t.after(() => Object.assign(process, { getBuiltinModule }));
  return new Client({ url: "http://node", ...options });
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

const counter = actor({
  name: "counter",
  state: 0,
  methods: {
    add: (c) => ++c.state,
    async *count(c) {
      yield ++c.state;
    },
  },
});

const refusal = (code: string, more = {}) => Response.json({ code, executed: "no", ...more }, { status: 503 });
const drain = async (stream: AsyncIterable<unknown>) => {
  for await (const _ of stream);
};

/** Takes away the time that is left, so that a retryable error is the last. */
function outOfTime(t: TestContext): () => void {
  let time = 0;
  t.mock.method(performance, "now", () => time);
  return () => {
    time += 60_000;
  };
}

test("a browser is not told no of a request whose first copy may have taken effect", async (t) => {
  const expire = outOfTime(t);
  let code = "";
  // The first copy was saved, and its connection broke. This is the answer to the second.
  const client = inBrowser(t, async () => {
    expire();
    return refusal(code);
  });
  const pinned = client.actor<typeof counter>("counter", "k", { id: "x" });
  for (code of ["overloaded", "disk_full", "stale_actor", "actor_error", "bad_request", "unauthenticated"]) {
    const want = { code, executed: "maybe", actorId: "x" };
    await rejects(pinned.call.add(), { ...want, streamOpened: false });
    await rejects(drain(pinned.stream.count()), { ...want, streamOpened: true });
    await rejects(pinned.destroy(), want);
    await rejects(pinned.move("dc"), want);
    await rejects(pinned.reschedule(), want);
    await rejects(client.actor("counter", "k").getOrCreate(), { code, executed: "maybe" });
  }
});

test("nor at the end of a stream", async (t) => {
  const client = inBrowser(
    t,
    async () => new Response('event: problem\ndata: {"code":"actor_error","executed":"no"}\n\n'),
  );
  const stream = client.actor<typeof counter>("counter", "k", { id: "x" }).stream.count();
  await rejects(drain(stream), { code: "actor_error", executed: "maybe" });
});

test("nor if it then fails to get another token", async (t) => {
  let asked = 0;
  const token = () => (asked++ ? Promise.reject(new Error("signed out")) : "token");
  const expire = outOfTime(t);
  const answer = async () => {
    expire();
    return refusal("unauthenticated");
  };
  const handle = inBrowser(t, answer, { token }).actor<typeof counter>("counter", "k", { id: "x" });
  await rejects(handle.call.add(), { executed: "maybe" });
});

test("a browser is told no of a request that it never sent, or that a fence has stopped", async (t) => {
  const expire = outOfTime(t);
  const client = inBrowser(t, async (_, verb) => {
    expire();
    return verb === "POST" ? refusal("disk_full", { ends_doubt: true }) : refusal("forbidden");
  });
  const byKey = client.actor<typeof counter>("counter", "k");
  const pinned = client.actor<typeof counter>("counter", "k", { id: "x" });
  await rejects(byKey.call.add(), { code: "forbidden", executed: "no" });
  await rejects(byKey.destroy(), { code: "forbidden", executed: "no" });
  await rejects(byKey.lookup(), { code: "forbidden", executed: "no" });
  await rejects(pinned.call.add(undefined, { signal: AbortSignal.abort() }), { code: "aborted", executed: "no" });
  await rejects(pinned.call.add(), { code: "disk_full", executed: "no" });
});

test("a browser's call takes effect on one actor of its key, and the next call reaches the next", async (t) => {
  let current = "a";
  let destroyBetweenCopies = true;
  const added: string[] = [];
  const client = inBrowser(t, async (headers, verb) => {
    if (verb !== "POST") return Response.json({ id: current, home: "dc" });
    if (headers.get("Berth-Actor-Id") !== current) return refusal("stale_actor");
    added.push(current);
    if (!destroyBetweenCopies) return Response.json(1);
    [current, destroyBetweenCopies] = ["b", false];
    return refusal("stale_actor");
  });
  const handle = client.actor<typeof counter>("counter", "k");
  await rejects(handle.call.add(), { code: "stale_actor", executed: "maybe", actorId: "a" });
  await handle.call.add();
  current = "c"; // someone else has destroyed an actor that this client knows
  await handle.call.add();
  deepEqual(added, ["a", "b", "c"]);
});

test("a browser retries overload within the same budget", async (t) => {
  t.mock.method(performance, "now", () => 0); // the budget fades with time
  let attempts = 0;
  const client = inBrowser(t, async () => refusal(++attempts < 5000 ? "overloaded" : "forbidden"));
  const handle = client.actor<typeof counter>("counter", "k", { id: "x" });
  await Promise.all(Array.from({ length: 1000 }, () => rejects(handle.call.add(), { code: "overloaded" })));
  ok(attempts > 1000 && attempts <= 1200, `${attempts} attempts`);
});

// e2e/cluster.test.ts shows that real nodes start the handler once for each ticket.
test("every attempt at a browser's stream has the same ticket, and the next stream has another", async (t) => {
  const seen: unknown[] = [];
  const client = inBrowser(t, async (headers) =>
    seen.push(headers.get("Berth-Ticket")) === 1
      ? refusal("unavailable")
      : new Response("event: result\ndata: null\n\n"),
  );
  const handle = client.actor<typeof counter>("counter", "k", { id: "x" });
  await drain(handle.stream.count(undefined, { idempotencyKey: "k" }));
  await drain(handle.stream.count(undefined, { idempotencyKey: "k" }));
  deepEqual(seen, ["ticket-1", "ticket-1", "ticket-2"]);
});

test("a browser that gets no ticket sends no stream, and is told no", async (t) => {
  const expire = outOfTime(t);
  const client = inBrowser(t, async () => refusal("forbidden"));
  const lost = t.mock.method(globalThis, "fetch", async () => {
    expire();
    throw new TypeError("the connection broke");
  });
  const stream = client.actor<typeof counter>("counter", "k", { id: "x" }).stream.count();
  await rejects(drain(stream), { code: "unavailable", executed: "no", streamOpened: false });
  equal(lost.mock.callCount(), 1);
});
