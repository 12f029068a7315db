import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Client } from "../src/client/index.js";
import { actor, raw } from "../src/index.js";

const probe = actor({
  name: "probe",
  state: { count: 0 },
  methods: {
    add: (c, by = 1) => c.state.count + by,
    when: async (_, { ms }: { ms: number }) => ({ at: new Date(ms) }),
    echo: raw((_, body) => body),
    async *words(_, text: string) {
      yield* text.split(" ");
      return true;
    },
  },
});

type Answer = Response | Error;
const found = (id: string) => Response.json({ id, home: "dc" });
const problem = (code: string, executed = "no") =>
  Response.json({ code, detail: "", executed, retryable: code !== "actor_error" }, { status: 503 });
const lost = () => new TypeError("fetch failed");

/** A client whose requests get these answers in turn, and a record of each one's verb and pin. */
function scripted(...answers: Answer[]) {
  const asked: string[] = [];
  const keys = new Set<string>();
  const fetch: typeof globalThis.fetch = async (_, init) => {
    const headers = new Headers(init?.headers);
    asked.push(`${init?.method} ${headers.get("Berth-Actor-Id") ?? ""}`.trim());
    if (init?.method === "POST") keys.add(headers.get("Idempotency-Key") ?? "");
    const answer = answers.shift() ?? problem("overloaded");
    if (answer instanceof Error) throw answer;
    return answer;
  };
  const client = new Client({ url: "http://node", fetch });
  return { client, handle: client.actor<typeof probe>("probe", "k"), asked, keys };
}

test("an address that is no URL is refused at once", () => {
  throws(() => new Client({ url: "localhost:7710" }), /starts with http/);
});

test("a call is repeated to one actor, under one idempotency key", async () => {
  const { handle, asked, keys } = scripted(found("a"), lost(), problem("timeout", "maybe"), Response.json(1));
  equal(await handle.call.add(), 1);
  deepEqual(asked, ["PUT", "POST a", "POST a", "POST a"]);
  equal(keys.size, 1);
});

/** What a browser gives a page for a response that has no body, or that ended within its headers. */
const bodiless = (init: ResponseInit) =>
  Object.defineProperty(new Response(null, init), "url", { value: "http://node/v1" });

test("an answer that ended within its headers is no answer", async () => {
  for (const init of [{ status: 200 }, { status: 200, headers: { "Content-Length": "" } }, { status: 409 }]) {
    const { handle, asked, keys } = scripted(found("a"), bodiless(init), Response.json(1));
    equal(await handle.call.add(), 1);
    deepEqual([asked, keys.size], [["PUT", "POST a", "POST a"], 1]);
  }
  const { handle } = scripted(found("a"), bodiless({ headers: { "Content-Length": "0" } }));
  equal(await handle.call.add(), undefined);
});

test("a call in doubt never reaches the key's next actor", async () => {
  for (const doubt of [lost(), problem("timeout", "maybe"), new Response("Bad Gateway", { status: 502 })]) {
    const { handle, asked } = scripted(found("a"), doubt, problem("stale_actor"), found("b"), Response.json(1));
    await rejects(handle.call.add(), { code: "stale_actor", executed: "maybe", actorId: "a" });
    deepEqual(asked, ["PUT", "POST a", "POST a"]);
    equal(await handle.call.add(), 1);
  }
});

test("a call is not left in doubt by an actor that was destroyed before it began", async () => {
  let [current, cuts] = ["a", 0];
  const fetch: typeof globalThis.fetch = async (_, init) => {
    if (init?.method === "PUT") return found(current);
    if (cuts-- > 0) throw lost();
    return new Headers(init?.headers).get("Berth-Actor-Id") === current ? Response.json(1) : problem("stale_actor");
  };
  const handle = new Client({ url: "http://node", fetch }).actor<typeof probe>("probe", "k");
  await handle.call.add();
  [current, cuts] = ["b", 1];
  equal(await handle.call.add(), 1);
});

test("a call that did nothing reaches the next actor, unless its caller pinned it", async () => {
  const { handle, asked } = scripted(found("a"), problem("stale_actor"), found("b"), Response.json(1));
  equal(await handle.call.add(), 1);
  deepEqual(asked, ["PUT", "POST a", "PUT", "POST b"]);

  const pinned = scripted(problem("stale_actor")).client.actor<typeof probe>("probe", "k", { id: "a" });
  await rejects(pinned.call.add(), { code: "stale_actor", executed: "no" });
});

