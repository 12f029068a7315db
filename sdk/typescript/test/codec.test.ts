// The generated codec must agree with the library, on every field that the schema has.

import { deepEqual, throws } from "node:assert/strict";
import { test } from "node:test";
import { create, type DescField, type DescMessage, ScalarType, toBinary } from "@bufbuild/protobuf";
import { Reader, Writer } from "../src/wire/fields.js";
import { Decoder, Encoder, type Message } from "../src/wire/frame.js";
import { codecs } from "../src/wire/generated/codec.js";
import * as wire from "../src/wire/messages.js";

const BEFORE_BODY = 19;

let seed = 1;
function pick<T>(...choices: T[]): T {
  seed = (seed * 48271) % 0x7fffffff;
  return choices[seed % choices.length] as T;
}

function draw(field: DescField): unknown {
  if (field.message) return drawMessage(field.message);
  if (field.enum) return pick(...field.enum.values).number;
  switch (field.scalar) {
    case ScalarType.BOOL:
      return pick(false, true);
    case ScalarType.STRING:
      return pick("", "a\0b", "zürich", "😀\uFFFD", "x".repeat(64), "x".repeat(128));
    case ScalarType.BYTES:
      return Buffer.alloc(pick(1, 1, 120, 127, 128, 16_380, 40_000), seed % 251);
    case ScalarType.UINT32:
    case ScalarType.FIXED32:
      return pick(0, 1, 128, 2 ** 28, 2 ** 31, 2 ** 32 - 1);
    case ScalarType.DOUBLE:
      return pick(0, 0.1, -2.5, 1e300);
    case ScalarType.INT64:
      return pick(0n, -1n, 1n << 35n, -(1n << 63n), (1n << 63n) - 1n);
    default:
      return pick(0n, 127n, 1n << 31n, 1n << 32n, (1n << 53n) + 1n, (1n << 64n) - 1n);
  }
}

function drawMessage(schema: DescMessage): Message {
  const some = schema.fields.filter(() => pick(false, true, true));
  const values = some.map((field) => [
    field.localName,
    field.fieldKind === "list"
      ? [draw(field), draw(field)]
      : field.fieldKind === "map"
        ? { key: draw(field) }
        : draw(field),
  ]);
  return create(schema, Object.fromEntries(values)) as Message;
}

/** The library has no property for a message that is unset, and the generated code has one that is undefined. */
function withoutUnset(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(withoutUnset);
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return value;
  const set = Object.entries(value).filter(([, property]) => property !== undefined);
  return Object.fromEntries(set.map(([name, property]) => [name, withoutUnset(property)]));
}

test("messages are encoded as the library would, read back, and stay whole while later ones are written", () => {
  const encoder = new Encoder();
  const sent = Array.from({ length: 1000 }, () => {
    const schema = pick<DescMessage>(
      wire.RequestSchema,
      wire.ReplySchema,
      wire.SaveSchema,
      wire.SavedSchema,
      wire.StateSchema,
    );
    const message = drawMessage(schema);
    encoder.add(200, message);
    return { schema, message, bytes: encoder.take() };
  });
  for (const { schema, message, bytes } of sent) {
    deepEqual(bytes.subarray(BEFORE_BODY), Buffer.from(toBinary(schema, message)));
    deepEqual(withoutUnset([...new Decoder().frames(bytes)]), [{ shard: 200, message }]);
  }
});

for (const [name, codec] of Object.entries(codecs)) {
  test(`${name} agrees with the library, and has one shape whichever fields are set`, () => {
    const schema = (wire as Record<string, unknown>)[`${name.split(".").at(-1)}Schema`] as DescMessage;
    const shape = Object.keys(codec.read(new Reader(Buffer.alloc(0), 0, 0)));
    for (let i = 0; i < 200; i++) {
      const [message, out] = [drawMessage(schema), new Writer()];
      codec.write(out, message as never);
      const bytes = out.take();
      deepEqual(bytes, Buffer.from(toBinary(schema, message)));
      const read = codec.read(new Reader(bytes, 0, bytes.length));
      deepEqual(withoutUnset(read), message);
      deepEqual(Object.keys(read), shape);
    }
  });
}

// A Save is encoded after its handler has returned, so an exception there would end the whole host.
test("what a program with no types gives for a text is encoded as the library would", () => {
  for (const odd of [Buffer.from("bye"), 7, ["a"], undefined, "\uD800", "\uFEFFa"] as string[]) {
    const save = create(wire.SaveSchema, { outbox: { posts: [{ except: [odd] }] } });
    const encoder = new Encoder();
    encoder.add(0, save);
    deepEqual(encoder.take().subarray(BEFORE_BODY), Buffer.from(toBinary(wire.SaveSchema, save)));
  }
});

const readReply = (hex: string) =>
  codecs["berth.v1.Reply"].read(new Reader(Buffer.from(`${hex}000000`, "hex"), 0, hex.length / 2));

test("unknown fields are passed over", () => {
  deepEqual(
    withoutUnset(readReply("f87f8001f97f0000000000000000fa7f0100fd7f000000000807")),
    create(wire.ReplySchema, { seq: 7n }),
  );
});

test("a message that is cut short or malformed is refused", () => {
  for (const hex of ["08", "0880", "1a0261", "12020a0161", "1a01ff", `08${"80".repeat(10)}00`, "0b"]) {
    throws(() => readReply(hex), RangeError, hex);
  }
});
