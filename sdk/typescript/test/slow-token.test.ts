import { deepEqual, equal, ok } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Client } from "../src/client/index.js";
import type { BerthError } from "../src/errors.js";
import { type TokenSource, Tokens } from "../src/token.js";

const never = () => new Promise<string>(() => {});

/** A client over HTTP on a clock that only `pass` moves, and the tokens that it has sent. */
function setUp(t: TestContext, token: TokenSource) {
  t.mock.timers.enable({ apis: ["Date", "setTimeout"] });
  t.mock.method(performance, "now", () => Date.now());
  const sent: (string | null)[] = [];
  const fetch: typeof globalThis.fetch = async (url, init) => {
    const authorization = new Headers(init?.headers).get("Authorization");
    if (!String(url).endsWith("/v1/nodes")) sent.push(authorization);
    if (authorization === "Bearer brief" && Date.now() >= 60_000)
      return Response.json({ code: "unauthenticated", detail: "expired", executed: "no" }, { status: 401 });
    return Response.json(1);
  };
  const client = new Client({ url: "http://node", fetch, token });
  const call = (id: string, options: { timeout?: number; signal?: AbortSignal } = {}) => {
    const outcome: { result?: unknown; error?: BerthError } = {};
    client
      .actor("probe", id, { id })
      .call.add?.(1, options)
      .then(
        (result) => Object.assign(outcome, { result }),
        (error) => Object.assign(outcome, { error }),
      );
    return outcome;
  };
  const pass = async (milliseconds: number) => {
    await setImmediate();
    t.mock.timers.tick(milliseconds);
    for (let i = 0; i < 5; i++) await setImmediate();
  };
  return { sent, call, pass };
}

test("a call ends at its deadline while its token is awaited, and is not sent later", async (t) => {
  const { sent, call, pass } = setUp(t, () => new Promise((resolve) => setTimeout(resolve, 3000, "late")));
  const outcome = call("a", { timeout: 1000 });
  await pass(1000);
  deepEqual([outcome.error?.code, outcome.error?.executed], ["timeout", "no"]);
  await pass(2000);
  deepEqual(sent, []);
});

test("a caller can give up while its token is awaited", async (t) => {
  const { call, pass } = setUp(t, never);
  const controller = new AbortController();
  const outcome = call("a", { signal: controller.signal });
  await pass(1);
  controller.abort();
  await pass(1);
  deepEqual([outcome.error?.code, outcome.error?.executed], ["aborted", "no"]);
});

test("the last token has to do while its source hangs", async (t) => {
  let asked = 0;
  const { sent, call, pass } = setUp(t, () => (asked++ === 0 ? "first" : never()));
  call("a");
  await pass(60_000);
  call("a", { timeout: 1000 });
  await pass(500);
  equal(asked, 2);
  deepEqual(sent, ["Bearer first", "Bearer first"]);
});

for (const [takes, want] of [
  [900, 1],
  [3000, "timeout"],
] as const) {
  test(`a call whose token is refused waits until its deadline for the next, which takes ${takes} ms`, async (t) => {
    let asked = 0;
    const next = () => new Promise<string>((resolve) => setTimeout(resolve, takes, "next"));
    const { call, pass } = setUp(t, () => (asked++ === 0 ? "brief" : next()));
    call("a");
    await pass(60_000);
    const outcome = call("a", { timeout: 1000 });
    for (let i = 0; i < 20; i++) await pass(50);
    equal(outcome.error?.code ?? outcome.result, want);
    equal(outcome.error?.executed ?? "no", "no");
  });
}

test("calls that one failure of the source ends each get an error of their own", async (t) => {
  const { call, pass } = setUp(t, () => Promise.reject(new Error("down")));
  const [a, b] = [call("a"), call("b")];
  await pass(1);
  deepEqual([a.error?.actorId, b.error?.actorId], ["a", "b"]);
  ok(a.error?.code === "unauthenticated" && a.error.cause instanceof Error);
});

test("a dial goes ahead with a good token while its source hangs, but not with one that was refused", async (t) => {
  const { pass } = setUp(t, never);
  const good = `h.${Buffer.from('{"exp": 3600}').toString("base64url")}.s`;
  let asked = 0;
  const tokens = new Tokens(() => (asked++ === 0 ? good : never()), 60_000);
  const dialled: string[] = [];
  const dial = () => void tokens.getForDial().then((token) => dialled.push(token));
  dial();
  await pass(60_000);
  dial();
  await pass(250);
  deepEqual([dialled, asked], [[good, good], 2]);
  tokens.doubt();
  dial();
  await pass(1000);
  equal(dialled.length, 2);
});

test("a token that came during a dial is sent at once", async (t) => {
  const { pass } = setUp(t, never);
  const tokens = new Tokens(() => "new", 60_000);
  await tokens.get();
  const sent: string[] = [];
  t.after(tokens.follow("old", (token) => sent.push(token)));
  await pass(250);
  deepEqual(sent, ["new"]);
});

for (const first of [true, false]) {
  for (const [takes, want] of [
    [6000, 1],
    [3_600_000, "timeout"],
  ] as const) {
    test(`a call waits past 5 s for ${first ? "the first" : "the next"} token, which takes ${takes} ms`, async (t) => {
      let asked = 0;
      const next = () => new Promise<string>((resolve) => setTimeout(resolve, takes, "next"));
      const { call, pass } = setUp(t, () => (!first && asked++ === 0 ? "brief" : next()));
      if (!first) call("a");
      await pass(59_999);
      await pass(1);
      const outcome = call("a", { timeout: 20_000 });
      for (let i = 0; i < 400; i++) await pass(50);
      equal(outcome.error?.code ?? outcome.result, want);
      equal(outcome.error?.executed ?? "no", "no");
    });
  }
}

test("a late token does not replace a newer one", async (t) => {
  const { pass } = setUp(t, never);
  let asked = 0;
  const late = () => new Promise<string>((resolve) => setTimeout(resolve, 6000, "older"));
  const tokens = new Tokens(() => (asked++ === 0 ? late() : "newer"), 60_000);
  tokens.get().catch(() => {});
  await pass(5000);
  equal(await tokens.get(), "newer");
  await pass(1000);
  equal(await tokens.get(), "newer");
});
