// The console, on a cluster of one datacenter.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { click, launch, manifest, open, screenshot, see } from "./harness.js";

const browser = await launch();
after(() => browser.close());

const { console: address, processes } = manifest();

test("it shows a cluster that has no links, and offers no cut", async (t) => {
  const page = await open(browser, t, address);
  await see(page, "h1", "Everything is serving");
  await see(page, ".headline", "1 datacenter · 1 node");
  await see(page, ".site", "us-east");
  assert.equal(await page.getByRole("button", { name: /Cut|Destroy/ }).count(), 0);
  await screenshot(page, "lone");
  await page.getByRole("link", { name: "Cluster" }).click();
  await see(page, ".shard");
});

test("it shows an actor's task, and how that ended", async (t) => {
  const body = JSON.stringify({ ticks: 2, every_ms: 3_600_000 });
  const start = `${processes[0].url}/v1/namespaces/default/actors/ticker/slow/call/start`;
  assert.ok((await fetch(start, { method: "POST", body })).ok);
  const page = await open(browser, t, `${address}/#/actors?namespace=default&name=ticker&key=slow`);
  await see(page, ".actor", "waiting");
  await page.getByLabel("Method").fill("cancel");
  await click(page, "Call");
  await see(page, ".actor", "the task was cancelled");
  await screenshot(page, "task");
});