test("an error says maybe if any attempt at the call did, but not for a lookup's", async () => {
  await rejects(scripted(found("a"), lost(), problem("actor_error")).handle.call.add(), { executed: "maybe" });
  await rejects(scripted(lost(), found("a"), problem("actor_error")).handle.call.add(), { executed: "no" });
});

test("overload is retried within a budget", async () => {
  const { client, asked } = scripted();
  const handle = client.actor<typeof probe>("probe", "k", { id: "a" });
  await Promise.all(Array.from({ length: 1000 }, () => rejects(handle.call.add(), { code: "overloaded" })));
  ok(asked.length > 1100 && asked.length < 1500, `${asked.length} attempts`);
});

test("overload is retried after half of the time only to settle a doubt", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  t.mock.method(performance, "now", () => now);
  for (const executed of ["no", "maybe"]) {
    const [began, { handle }] = [now, scripted(found("a"), problem("overloaded", executed))];
    let over = false;
    const failure = rejects(handle.call.add(), { code: "overloaded", executed }).finally(() => {
      over = true;
    });
    while (!over) {
      await setImmediate();
      now += 10;
      t.mock.timers.tick(10);
    }
    await failure;
    equal(now - began > 6000, executed === "maybe", `it gave up after ${now - began} ms`);
  }
});

test("a call across a cut is seldom repeated", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const cut = () => Response.json({ code: "unavailable", detail: "", executed: "no", cut_off: true }, { status: 503 });
  for (const refusal of [cut, () => problem("no_majority")]) {
    const { handle, asked } = scripted(found("a"), ...Array.from({ length: 20 }, refusal));
    let over = false;
    const failure = rejects(handle.call.add(), { cutOff: true }).finally(() => {
      over = true;
    });
    while (!over) {
      await setImmediate();
      now += 10;
      t.mock.timers.tick(10);
    }
    await failure;
    deepEqual(asked, ["PUT", "POST a", "POST a", "POST a"]);
  }
});

test("a signal ends a call, and says what it may have done", async () => {
  const { handle, asked } = scripted();
  await rejects(handle.call.add(1, { signal: AbortSignal.abort("why") }), {
    code: "aborted",
    executed: "no",
    cause: "why",
  });
  deepEqual(asked, []);

  const controller = new AbortController();
  const fetch = async () => {
    controller.abort();
    throw controller.signal.reason;
  };
  const pinned = new Client({ url: "http://node", fetch }).actor<typeof probe>("probe", "k", { id: "a" });
  await rejects(pinned.call.add(1, { signal: controller.signal }), { code: "aborted", executed: "maybe" });
});

test("a slow call's reply counts, though another node has been asked meanwhile", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const asked: { answer: (response: Response) => void; signal?: AbortSignal | null }[] = [];
  const fetch: typeof globalThis.fetch = (_, init) =>
    new Promise((answer, fail) => {
      asked.push({ answer, signal: init?.signal });
      init?.signal?.addEventListener("abort", fail);
    });
  const handle = new Client({ url: ["http://a", "http://b"], fetch }).actor<typeof probe>("probe", "k", { id: "a" });
  const slowly = async (nth: number, response: Response) => {
    asked.length = 0;
    const result = handle.call.add();
    await setImmediate();
    t.mock.timers.tick(2000);
    await setImmediate();
    equal(asked[0]?.signal?.aborted, false);
    equal(asked.length, 2);
    asked[nth]?.answer(response);
    return result.finally(() => ok(asked[1 - nth]?.signal?.aborted));
  };
  for (const nth of [0, 1]) {
    equal(await slowly(nth, Response.json(1)), 1);
    await rejects(slowly(nth, problem("actor_error")), { code: "actor_error", executed: "maybe" });
  }
});

test("a stream that ends without its result is an error", async () => {
  const { handle } = scripted(found("a"), new Response(':\n\ndata: "one"\n\ndata: "tw'));
  const parts: string[] = [];
  const read = async () => {
    for await (const part of handle.stream.words("one two")) parts.push(part);
  };
  await rejects(read, { code: "stream_broken", executed: "maybe" });
  deepEqual(parts, ["one"]);
});

const streamed = () => new Response("event: result\ndata: true\n\n");
const drain = async (stream: AsyncIterable<unknown>) => {
  for await (const _ of stream);
};

