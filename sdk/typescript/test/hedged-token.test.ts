// A call that has been sent to a second node is in doubt, so a refusal of its token speaks for only one of the two.

import { deepEqual } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Client } from "../src/client/index.js";
import type { BerthError } from "../src/errors.js";

const tokenOf = (sub: string, signature: string) =>
  `e30.${Buffer.from(JSON.stringify({ exp: 3600, sub })).toString("base64url")}.${signature}`;

/** The first node is frozen, and the second refuses the first token. It returns the outcome, and what the nodes took. */
async function hedge(t: TestContext, next: () => string) {
  t.mock.timers.enable({ apis: ["Date", "setTimeout"] });
  t.mock.method(performance, "now", () => Date.now());
  const first = tokenOf("ann", "withdrawn");
  const taken: (string | null)[] = [];
  let [asked, sent, outcome] = [0, 0, "no answer"];
  const fetch: typeof globalThis.fetch = async (_url, init) => {
    const headers = new Headers(init?.headers);
    if (sent++ === 0) return new Promise(() => {});
    if (headers.get("Authorization") === `Bearer ${first}`)
      return Response.json({ code: "unauthenticated", detail: "", executed: "no" }, { status: 401 });
    taken.push(headers.get("Berth-Attempt"));
    return Response.json(1);
  };
  const client = new Client({ url: ["http://a", "http://b"], fetch, token: () => (asked++ ? next() : first) });
  client
    .actor("probe", "k", { id: "id" })
    .call.add?.(1)
    .then(
      () => "done",
      ({ code, executed }: BerthError) => `${code} ${executed}`,
    )
    .then((said) => {
      outcome = said;
    });
  while (Date.now() < 4000) {
    await setImmediate();
    t.mock.timers.tick(50);
  }
  return [outcome, taken];
}

test("a hedged call is repeated with a new token", async (t) => {
  deepEqual(await hedge(t, () => tokenOf("ann", "good")), ["done", ["repeat"]]);
});

for (const [when, next] of Object.entries({
  "has no other token": () => tokenOf("ann", "withdrawn"),
  "has another subject's": () => tokenOf("bob", "good"),
  fails: () => {
    throw new Error("down");
  },
})) {
  test(`a hedged call ends in doubt if its source ${when}`, async (t) => {
    deepEqual(await hedge(t, next), ["unauthenticated maybe", []]);
  });
}
