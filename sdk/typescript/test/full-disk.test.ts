import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import { Order_Kind, OrderSchema, StateSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

const named = { term: 1n, key: "default/notes/k", id: "id", generation: 1n };
const quota = { namespace: "default", actorBytes: 1n << 30n, room: 1n << 30n };

/** Starts a generation with no state, whose hook for waking writes 100 bytes. */
async function wake(limits: object) {
  const seen: string[] = [];
  const story = new Story(
    actor({
      name: "notes",
      state: "",
      onWake(c) {
        c.state = "x".repeat(100);
      },
      onDestroy(c) {
        seen.push(c.state);
      },
      methods: { get: (c) => c.state.length },
    }),
  );
  await story.lease();
  await story.hear(create(StateSchema, { ...named, session: 1n, quota: { ...quota, ...limits } }));
  return { story, seen };
}

const full = (hookRoom: bigint) => ({ disk: { noGrowth: true }, limitsHooks: true, hookRoom });

test("a hook for waking is refused only if it has no room", async () => {
  deepEqual(await (await wake(full(1000n))).story.call("get"), ["save 1"]);
  deepEqual(await (await wake(full(10n))).story.call("get"), ["reply 1: disk_full"]);
});

test("a destroy runs its hook on a full disk, and past a quota", async () => {
  for (const [limits, saves] of [
    [full(1000n), 1],
    [full(0n), 0],
    [{ room: 0n }, 1],
    [{ disk: { pause: 60_000_000_000n } }, 1],
    [{ disk: { pause: 60_000_000_000n }, limitsHooks: true, hookRoom: 1000n }, 0],
  ] as const) {
    const { story, seen } = await wake(limits);
    await story.hear(create(OrderSchema, { ...named, kind: Order_Kind.STOP, destroying: true }));
    deepEqual(seen, ["x".repeat(100)]);
    equal(story.saves.length, saves);
  }
});
