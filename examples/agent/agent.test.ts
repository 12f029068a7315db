import { deepEqual, equal, match } from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Context } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";
import { agentWith } from "./agent.js";
import { standIn } from "./stand-in.js";
import { tools } from "./tools.js";

const agent = agentWith(standIn(10), tools);

test("an answer outlives its host, and its tool is called once", async (t) => {
  const booked = t.mock.method(tools.bookTable, "run", () => "Table 7.");
  const cluster = new TestCluster([agent]);
  const ada = cluster.actor(agent, "ada");
  const { id } = await ada.call.chat("Book a table for 4");
  while (!ada.output(id).includes(" Booked:")) await sleep(1);
  ada.crash();
  while (ada.state.answering) await cluster.advance(1000);

  const { entries } = await ada.call.history();
  match(entries[1].content, /^One moment\. Booked: Table 7\. .* Goodbye!$/);
  equal(ada.output(id).join(""), entries[1].content);
  equal(booked.mock.callCount(), 1);
  deepEqual(await ada.call.search('tables "goodbye'), [entries[1]]);
  deepEqual(await ada.call.search("*"), []);
});

test("an answer can be cancelled", async () => {
  const cluster = new TestCluster([agent]);
  const ada = cluster.actor(agent, "ada");
  await ada.call.chat("Hello");
  await ada.call.cancel();
  await cluster.advance(0);
  deepEqual((await ada.call.history()).entries.at(-1), { role: "assistant", content: "(the task was cancelled)" });
});

test("a conversation that release 0.1.0 kept in keys goes on", async () => {
  const fill = (c: Context) => {
    for (let i = 0; i < 250; i++)
      c.kv.put(`entry/${String(i).padStart(9, "0")}`, { role: i % 2 ? "agent" : "user", text: `word${i}` });
  };
  const kind = { ...agent, onSleep: fill };
  const cluster = new TestCluster([kind]);
  const ada = cluster.actor(agent, "ada");
  await ada.call.history();
  await ada.sleep();

  const { entries } = await ada.call.history();
  deepEqual([entries[0].content, entries[99]], ["word150", { role: "assistant", content: "word249" }]);
  await cluster.advance(1000);
  deepEqual(await ada.call.search("word0"), [{ role: "user", content: "word0" }]);
});

test("a conversation goes on past the size of a reply", async () => {
  const cluster = new TestCluster([agent]);
  const ada = cluster.actor(agent, "ada");
  const long = `tea${".".repeat(400_000)}`;
  for (let i = 0; i < 3; i++) {
    await ada.call.chat(long);
    await ada.call.cancel();
    await cluster.advance(0);
  }
  equal((await ada.call.history()).entries.filter(({ content }) => content === long).length, 2);
  equal((await ada.call.search("tea")).length, 2);
});
