// A board of 20,000 shapes opens in a real browser, and loses no edit through a killed host and a move.

import { deepEqual, ok } from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { fileURLToPath } from "node:url";
import type { Browser } from "playwright-core";
import { away, home, post, startHost, until, urlOf } from "./cluster.js";
import type * as page from "./page.js";

declare const Editor: typeof page.Editor;

const SHAPES = 20_000;
const key = crypto.randomUUID();
const hosts = new Map([home, home, away].map((dc, i) => [`tldraw-${i}`, startHost(dc, `tldraw-${i}`)]));

const harness = await import(new URL("../../e2e/browser/harness.js", import.meta.url).href);
const browser: Browser = await harness.launch();
const site = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
await once(site, "listening");

/** Opens a page, and returns its editor. */
async function join(dc: typeof home) {
  const tab = await browser.newPage();
  tab.on("pageerror", (error) => {
    throw error;
  });
  await tab.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
  await tab.addScriptTag({ path: fileURLToPath(new URL("page.bundle.js", import.meta.url)) });
  return tab.evaluateHandle((url) => new Editor(url), `${urlOf(dc, key)}/connect`);
}
type Tab = Awaited<ReturnType<typeof join>>;
const loaded = (user: Tab) => user.evaluate((editor) => editor.loaded);

async function timed(what: string, happened: () => unknown): Promise<void> {
  const began = Date.now();
  await until(what, happened);
  console.log(`${Date.now() - began} ms until ${what}`);
}

await post(`${urlOf(home, key)}/call/host?home=${home.name}`);
const [ada, bob] = [await join(home), await join(away)];
await until("both had joined", async () => (await loaded(ada)) && loaded(bob));

await ada.evaluate((editor, shapes) => editor.paste(shapes), SHAPES);
await timed("a paste of 20,000 shapes had reached another datacenter", () =>
  bob.evaluate((editor, shapes) => editor.shapes.length === shapes, SHAPES),
);
await ada.evaluate((editor) => editor.keepEditing("ada", 0));
await bob.evaluate((editor) => editor.keepEditing("bob", 1));

async function bothEditAgain(after: string, opens: number): Promise<void> {
  const roundOf = (user: Tab) => user.evaluate((editor) => editor.round);
  const sees = (user: Tab, other: string, since: number) =>
    user.evaluate((e, { other, since, opens }) => e.link.opens > opens && e.roundOf(other) > since, {
      other,
      since,
      opens,
    });
  const [adas, bobs] = [await roundOf(ada), await roundOf(bob)];
  await timed(
    `each saw the other's edits after ${after}`,
    async () => (await sees(ada, "bob", bobs)) && sees(bob, "ada", adas),
  );
}

await bothEditAgain("the paste", 0);
const host = hosts.get((await post(`${urlOf(home, key)}/call/host`)) as string);
ok(host?.kill("SIGKILL"));
await bothEditAgain("the host was killed", 1);
await post(`${urlOf(home, key)}/move`, { home: away.name });
await bothEditAgain("the move", 2);

// What the board must have in the end. Bob's edits come second, since he removes some of what Ada has pasted.
const editsOf = (user: Tab) => user.evaluate((editor) => editor.stopEditing());
const expected = new Map([...(await editsOf(ada)), ...(await editsOf(bob))]);

async function differences(user: Tab) {
  const shapes = await user.evaluate((editor) => JSON.stringify(editor.shapes.map(({ id, x }) => [id, x])));
  const found = new Map<string, number>(JSON.parse(shapes));
  const all = Array.from(new Set([...found.keys(), ...expected.keys()]), (id) => [
    id,
    found.get(id),
    expected.get(id) ?? undefined,
  ]);
  return all.filter(([, has, should]) => has !== should);
}
const agrees = async (user: Tab) => (await differences(user)).length === 0;
await until("both had every edit", async () => (await agrees(ada)) && agrees(bob)).finally(async () => {
  for (const user of [ada, bob]) deepEqual(await differences(user), []);
});

// A newcomer to a new generation sees only what was saved.
for (const user of [ada, bob]) await user.evaluate((editor) => editor.leave());
await post(`${urlOf(away, key)}/move`, { home: home.name });
const cy = await join(home);
await timed("the board had woken and opened", () => loaded(cy));
deepEqual(await differences(cy), []);
const [shapes, largest] = await cy.evaluate((editor) => [editor.shapes.length, editor.link.largest] as const);
ok(largest > 5 << 20);
console.log(`${shapes} shapes came in one message of ${largest} bytes`);
await browser.close();
process.exit();
