// Opens the whiteboard, draws on it, and compares its pages with its actor's log.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { manifest, open, see } from "./harness.js";

const { console: address, processes } = manifest();
const node = processes.find((p) => p.name === "us-east-node-1");
export const actor = (board, api = "v1") => `${node.url}/${api}/namespaces/default/actors/whiteboard/${board}`;

export const state = (page, words) => see(page, "#state", words);

/** Waits until something holds of a page's Board. */
export const until = (page, holds, argument) => page.waitForFunction(`(${holds})(board, ${argument})`);

export async function enter(browser, t, board, via) {
  const window = { viewport: { width: 760, height: 620 }, deviceScaleFactor: process.env.BERTH_SCREENSHOTS ? 1.5 : 1 };
  const page = await open(browser, t, `${address}/examples/whiteboard/?board=${board}&via=${via}`, window);
  await page.evaluate(async () => {
    globalThis.board = (await import("./main.js")).board;
  });
  await until(page, (b) => b.state !== "connecting");
  return Object.assign(page, { drawn: [] });
}

/** Draws with the mouse, and notes what in page.drawn. `midway` runs before each stroke ends. */
export async function draw(page, strokes, midway) {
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
export function strokesOf(marks) {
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
export async function inspect(board) {
  const marks = [];
  let part = {};
  do {
    part = await read(`${actor(board, "v1/admin")}?limit=1000${part.cursor ? `&cursor=${part.cursor}` : ""}`);
    marks.push(...part.entries.filter((entry) => entry.key.startsWith("mark/")).map((entry) => entry.value.json));
  } while (part.cursor);
  return { ...part, marks };
}

/** Waits until all is saved, and checks that the pages have the actor's log and show the same pixels. */
export async function agree(board, ...pages) {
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
