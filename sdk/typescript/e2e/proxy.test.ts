// The client behind a proxy that changes paths, against a running `berth dev`. TestBehindAProxy in test/e2e/ runs this.

import { equal, notEqual, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import type { ActorDefinition } from "@berth/sdk";
import { Client } from "@berth/sdk/client";

type Count = (c: never, input?: undefined) => { count: number };
type Counter = ActorDefinition<"counter", unknown, { add: Count; get: Count }>;

const { NODE_URL = "", PROXY_URL = "" } = process.env;
const timeout = 60_000;
const word = `report-${process.pid}`;
// A proxy could turn each of these into the word.
const keys = [
  `/${word}`,
  `${word}/`,
  `x/../${word}`,
  `./${word}`,
  `\\${word}`,
  `${word};v=1`,
  word.toUpperCase(),
  word.replace("-", "%2D"),
  `${word}?a=1&berth-key=b+c #é`,
];

test("each request reaches its own key", async () => {
  const direct = new Client({ url: NODE_URL, timeout });
  const proxied = new Client({ url: PROXY_URL, fetch, timeout });
  const framed = new Client({ url: PROXY_URL, timeout });
  const bystander = await direct.actor("counter", word).getOrCreate();

  for (const key of [...keys, ".", ".."]) {
    const handle = proxied.actor<Counter>("counter", key);
    const { id } = await handle.getOrCreate();
    notEqual(id, bystander.id, key);
    equal((await direct.actor("counter", key).lookup({ consistent: true }))?.id, id, key);
    equal((await handle.call.add()).count, 1, key);
    equal((await framed.actor<Counter>("counter", key).call.add()).count, 2, key);
    equal((await handle.reschedule()).id, id, key);
    equal((await handle.destroy()).id, id, key);
  }
  equal((await direct.actor("counter", word).lookup({ consistent: true }))?.id, bystander.id);
  equal((await direct.actor<Counter>("counter", word).call.get()).count, 0);

  // The socket opens only if it finds the actor that was created for it.
  for (const key of keys) {
    const board = proxied.actor("whiteboard", key);
    const opened = await new Promise((resolve) => {
      const socket = board.connect({ onOpen: () => resolve(socket.close()), onClose: () => resolve(false) });
    });
    ok(opened !== false, key);
  }
  equal(await direct.actor("whiteboard", word).lookup({ consistent: true }), undefined);
});

test("a name that a proxy could make another of is refused", async () => {
  const handle = new Client({ url: PROXY_URL, fetch }).actor("x/../counter", word);
  await rejects(handle.destroy(), { code: "bad_request", message: /is no namespace, actor name/ });
});
