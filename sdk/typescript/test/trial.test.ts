import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import type { Suspect } from "../src/core/trials.js";
import { Untried } from "../src/core/untried.js";
import { actor } from "../src/index.js";
import { Story } from "./story.js";

test("a long stream does not stay on trial", async () => {
  const s = new Story(actor({ name: "job", methods: { talk: () => new Promise<void>(() => {}) } }));
  await s.lease();
  await s.state([], 1);
  await s.call("talk", { stream: true });
  ok(s.trial);
  await s.hear(s.trial);
  for (let second = 0; second < 10; second++) {
    equal(s.trial.ended, false);
    await s.flow({ seq: 1n });
    await s.lease();
    await s.wait(1000);
  }
  deepEqual([s.trial.ended, s.trial.passed], [true, false]);
  equal((await s.wait(100)).join(), "trial", "its stream goes on");
  await s.hear(s.trial);
  await s.wait(1000);
  deepEqual([s.trial.ended, s.untried?.method, s.untried?.passed], [true, "talk", false]);
});

test("a long stream stays on trial once its actor has lost three hosts", async () => {
  const s = new Story(actor({ name: "job", methods: { talk: () => new Promise<void>(() => {}) } }));
  await s.lease();
  await s.state([], 3);
  await s.call("talk", { stream: true });
  ok(s.trial);
  await s.hear(s.trial);
  for (let second = 0; second < 15; second++) {
    await s.flow({ seq: 1n });
    await s.lease();
    await s.wait(1000);
  }
  equal(s.trial.ended, false);
  equal(s.trial.longStream, true);
});

test("young work does not shield a long stream that has lost more hosts", () => {
  const suspect = (crashes: number, streamedEnough: boolean) => ({ crashes, streamedEnough }) as Suspect;
  const accused = [1, 2, 3].map((crashes) => {
    const untried = new Untried();
    untried.add(suspect(crashes, false));
    return untried.accuses(suspect(3, true));
  });
  deepEqual(accused, [true, true, false]);
});

test("the first stream of each method of a suspect is tried, though another call came first", async () => {
  const s = new Story(actor({ name: "job", methods: { get: () => 1, talk: () => new Promise<void>(() => {}) } }));
  await s.lease();
  await s.state([], 1);
  await s.call("get");
  ok(s.trial);
  await s.hear(s.trial);
  equal(s.trial.ended, true);
  await s.hear(s.trial);
  await s.call("talk", { stream: true });
  deepEqual([s.trial.method, s.trial.ended], ["talk", false]);
});

test("a suspect's second stream of a method has no trial", async () => {
  const s = new Story(actor({ name: "job", methods: { talk: () => 1 } }));
  await s.lease();
  await s.state([], 1);
  await s.call("talk", { stream: true });
  ok(s.trial);
  await s.hear(s.trial);
  await s.flow({ seq: 1n });
  equal(s.trial.ended, true);
  await s.hear(s.trial);
  await s.call("talk", { stream: true });
  equal(s.trial.ended, true);
});
