import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { failure, type Intent, Plan, replyWith } from "../src/framed/plan.js";
import { Op } from "../src/wire/messages.js";

test("a move says when an earlier attempt may be on its way", () => {
  const move: Intent = {
    op: Op.MOVE,
    key: "n/a/k",
    pin: "A",
    home: "there",
    method: "",
    body: new Uint8Array(),
    idempotencyKey: "7",
    keepReceipt: false,
    noCreate: false,
    trace: undefined,
  };
  const plan = new Plan(move, 0, 5000, () => 0);
  const first = plan.next(0).repeat;
  plan.answered(replyWith(failure("unavailable", "the connection was lost", true)), 1);
  deepEqual([first, plan.next(100).repeat], [false, true]);
});
