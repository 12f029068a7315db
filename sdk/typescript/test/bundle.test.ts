// The SDK, bundled by esbuild as docs/install.md says, and run far from its node_modules.

import { deepEqual, equal, ok } from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { build } from "esbuild";
import { WebSocketServer } from "ws";

const contents = `
  import { Client } from "@berth/sdk/client";
  if ("require" in globalThis) throw new Error("the SDK has left a global");
  const room = new Client().actor("room", "k");
  room.call.greet();
  room.connect();`;

const withThreads = `
  import { actor } from "@berth/sdk";
  import { sqlite } from "@berth/sdk/sqlite";
  import { TestCluster } from "@berth/sdk/testing";
  import { BlockingReader } from "./dist/src/host/reader.js";
  const db = sqlite();
  const add = async (c) => db.exec(c, "select 1").rows[0][0] + (await db.execAsync(c, "select 2")).rows[0][0];
  const kind = actor({ name: "db", methods: { add } });
  new BlockingReader(console.log);
  const alive = setInterval(() => {}, 1000);
  new TestCluster([kind]).actor(kind, "k").call.add().then(console.log).finally(() => clearInterval(alive));`;

for (const [format, type] of [
  ["esm", "module"],
  ["cjs", "commonjs"],
] as const) {
  test(`a host that is bundled as ${format} has SQL and its threads`, async (t) => {
    const [outdir, sdk] = [
      mkdtempSync(join(tmpdir(), "berth-bundle-")),
      fileURLToPath(new URL("../..", import.meta.url)),
    ];
    t.after(() => rmSync(outdir, { recursive: true }));
    symlinkSync(join(sdk, "node_modules"), join(outdir, "node_modules"));
    writeFileSync(join(outdir, "package.json"), JSON.stringify({ type }));
    await build({
      stdin: { contents: withThreads, resolveDir: sdk },
      entryPoints: {
        "reader-thread": "./dist/src/host/reader-thread.js",
        "sqlite-thread": "./dist/src/sqlite/sqlite-thread.js",
      },
      external: ["@sqlite.org/sqlite-wasm"],
      absWorkingDir: sdk,
      outdir,
      format,
      platform: "node",
      bundle: true,
      logLevel: "error",
    });
    const { stdout } = await promisify(execFile)(process.execPath, [join(outdir, "stdin.js")], { env: {} });
    equal(stdout, "3\n");
  });
}

for (const [format, extension] of [
  ["esm", "mjs"],
  ["cjs", "cjs"],
] as const) {
  test(`a client that is bundled as ${format} opens its WebSockets`, async (t) => {
    const folder = mkdtempSync(join(tmpdir(), "berth-bundle-"));
    t.after(() => rmSync(folder, { recursive: true }));
    const outfile = join(folder, `app.${extension}`);
    const stdin = { contents, resolveDir: fileURLToPath(new URL("../..", import.meta.url)) };
    const { warnings } = await build({ stdin, outfile, format, platform: "node", bundle: true, minify: true });
    deepEqual(warnings, []);

    const node = new WebSocketServer({ host: "127.0.0.1", port: 0 });
    t.after(() => node.close());
    await once(node, "listening");
    const env = { BERTH_URL: `http://127.0.0.1:${(node.address() as AddressInfo).port}` };
    const app = spawn(process.execPath, [outfile], { env, stdio: "ignore" });
    t.after(() => app.kill());
    const routes = new Set<string | undefined>();
    await new Promise<unknown>((resolve) => {
      app.on("exit", resolve);
      node.on("connection", (_, { url }) => {
        if (routes.add(url?.match(/frames|connect/)?.[0]).size === 2) resolve(undefined);
      });
    });
    equal(app.exitCode, null);
    ok(routes.has("frames") && routes.has("connect"));
  });
}
