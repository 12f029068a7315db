// A whiteboard's home is destroyed from the console, with its disks, while two people have the board open.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { agree, draw, enter, inspect, state, strokesOf } from "./board.js";
import * as harbour from "./harbour.js";
import { click, launch, manifest, open, screenshot, see } from "./harness.js";

const browser = await launch();
after(() => browser.close());

const HOME = "us-west";
const copiesOf = (dc) => `[aria-label='Copies of ${dc}']`;
const UP_TO_DATE = /→ [a-z, -]+\s*Up to date/; // a home's shards may have several standbys

test("a board comes back with every stroke after its datacenter is destroyed and declared lost", async (t) => {
  const ann = await enter(browser, t, "harbour", HOME);
  const bob = await enter(browser, t, "harbour", "eu-west");
  await see(bob, "#home", HOME);
  await ann.selectOption("#via", "us-east");
  await Promise.all([draw(ann, [...harbour.boat, ...harbour.sea]), draw(bob, harbour.lighthouse)]);
  await agree("harbour", ann, bob);
  const before = await inspect("harbour");
  // "Up to date" allows a lag of 0.5 s, measured up to 0.25 s ago. Any sooner, it would not show that the strokes are copied.
  const strokesAreOverdue = ann.waitForTimeout(750);

  const node = manifest().processes.find((p) => p.role === "node" && p.dc === HOME);
  const counter = `${node.url}/v1/namespaces/default/actors/failover-counter/k`;
  assert.equal((await fetch(counter, { method: "PUT" })).status, 201);
  const plain = (key) => `${node.url}/v1/namespaces/default/actors/counter/${key}`;
  assert.ok((await fetch(plain("uncalled"), { method: "PUT" })).ok);
  const replicated = { method: "POST", headers: { "Berth-Durability": "replicated" } };
  assert.ok((await fetch(plain("called/call/add"), replicated)).ok);

  const page = await open(browser, t, manifest().console);
  await see(page, copiesOf(HOME), "1 ready to fail over");
  await click(page, `Destroy ${HOME}…`);
  await page.getByLabel("Token").fill(manifest().token);
  await strokesAreOverdue;
  await Promise.all([page.waitForEvent("load"), click(page, "Sign in")]);
  await see(page, copiesOf(HOME), UP_TO_DATE);
  await page.getByRole("button", { name: `Destroy ${HOME}…` }).dblclick();
  await see(page, "dialog", "gone for good");
  await page.getByRole("button", { name: "Erase the disks" }).dispatchEvent("click", { detail: 2 });
  await click(page, "Cancel");
  assert.ok(manifest().processes.every((p) => p.state === "running"));

  for (const person of [ann, bob]) person.losesItsNode = true;
  await click(page, `Destroy ${HOME}…`);
  await click(page, `Erase the disks of ${HOME}`);
  await see(page, copiesOf(HOME), "Destroyed; copied up to");
  const misled = page.locator(".copies li", { hasText: new RegExp(`→ .*${HOME}.*Up to date`) });
  assert.equal(await misled.count(), 0, "a home is shown as copied to a datacenter that has been destroyed");
  await state(bob, "Reconnecting");
  await draw(bob, harbour.beams); // while the board has no home
  await see(page, copiesOf(HOME), /1 failed over at .*: silent/);
  await screenshot(page, "survival-destroyed");
  await screenshot(bob, "survival-waiting");

  await click(page, `Declare ${HOME} lost`);
  await see(page, copiesOf(HOME), "Declared lost");
  await state(ann, "Live");
  await draw(ann, [...harbour.sun, ...harbour.birds]);
  const marks = await agree("harbour", ann, bob, await enter(browser, t, "harbour", "ap-northeast"));
  assert.deepEqual(marks.slice(0, before.marks.length), before.marks);
  assert.deepEqual(new Set(strokesOf(marks)), new Set([ann.drawn, bob.drawn]));
  const { id, home } = await inspect("harbour");
  assert.equal(id, before.id);
  assert.notEqual(home, HOME);
  await see(page, copiesOf(home), UP_TO_DATE);
  await screenshot(bob, "survival-back");

  const show = (key) => open(browser, t, `${manifest().console}/#/actors?namespace=default&name=counter&key=${key}`);
  const recovered = await show("called");
  await see(recovered, ".actor .badge", "from a copy");
  await see(recovered, ".stored", "Complete up to");
  await screenshot(recovered, "survival-recovered");
  const inherited = await show("uncalled");
  await see(inherited, "dt:text-is('Home') + dd", /us-east|ap-northeast/); // its heir, though nobody has called it
  assert.equal(await inherited.locator(`.controls option[value=${HOME}]`).count(), 0);
  await inherited.getByLabel("Method").fill("add");
  await click(inherited, "Call");
  await see(inherited, ".stored pre", '"count": 1');

  await click(page, `Rebuild ${HOME}`);
  await see(page, copiesOf(HOME), UP_TO_DATE);
  await screenshot(page, "survival-rebuilt");

  // The pages' pings are writes, so the board's home always has some that are yet to be sent.
  const barelyBehind = page.locator(`${copiesOf(home)} .detail`, { hasText: /^[1-4]?\d?\d ms behind/ });
  for (let sample = 0; sample < 3; sample++) {
    await page.waitForTimeout(1000);
    assert.equal(await barelyBehind.count(), 0, "a home that keeps up with its writes is shown as behind");
  }
});
