// The whiteboard, as two people on two continents would use it while things break.

import assert from "node:assert/strict";
import { after, suite, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import * as harbour from "./harbour.js";
import { click, fault, launch, manifest, open, screenshot, see } from "./harness.js";

const browser = await launch();
after(() => browser.close());

const { console: address, processes } = manifest();
const node = processes.find((p) => p.name === "us-east-node-1");
const actor = (board, api = "v1") => `${node.url}/${api}/namespaces/default/actors/whiteboard/${board}`;

const state = (page, words) => see(page, "#state", words);

/** Waits until something holds of a page's Board. */
const until = (page, holds, argument) => page.waitForFunction(`(${holds})(board, ${argument})`);

async function enter(t, board, via) {
  const window = { viewport: { width: 760, height: 620 }, deviceScaleFactor: process.env.BERTH_SCREENSHOTS ? 1.5 : 1 };
  const page = await open(browser, t, `${address}/examples/whiteboard/?board=${board}&via=${via}`, window);
  await page.evaluate(async () => {
    globalThis.board = (await import("./main.js")).board;
  });
  await until(page, (b) => b.state !== "connecting");
  return Object.assign(page, { drawn: [] });
}

/** Draws with the mouse, and notes what in page.drawn. `midway` runs before each stroke ends. */
async function draw(page, strokes, midway) {
  const sheet = await page.locator("#sheet").boundingBox();
  const goTo = ([x, y]) => page.mouse.move(sheet.x + (x * sheet.width) / 1600, sheet.y + (y * sheet.width) / 1600);
  const choose = (name) =>
    page.evaluate((name) => {
      const radio = document.querySelector(`[aria-label=${name}]`);
      radio.click();
      return radio.value;
    }, name);
  for (const [colour, width, exact] of strokes) {
    const points = exact.map((point) => point.map(Math.round)).filter((p, i, all) => `${p}` !== `${all[i - 1]}`);
    page.drawn.push({ colour: await choose(colour), width: Number(await choose(width)), points });
    await goTo(points[0]);
    await page.mouse.down();
    await Promise.all(points.slice(1).map(goTo)); // in order, and as fast as a real mouse
    await midway?.();
    await page.mouse.up();
  }
}

/** Each pen's strokes. One starts with a mark of one point, and each further mark repeats the point before it. */
function strokesOf(marks) {
  const pens = {};
  for (const { pen, colour, width, points } of marks) {
    const whole = points.map((point) => point.map(Math.round));
    pens[pen] ??= [];
    if (points.length === 1) pens[pen].push({ colour, width, points: whole });
    else pens[pen].at(-1).points.push(...whole.slice(1));
  }
  return Object.values(pens);
}

/** Just after a fault, a node may rightly say to try again. */
async function read(url) {
  for (let tries = 50; ; await setTimeout(200)) {
    const response = await fetch(url);
    const body = await response.json();
    if (response.ok) return body;
    assert.ok(body.retryable && --tries > 0, body.detail);
  }
}

/** The actor's log and whereabouts, from its home's disks. */
async function inspect(board) {
  const marks = [];
  let part = {};
  do {
    part = await read(`${actor(board, "v1/admin")}?limit=1000${part.cursor ? `&cursor=${part.cursor}` : ""}`);
    marks.push(...part.entries.filter((entry) => entry.key.startsWith("mark/")).map((entry) => entry.value.json));
  } while (part.cursor);
  return { ...part, marks };
}

/** Waits until all is saved, and checks that the pages have the actor's log and show the same pixels. */
async function agree(board, ...pages) {
  for (const page of pages) await until(page, (b) => b.state === "live" && b.drafts.length === 0);
  const { marks } = await inspect(board);
  const pictures = new Set();
  for (const page of pages) {
    await until(page, (b, n) => b.marks.length >= n, marks.length);
    assert.deepEqual(JSON.parse(await page.evaluate(() => JSON.stringify(globalThis.board.marks))), marks);
    await page.evaluate(() => new Promise(requestAnimationFrame));
    pictures.add(await page.locator("#saved").evaluate((canvas) => canvas.toDataURL()));
  }
  assert.equal(pictures.size, 1, "the pages show different pictures");
  return marks;
}

async function harbourUnderFaults(t) {
  const ann = await enter(t, "harbour", "us-west");
  const bob = await enter(t, "harbour", "eu-west");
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
  const ann = await enter(t, "mural", "us-east");
  await scribble(ann, 300); // over three pages
  await agree("mural", ann);

  const bob = await enter(t, "mural", "ap-northeast");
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
  const ann = await enter(t, "tide", "us-west");
  const bob = await enter(t, "tide", "eu-west");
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
  const marks = await agree("tide", ann, bob, await enter(t, "tide", "us-east"));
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
