// The board in a test cluster, with clients that speak tldraw's protocol.

import { deepEqual, equal, ok } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Connection, Context } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";
import { createTLSchema } from "@tldraw/tlschema";
import { board } from "./board.js";
import { rectangle } from "./user.js";

const page = (name: string, text = "") => ({ id: `page:${name}`, typeName: "page", name, index: "a2", meta: { text } });
const put = (record: { id: string }) => ({ [record.id]: ["put", record] });

function start(t: TestContext) {
  /** It drops every message that a node may. */
  const lossy = {
    ...board,
    methods: { put: (c: Context, state: { id: string }) => c.kv.put(state.id, { state, lastChangedClock: 1 }) },
    onConnect(c: never, connection: Connection) {
      const send: Connection["send"] = (message, options) => options?.ephemeral || connection.send(message);
      Reflect.get(board, "onConnect")(c, { id: connection.id, send, close: connection.close.bind(connection) });
    },
  };
  const one = new TestCluster([lossy]).actor(lossy, "k");
  t.after(() => one.crash());
  async function join() {
    const socket = await one.connect();
    const schema = createTLSchema().serialize();
    await socket.send(JSON.stringify({ type: "connect", lastServerClock: -1, protocolVersion: 8, schema }));
    let clientClock = 0;
    const push = (content: object) =>
      socket.send(JSON.stringify({ type: "push", clientClock: clientClock++, ...content }));
    const results = () =>
      socket.messages
        .flatMap((text) => JSON.parse(text as string).data ?? [])
        .flatMap((item) => item.clientClock ?? []);
    const edit = async (diff: object) => {
      await push({ diff });
      // The room sends from a timer.
      for (let i = 0; i < 200 && !socket.closed && results().at(-1) !== clientClock - 1; i++) await sleep(10);
    };
    return { socket, push, edit, results, found: JSON.parse(socket.messages[0] as string).diff };
  }
  const reopen = async () => {
    one.crash();
    return (await join()).found;
  };
  return { one, join, reopen };
}

test("a client gets the result of every push, in order", async (t) => {
  const ada = await start(t).join();
  for (const name of ["a", "b"]) {
    await ada.push({});
    await sleep(40);
    await ada.push({});
    await ada.edit(put(rectangle(name)));
  }
  deepEqual(ada.results(), [0, 1, 2, 3, 4, 5]);
});

test("the first page stays deleted", async (t) => {
  const { join, reopen } = start(t);
  await (await join()).edit({ ...put(page("plans")), "page:page": ["remove"] });
  deepEqual(Object.keys(await reopen()), ["document:document", "page:plans"]);
});

test("a board that has saved only its changes opens whole", async (t) => {
  const { one, reopen } = start(t);
  await one.callEncoded("put" as never, Buffer.from(JSON.stringify(rectangle("old"))));
  for (let i = 0; i < 2; i++) deepEqual(Object.keys(await reopen()), ["document:document", "page:page", "shape:old"]);
});

test("a record may be larger than a value, and shrink again", async (t) => {
  const { join, reopen } = start(t);
  for (const record of [page("large", "é".repeat(2_500_000)), page("large")]) {
    const [ada, bob] = [await join(), await join()];
    await ada.edit(put(record));
    equal(bob.socket.closed, undefined);
    ok((await reopen())[record.id][1].meta.text === record.meta.text);
  }
});

test("an edit that could not be saved, or sent to a newcomer, ends only its author's session", async (t) => {
  const { join, reopen } = start(t);
  const bob = await join();
  await bob.edit(put(page("half", "x".repeat(16 << 20))));
  for (const record of [page("rest", "x".repeat(16 << 20)), page("n".repeat(2000))]) {
    const ada = await join();
    await ada.edit(put(record));
    deepEqual([ada.socket.closed?.code, bob.socket.closed], [4099, undefined]);
  }
  deepEqual(Object.keys(await reopen()), ["document:document", "page:half", "page:page"]);
});
