// What a later run of a task, or a later try of a step, finds.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/client/index.js";
import { BerthError } from "../src/errors.js";
import { actor, type TaskContext, TerminalError, taskEvent } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";
import { knownBug } from "./known-bug.js";

const HOUR = 3_600_000;
type Job = TaskContext<{ lines: string[] }>;

async function started(work: (t: Job) => Promise<unknown>, count = 1) {
  const worker = actor({
    name: "worker",
    state: { lines: [] as string[] },
    tasks: { work },
    methods: {
      start: (c) => Array.from({ length: count }, () => c.tasks.start("work").id),
      list: (c) => c.tasks.list().map(({ id }) => id),
    },
  });
  const cluster = new TestCluster([worker], { log: { info() {}, warn() {}, error() {} } });
  const a = cluster.actor(worker, "a");
  const ids = await a.call.start();
  return { cluster, a, ids, task: () => a.task(ids[0] ?? "") };
}

test("tasks keep the order of their starts", async () => {
  const { a, ids } = await started((t) => t.sleep("long", HOUR), 20);
  await a.sleep();
  deepEqual(await a.call.list(), ids);
});

test("a TerminalError with a code is not tried again", async () => {
  let tries = 0;
  const { cluster, task } = await started((t) =>
    t.step("charge", () => {
      tries++;
      throw Object.assign(new TerminalError("declined"), { code: "ERR_CARD_DECLINED" });
    }),
  );
  await cluster.advance(60_000);
  deepEqual([tries, task()?.error?.detail.endsWith("declined")], [1, true]);
});

for (const first of [1, 2]) {
  test(`an inner step runs once if a failed try and the next both reach it, try ${first} first`, async () => {
    const waiting: (() => void)[] = [];
    const ran: number[] = [];
    const { cluster, task } = await started((t) =>
      t.step("turn", async ({ failures }) => {
        const later = new Promise<void>((resume) => waiting.push(resume));
        const tool = later.then(() => t.step("tool", () => ran.push(failures + 1) && `in try ${failures + 1}`));
        if (failures > 0) for (const resume of first === 1 ? waiting : waiting.reverse()) resume();
        return (await Promise.all([tool, failures > 0 || Promise.reject(new Error("the model is busy"))]))[0];
      }),
    );
    await cluster.advance(5000);
    deepEqual([task()?.result, ran], [`in try ${first}`, [first]]);
  });
}

test("a later run catches the failure that the first run caught", async () => {
  const { cluster, a } = await started(async (t) => {
    const book = (name: string, timeout: number) => t.waitForEvent(name, taskEvent("booked"), { timeout });
    const hotel = async () => {
      for (const name of ["search", "compare", "choose"]) await t.step(name, () => {});
      await book("hotel", 1000);
    };
    const failed = await Promise.all([book("flight", 2000), hotel()]).catch(({ step }) => step);
    await t.transact(`refund ${failed}`, (c) => c.state.lines.push(failed));
    await t.sleep("rest", HOUR);
  });
  await cluster.advance(2 * HOUR);
  deepEqual(a.state.lines, ["hotel"]);
});

test("a TerminalError of another copy of the SDK is not tried again", async () => {
  const copy = await import(new URL("../src/tasks.js?copy", import.meta.url).href);
  const { cluster, task } = await started((t) =>
    t.step("charge", () => Promise.reject(new copy.TerminalError("declined"))),
  );
  await cluster.advance(0);
  equal(task()?.status, "failed");
});

test("a step that a queue starts in the async context of a failed try still runs", async () => {
  const queued: (() => void)[] = [];
  const { cluster, task } = await started((t) =>
    Promise.all([
      new Promise((resolve, reject) => queued.push(() => t.step("other", () => "ran").then(resolve, reject))),
      t.step("plan", ({ failures }) => {
        if (failures > 0) return "planned";
        void t.sleep("the queue is busy", 100).then(queued.pop());
        throw new Error("rate limited");
      }),
    ]),
  );
  await cluster.advance(5000);
  deepEqual(task()?.result, ["ran", "planned"]);
});

test("a step outlasts a cut, whatever its call is told", async () => {
  for (const code of ["unavailable", "timeout", "no_majority", "not_replicated", "no_host"] as const) {
    const { cluster, task } = await started((t) =>
      t.step("pay", ({ failures }) => (failures < 7 ? Promise.reject(new BerthError(code, "cut off")) : code)),
    );
    await cluster.advance(180_000);
    equal(task()?.result, code);
  }
});

