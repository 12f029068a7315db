// Frames, as docs/host-protocol.md lays them out.

import { type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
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
  63: wire.EphemeralSchema,
  70: wire.PartSchema,
  71: wire.FlowSchema,
  80: wire.RingSchema,
  100: wire.RefreshSchema,
  170: wire.TrialSchema,
} as const;

const schemas: Readonly<Record<number, DescMessage>> = kinds;
const numbers = new Map(Object.entries(schemas).map(([kind, schema]) => [schema.typeName, Number(kind)]));

export type Message = MessageShape<(typeof kinds)[keyof typeof kinds]>;

export interface Frame {
  readonly shard: number;
  readonly message: Message;
}

/** Encodes frames one after another, so that those sent together share a system call. */
export class Encoder {
  #frames: { kind: number; shard: number; body: Uint8Array }[] = [];
  #size = 0;

  get size(): number {
    return this.#size;
  }

  /** The body is the message's encoding, if the caller has that already. */
  add(shard: number, message: Message, encoded?: Uint8Array): void {
    const kind = numbers.get(message.$typeName) as number;
    const body = encoded ?? toBinary(schemas[kind] as DescMessage, message);
    this.#frames.push({ kind, shard, body });
    this.#size += LENGTH_SIZE + HEADER_SIZE + body.length;
  }

  take(): Buffer {
    const bytes = Buffer.allocUnsafe(this.#size).fill(0);
    let at = 0;
    for (const { kind, shard, body } of this.#frames) {
      at = bytes.writeUInt32BE(HEADER_SIZE + body.length, at);
      bytes[at] = kind;
      bytes[at + 1] = shard;
      bytes.set(body, at + HEADER_SIZE);
      at += HEADER_SIZE + body.length;
    }
    this.#frames = [];
    this.#size = 0;
    return bytes;
  }
}

/** Finds the frames in a stream of bytes, however that is cut. A message's bytes point into the chunks. */
export class Decoder {
  #chunks: Buffer[] = [];
  #size = 0;
  #wanted = LENGTH_SIZE;
  readonly #decodeReply: ((body: Buffer) => wire.Reply | undefined) | undefined;

  /** It may be given a shortcut for some replies. */
  constructor(decodeReply?: (body: Buffer) => wire.Reply | undefined) {
    this.#decodeReply = decodeReply;
  }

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
      const schema = schemas[bytes.readUInt8(at + LENGTH_SIZE)];
      const shard = bytes.readUInt8(at + LENGTH_SIZE + 1);
      const body = bytes.subarray(at + LENGTH_SIZE + HEADER_SIZE, at + this.#wanted);
      at += this.#wanted;
      const reply = schema === wire.ReplySchema ? this.#decodeReply?.(body) : undefined;
      if (schema) yield { shard, message: reply ?? (fromBinary(schema, body) as Message) };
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
