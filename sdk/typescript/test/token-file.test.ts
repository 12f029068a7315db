import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { rootCertificates } from "node:tls";
import { settle } from "../src/host/options.js";

test("a host's token file reads alike however it was saved", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "berth-token-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const file = join(folder, "token");
  Object.assign(process.env, { BERTH_TOKEN: "", BERTH_TOKEN_FILE: file });
  const text = "\ufeffa.b.c\r\n";
  for (const saved of [Buffer.from(text), Buffer.from(text, "utf16le"), Buffer.from(text, "utf16le").swap16()]) {
    writeFileSync(file, saved);
    const { tokens } = settle({ nodes: ["127.0.0.1:1"], ca: rootCertificates[0] as string });
    assert.equal(await tokens?.get(), "a.b.c");
  }
});
