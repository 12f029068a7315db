import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { actor } from "../src/index.js";
import { Story } from "./story.js";

/** Returns what an actor saves for a call with the key "saved", and its slot. It also has an alarm that is due. */
async function savedCall() {
  const s = await Story.awake(
    actor({
      name: "job",
      methods: {
        start(c) {
          c.alarms.set("due", 0);
          return 7;
        },
      },
      onAlarm() {},
    }),
  );
  await s.call("start", { idempotencyKey: "saved" });
  const entries = s.saves[0]?.entries ?? [];
  return { entries, slot: entries.find(({ key }) => key[0] === "r".charCodeAt(0)) };
}

test("a repeat gets its reply though a deploy has dropped its method", async () => {
  const { entries, slot } = await savedCall();
  const s = new Story(actor({ name: "job", methods: { other: () => 0 } }));
  await s.lease();
  await s.state(entries);
  deepEqual(await s.call("start", { idempotencyKey: "saved" }), ["recall"]);
  deepEqual(await s.recalled(slot), ["reply 1: 7"]);
  deepEqual(await s.call("start"), ["reply 2: unknown_method"]);
});

test("a repeat gets its reply though the hook for waking fails for a call that has left the queue", async () => {
  const { entries, slot } = await savedCall();
  let fail = () => {};
  const onWake = () => new Promise<void>((_, reject) => (fail = () => reject(new Error("no"))));
  const s = new Story(actor({ name: "job", methods: { start: () => 0 }, onWake, onAlarm() {} }));
  await s.lease();
  await s.state(entries);
  await s.ring();
  await s.call("start", { timeoutMs: 2000 });
  await s.call("start", { idempotencyKey: "saved" });
  await s.wait(100);
  fail(); // for the alarm
  await s.said();
  await s.saved(1);
  deepEqual(await s.wait(1700), ["reply 1: overloaded"]);
  fail();
  deepEqual(await s.said(), ["recall"]);
  deepEqual(await s.recalled(slot), ["reply 2: 7"]);
});
