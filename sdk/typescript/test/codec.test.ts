import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { decodePlainReply } from "../src/framed/codec.js";
import { ReplySchema } from "../src/wire/messages.js";

// Requests are compared with the library's in e2e/plan.test.ts, for every attempt that a plan can make.

const encoded = (reply: Parameters<typeof create<typeof ReplySchema>>[1]) =>
  Buffer.from(toBinary(ReplySchema, create(ReplySchema, reply)));

test("a plain reply is decoded as the library would", () => {
  const body = Buffer.alloc(300, "x");
  const reply = {
    seq: 1n << 40n,
    id: "a",
    home: "zürich",
    generation: 7n,
    host: "h",
    body,
    settledMs: 4e9,
    heldUs: 128,
  };
  for (const each of [{}, reply, { savingUs: 1 }]) {
    deepEqual(decodePlainReply(encoded(each)), create(ReplySchema, each));
  }
});

test("any other reply is left to the library", () => {
  equal(decodePlainReply(encoded({ seq: 1n, error: { code: "timeout" } })), undefined);
  equal(decodePlainReply(encoded({ generation: (1n << 60n) + 1n })), undefined);
  equal(decodePlainReply(encoded({ id: "truncated" }).subarray(0, 5)), undefined);
});
