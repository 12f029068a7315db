import { deepEqual, rejects } from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/client/index.js";

test("over HTTP a repeated destroy gets the first answer, unless its caller pinned it to a later actor", async () => {
  const fetch = async (_url: unknown, init?: RequestInit) =>
    init?.method === "GET"
      ? Response.json({ id: "later", home: "here" })
      : Response.json(
          { code: "idempotency_key_reused", retryable: false, executed: "no" },
          { status: 409, headers: { "Berth-Actor-Id": "earlier" } },
        );
  const [client, options] = [new Client({ url: "http://a", fetch }), { idempotencyKey: "job" }];
  deepEqual(await client.actor("board", "k").destroy(options), { id: "earlier" });
  await rejects(client.actor("board", "k", { id: "later" }).destroy(options), { code: "idempotency_key_reused" });
});
