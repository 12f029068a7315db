// Protobuf's encodings of single fields, for the code that tools/protoc-gen-codec.mjs generates.

import { isUtf8 } from "node:buffer";

const MAX_VARINT = 10;
/** A writer takes this much memory at a time, and shares it among many small batches. */
const SLAB = 16 << 10;
/** A text this short is quicker to copy in JavaScript than by a call to Node, and its length takes one byte. */
const SHORT_TEXT = 64;
/** And so are this few bytes. */
const SHORT_BYTES = 16;

/** Turns a bigint into its two halves and back, which is far cheaper than arithmetic on it. */
const halves = new DataView(new ArrayBuffer(8));

export class Writer {
  #buffer = Buffer.alloc(0);
  /** What lies before this has been taken, and is never written again. */
  #start = 0;
  #at = 0;

  get size(): number {
    return this.#at - this.#start;
  }

  /** Returns what has been written since the last time. */
  take(): Buffer {
    const written = this.#buffer.subarray(this.#start, this.#at);
    this.#start = this.#at;
    if (this.#buffer.length > SLAB) this.#move(SLAB);
    return written;
  }

  truncate(size: number): void {
    this.#at = this.#start + size;
  }

  /** Writes zeros, and returns their offset for `setUint32`. */
  zeros(count: number): number {
    this.#reserve(count);
    for (let i = 0; i < count; i++) this.#buffer[this.#at++] = 0;
    return this.size - count;
  }

  /** It is big-endian, as a frame's header is. */
  setUint32(offset: number, value: number): void {
    this.#buffer.writeUInt32BE(value, this.#start + offset);
  }

  bool(value: boolean): void {
    this.#varint(value ? 1 : 0, 0);
  }

  uint32(value: number): void {
    if (value >>> 0 < 128 && this.#at < this.#buffer.length) this.#buffer[this.#at++] = value;
    else this.#varint(value >>> 0, 0);
  }

  uint64(value: bigint): void {
    halves.setBigUint64(0, value);
    this.#varint(halves.getUint32(4), halves.getUint32(0));
  }

  int64(value: bigint): void {
    this.uint64(value);
  }

  fixed64(value: bigint): void {
    this.#reserve(8);
    halves.setBigUint64(0, value, true);
    for (let i = 0; i < 8; i++) this.#buffer[this.#at++] = halves.getUint8(i);
  }

  double(value: number): void {
    halves.setFloat64(0, value, true);
    this.fixed64(halves.getBigUint64(0, true));
  }

  bytes(value: Uint8Array): void {
    this.uint32(value.length);
    this.raw(value);
  }

  raw(value: Uint8Array): void {
    this.#reserve(value.length);
    const buffer = this.#buffer;
    const at = this.#at;
    if (value.length > SHORT_BYTES) buffer.set(value, at);
    else for (let i = 0; i < value.length; i++) buffer[at + i] = value[i] as number;
    this.#at = at + value.length;
  }

  /** A program with no types may give anything. This runs outside its handler, where an exception would end the host. */
  string(given: string): void {
    const value = typeof given === "string" ? given : String(given);
    if (value.length <= SHORT_TEXT && this.#ascii(value)) return;
    const length = Buffer.byteLength(value);
    this.uint32(length);
    this.#reserve(length);
    this.#at += this.#buffer.write(value, this.#at);
  }

  /** Leaves one byte for the length, and moves the message up if that needs more. */
  nested<M>(write: (to: Writer, message: M) => void, message: M): void {
    const from = this.zeros(1) + 1;
    write(this, message);
    const length = this.size - from;
    const extra = Math.floor((31 - Math.clz32(length | 1)) / 7);
    this.#reserve(2 * MAX_VARINT); // so that writing the length cannot move the buffer
    if (extra > 0) this.#buffer.copyWithin(this.#at - length + extra, this.#at - length, this.#at);
    this.#at -= length + 1;
    this.uint32(length);
    this.#at += length;
  }

  #ascii(value: string): boolean {
    this.#reserve(1 + value.length);
    const buffer = this.#buffer;
    let at = this.#at;
    buffer[at++] = value.length;
    for (let i = 0; i < value.length; i++) {
      const code = value.charCodeAt(i);
      if (code > 127) return false;
      buffer[at++] = code;
    }
    this.#at = at;
    return true;
  }

  #varint(lowHalf: number, highHalf: number): void {
    this.#reserve(MAX_VARINT);
    let low = lowHalf;
    for (let high = highHalf; high > 0 || low > 127; high >>>= 7) {
      this.#buffer[this.#at++] = (low & 127) | 128;
      low = ((low >>> 7) | (high << 25)) >>> 0;
    }
    this.#buffer[this.#at++] = low;
  }

  #reserve(count: number): void {
    if (this.#at + count > this.#buffer.length) this.#move(Math.max(SLAB, 2 * this.size + count + 1024));
  }

  #move(capacity: number): void {
    const buffer = Buffer.allocUnsafeSlow(capacity);
    this.#at = this.#buffer.copy(buffer, 0, this.#start, this.#at);
    this.#buffer = buffer;
    this.#start = 0;
  }
}

