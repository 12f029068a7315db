// The client, bundled by esbuild with no options but the platform and the format, and run far from any node_modules.

import { deepEqual, equal, ok } from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { WebSocketServer } from "ws";

const contents = `
  import { Client } from "@berth/sdk/client";
  if ("require" in globalThis) throw new Error("the SDK has left a global");
  const room = new Client().actor("room", "k");
  room.call.greet();
  room.connect();`;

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
