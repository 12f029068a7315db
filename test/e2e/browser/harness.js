// Opens pages in a real browser, for a test that test/e2e/browser_test.go runs beside a cluster.
//
// A test fails if its page throws, breaks its security policy, or asks anything of another machine.
// Set a page's losesItsNode if its sockets may fail to connect.
// With BERTH_SCREENSHOTS set to a folder, screenshot() writes there.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";

/** Bounds every wait. It is far longer than anything should take. */
const PATIENCE_MS = 60_000;

const FLAGS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"];

export function findChromium() {
  const names = ["chromium", "chromium-browser", "google-chrome", "google-chrome-stable"];
  const onPath = process.env.PATH.split(delimiter).flatMap((folder) => names.map((name) => join(folder, name)));
  const onMac = "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome";
  return process.env.BERTH_CHROMIUM || [...onPath, onMac].find(existsSync);
}

/** The cluster's cluster.json, as it is now. */
export const manifest = () => JSON.parse(readFileSync(process.env.BERTH_MANIFEST, "utf8"));

/** Makes a fault as `berth fault` does, such as { do: "cut", from: ["eu-west"] }. */
export async function fault(order) {
  const response = await fetch(manifest().control, { method: "POST", body: JSON.stringify(order) });
  assert.ok(response.ok, await response.text());
}

/** Starts a browser for a file's tests. Close it after them. */
export const launch = () => chromium.launch({ executablePath: findChromium(), args: FLAGS });

/** Opens a URL in a window of its own, which lasts as long as the test. The options are those of Playwright's newPage. */
export async function open(browser, test, url, options = {}) {
  const page = await browser.newPage({ viewport: { width: 1360, height: 900 }, reducedMotion: "reduce", ...options });
  const wrongs = [];
  test.after(async () => {
    await page.close();
    assert.deepEqual(wrongs, []);
  });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => wrongs.push(error.stack));
  page.on("console", (message) => {
    // A request that fails is logged too, and under faults some must.
    const failed = page.losesItsNode
      ? /^(Failed to load resource|WebSocket connection to)/
      : /^Failed to load resource/;
    if (message.type() === "error" && !failed.test(message.text())) wrongs.push(message.text());
  });
  page.on("request", (request) => {
    if (!["127.0.0.1", "localhost"].includes(new URL(request.url()).hostname))
      wrongs.push(`It asked for ${request.url()}`);
  });
  await page.goto(url);
  return page;
}

/** Waits until something that matches a selector is on show, with some text in it if that is given. */
export const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

export const click = (page, name) => page.getByRole("button", { name, exact: true }).click();

export async function screenshot(page, name) {
  const folder = process.env.BERTH_SCREENSHOTS;
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
}