test("a failed try's code gets the true outcome of an inner step", async () => {
  const { cluster, a } = await started((t) =>
    t.step("order", async ({ failures }) => {
      const charge = t.sleep("charge", 60_000).then(
        () => t.transact("ship", (c) => c.state.lines.push("paid")),
        () => t.transact("cancel", (c) => c.state.lines.push("cancelled")),
      );
      await Promise.all([charge, failures > 0 || Promise.reject(new Error("the model is busy"))]);
    }),
  );
  await cluster.advance(HOUR);
  deepEqual(a.state.lines, ["paid"]);
});

test("a loop that repeats a name fails, though a sibling has been tried again", async () => {
  const { cluster, task } = await started((t) => {
    const pages = async () => {
      const first = await t.step("page", () => 1);
      await t.sleep("pause", 5000);
      return [first, await t.step("page", () => 2)];
    };
    return Promise.all([t.step("mail", ({ failures }) => failures || Promise.reject(new Error("busy"))), pages()]);
  });
  await cluster.advance(HOUR);
  deepEqual([task()?.status, task()?.result], ["failed", undefined]);
});

test("a loop that repeats a name fails, though it began between a sibling's tries", async () => {
  const { cluster, task } = await started((t) => {
    const pages = async () => {
      await t.sleep("think", 300);
      const first = await t.step("page", () => 1);
      await t.sleep("pause", 2000);
      return [first, await t.step("page", () => 2)];
    };
    return Promise.all([t.step("mail", ({ failures }) => failures > 2 || Promise.reject(new Error("busy"))), pages()]);
  });
  await cluster.advance(HOUR);
  deepEqual([task()?.status, task()?.result], ["failed", undefined]);
});

const depot = actor({ name: "worker", methods: { list: () => [] } });
type Depot = typeof depot;

/** An inner step calls through the context of a try that has failed, until the next try reaches it. */
async function shipThroughAFailedTry(nextTryTakes: number) {
  const { cluster, task } = await started((t) =>
    t.step("order", async (s) => {
      if (s.failures > 0) await t.sleep("think", nextTryTakes);
      const ship = t
        .sleep("charge", 500)
        .then(() => t.step("ship", () => s.actor<Depot>("worker", "depot").call.list()));
      await Promise.all([ship, s.failures > 0 || Promise.reject(new Error("busy"))]);
    }),
  );
  await cluster.advance(HOUR);
  equal(task()?.status, "completed");
}

test("an inner step outlasts the context of a try that has failed", () => shipThroughAFailedTry(60_000));

knownBug("dead-try-fails-an-inner-step", /failed/, "an inner step outlasts that context for any time", () =>
  shipThroughAFailedTry(600_000),
);

/** In its second try, a step takes the inner step "store" twice. */
async function storeTwice(first: (t: Job, leftOver: () => Promise<number>) => Promise<number>) {
  let leftOver = () => Promise.resolve(0);
  const { cluster, task } = await started((t) =>
    t.step("order", async ({ failures }) => {
      if (failures > 0) return [await first(t, leftOver), await t.step("store", () => 2)];
      leftOver = () => t.step("store", () => 2);
      throw new Error("busy");
    }),
  );
  await cluster.advance(HOUR);
  return task()?.status;
}

test("a loop that repeats a name fails, though only a later try reaches it", async () => {
  equal(await storeTwice((t) => t.step("store", () => 1)), "failed");
});

knownBug("queue-fails-a-retried-step", /failed/, "a queue may start a failed try's step during the next", async () => {
  equal(await storeTwice((_, leftOver) => leftOver()), "completed");
});

test("a retry joins as many inner steps as may be under way", async () => {
  const { cluster, task } = await started((t) =>
    t.step("order", async ({ failures }) => {
      const items = Array.from({ length: 255 }, (_, i) => t.sleep(`item ${i}`, 3000));
      await Promise.all([...items, failures > 0 || Promise.reject(new Error("busy"))]);
    }),
  );
  await cluster.advance(60_000);
  equal(task()?.status, "completed");
});

test("a step that has aborted a call of its own has five tries", async () => {
  let tries = 0;
  const client = new Client({ url: "http://node", fetch: () => Promise.reject(new Error("it is not asked")) });
  const { cluster, task } = await started((t) =>
    t.step("fetch", () => {
      tries++;
      return client.actor("other", "k").call.get?.(1, { signal: AbortSignal.abort() });
    }),
  );
  await cluster.advance(HOUR);
  deepEqual([task()?.status, tries], ["failed", 5]);
});
