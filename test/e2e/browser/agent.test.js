// examples/agent, in two tabs on two continents. TestTheAgentsPage runs this.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { createRequire } from "node:module";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { click, launch, manifest, open, screenshot, see } from "./harness.js";

const example = fileURLToPath(new URL("../../../examples/agent/", import.meta.url));
const nodeOf = (dc) => manifest().processes.find((p) => p.dc === dc && p.role === "node");

async function startHost(t, name) {
  const env = {
    ...process.env,
    BERTH_NODES: nodeOf("us-east").address,
    BERTH_CA: manifest().ca,
    BERTH_HOST_NAME: name,
  };
  const host = { process: spawn("node", ["dist/host.js"], { cwd: example, env }), printed: "" };
  t.after(() => host.process.kill("SIGKILL"));
  for (const stream of [host.process.stdout, host.process.stderr]) {
    stream.on("data", (text) => {
      host.printed += text;
    });
  }
  while (!host.printed.includes("hosting")) {
    assert.equal(host.process.exitCode, null, host.printed);
    await sleep(50);
  }
  return host;
}

/** Does as `npm run page` does, on any port. */
async function servePage(t) {
  const options = {
    absWorkingDir: example,
    entryPoints: ["page.ts"],
    bundle: true,
    format: "esm",
    outdir: "web",
    write: false,
  };
  const bundler = await createRequire(example)("esbuild").context(options);
  t.after(() => bundler.dispose());
  const { port } = await bundler.serve({ host: "127.0.0.1", port: 0, servedir: `${example}web` });
  return `http://127.0.0.1:${port}`;
}

test("two tabs follow an answer through the death of its host, and either can cancel", {
  timeout: 240_000,
}, async (t) => {
  execSync("npm ci --prefer-offline --no-audit && npm run build", { cwd: example });
  const [first, page, browser] = await Promise.all([startHost(t, "first"), servePage(t), launch()]);
  const virginia = await open(browser, t, `${page}/?node=${nodeOf("us-east").url}`);
  await see(virginia, "#send:enabled"); // so the actor's home is here
  const tokyo = await open(browser, t, `${page}/?node=${nodeOf("ap-northeast").url}`);
  t.after(() => browser.close());
  const second = await startHost(t, "second");

  await click(virginia, "Send");
  await Promise.all([virginia, tokyo].map((tab) => see(tab, "#answer", "Booked:")));
  first.process.kill("SIGKILL");
  await tokyo.reload();
  await see(tokyo, "#answer", "One moment.");
  const whole = /^One moment\. Booked: Table for 4, reference \w+\. I talk [^.]*\. Goodbye!$/;
  await Promise.all([virginia, tokyo].map((tab) => see(tab, "#history .assistant", whole)));
  assert.equal((first.printed + second.printed).match(/booked a table/g).length, 1);

  await virginia.getByLabel("Message").fill("<b>Hello</b>");
  await click(virginia, "Send");
  await see(tokyo, "#answer", "Hello.");
  await screenshot(tokyo, "agent");
  await click(tokyo, "Cancel");
  await see(virginia, "#history .assistant", "cancelled");
  await see(tokyo, "#history .user", "<b>Hello</b>");
});
