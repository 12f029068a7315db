// SQLite asks whether to stop only between its instructions, and one of those can take minutes: a search, or `instr` on long texts.
// Nothing can interrupt WebAssembly from outside. So this rewrites the module, to make every loop count down to a call of ours.
// See journal/bugs/search-text-stops-a-host.md, and for the format https://webassembly.github.io/spec/core/binary/.

/** The globals that such a module exports. */
export interface Polling {
  /** The place in its table of the function to call, which returns the next countdown. */
  readonly poll: { value: number };
  /** The iterations that are left. It starts at billions, so set it once `poll` is set. */
  readonly countdown: { value: number };
}

const HEADER_LENGTH = 8;
const Section = { types: 1, globals: 6, exports: 7, code: 10 };
const Op = {
  loop: 0x03,
  if: 0x04,
  end: 0x0b,
  callIndirect: 0x11,
  get: 0x23,
  set: 0x24,
  const: 0x41,
  eqz: 0x45,
  sub: 0x6b,
};
const [I32, NO_RESULT, FUNCTION_TYPE, MUTABLE, GLOBAL, MINUS_ONE] = [0x7f, 0x40, 0x60, 1, 3, 0x7f];

const number = (n: number): number[] => (n < 0x80 ? [n] : [(n & 0x7f) | 0x80, ...number(n >>> 7)]);
const sized = (bytes: Uint8Array): Buffer => Buffer.concat([Buffer.from(number(bytes.length)), bytes]);

class Reader {
  at = 0;

  constructor(readonly bytes: Buffer) {}

  get more(): boolean {
    return this.at < this.bytes.length;
  }

  byte(): number {
    return this.bytes.readUInt8(this.at++);
  }

  number(): number {
    const byte = this.byte();
    return byte < 0x80 ? byte : (byte & 0x7f) | (this.number() << 7);
  }

  sized(): Reader {
    const length = this.number();
    this.at += length;
    return new Reader(this.bytes.subarray(this.at - length, this.at));
  }

  /** Passes over one instruction, and returns its opcode. */
  instruction(): number {
    const op = this.byte();
    if (op === 0x43 || op === 0x44) this.at += op === 0x43 ? 4 : 8;
    else for (let left = this.#operands(op); left > 0; left--) this.number();
    return op;
  }

  /** How many numbers follow an opcode, other than that of a floating-point constant. */
  #operands(op: number): number {
    if (op >= 0x45 && op <= 0xc4) return 0; // arithmetic
    if ((op >= 0x20 && op <= 0x26) || (op >= 0x3f && op <= 0x42)) return 1; // variables, the memory's size, integers
    if ((op >= 0x28 && op <= 0x3e) || op === Op.callIndirect) return 2; // loads and stores
    if ([0x00, 0x01, 0x05, Op.end, 0x0f, 0x1a, 0x1b].includes(op)) return 0; // unreachable, nop, else, return, drop, select
    if ([0x02, Op.loop, Op.if, 0x0c, 0x0d, 0x10].includes(op)) return 1; // block, br, br_if, call
    if (op === 0x0e) return this.number() + 1; // br_table
    const extended = op === 0xfc ? this.number() : Number.NaN;
    if (extended < 8) return 0; // conversions
    if (extended === 10 || extended === 11) return 12 - extended; // memory.copy, memory.fill
    throw new Error(
      `this build of SQLite has the unknown instruction ${op}: install the version that the SDK asks for`,
    );
  }
}

/** Returns a module that polls. It must import no globals, since those would be numbered before its own. */
export function withPolling(module: Buffer): Buffer {
  const sections: [id: number, content: Reader][] = [];
  for (const file = new Reader(module.subarray(HEADER_LENGTH)); file.more; ) sections.push([file.byte(), file.sized()]);
  const changed = new Map<number, Buffer>();
  const open = (id: number) => new Reader(changed.get(id) ?? (new Map(sections).get(id) as Reader).bytes);
  /** Adds an item at the end of a section, so that no other's index changes, and returns its own. */
  const append = (id: number, ...item: number[]) => {
    const section = open(id);
    const count = section.number();
    changed.set(
      id,
      Buffer.concat([Buffer.from(number(count + 1)), section.bytes.subarray(section.at), Buffer.from(item)]),
    );
    return number(count);
  };
  const newGlobal = () => append(Section.globals, I32, MUTABLE, Op.const, MINUS_ONE, Op.end);
  const [left, place, type] = [newGlobal(), newGlobal(), append(Section.types, FUNCTION_TYPE, 0, 1, I32)];
  append(Section.exports, ...sized(Buffer.from("poll")), GLOBAL, ...place);
  append(Section.exports, ...sized(Buffer.from("countdown")), GLOBAL, ...left);

  const poll = [Op.get, ...place, Op.callIndirect, ...type, 0, Op.set, ...left];
  const countDown = [Op.get, ...left, Op.const, 1, Op.sub, Op.set, ...left];
  const check = Buffer.from([Op.get, ...left, Op.eqz, Op.if, NO_RESULT, ...poll, Op.end, ...countDown]);
  const code = open(Section.code);
  const functions: Buffer[] = [Buffer.from(number(code.number()))];
  while (code.more) functions.push(sized(startLoopsWith(check, code.sized())));
  changed.set(Section.code, Buffer.concat(functions));

  const rewritten = sections.flatMap(([id, { bytes }]) => [Buffer.of(id), sized(changed.get(id) ?? bytes)]);
  return Buffer.concat([module.subarray(0, HEADER_LENGTH), ...rewritten]);
}

function startLoopsWith(check: Buffer, body: Reader): Buffer {
  for (let locals = 2 * body.number(); locals > 0; locals--) body.number(); // each has a count and a type
  const parts: Buffer[] = [];
  let copied = 0;
  while (body.more) {
    if (body.instruction() !== Op.loop) continue;
    parts.push(body.bytes.subarray(copied, body.at), check);
    copied = body.at;
  }
  return Buffer.concat([...parts, body.bytes.subarray(copied)]);
}
