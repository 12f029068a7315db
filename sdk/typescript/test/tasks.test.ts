import { deepEqual, equal, match, ok, rejects } from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { actor, type Context, StepError, type TaskContext, TerminalError, taskEvent } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

const HOUR = 3_600_000;
const quiet = { info() {}, warn() {}, error() {} };
const approval = taskEvent<string>("approval");

type Logbook = { lines: string[] };
type Job = TaskContext<Logbook>;

const note = (t: Job, line: string) => t.transact(line, (c) => c.state.lines.push(line));

const define = (work: (t: Job, input: string) => Promise<unknown>) =>
  actor({
    name: "worker",
    state: { lines: [] as string[] },
    tasks: { work },
    methods: {
      start: (c, input: string) => c.tasks.start("work", input),
      cancel: (c, id: string) => c.tasks.cancel(id),
      approve: (c, who: string) => c.tasks.send(c.tasks.list()[0]?.id ?? "", approval, who),
    },
    onTaskEnd: (c, { status, result, error }) => c.state.lines.push(`${status} ${result ?? error?.code}`),
    onStateLost() {},
  });

async function started(work: (t: Job, input: string) => Promise<unknown>) {
  const worker = define(work);
  const cluster = new TestCluster([worker], { log: quiet });
  const a = cluster.actor(worker, "a");
  return { cluster, worker, a, id: (await a.call.start("top")).id };
}

test("a task sleeps and waits while its actor sleeps", async () => {
  let plans = 0;
  const { cluster, a, id } = await started(async (t) => {
    const plan = await t.step("plan", () => ++plans);
    await note(t, "planned");
    await t.sleep("night", 8 * HOUR);
    await note(t, "rested");
    const who = await t.waitForEvent("first", approval);
    await rejects(t.waitForEvent("second", approval, { timeout: HOUR }), { code: "timeout" });
    return who + plan;
  });
  await cluster.advance(0);
  a.crash();
  await cluster.advance(8 * HOUR - 1000);
  deepEqual(a.state.lines, ["planned"]);
  await cluster.advance(1000 * HOUR);
  deepEqual([a.state.lines, a.awake], [["planned", "rested"], false]);
  await a.call.approve("ann");
  await cluster.advance(HOUR);
  deepEqual(a.state.lines, ["planned", "rested", "completed ann1"]);
  await cluster.advance(HOUR);
  equal(a.task(id), undefined);
});

test("a step is tried again, and its last failure is kept", async () => {
  const keys: string[] = [];
  const { cluster, a, id } = await started(async (t) => {
    try {
      await t.step("ask", ({ key, emit, failures }) => {
        keys.push(key);
        void emit(failures);
        throw new Error("the model is down");
      });
    } finally {
      await note(t, "refunded");
      await t.sleep("pause", HOUR);
    }
  });
  await cluster.advance(14_000);
  equal(a.task(id)?.error?.detail, 'try 4 of the step "ask" failed: the model is down');
  await cluster.advance(HOUR + 1000);
  deepEqual(a.state.lines, ["refunded", "failed task_failed"]);
  deepEqual([keys.length, new Set(keys).size, a.output(id)], [5, 1, [4]]);
});

test("a handler cancels a step that is under way", async () => {
  let aborted = false;
  const { cluster, a, id } = await started(async (t) => {
    await t.step("slow", async ({ signal }) => {
      await once(signal, "abort");
      aborted = true;
    });
    await note(t, "went on");
  });
  await cluster.advance(60_000);
  ok(a.awake);
  ok(await a.call.cancel(id));
  await cluster.advance(0);
  deepEqual([aborted, a.state.lines], [true, ["cancelled task_cancelled"]]);
});

test("the end of a run ends a step's wait for room for its output", async () => {
  const events: Promise<void>[] = [];
  const { cluster } = await started((t) =>
    t.step("talk", ({ emit }) => {
      for (let i = 0; i < 100; i++) events.push(emit("x".repeat(200 << 10)));
      return t.sleep("talk", 0); // a name that is taken ends the run at once
    }),
  );
  await cluster.advance(0);
  equal(await Promise.race([events[99]?.catch(({ code }) => code), setImmediate("still waits")]), "aborted");
});

