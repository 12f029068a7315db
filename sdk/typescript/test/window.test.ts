import { equal } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Window } from "../src/framed/window.js";
import { ReplySchema } from "../src/wire/messages.js";

test("a window closes on a refusal, opens as attempts end, and is lifted after a quiet second", () => {
  const window = new Window();
  for (let i = 0; i < 10; i++) window.sent(0);
  equal(window.admits(0), true);
  window.ended(0, 0, create(ReplySchema, { error: { code: "overloaded", full: true } }));
  equal(window.admits(1), false);
  window.ended(2, 0, create(ReplySchema));
  equal(window.admits(2), true);
  window.sent(0);
  equal(window.admits(3), false);
  equal(window.admits(1000), true);
});

test("a window that is full of slow calls grows again", () => {
  const window = new Window();
  for (let i = 0; i < 10; i++) window.sent(0);
  window.ended(0, 0, create(ReplySchema, { error: { code: "overloaded", full: true } }));
  for (let now = 0; now < 500; now += 10) window.admits(now);
  equal(window.admits(500), true);
});

test("a window is lifted two seconds after the last warning, though bursts keep reaching it", () => {
  const window = new Window();
  for (let i = 0; i < 1000; i++) window.sent(0);
  window.ended(0, 0, create(ReplySchema, { error: { code: "overloaded", full: true } }));
  for (let i = 0; i < 1000; i++) window.sent(0);
  for (let now = 500; now < 2000; now += 500) equal(window.admits(now), false);
  equal(window.admits(2000), true);
});
