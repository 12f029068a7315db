// Remembers the datacenter's nodes in the file $BERTH_NODES_FILE, if that is set, since by a restart the configured ones may all be gone.
// It is off by default because it needs a writable file that outlasts the process. Set it where nodes are replaced under new addresses
// and the configuration does not follow them. The gain was not measured (journal/opt-ins.md).

import { randomUUID } from "node:crypto";
import { readFileSync, renameSync, writeFileSync } from "node:fs";

export function recall(): string[] {
  try {
    return readFileSync(process.env.BERTH_NODES_FILE ?? "", "utf8")
      .split("\n")
      .filter(Boolean);
  } catch {
    return [];
  }
}

/** Replaces the file in one step, so several processes may share it. */
export function remember(addresses: readonly string[], warn: (message: string) => void): void {
  const path = process.env.BERTH_NODES_FILE;
  if (!path) return;
  const draft = `${path}.${randomUUID()}`;
  try {
    writeFileSync(draft, `${addresses.join("\n")}\n`);
    renameSync(draft, path);
  } catch (error) {
    warn(`cannot remember the datacenter's nodes: ${error}`);
  }
}
