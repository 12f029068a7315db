// An edit must be refused if the document could not be opened after it. It needs no cluster.

import { doesNotReject } from "node:assert/strict";
import { test } from "node:test";
import { TestCluster } from "@berth/sdk/testing";
import * as encoding from "lib0/encoding";
import * as sync from "y-protocols/sync";
import * as Y from "yjs";
import { document } from "./document.js";

const syncMessage = (step: number, body: Uint8Array) =>
  encoding.encode((encoder) => {
    encoding.writeVarUint(encoder, 0);
    encoding.writeVarUint(encoder, step);
    encoding.writeVarUint8Array(encoder, body);
  });

/** Pastes some lines and takes out their carriage returns. Then a newcomer asks for the document. */
async function editAndOpen(lines: number): Promise<void> {
  const actor = new TestCluster([document]).actor(document, "k");
  const [editor, doc, updates] = [await actor.connect(), new Y.Doc(), [] as Uint8Array[]];
  doc.on("update", (update) => updates.push(update));
  const [text, line] = [doc.getText("body"), "0123456789012345\r\n"];
  text.insert(0, line.repeat(lines));
  doc.transact(() => {
    for (let i = lines - 1; i >= 0; i--) text.delete(i * line.length + 16, 1);
  });
  for (const update of updates) await editor.send(syncMessage(sync.messageYjsUpdate, update)).catch(() => {});

  const newcomer = await actor.connect();
  await newcomer.send(syncMessage(sync.messageYjsSyncStep1, Y.encodeStateVector(new Y.Doc())));
}

test("control: a small document opens after such an edit", () => doesNotReject(editAndOpen(1000)));

// The two updates are of 648 and 143 KB, and the document that they make is of 1,473 KB.
test("a document that took an edit can still be opened", () => doesNotReject(editAndOpen(36_000)));
