import { equal, match, ok } from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { text } from "node:stream/consumers";
import { test } from "node:test";

for (const [name, first] of [
  ["a pipe", ""],
  ["a pipe that a child has inherited", `spawnSync(process.execPath, ["--version"], { stdio: [0, "ignore", 2] });`],
]) {
  test(`a host goes on, in bounded memory, while nobody reads ${name}`, async () => {
    const program = `
      import { spawnSync } from "node:child_process";
      import { rootCertificates } from "node:tls";
      import { settle } from ${JSON.stringify(new URL("../src/host/options.js", import.meta.url))};
      const { log } = settle({ nodes: ["127.0.0.1:1"], ca: rootCertificates[0] });
      log.error("first");
      ${first}
      for (let i = 0; i < 2000; i++) log.error("x".repeat(10_000));
      console.log(process.stderr.writableLength);`;
    const child = spawn(process.execPath, ["--input-type=module", "--eval", program], {
      timeout: 120_000,
      killSignal: "SIGKILL",
    });
    const [waiting] = await Promise.race([once(child.stdout, "data"), once(child, "exit")]);
    equal(child.signalCode, null, "the host waited for its log");
    ok(Number(String(waiting)) < 2 << 20, `${waiting} bytes wait`);
    const logged = await text(child.stderr);
    match(logged.slice(-100), /berth: \d+ lines were dropped/);
    equal(logged.split("\n").length - 3 + Number(/(\d+) lines were/.exec(logged)?.[1]), 2000);
  });
}