test("a stream whose handler may have started is not tried again", async () => {
  const opened = (code: string) =>
    Response.json({ code, detail: "", executed: "no", retryable: true, stream_opened: true }, { status: 503 });
  for (const [failure, code, executed] of [
    [lost(), "stream_broken", "maybe"],
    [new Response("Bad Gateway", { status: 502 }), "unavailable", "maybe"],
    [problem("stream_broken", "maybe"), "stream_broken", "maybe"],
    [opened("stream_broken"), "stream_broken", "no"],
    [opened("overloaded"), "overloaded", "no"],
  ] as const) {
    const { handle, asked } = scripted(found("a"), failure, streamed());
    await rejects(drain(handle.stream.words("")), { code, executed, actorId: "a" });
    deepEqual(asked, ["PUT", "POST a"]);
  }
});

test("a stream whose node cannot be found or reached is tried again", async () => {
  for (const cause of [
    { code: "ENOTFOUND", syscall: "getaddrinfo" },
    { code: "EHOSTUNREACH", syscall: "connect" },
    { code: "UND_ERR_CONNECT_TIMEOUT" },
  ]) {
    const { handle, asked } = scripted(found("a"), new TypeError("fetch failed", { cause }), streamed());
    await drain(handle.stream.words(""));
    equal(asked.length, 3);
  }
  const dropped = new TypeError("fetch failed", { cause: { code: "EHOSTUNREACH", syscall: "read" } });
  await rejects(drain(scripted(found("a"), dropped).handle.stream.words("")), { code: "stream_broken" });
});

test("a stream that surely did not open is tried again", async () => {
  const refused = new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } });
  const { handle, asked } = scripted(found("a"), refused, problem("timeout", "maybe"), problem("no_host"), streamed());
  await drain(handle.stream.words(""));
  equal(asked.length, 5);
});

// The compiler is the test of this one.
export async function types({ client, handle }: ReturnType<typeof scripted>) {
  (await handle.call.add(2)) satisfies number;
  (await handle.call.when({ ms: 0 })).at satisfies string;
  (await handle.call.echo(new Uint8Array())) satisfies Uint8Array;
  (await handle.call.words("a b")) satisfies boolean;
  for await (const word of handle.stream.words("a b")) word satisfies string;
  await client.actor("written-in-go", "k").call.anything?.({ any: "input" });

  // @ts-expect-error: not that kind's name
  client.actor<typeof probe>("other", "k");
  // @ts-expect-error: no such method
  await handle.call.subtract();
  // @ts-expect-error: not a number
  await handle.call.add("2");
  // @ts-expect-error: it needs its input
  await handle.call.when();
  // @ts-expect-error: it does not stream
  handle.stream.add();
}

test("a client in use takes up new nodes, and leaves one that is no longer listed", async (t) => {
  t.mock.timers.enable({ apis: ["Date"] });
  const asked: string[] = [];
  const fetch: typeof globalThis.fetch = async (url, init) => {
    asked.push(`${new URL(String(url)).host} ${new Headers(init?.headers).get("Authorization")}`);
    return Response.json(String(url).endsWith("/v1/nodes") ? { urls: ["http://new"], self: "http://old" } : 1);
  };
  const handle = new Client({ url: "http://old", fetch, token: "t" }).actor<typeof probe>("probe", "k", { id: "a" });
  t.mock.timers.tick(5000);
  await handle.call.add();
  await setImmediate();
  await handle.call.add();
  deepEqual(asked, ["old Bearer t", "old Bearer t", "new Bearer t"]);
});

test("a client leaves a node that says that it is slow", async () => {
  const asked: string[] = [];
  const fetch: typeof globalThis.fetch = async (url) => {
    asked.push(new URL(String(url)).host);
    const headers: Record<string, string> = asked.at(-1) === asked[0] ? { "Berth-Node-Slow": "true" } : {};
    return Response.json({ id: "a", home: "dc" }, { headers });
  };
  const handle = new Client({ url: ["http://one", "http://two"], fetch }).actor<typeof probe>("probe", "k");
  await handle.call.add();
  await handle.call.add();
  equal(asked.length, 4);
  equal(asked.lastIndexOf(asked[0] as string), 0);
});

test("the client says when it has chosen the idempotency key", async () => {
  const said: (string | null)[] = [];
  const fetch: typeof globalThis.fetch = async (_, init) => {
    if (init?.method === "DELETE") said.push(new Headers(init.headers).get("Berth-Repeats"));
    return found("a");
  };
  const handle = new Client({ url: "http://node", fetch }).actor("probe", "k");
  await handle.destroy();
  await handle.destroy({ idempotencyKey: "mine" });
  deepEqual(said, ["soon", null]);
});
