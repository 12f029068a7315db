// Node.js has no fuzzer of its own, so these damage good input at random. BERTH_FUZZ_INPUTS says how often.

import { deepEqual, match } from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import type { Bytes } from "../src/core/bytes.js";
import { encodeSlot, slotKey } from "../src/core/slots.js";
import { actor } from "../src/index.js";
import { Decoder, Encoder, type Frame } from "../src/wire/frame.js";
import * as wire from "../src/wire/messages.js";
import { Story } from "./story.js";

const { BERTH_FUZZ_INPUTS } = process.env;
const INPUTS = Number(BERTH_FUZZ_INPUTS ?? 5000);

let seed = 1;
function random(below: number): number {
  seed = (seed * 48271) % 0x7fffffff;
  return seed % below;
}

function damage(good: Uint8Array): Buffer {
  const bytes = Buffer.from(good);
  for (let changes = 1 + random(3); changes > 0; changes--) {
    const at = random(bytes.length);
    bytes.fill(random(2) ? 0xff : random(256), at, Math.min(at + 1 + random(2) * random(5), bytes.length));
  }
  return random(4) ? bytes : bytes.subarray(0, random(bytes.length));
}

/** Returns the frames up to the first error, and whether there was one. */
function decode(bytes: Buffer, chunk: number): [Frame[], boolean] {
  const [decoder, frames] = [new Decoder(), [] as Frame[]];
  try {
    for (let at = 0; at < bytes.length; at += chunk)
      for (const frame of decoder.frames(bytes.subarray(at, at + chunk))) frames.push(frame);
    return [frames, false];
  } catch {
    return [frames, true];
  }
}

test("damaged frames decode the same however they are cut", () => {
  const encoder = new Encoder();
  encoder.add(1, create(wire.RequestSchema, { seq: 1n << 40n, key: "a/b/c", chain: ["x"], trace: { parent: "p" } }));
  encoder.add(2, create(wire.StateSchema, { entries: [{ key: Buffer.from("u"), value: Buffer.from("{}") }] }));
  const good = encoder.take();
  for (let input = 0; input < INPUTS; input++) {
    const bytes = damage(good);
    deepEqual(decode(bytes, 1 + random(20)), decode(bytes, good.length), bytes.toString("hex"));
  }
});

test("damaged state costs only its own actor", async () => {
  const definition = actor({ name: "probe", state: 0, methods: { read: (c) => c.state } });
  const receipts = [{ idempotencyKey: "an earlier call" as Bytes, reply: Buffer.from("its reply") }];
  const good: [Uint8Array, Uint8Array][] = [
    [slotKey(0), encodeSlot({ number: 0, receiptClass: 0, savedAt: 5n, receipts })],
    [Buffer.from("a"), Buffer.alloc(8)],
    [Buffer.from("b"), Buffer.alloc(8)],
    [Buffer.from("cx"), toBinary(wire.ConnectionSchema, create(wire.ConnectionSchema, { received: 300n }))],
    [Buffer.from("lx"), toBinary(wire.AlarmSchema, create(wire.AlarmSchema, { due: 1n, token: "1.1" }))],
    [Buffer.from("o"), toBinary(wire.OutboxSchema, create(wire.OutboxSchema, { epoch: 1n, parties: ["x"] }))],
  ];
  for (let input = 0; input < INPUTS / 10; input++) {
    const [key, value] = good[random(good.length)] as [Uint8Array, Uint8Array];
    const story = new Story(definition);
    await story.lease();
    await story.state([create(wire.EntrySchema, { key, value: damage(value) })]);
    match((await story.call("read")).join(), /^reply 1/);
    await story.ring();
  }
});
