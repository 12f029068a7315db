// Shortcuts for the two messages that every call needs. The library's general code took a quarter of a call's CPU time:
// see journal/typescript-frames.md. Anything unusual still goes to the library, and tests compare the two.

import { create, toBinary } from "@bufbuild/protobuf";
import { type Reply, ReplySchema, type Request, RequestSchema } from "../wire/messages.js";

const [VARINT, BYTES] = [0, 2];
const tag = (field: number, type: number) => field * 8 + type;
/** More than all the tags, lengths and numbers of a request. */
const OVERHEAD = 128;
const EMPTY_REPLY = create(ReplySchema);

/** Encodes a request that a Plan has made. */
export function encodeRequest(request: Request): Uint8Array {
  if (request.trace || request.version || request.tombstone || request.fence) return toBinary(RequestSchema, request);
  const { key, id, home, method, body, idempotencyKey } = request;
  const text = key.length + id.length + home.length + method.length + idempotencyKey.length;
  const out = new Writer(OVERHEAD + 3 * text + body.length);
  out.number(1, Number(request.seq));
  out.number(2, request.op);
  out.text(3, key);
  out.text(4, id);
  out.text(5, home);
  out.text(6, method);
  out.bytes(7, body);
  out.text(8, idempotencyKey);
  out.number(9, Number(request.keepReceipt));
  out.number(10, Number(request.noCreate));
  out.number(11, request.timeoutMs);
  out.number(12, Number(request.failsOver));
  out.number(16, request.doubtedMs);
  out.number(17, Number(request.timeoutFrom)); // it came from a number, so nothing is lost
  out.number(18, Number(request.replicated));
  out.number(19, Number(request.bytesInput));
  out.number(55, Number(request.resumed));
  out.number(56, Number(request.throttled));
  out.number(130, Number(request.repeat));
  out.number(161, Number(request.passesFences));
  return out.written();
}

/** Returns undefined for a reply that the library must decode, such as one with an error. */
export function decodePlainReply(bytes: Buffer): Reply | undefined {
  const [reply, from] = [{ ...EMPTY_REPLY }, new Reader(bytes)];
  while (from.at < bytes.length) {
    switch (from.varint()) {
      case tag(1, VARINT):
        reply.seq = BigInt(from.varint());
        break;
      case tag(3, BYTES):
        reply.id = from.text();
        break;
      case tag(4, BYTES):
        reply.home = from.text();
        break;
      case tag(5, VARINT):
        reply.generation = BigInt(from.varint());
        break;
      case tag(6, BYTES):
        reply.host = from.text();
        break;
      case tag(7, BYTES):
        reply.body = from.bytes();
        break;
      case tag(9, VARINT):
        reply.settledMs = from.varint();
        break;
      case tag(14, VARINT):
        reply.heldUs = from.varint();
        break;
      case tag(15, VARINT):
        reply.savingUs = from.varint();
        break;
      case tag(17, VARINT):
        reply.replicated = from.varint() !== 0;
        break;
      case tag(147, VARINT):
        reply.unsaved = from.varint() !== 0;
        break;
      default:
        return undefined;
    }
  }
  return from.at === bytes.length && from.exact ? reply : undefined;
}

/** It leaves out a field that has its default value. */
class Writer {
  readonly #buffer: Buffer;
  #at = 0;

  constructor(room: number) {
    this.#buffer = Buffer.allocUnsafe(room);
  }

  number(field: number, value: number): void {
    if (value === 0) return;
    this.#varint(tag(field, VARINT));
    this.#varint(value);
  }

  text(field: number, value: string): void {
    if (value === "") return;
    this.#varint(tag(field, BYTES));
    this.#varint(Buffer.byteLength(value));
    this.#at += this.#buffer.write(value, this.#at);
  }

  bytes(field: number, value: Uint8Array): void {
    if (value.length === 0) return;
    this.#varint(tag(field, BYTES));
    this.#varint(value.length);
    this.#buffer.set(value, this.#at);
    this.#at += value.length;
  }

  written(): Uint8Array {
    return this.#buffer.subarray(0, this.#at);
  }

  #varint(value: number): void {
    let rest = value;
    for (; rest >= 128; rest = Math.floor(rest / 128)) this.#buffer[this.#at++] = (rest % 128) + 128;
    this.#buffer[this.#at++] = rest;
  }
}

/** It may read past the end, which leaves `at` there. */
class Reader {
  at = 0;
  /** Whether every number so far fitted in a JavaScript number. */
  exact = true;
  readonly #buffer: Buffer;

  constructor(buffer: Buffer) {
    this.#buffer = buffer;
  }

  varint(): number {
    let value = 0;
    for (let scale = 1; ; scale *= 128) {
      const byte = this.#buffer[this.at++] ?? 0;
      value += (byte & 127) * scale;
      if (byte < 128) break;
    }
    this.exact &&= Number.isSafeInteger(value);
    return value;
  }

  text(): string {
    const length = this.varint();
    this.at += length;
    return this.#buffer.toString("utf8", this.at - length, this.at);
  }

  bytes(): Uint8Array {
    const length = this.varint();
    this.at += length;
    return this.#buffer.subarray(this.at - length, this.at);
  }
}