/** It throws rather than read past the end of its message. */
export class Reader {
  readonly #buffer: Buffer;
  readonly #end: number;
  #at: number;
  /** The upper half of the last varint. */
  #high = 0;

  constructor(buffer: Buffer, from: number, to: number) {
    this.#buffer = buffer;
    this.#at = from;
    this.#end = to;
  }

  get more(): boolean {
    return this.#at < this.#end;
  }

  bool(): boolean {
    return this.uint32() !== 0 || this.#high !== 0;
  }

  uint32(): number {
    this.#high = 0;
    const first = this.#buffer[this.#pass(1)] as number;
    return first < 128 ? first : this.#longVarint(first);
  }

  #longVarint(first: number): number {
    let low = first & 127;
    for (let shift = 7; shift < 7 * MAX_VARINT; shift += 7) {
      const byte = this.#buffer[this.#pass(1)] as number;
      if (shift < 32) low |= (byte & 127) << shift;
      if (shift === 28) this.#high = (byte & 127) >>> 4;
      if (shift > 32) this.#high |= (byte & 127) << (shift - 32);
      if (byte < 128) return low >>> 0;
    }
    throw new RangeError("a varint is too long");
  }

  uint64(): bigint {
    return this.#halves().getBigUint64(0);
  }

  int64(): bigint {
    return this.#halves().getBigInt64(0);
  }

  fixed64(): bigint {
    const from = this.#pass(8);
    for (let i = 0; i < 8; i++) halves.setUint8(i, this.#buffer[from + i] as number);
    return halves.getBigUint64(0, true);
  }

  double(): number {
    this.fixed64();
    return halves.getFloat64(0, true);
  }

  bytes(): Uint8Array {
    return this.#buffer.subarray(this.#pass(this.uint32()), this.#at);
  }

  string(): string {
    const from = this.#pass(this.uint32());
    const text = this.#buffer.toString(undefined, from, this.#at);
    if (text.includes("\uFFFD") && !isUtf8(this.#buffer.subarray(from, this.#at)))
      throw new RangeError("a text is not UTF-8");
    return text;
  }

  nested(): Reader {
    return new Reader(this.#buffer, this.#pass(this.uint32()), this.#at);
  }

  /** Returns all that has yet to be read. */
  rest(): Uint8Array {
    return this.#buffer.subarray(this.#pass(this.#end - this.#at), this.#end);
  }

  /** Passes over a field that a later release has added. */
  skip(tag: number): void {
    const wireType = tag & 7;
    if (wireType === 0) this.uint32();
    else if (wireType === 1) this.#pass(8);
    else if (wireType === 2) this.#pass(this.uint32());
    else if (wireType === 5) this.#pass(4);
    else throw new RangeError(`a field has the wire type ${wireType}`);
  }

  #halves(): DataView {
    halves.setUint32(4, this.uint32());
    halves.setInt32(0, this.#high);
    return halves;
  }

  /** Moves on by so many bytes, and returns where they start. */
  #pass(count: number): number {
    if (count > this.#end - this.#at) throw new RangeError("a message is cut short");
    this.#at += count;
    return this.#at - count;
  }
}
