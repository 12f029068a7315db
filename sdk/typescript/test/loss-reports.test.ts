// A late send closes its socket, though the generation that could have done that has ended.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { actor, type Connection } from "../src/index.js";
import { Order_Kind, ReplySchema, type Request, SocketEvent_Kind } from "../src/wire/messages.js";
import { Story } from "./story.js";

async function connected() {
  let kept: Connection | undefined;
  const s = await Story.awake(
    actor({
      name: "room",
      sleepAfter: 3_600_000,
      onConnect(_, connection) {
        kept = connection;
      },
      onMessage: (_, connection) => connection.send("later"),
    }),
  );
  await s.socket({ kind: SocketEvent_Kind.CONNECT });
  await s.saved(1);
  const pass = async (milliseconds: number) => {
    s.time += milliseconds;
    await s.lease();
    return s.wait(0);
  };
  const answer = (code?: string) =>
    s.hear(create(ReplySchema, { seq: s.requests.at(-1)?.seq ?? 0n, ...(code && { error: { code } }) }));
  return { s, pass, answer, sendLate: () => kept?.send("late") };
}

test("a send that is lost after its generation is reported until its close is saved", async () => {
  const { s, pass, answer, sendLate } = await connected();
  const entries = s.saves[0]?.entries;
  await s.order(Order_Kind.EVICT);
  sendLate();
  deepEqual(await s.said(), ["request"]);
  await answer("unavailable");
  deepEqual(await pass(4000), ["request"]);

  const { s: next } = await connected();
  next.generation++;
  await next.state(entries);
  deepEqual(await next.hear({ ...(s.requests.at(-1) as Request), generation: next.generation }), ["save 1"]);
  deepEqual(
    next.saves.at(-1)?.outbox?.posts.map(({ code }) => code),
    [1012],
  );
  deepEqual(await next.saved(1), ["reply 2: "]);
  await answer();
  deepEqual(await pass(60_000), []);
});

test("a late close outlives a generation that ends before it is saved", async () => {
  const { s, pass, answer, sendLate } = await connected();
  sendLate();
  deepEqual(await s.said(), ["save 2"]);
  deepEqual(await s.order(Order_Kind.EVICT), ["request"]);
  await answer("stale_actor");
  deepEqual(await pass(60_000), []);
});

test("a lost send is closed ahead of what the next generation here sends", async () => {
  const { s, pass, sendLate } = await connected();
  const entries = s.saves[0]?.entries;
  await s.order(Order_Kind.EVICT);
  sendLate();
  s.generation++;
  await s.state(entries);
  await s.socket({ kind: SocketEvent_Kind.MESSAGE, number: 1n });
  deepEqual(
    s.saves[1]?.outbox?.posts.map(({ code }) => code),
    [1012],
  );

  // That generation ends before it has saved the close. The report goes on, at its own pace.
  await s.order(Order_Kind.EVICT);
  equal(s.requests.length, 1);
  deepEqual(await pass(4000), ["request"]);
});

test("a drain waits for the report of a lost send", async () => {
  const { s, answer, sendLate } = await connected();
  await s.order(Order_Kind.EVICT);
  sendLate();
  s.shard.drain(60_000);
  equal(s.shard.drained, false);
  await answer();
  equal(s.shard.drained, true);
});
