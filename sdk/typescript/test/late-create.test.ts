import { deepEqual, equal } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client } from "../src/client/index.js";

/** One key, as the nodes treat it. The first request that could create waits in a paused node until `thaw`. */
function pausedOnce(t: TestContext, version: number) {
  const key = { version, live: () => key.version % 2 === 1 };
  let held: (() => void) | undefined;
  const refuse = (code: string, more = {}) => Response.json({ code, executed: "no", ...more }, { status: 409 });
  const put = (tombstone: string | undefined) => {
    if (!key.live() && key.version > 0 && tombstone !== undefined && tombstone !== String(key.version)) {
      return refuse("confirm_actor", { tombstone: String(key.version) });
    }
    if (!key.live()) key.version++;
    return Response.json({ id: `actor ${key.version}`, home: "here" });
  };
  const fetch = async (_url: unknown, init?: RequestInit) => {
    if (init?.method !== "PUT") return Response.json(1);
    const { tombstone } = JSON.parse(init.body as string);
    if (held || (tombstone !== undefined && tombstone !== String(key.version))) return put(tombstone);
    held = () => put(tombstone);
    throw new TypeError("fetch failed");
  };
  class Scripted {
    protocol = "berth.accepted";
    onopen?: () => void;
    onclose?: (close: { code: number; reason: string }) => void;
    constructor(url: string) {
      const creates = new URL(url).searchParams.get("berth-create") !== "false";
      setImmediate(() => {
        if (creates && !held) {
          held = () => put(undefined);
          return this.onclose?.({ code: 1006, reason: "" });
        }
        if (creates) put(undefined);
        if (key.live()) this.onopen?.();
        else this.onclose?.({ code: 1008, reason: "not_found: the key has no actor" });
      });
    }
    close() {}
  }
  const own = Object.getOwnPropertyDescriptor(globalThis, "WebSocket") ?? { value: undefined };
  Object.defineProperty(globalThis, "WebSocket", { value: Scripted, configurable: true });
  t.after(() => Object.defineProperty(globalThis, "WebSocket", own));
  return { key, client: new Client({ url: "http://a", fetch }), thaw: () => (held as () => void)() };
}

const requests: Record<string, (client: Client) => Promise<unknown>> = {
  "a get-or-create": (client) => client.actor("room", "k").getOrCreate(),
  "a call": async (client) => client.actor("room", "k").call.add?.(),
  "a connect": (client) =>
    new Promise((resolve) => {
      const socket = client.actor("room", "k").connect({ onOpen: () => socket.close(), onClose: resolve });
    }),
};

for (const [name, request] of Object.entries(requests)) {
  for (const version of [0, 2]) {
    test(`${name} of a ${version ? "used" : "new"} key that has succeeded over HTTP creates nothing later`, async (t) => {
      const { key, client, thaw } = pausedOnce(t, version);
      await request(client);
      equal(key.version, version + 1);
      key.version++; // a destroy
      thaw();
      equal(key.live(), false, "the first attempt brought the key back");
    });
  }
}

test("a connect that may not create leaves the key without an actor", async (t) => {
  const { key, client } = pausedOnce(t, 0);
  const { code } = await client.actor("room", "k", { create: false }).connect().closed;
  deepEqual([code, key.version], [1008, 0]);
});
