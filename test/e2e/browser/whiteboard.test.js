// The whiteboard, as two people on two continents would use it while things break.

import assert from "node:assert/strict";
import { after, suite, test } from "node:test";
import { actor, agree, draw, enter, inspect, state, strokesOf, until } from "./board.js";
import * as harbour from "./harbour.js";
import { click, fault, launch, screenshot, see } from "./harness.js";

const browser = await launch();
after(() => browser.close());

async function harbourUnderFaults(t) {
  const ann = await enter(browser, t, "harbour", "us-west");
  const bob = await enter(browser, t, "harbour", "eu-west");
  await see(bob, "#home", "us-west");
  await see(ann, "#people", "2 here");
  await see(bob, "#trip", /\d+ ms/);

  // Bob sees Ann's stroke, and her cursor, before she lifts the pen.
  await draw(ann, harbour.boat.slice(0, 1), async () => {
    await until(bob, (b) => b.marks.length > 1);
    await see(bob, ".cursor", "us-west");
  });

  // The cut is one way at first, so that the board saves marks of which Bob never hears, and which he sends again.
  await fault({
    do: "cut",
    from: ["us-east", "us-west", "eu-central", "ap-northeast"],
    to: ["eu-west"],
    one_way: true,
  });
  await draw(bob, harbour.lighthouse.slice(0, 2));
  await fault({ do: "cut", from: ["eu-west"] });
  await Promise.all([draw(ann, harbour.boat.slice(1)), draw(bob, harbour.lighthouse.slice(2))]);
  await until(ann, (b) => b.drafts.length === 0);
  await state(bob, "Reconnecting · your strokes are kept");
  await draw(bob, harbour.beams);
  await screenshot(bob, "whiteboard-cut");
  await fault({ do: "heal" });
  await agree("harbour", ann, bob);

  await Promise.all([draw(ann, harbour.sea), click(bob, "Move it here")]);
  await see(ann, "#home", "eu-west");

  const { host } = await inspect("harbour");
  await Promise.all([draw(bob, harbour.birds), draw(ann, harbour.sun), fault({ do: "kill", name: host })]);
  await see(ann, `#home:not([title="On ${host}"])`);

  assert.deepEqual(strokesOf(await agree("harbour", ann, bob)), [ann.drawn, bob.drawn]);

  for (const page of [ann, bob]) await see(page, "#people", "2 here"); // the socket that was cut off has gone

  const blank = await bob.locator("#saved").evaluate(
    (canvas, points) => {
      const alpha = (point) =>
        canvas.getContext("2d").getImageData(...point.map((v) => (v * canvas.width) / 1600), 1, 1).data[3];
      return points.filter((point) => alpha(point) === 0);
    },
    [...ann.drawn, ...bob.drawn].map((stroke) => stroke.points[0]),
  );
  assert.deepEqual(blank, [], "strokes that start here do not show");

  for (const [page, colour, x, y] of [
    [ann, "Purple", 150, 235],
    [bob, "Green", 470, 270],
  ]) {
    await page.getByRole("radio", { name: colour }).check();
    await page.mouse.move(x, y);
  }
  await see(bob, ".cursor", "us-west");
  await see(ann, ".cursor", "eu-west");
  await screenshot(ann, "whiteboard-us-west");
  await screenshot(bob, "whiteboard-eu-west");
}

const scribble = (page, marks) =>
  page.evaluate((marks) => {
    const points = (n) => Array.from({ length: 200 }, (_, i) => [200.1 + n, 300.1 + i]);
    for (let n = 0; n < marks; n++) globalThis.board.draw("#2456d6", 4, points(n));
  }, marks);

async function bigBoard(t) {
  const ann = await enter(browser, t, "mural", "us-east");
  await scribble(ann, 300); // over three pages
  await agree("mural", ann);

  const bob = await enter(browser, t, "mural", "ap-northeast");
  await scribble(ann, 20);
  await Promise.all([ann.selectOption("#via", "us-west"), bob.selectOption("#via", "eu-central")]);
  assert.equal((await agree("mural", ann, bob)).length, 320);
  assert.match(bob.url(), /via=eu-central/);

  assert.ok((await fetch(actor("mural"), { method: "DELETE" })).ok);
  for (const page of [ann, bob]) await until(page, (b) => b.marks.length === 0);
  await draw(bob, harbour.birds);
  assert.deepEqual(strokesOf(await agree("mural", ann, bob)), [bob.drawn]);
}

async function boardGoesBack(t) {
  const ann = await enter(browser, t, "tide", "us-west");
  const bob = await enter(browser, t, "tide", "eu-west");
  await draw(ann, harbour.boat);
  await agree("tide", ann, bob);
  const { host } = await inspect("tide");
  await Promise.all([draw(ann, harbour.sun), fault({ do: "kill", name: host })]);
  await Promise.all([draw(ann, harbour.sea), click(bob, "Move it here")]);
  await see(ann, "#home", "eu-west");
  await draw(bob, harbour.lighthouse);
  const kept = await agree("tide", ann, bob);
  assert.deepEqual(strokesOf(kept), [ann.drawn, bob.drawn]);

  const name = "eu-west-node-1";
  await fault({ do: "snapshot", name });
  await Promise.all([scribble(ann, 300), scribble(bob, 20)]); // more than a page has on their way at once, and fewer
  await agree("tide", ann, bob);
  bob.losesItsNode = true;
  await fault({ do: "rollback", name });
  for (const page of [ann, bob]) page.drawn = [];
  await state(bob, "Reconnecting");
  await draw(bob, harbour.beams); // while its node is down
  await fault({ do: "start", name });
  for (const page of [ann, bob])
    await until(page, (b, n) => b.state === "live" && b.marks.length < n, kept.length + 300);
  await draw(ann, harbour.birds);

  // A newcomer never saw the lost marks, so the others must have rubbed them out.
  const marks = await agree("tide", ann, bob, await enter(browser, t, "tide", "us-east"));
  assert.deepEqual(marks.slice(0, kept.length), kept);
  assert.deepEqual(new Set(strokesOf(marks.slice(kept.length))), new Set([ann.drawn, bob.drawn]));
  for (const page of [ann, bob]) await see(page, "#people", "3 here");
}

// Only the first uses eu-west, where the faults are.
suite("the whiteboard", { concurrency: true }, () => {
  test("no stroke is lost or doubled by a cut, a move or the death of a host", harbourUnderFaults);
  test("a newcomer gets all of a big board while it grows, and a destroyed one starts afresh", bigBoard);
});

const skip = !process.env.BERTH_SOAK && "only in a soak";
test("pages go on drawing, and agree, after a host's death, a move and a rollback", { skip }, boardGoesBack);
