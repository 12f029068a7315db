// The twin of test/e2e/probe/tasks.go.

import { once } from "node:events";
import { type ActorDefinition, actor, type TaskRef } from "@berth/sdk";

type Order = { task: "work" | "help" | "fail"; input: string };
type Starter = ActorDefinition<string, unknown, { start(c: never, order: Order): TaskRef<string> }>;

const name = process.argv[2] as string;

export const worker = actor({
  name,
  state: [] as string[],
  durability: process.env.PROBE_FAILOVER ? "replicated" : "local",
  autoFailover: Boolean(process.env.PROBE_FAILOVER),
  tasks: {
    async work(t, stallOn: string) {
      await t.step("plan", () => console.log("planned"));
      await t.transact("keep", (c) => c.state.push("kept"));
      await t.step("talk", async ({ emit, signal }) => {
        void emit(1);
        void emit(2);
        if (t.host !== stallOn) return;
        await once(signal, "abort");
        console.log("aborted");
      });
      const input = await t.waitForEvent<string>("approval", "go");
      const child = await t.step("delegate", (s) =>
        s.actor<Starter>(name, "child").call.start({ task: "help", input }),
      );
      return t.waitForTask("join", child);
    },
    help: (t, input: string) => t.sleep("think", 300).then(() => `${input}!`),
    fail: (t, _: string) => t.step("ask", () => Promise.reject(new Error("the model is down"))),
  },
  methods: {
    get: (c) => c.state,
    start: (c, { task, input }: Order) => c.tasks.start(task, input),
    approve: (c, id: string) => c.tasks.send(id, "go", "yes"),
    cancel: (c, id: string) => c.tasks.cancel(id),
  },
  onTaskEnd: (c, { status }) => c.state.push(status),
});
