import { deepEqual, equal, notDeepEqual } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import { StateSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

test("a pause for the copy refuses only the methods that write, before they run", async () => {
  let runs = 0;
  const story = new Story(
    actor({
      name: "notes",
      state: 0,
      methods: {
        add(c) {
          c.state = ++runs;
        },
        get: () => ++runs,
      },
    }),
  );
  await story.lease();
  const quota = { namespace: "default", actorBytes: 1n << 30n, room: 1n << 30n, writePause: 1_000_000_000n };
  await story.hear(
    create(StateSchema, { term: 1n, key: "default/notes/k", id: "id", generation: 1n, session: 1n, quota }),
  );
  deepEqual(await story.call("add"), ["save 1"]);
  deepEqual(await story.call("add"), ["reply 2: overloaded"]);
  await story.call("get");
  await story.call("get");
  deepEqual(await story.call("add", { repeat: true }), ["reply 5: overloaded"]);
  notDeepEqual(await story.call("add", { repeat: true, idempotencyKey: "key-1" }), ["reply 6: overloaded"]);
  equal(runs, 3);
});
