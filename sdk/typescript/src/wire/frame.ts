// Frames, as docs/host-protocol.md lays them out.

import { type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
import { Reader, Writer } from "./fields.js";
import { codecs } from "./generated/codec.js";
import * as wire from "./messages.js";

/** The newest and the oldest that this SDK speaks. */
export const PROTOCOL = 8;
export const OLDEST_PROTOCOL = 7;
/** Bounds what follows a frame's length. */
export const MAX_FRAME = 16 << 20;
/** A connection closes sooner than deliver a frame that may have been sent longer ago, in milliseconds. */
export const MAX_FRAME_AGE = 4000;

const LENGTH_SIZE = 4;
const HEADER_SIZE = 15;

/** The messages that a host or a client sends or takes, by their number on the wire. */
const kinds = {
  1: wire.HelloSchema,
  2: wire.WelcomeSchema,
  3: wire.PingSchema,
  4: wire.StatusSchema,
  10: wire.RequestSchema,
  11: wire.ReplySchema,
  20: wire.HeartbeatSchema,
  21: wire.LeaseSchema,
  22: wire.OrderSchema,
  23: wire.LoadSchema,
  24: wire.StateSchema,
  25: wire.SaveSchema,
  26: wire.SavedSchema,
  27: wire.StoppedSchema,
  28: wire.WitnessSchema,
  30: wire.RecallSchema,
  31: wire.RecalledSchema,
  32: wire.AwaitCopySchema,
  33: wire.CopyConfirmedSchema,
  34: wire.ReadPageSchema,
  35: wire.PageSchema,
  63: wire.EphemeralSchema,
  70: wire.PartSchema,
  71: wire.FlowSchema,
  80: wire.RingSchema,
  100: wire.RefreshSchema,
  170: wire.TrialSchema,
} as const;

interface Codec {
  write(to: Writer, message: Message): void;
  read(from: Reader): Message;
}

/** The frequent messages have generated code. The others go to the library. */
function codecOf(schema: DescMessage): Codec {
  return (
    (codecs as unknown as Record<string, Codec>)[schema.typeName] ?? {
      write: (to, message) => to.raw(toBinary(schema, message)),
      read: (from) => fromBinary(schema, from.rest()) as Message,
    }
  );
}

const byNumber = new Map(Object.entries(kinds).map(([kind, schema]) => [Number(kind), codecOf(schema)]));
const byName = new Map(
  Object.entries(kinds).map(([kind, schema]) => [schema.typeName, { kind: Number(kind), ...codecOf(schema) }]),
);

export type Message = MessageShape<(typeof kinds)[keyof typeof kinds]>;

export interface Frame {
  readonly shard: number;
  readonly message: Message;
}

/** Encodes frames one after another, so that those sent together share a system call. */
export class Encoder {
  readonly #out = new Writer();

  get size(): number {
    return this.#out.size;
  }

  add(shard: number, message: Message): void {
    const { kind, write } = byName.get(message.$typeName) as Codec & { kind: number };
    const start = this.#out.zeros(LENGTH_SIZE + HEADER_SIZE);
    try {
      write(this.#out, message);
    } catch (error) {
      this.#out.truncate(start); // half a frame would garble all that follow
      throw error;
    }
    this.#out.setUint32(start, this.size - start - LENGTH_SIZE);
    this.#out.setUint32(start + LENGTH_SIZE, kind * 2 ** 24 + shard * 2 ** 16);
  }

  take(): Buffer {
    return this.#out.take();
  }
}

/** Finds the frames in a stream of bytes, however that is cut. A message's bytes point into the chunks. */
export class Decoder {
  #chunks: Buffer[] = [];
  #size = 0;
  #wanted = LENGTH_SIZE;

  *frames(chunk: Buffer): Generator<Frame> {
    this.#chunks.push(chunk);
    this.#size += chunk.length;
    if (this.#size < this.#wanted) return;

    const bytes = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    let at = 0;
    for (;;) {
      this.#wanted = LENGTH_SIZE + (bytes.length - at < LENGTH_SIZE ? 0 : lengthAt(bytes, at));
      if (bytes.length - at < this.#wanted) break;
      // A newer node may say things that this host has no use for.
      const codec = byNumber.get(bytes.readUInt8(at + LENGTH_SIZE));
      const shard = bytes.readUInt8(at + LENGTH_SIZE + 1);
      const body = new Reader(bytes, at + LENGTH_SIZE + HEADER_SIZE, at + this.#wanted);
      at += this.#wanted;
      if (codec) yield { shard, message: codec.read(body) };
    }
    this.#size = bytes.length - at;
    this.#chunks = this.#size > 0 ? [bytes.subarray(at)] : [];
  }
}

function lengthAt(bytes: Buffer, at: number): number {
  const length = bytes.readUInt32BE(at);
  if (length < HEADER_SIZE || length > MAX_FRAME) throw new RangeError(`a frame of ${length} bytes`);
  return length;
}

/** Turns a reading of the clock into the nanoseconds that messages carry. */
export const toNanoseconds = (milliseconds: number): bigint => BigInt(Math.floor(milliseconds * 1e6));

export const toMilliseconds = (nanoseconds: bigint): number => Number(nanoseconds) / 1e6;
