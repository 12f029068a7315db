// Replays the courses that the Go client's plan took, from the file $BERTH_CASES. TestTypeScriptPlan in test/e2e/ runs this.

import { deepEqual, equal, ok } from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromBinary, fromJson, type JsonValue, toJson } from "@bufbuild/protobuf";
import xxhash from "xxhash-wasm";
import { Plan, replyWith, type Step } from "../src/framed/plan.js";
import { Encoder } from "../src/wire/frame.js";
import { ReplySchema, RequestSchema } from "../src/wire/messages.js";

const BEFORE_BODY = 19;

interface Attempt {
  sentAt: number;
  request: JsonValue;
  endedAt: number;
  event: "reply" | "lost" | "unsent" | "abandon";
  reply: JsonValue;
  wait: number;
  result: JsonValue;
}

const cases: { intent: JsonValue; hash: string; timeout: number; attempts: Attempt[] }[] = JSON.parse(
  readFileSync(process.env.BERTH_CASES as string, "utf8"),
);

function end(plan: Plan, { event, reply, endedAt }: Attempt): Step {
  if (event === "unsent") return plan.unsent(endedAt);
  if (event === "abandon") return plan.abandon("timeout", "");
  const answer = event === "lost" ? replyWith(plan.unanswered("unavailable", "")) : fromJson(ReplySchema, reply);
  return plan.answered(answer, endedAt);
}

test("the plan decides as the Go client's does", () => {
  ok(cases.length > 0);
  const encoder = new Encoder();
  for (const [number, { intent, timeout, attempts }] of cases.entries()) {
    const wanted = fromJson(RequestSchema, intent);
    const plan = new Plan({ ...wanted, pin: wanted.id, trace: wanted.trace }, 0, timeout, () => 0);
    for (const [i, attempt] of attempts.entries()) {
      const where = `attempt ${i} of case ${number}: ${JSON.stringify({ intent, timeout, attempts })}`;
      encoder.add(0, plan.next(attempt.sentAt));
      const sent = fromBinary(RequestSchema, encoder.take().subarray(BEFORE_BODY));
      deepEqual(toJson(RequestSchema, sent), attempt.request, where);
      const step = end(plan, attempt);
      if (typeof step === "number") {
        ok(attempt.result === null && Math.abs(step - attempt.wait) < 0.001, `it waits ${step} after ${where}`);
        continue;
      }
      if (step.error) step.error.cutOff = false; // only this SDK tells its caller that
      deepEqual(toJson(ReplySchema, step), attempt.result, where);
    }
  }
});

test("keys hash as they do on a node", async () => {
  const { h64 } = await xxhash();
  for (const { intent, hash } of cases) equal(String(h64(fromJson(RequestSchema, intent).key)), hash);
});
