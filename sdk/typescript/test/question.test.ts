import { equal } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Actor } from "../src/core/actor.js";
import { RESEND_EVERY } from "../src/core/host.js";
import { Question } from "../src/core/question.js";
import { SaveSchema } from "../src/wire/messages.js";

function stage() {
  const clock = { now: 1 };
  const progress = { sentAt: 0, until: 0, newestAt: 0 };
  const shard = { term: 1n, leader: 1, reconnections: 0, progress, host: { now: () => clock.now }, send() {} };
  const ask = () => {
    const question = new Question({ shard } as unknown as Actor);
    question.ask(create(SaveSchema));
    clock.now++;
    return question;
  };
  return { clock, ask };
}

test("a Save is not repeated while earlier ones are being answered", () => {
  const { clock, ask } = stage();
  const [earlier, lost, later] = [[ask(), ask(), ask()], ask(), ask()];
  for (const question of [...earlier, later]) {
    clock.now += (RESEND_EVERY * 3) / 4;
    equal(lost.isDue(0), false);
    question.saved();
  }
  equal(lost.isDue(0), true, "a later one has been answered");
});

test("only the newest Save is repeated to a silent leader", () => {
  const { clock, ask } = stage();
  const [older, newest] = [ask(), ask()];
  clock.now += RESEND_EVERY;
  equal(older.isDue(0), false);
  equal(newest.isDue(0), true);
  clock.now += 7 * RESEND_EVERY;
  equal(older.isDue(0), true, "the newest may never be answered");
});
