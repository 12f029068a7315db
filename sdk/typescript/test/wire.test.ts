import { deepEqual, equal, throws } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Bytes } from "../src/core/bytes.js";
import { decodeSlot, encodeSlot, slotKey } from "../src/core/slots.js";
import { Draft, scan, Table } from "../src/core/table.js";
import { Decoder, Encoder } from "../src/wire/frame.js";
import { EntrySchema, TrialSchema } from "../src/wire/messages.js";

test("frames survive being cut anywhere", () => {
  const frames = ["", "a", "b".repeat(300)].map((key, shard) => ({ shard, message: create(TrialSchema, { key }) }));
  const encoder = new Encoder();
  for (const { shard, message } of frames) encoder.add(shard, message);
  const bytes = encoder.take();
  for (let size = 1; size <= bytes.length; size++) {
    const decoder = new Decoder();
    const got = [];
    for (let at = 0; at < bytes.length; at += size) got.push(...decoder.frames(bytes.subarray(at, at + size)));
    deepEqual(got, frames);
  }
  throws(() => [...new Decoder().frames(Buffer.from([0xff, 0, 0, 0]))], RangeError);
});

test("a slot is laid out as the protocol says", () => {
  const reply = Buffer.alloc(200, 7);
  const slot = {
    number: 3,
    receiptClass: 1,
    savedAt: 5n,
    receipts: [{ idempotencyKey: "k" as Bytes, reply }],
  } as const;
  const value = encodeSlot(slot);
  equal(value.subarray(0, -reply.length).toString("hex"), "01 0000000000000005 01 01 6b c801".replaceAll(" ", ""));
  deepEqual(decodeSlot(create(EntrySchema, { key: slotKey(3), value })), slot);
});

test("a draft reads as a sorted map would", () => {
  let seed = 1;
  const random = (below: number) => {
    seed = (seed * 48271) % 0x7fffffff;
    return seed % below;
  };
  const [table, model] = [new Table<Bytes>(), new Map<string, string>()];
  for (let turn = 0; turn < 300; turn++) {
    const draft = new Draft(table);
    for (let write = 0; write < 5; write++) {
      const [key, value] = [random(40).toString(3) as Bytes, random(3) ? (String(turn) as Bytes) : null];
      draft.set(key, value);
      if (value === null) model.delete(key);
      else model.set(key, value);
      const prefix = random(4).toString(3);
      const want = [...model].filter(([key]) => key.startsWith(prefix)).sort(([a], [b]) => (a < b ? -1 : 1));
      deepEqual([...scan(draft, prefix)], want);
    }
    for (const [key, value] of draft.writes ?? []) {
      if (value === null) table.delete(key);
      else table.set(key, value);
    }
  }
});