test("a task waits for other actors' tasks", async () => {
  const { cluster, worker, a } = await started(async (t, input) => {
    if (input !== "top") return t.sleep("think", 3 * HOUR).then(() => input.toUpperCase());
    const found = ["a", "b", "gone"].map(async (key) => {
      const child = await t.step(`start ${key}`, (s) =>
        s.actor<ReturnType<typeof define>>("worker", key).call.start(key),
      );
      return t.waitForTask(`join ${key}`, child).catch((error) => error instanceof StepError && error.code);
    });
    return (await Promise.all(found)).join(" ");
  });
  await cluster.advance(HOUR);
  await cluster.actor(worker, "gone").destroy();
  await cluster.advance(2 * HOUR);
  deepEqual(a.state.lines, ["completed A", "completed A B not_found"]);
});

test("tasks do not go on from older state", async () => {
  const { cluster, a } = await started((t) => t.sleep("first", 60_000).then(() => note(t, "charged")));
  await cluster.advance(0);
  const backup = a.backup();
  await cluster.advance(60_000);
  a.rollBack(backup);
  await cluster.advance(60_000);
  deepEqual(a.state.lines, ["failed state_lost"]);
});

test("a task that breaks a rule fails at once, and says why", async () => {
  const forEver = (step: (t: Job, i: number) => Promise<unknown>) => async (t: Job) => {
    for (let i = 0; ; i++) await step(t, i);
  };
  const cases: [RegExp, (t: Job) => Promise<unknown>][] = [
    [/two steps are named/, forEver((t) => t.step("same", () => {}))],
    [/at most 10000 steps/, forEver((t, i) => t.step(`${i}`, () => {}))],
    [/results and events/, forEver((t, i) => t.step(`${i}`, () => "x".repeat(1000 << 10)))],
    [/an event of output/, (t) => t.step("talk", (s) => void s.emit("x".repeat(1 << 20)))],
    [/a task's output/, (t) => t.step("talk", (s) => forEver(() => s.emit("x".repeat(200 << 10)))(t))],
    [/cannot be saved/, (t) => t.step("map", () => new Map())],
    [/event.at is an instance of Date/, (t) => t.step("talk", (s) => s.emit({ at: new Date() }))],
    [/cannot wait for NaN/, (t) => t.sleep("nap", new Date("soon"))],
    [/on one line/, (t) => t.sleep("a\nb", 1)],
    [/^no card$/, () => Promise.reject(new TerminalError("no card"))],
  ];
  for (const [want, work] of cases) {
    const { cluster, a, id } = await started(work);
    await cluster.advance(0);
    equal(a.task(id)?.status, "failed", `${want}`);
    match(a.task(id)?.error?.detail ?? "", want);
  }
});

test("the compiler infers tasks' inputs and results", async () => {
  const remember = (c: Context<Logbook>, line: string) => c.state.lines.push(line);
  const counter = actor({
    name: "counter",
    state: { lines: [] as string[] },
    tasks: {
      async count(t, text: string) {
        const lines: number = await t.transact("keep", (c) => remember(c, text));
        return { letters: text.length, lines };
      },
      rest: (t) => t.sleep("rest", 1),
    },
    methods: {
      count: (c, text: string) => remember(c, "asked") && c.tasks.start("count", text),
      start: (c, text: string) => c.tasks.start("count", text),
      wrong(c) {
        c.tasks.start("rest");
        // @ts-expect-error: there is no such task
        c.tasks.start("cuont", "");
        // @ts-expect-error: the input is a string
        c.tasks.start("count", 1);
        // @ts-expect-error: so is the payload
        c.tasks.send("", approval, 1);
      },
    },
    onTaskEnd: (c, task) => task.name === "count" && remember(c, `${task.result?.letters} letters`),
  });
  // Tasks that come after the methods work too, but `start` is not checked.
  const boss = actor({
    name: "boss",
    state: { letters: 0 },
    methods: { go: (c) => c.tasks.start("delegate", "four") },
    tasks: {
      async delegate(t, text: string) {
        const child = await t.step("start", (s) => s.actor<typeof counter>("counter", "c").call.start(text));
        const { letters } = await t.waitForTask("join", child);
        await t.transact("keep", (c) => {
          c.state.letters = letters;
        });
      },
    },
  });
  const cluster = new TestCluster([counter, boss]);
  await cluster.actor(boss, "b").call.go();
  await cluster.advance(0);
  deepEqual(
    [cluster.actor(boss, "b").state, cluster.actor(counter, "c").state],
    [{ letters: 4 }, { lines: ["four", "4 letters"] }],
  );
});
