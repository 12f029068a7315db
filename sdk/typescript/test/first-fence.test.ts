import { equal, notEqual } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { BerthError } from "../src/errors.js";
import { type Intent, Plan } from "../src/framed/plan.js";
import { Pursuer } from "../src/retry/pursue.js";
import { Op, ReplySchema } from "../src/wire/messages.js";

// After a rejoin every call meets a fence, and a handler may make hundreds of calls in a row.
test("a first fence is passed at once", async (t) => {
  const plan = new Plan({ op: Op.CALL, key: "default/a/k" } as Intent, 0, 9000, () => 1);
  const waitAfter = (fence: bigint) => {
    plan.next(0);
    return plan.answered(create(ReplySchema, { error: { code: "unavailable", fence } }), 0);
  };
  equal(waitAfter(1n), 0);
  notEqual(waitAfter(2n), 0);

  const timers = t.mock.method(globalThis, "setTimeout");
  let attempts = 0;
  await new Pursuer().repeat({ timeout: 3_600_000, signal: undefined }, async () => {
    if (attempts++ === 0) throw new BerthError("unavailable", "fenced", { executed: "no", fence: 1n });
  });
  equal(timers.mock.calls[0]?.arguments[1], 0);
});
