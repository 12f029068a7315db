import { deepEqual } from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";

/** Sends SIGTERM to a host that holds a timer, and returns its exit code and all that it printed. */
async function terminate(more: string): Promise<[code: number, printed: string]> {
  const program = `
    import { rootCertificates } from "node:tls";
    import { actor, serve } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    setInterval(() => {}, 1000);
    ${more}
    const log = { info() {}, warn() {}, error() {} };
    const served = serve([actor({ name: "a", methods: { get() {} } })], { nodes: ["127.0.0.1:1"], ca: rootCertificates[0], log });
    console.log("serving");
    await served;
    console.log("cleaned up");`;
  const child = spawn(process.execPath, ["--input-type=module", "--eval", program], {
    timeout: 60_000,
    killSignal: "SIGKILL",
  });
  let printed = "";
  child.stdout.on("data", (text) => {
    printed += text;
  });
  await once(child.stdout, "data");
  child.kill("SIGTERM");
  const [code] = await once(child, "close");
  return [code, printed];
}

test("a host that holds a timer exits after SIGTERM, unless the program handles that itself", async () => {
  const own = `process.on("SIGTERM", () => setTimeout(() => process.exit(7), 6000));`;
  deepEqual(await Promise.all([terminate(""), terminate(own)]), [
    [0, "serving\ncleaned up\n"],
    [7, "serving\ncleaned up\n"],
  ]);
});
