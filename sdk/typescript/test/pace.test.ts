import { deepEqual, ok } from "node:assert/strict";
import { test } from "node:test";
import { TICK_EVERY } from "../src/core/host.js";
import { actor } from "../src/index.js";
import { Story } from "./story.js";

for (const [handler, served] of [
  [100, 70],
  [3000, 3],
] as const) {
  test(`an actor whose calls take ${handler} ms refuses those that it cannot serve in time`, async () => {
    let finish = () => {};
    const work = () => new Promise<void>((resolve) => (finish = resolve));
    const s = await Story.awake(actor({ name: "job", callTimeout: 10_000, methods: { work } }));
    for (let i = 0; i < 200; i++) await s.call("work");
    for (let time = TICK_EVERY; time < 10_000; time += TICK_EVERY) {
      await s.lease();
      await s.wait(TICK_EVERY);
      if (time % handler === 0) finish();
      await s.said();
    }
    const refused = s.replies.filter(({ error }) => error?.code === "overloaded" && !error.maybe).length;
    const answered = s.replies.filter(({ error }) => !error).length;
    deepEqual(refused + answered, 200);
    ok(answered >= served, `only ${answered} were served`);
  });
}
