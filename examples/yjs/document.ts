// A Yjs document, which speaks the protocol of y-websocket.

import { actor, type Context, local } from "@berth/sdk";
import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";
import * as sync from "y-protocols/sync";
import * as Y from "yjs";
import * as awareness from "./awareness.js";

const SYNC = 0;
const MAX_UPDATES = 200;
/** One call saves the whole document, and may broadcast as much again. */
const MAX_BYTES = 1_000_000;
/** An update can add far more to a document than its own size: to delete a character splits an item in three. */
const MAX_GROWTH = 32;

/** Made from the saved updates when it is first needed, and again if a handler that used it fails. */
const replica = local((c) => {
  const doc = new Y.Doc();
  doc.transact(() => {
    for (const [, update] of c.kv.bytes.scan({ prefix: "update/" })) Y.applyUpdate(doc, update);
  });
  return doc;
});

export const document = actor({
  name: "document",
  state: { updates: 0, bytes: 0 },
  methods: {
    text: (c, name: string) => c.local(replica).getText(name).toString(),
  },

  onConnect(c, connection) {
    // The client answers with all that the document lacks, so a socket that broke has lost nothing.
    connection.send(syncMessage(sync.messageYjsSyncStep1, Y.encodeStateVector(c.local(replica))));
    awareness.greet(c, connection);
  },

  onMessage(c, connection, message) {
    if (typeof message === "string") throw new Error("Yjs sends no text");
    const decoder = decoding.createDecoder(message);
    const type = decoding.readVarUint(decoder);
    if (type === awareness.TYPE) awareness.receive(c, connection, decoding.readVarUint8Array(decoder));
    if (type !== SYNC) return;

    const [step, body] = [decoding.readVarUint(decoder), decoding.readVarUint8Array(decoder)];
    if (step === sync.messageYjsSyncStep1) {
      connection.send(syncMessage(sync.messageYjsSyncStep2, Y.encodeStateAsUpdate(c.local(replica), body)));
    } else {
      save(c, body);
      // This leaves only once the update is on disk: nobody sees an edit that could still be lost.
      c.broadcast(syncMessage(sync.messageYjsUpdate, body), { except: connection });
    }
  },

  onClose: awareness.leave,

  // Go on with what is left, which may be nothing. Clients reconnect, and send back what they have.
  onStateLost() {},
});

/** Appends an update to those saved. Now and then it replaces them all with one, and so learns the true size. */
function save(c: Context<{ updates: number; bytes: number }>, update: Uint8Array): void {
  const doc = c.local(replica);
  Y.applyUpdate(doc, update);
  c.state.bytes += MAX_GROWTH * update.length;
  if (c.state.updates >= MAX_UPDATES || c.state.bytes > MAX_BYTES) {
    for (const [key] of c.kv.bytes.scan({ prefix: "update/" })) c.kv.delete(key);
    update = Y.encodeStateAsUpdate(doc);
    c.state = { updates: 0, bytes: update.length };
    if (update.length > MAX_BYTES) throw new Error("the document is full"); // which undoes all of this
  }
  c.kv.bytes.put(`update/${String(c.state.updates++).padStart(3, "0")}`, update);
}

function syncMessage(step: number, body: Uint8Array): Uint8Array {
  return encoding.encode((encoder) => {
    encoding.writeVarUint(encoder, SYNC);
    encoding.writeVarUint(encoder, step);
    encoding.writeVarUint8Array(encoder, body);
  });
}
