// An actor may have millions of receipts. No step of its host may grow with them, or its neighbours' leases would lapse.

import { equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Bytes } from "../src/core/bytes.js";
import type { Host } from "../src/core/host.js";
import { encodeSlot, slotKey } from "../src/core/slots.js";
import { Storage } from "../src/core/storage.js";
import { StateSchema } from "../src/wire/messages.js";
import { knownBug } from "./known-bug.js";

const [SLOTS, PER_SLOT, PER_PAGE] = [4000, 25, 100];
const callIn = (slot: number, i: number) => `call-${slot}-${i}` as Bytes;
/** In milliseconds. Slots are reused, so their numbers say little about their ages. */
const savedAtOf = (slot: number) => ((slot * 7919) % SLOTS) * 125;

function entryOf(number: number) {
  const receipts = Array.from({ length: PER_SLOT }, (_, i) => ({
    idempotencyKey: callIn(number, i),
    reply: Buffer.from("R"),
  }));
  const savedAt = BigInt(savedAtOf(number)) * 1_000_000n;
  return { key: slotKey(number), value: encodeSlot({ number, receiptClass: 1, savedAt, receipts }) };
}

/** Loads an actor at time 0, and says how many receipts each page added to its host's memory. */
function load() {
  const allowance = { left: 0 };
  const storage = new Storage({ receipts: allowance, now: () => 0 } as Host, { key: "k", id: "id", generation: 1n });
  const added: number[] = [];
  for (let first = 0; first < SLOTS; first += PER_PAGE) {
    const [before, end] = [allowance.left, first + PER_PAGE];
    const page = create(StateSchema, {
      from: first > 0 ? slotKey(first) : new Uint8Array(),
      next: end < SLOTS ? slotKey(end) : new Uint8Array(),
      entries: Array.from({ length: PER_PAGE }, (_, i) => entryOf(first + i)),
    });
    ok(storage.takePage(page));
    added.push(before - allowance.left);
  }
  ok(storage.receipts);
  return { allowance, receipts: storage.receipts, added };
}

test("each page's receipts are indexed as it comes, and all are given back at the end", () => {
  const { allowance, receipts, added } = load();
  equal(Math.max(...added), PER_PAGE * PER_SLOT);
  equal(receipts.count, SLOTS * PER_SLOT);
  receipts.release();
  equal(allowance.left, 0);
});

test("many receipts expire on time, and are freed in steps", () => {
  const { allowance, receipts } = load();
  const now = 350_000; // the oldest was saved 499.875 s before the newest, so half of them have expired
  for (let done = false; !done; ) {
    const before = allowance.left;
    done = receipts.expire(now);
    ok(allowance.left - before <= 10_000, `one step frees ${allowance.left - before}`);
  }
  equal(receipts.count, (SLOTS * PER_SLOT) / 2);
  for (let slot = 0; slot < SLOTS; slot++) {
    equal(receipts.find(callIn(slot, PER_SLOT - 1), now)?.number, savedAtOf(slot) >= 250_000 ? slot : undefined);
  }
});

knownBug("many-receipts-never-wake", /a wake indexes 100000/, "a wake does not grow with the receipts", () => {
  const indexed = load().added.reduce((sum, count) => sum + count);
  ok(indexed <= 10_000, `a wake indexes ${indexed} receipts before the first call`);
});
