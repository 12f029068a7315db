import { deepEqual, doesNotMatch, equal, match } from "node:assert/strict";
import { test } from "node:test";
import { actor, type SocketClose } from "../src/index.js";
import { SocketEvent_Kind as Kind } from "../src/wire/messages.js";
import { Story } from "./story.js";

// A gateway repeats a message that is slow to be answered, so a copy of it may wait behind the one that fails.
for (const how of ["overruns", "throws"]) {
  test(`no message is handled after one whose handler ${how}`, async () => {
    let runs = 0;
    let fail = (_: Error) => {};
    let closed: SocketClose | undefined;
    const story = await Story.awake(
      actor({
        name: "room",
        callTimeout: 1000,
        methods: { listed: (c) => [...c.connections()].length },
        async onMessage(c, connection) {
          c.kv.put("heard", ++runs);
          connection.send("heard");
          if (runs === 1) await new Promise((_, reject) => (fail = reject));
        },
        onClose: (_c, _connection, close) => (closed = close),
      }),
    );
    await story.socket({ kind: Kind.CONNECT });
    await story.saved(1);
    for (const number of [1n, 2n, 3n, 1n, 2n, 3n]) await story.socket({ kind: Kind.MESSAGE, number });

    if (how === "throws") fail(new Error("no"));
    deepEqual(await story.wait(how === "overruns" ? 1000 : 0), ["save 2"]);
    equal(runs, 1);
    const { entries = [], outbox } = story.saves[1] ?? {};
    deepEqual(
      entries.map(({ key }) => String.fromCharCode(key[0] as number)),
      ["c"],
    );
    deepEqual(
      outbox?.posts.map(({ code }) => code),
      [1011],
    );

    await story.saved(2);
    deepEqual(await story.call("listed"), ["reply 8: 1"]); // until its close hook has run
    await story.socket({ kind: Kind.CLOSE, code: 1000 }); // its client had left already
    deepEqual(closed, { code: 1011, reason: outbox?.posts[0]?.reason });
  });
}

// A gateway takes an empty reply to mean that the message has been handled, and may then echo its client's close.
test("the reply to a skipped message is not empty", async () => {
  const story = await Story.awake(
    actor({ name: "room", methods: {}, onMessage: (_c, connection) => connection.close(4000) }),
  );
  await story.socket({ kind: Kind.CONNECT });
  await story.saved(1);
  await story.socket({ kind: Kind.MESSAGE, number: 1n });
  await story.saved(2);
  doesNotMatch(String(await story.socket({ kind: Kind.MESSAGE, number: 1n })), /out_of/);
  match(String(await story.socket({ kind: Kind.MESSAGE, number: 2n })), /out_of/);
});
