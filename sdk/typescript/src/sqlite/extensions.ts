// Go's build of SQLite has these functions, so a table's check, index or trigger may call them when its kind changes language.
// Each fails for an argument that it does not know Go's answer to, since another answer would make an index miss rows.

import { capi, check, heap, loaded, native, type Pointer, wasm } from "./library.js";
import { damaged } from "./overflow.js";

type Argument = string | Buffer | null;
type Result = Argument | bigint;

/** Is `digits` divided by ten to the power of `scale`. */
interface Decimal {
  digits: bigint;
  scale: number;
}

/** The bounds keep the arithmetic short, since nothing can interrupt it. */
const DECIMAL = /^([+-]?)(\d{1,500})(?:\.(\d{1,500}))?(?:e([+-]?\d{1,3}))?$/i;

function parse(text: string | Buffer): Decimal {
  const [, sign, whole, fraction = "", exponent = "0"] = (typeof text === "string" && DECIMAL.exec(text)) || [];
  if (whole === undefined) throw new Error("it takes only an integer, or a number as text");
  const [digits, scale] = [BigInt(sign + whole + fraction), fraction.length - Number(exponent)];
  return scale < 0 ? { digits: digits * 10n ** BigInt(-scale), scale: 0 } : { digits, scale };
}

function format({ digits, scale }: Decimal): string {
  const text = `${digits < 0n ? -digits : digits}`.padStart(scale + 1, "0");
  return (digits < 0n ? "-" : "") + (scale > 0 ? `${text.slice(0, -scale)}.${text.slice(-scale)}` : text);
}

function add(a: Decimal, b: Decimal, sign = 1n): Decimal {
  const scale = Math.max(a.scale, b.scale);
  const scaled = (d: Decimal) => d.digits * 10n ** BigInt(scale - d.scale);
  return { digits: scaled(a) + sign * scaled(b), scale };
}

function multiply(a: Decimal, b: Decimal): Decimal {
  let [digits, scale] = [a.digits * b.digits, a.scale + b.scale];
  for (; scale > Math.min(a.scale, b.scale) && digits % 10n === 0n; scale--) digits /= 10n;
  return { digits, scale };
}

const ofTwo = (compute: (a: Decimal, b: Decimal) => Result) => (a: Argument, b: Argument) =>
  a === null || b === null ? null : compute(parse(a), parse(b));

function base64(value: Argument): Result {
  if (value === null || value.length === 0) return null;
  if (typeof value !== "string") return value.toString("base64");
  const bytes = Buffer.from(value, "base64");
  if (value === bytes.toString("base64")) return bytes;
  throw new Error("it takes only padded base64");
}

/** Takes the bytes of a float, or null for 0. */
function binary(float: Argument): [mantissa: bigint, exponent: bigint] {
  const bits = Buffer.isBuffer(float) ? float.readBigUInt64BE() : 0n;
  if (bits === 1n << 63n) throw new Error("it takes no -0.0");
  const [stored, fraction] = [BigInt.asUintN(11, bits >> 52n), BigInt.asUintN(52, bits)];
  let [mantissa, exponent] = [stored ? fraction + (1n << 52n) : 2n * fraction, stored - 1075n];
  for (; exponent < 0n && mantissa && mantissa % 2n === 0n; exponent++) mantissa /= 2n;
  return [bits >> 63n ? -mantissa : mantissa, exponent];
}

const FUNCTIONS: [name: string, compute: (...args: Argument[]) => Result][] = [
  ["base64", base64],
  ["decimal", (a) => (a === null ? null : format(parse(a)))],
  ["decimal_add", ofTwo((a, b) => format(add(a, b)))],
  ["decimal_sub", ofTwo((a, b) => format(add(a, b, -1n)))],
  ["decimal_mul", ofTwo((a, b) => format(multiply(a, b)))],
  ["decimal_cmp", ofTwo((a, b) => BigInt(Math.sign(Number(add(a, b, -1n).digits))))],
  ["ieee754", (a) => `ieee754(${binary(a).join(",")})`],
  ["ieee754_mantissa", (a) => binary(a)[0]],
  ["ieee754_exponent", (a) => binary(a)[1]],
];

function argument(value: Pointer, name: string): Argument {
  const type = native.sqlite3_value_type(value);
  if (type === capi.SQLITE_NULL) return null;
  if (name.startsWith("ieee754")) {
    if (type !== capi.SQLITE_FLOAT && type !== capi.SQLITE_INTEGER) throw new Error("it takes only a number");
    const float = Buffer.alloc(8);
    float.writeDoubleBE(native.sqlite3_value_double(value));
    return float;
  }
  if (type === capi.SQLITE_FLOAT || (type === capi.SQLITE_INTEGER && name === "base64"))
    throw new Error("it takes no such number: cast it to text");
  const bytes = heap(native.sqlite3_value_blob(value), native.sqlite3_value_bytes(value));
  return type === capi.SQLITE_BLOB ? Buffer.from(bytes) : bytes.toString("latin1");
}

function give(context: Pointer, result: Result): void {
  if (result === null) return;
  if (typeof result === "bigint") {
    native.sqlite3_result_int64(context, result);
    return;
  }
  const at = wasm.alloc(result.length + 1);
  Buffer.from(result).copy(heap(at, result.length));
  const take = typeof result === "string" ? native.sqlite3_result_text : native.sqlite3_result_blob;
  take(context, at, result.length, capi.SQLITE_WASM_DEALLOC);
}

let dispatch: Pointer;

void loaded.then(() => {
  dispatch = wasm.installFunction("v(pip)", (context: Pointer, count: number, values: Pointer) => {
    const [name, compute] = FUNCTIONS[native.sqlite3_user_data(context)] as (typeof FUNCTIONS)[number];
    try {
      give(context, compute(...Array.from({ length: count }, (_, i) => argument(wasm.peek32(values + 4 * i), name))));
    } catch (error) {
      // An overflow of the stack has damaged the heap, and must reach whoever resets that.
      if (error instanceof RangeError || damaged()) throw error;
      capi.sqlite3_result_error(context, `${name}() in TypeScript: ${(error as Error).message}`, -1);
    }
  });
});

export function addExtensions(db: Pointer): void {
  const flags = capi.SQLITE_UTF8 | capi.SQLITE_DETERMINISTIC | capi.SQLITE_INNOCUOUS;
  for (const [index, [name, compute]] of FUNCTIONS.entries()) {
    const text = wasm.allocCString(name, false);
    const code = native.sqlite3_create_function_v2(db, text, compute.length, flags, index, dispatch, 0, 0, 0);
    wasm.dealloc(text);
    check(db, code);
  }
}
