import { equal } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Actor } from "../src/core/actor.js";
import { RESEND_EVERY } from "../src/core/host.js";
import { Question } from "../src/core/question.js";
import { SaveSchema } from "../src/wire/messages.js";

test("a Save is not repeated while earlier ones are being answered", () => {
  let now = 0;
  const progress = { sentAt: 0, until: 0 };
  const shard = { term: 1n, leader: 1, reconnections: 0, progress, host: { now: () => now }, send() {} };
  const ask = () => {
    const question = new Question({ shard } as unknown as Actor);
    question.ask(create(SaveSchema));
    now++;
    return question;
  };
  const [earlier, lost, later] = [[ask(), ask(), ask()], ask(), ask()];
  for (const question of [...earlier, later]) {
    now += (RESEND_EVERY * 3) / 4;
    equal(lost.isDue(0), false);
    question.saved();
  }
  equal(lost.isDue(0), true, "a later one has been answered");
});
