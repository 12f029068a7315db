// The twin of shelf.go.
import { setTimeout as sleep } from "node:timers/promises";

const keys = 300;
const absent = "-";
const below = (n) => Math.floor(Math.random() * n);
const pick = (...from) => from[below(from.length)];
const keyOf = (i) => `z${String(i).padStart(3, "0")}`;
const shelved = (s, i) => Buffer.alloc([0, 20, 300, 300, 700, 1200, 12_000][i % 7], `${s.Salt}${keyOf(i).slice(1)}${s.Shelf[i]}/`);

export function restock(c, writes) {
  const s = c.state;
  const put = (i) => {
    const letter = pick(absent, String.fromCharCode(97 + below(26)), String.fromCharCode(65 + below(26)));
    s.Shelf = s.Shelf.slice(0, i) + letter + s.Shelf.slice(i + 1);
    if (letter === absent) c.kv.bytes.delete(keyOf(i));
    else c.kv.bytes.put(keyOf(i), shelved(s, i));
  };
  if (!s.Shelf) {
    if (writes) for ([s.Salt, s.Shelf] = [s.Head, ""]; s.Shelf.length < keys; ) put(s.Shelf.length);
    return;
  }
  for (let round = 0; round < 3; round++) {
    const row = below(keys / 10);
    if (writes && below(3) > 0) put(row * 10 + below(10));
    const i = pick(row * 10 + below(10), below(keys));
    const got = c.kv.bytes.get(keyOf(i));
    if (s.Shelf[i] === absent ? got : !got || !shelved(s, i).equals(got)) return `${keyOf(i)} should hold ${s.Shelf[i]}, but has ${got && Buffer.from(got).subarray(0, 20)}`;
    const wrong = scanRow(c, s, pick(row, below(keys / 10)));
    if (wrong) return wrong;
  }
}

function scanRow(c, s, row) {
  const [from, reverse, limit] = [pick(undefined, row * 10 + below(10)), pick(false, true), pick(undefined, undefined, 1, 4)];
  const all = Array.from({ length: 10 }, (_, i) => row * 10 + (reverse ? 9 - i : i)).filter((i) => s.Shelf[i] !== absent && !(reverse ? i > from : i < from));
  const want = all.slice(0, limit).map((i) => keyOf(i) + shelved(s, i));
  const got = Array.from(c.kv.bytes.scan({ prefix: keyOf(row * 10).slice(0, 3), from: from === undefined ? from : keyOf(from), reverse, limit }), ([key, value]) => key + Buffer.from(value));
  const brief = (all) => all.map((entry) => entry.slice(0, 24));
  if (got.join() !== want.join()) return `a scan gave ${brief(got)}, for ${brief(want)}`;
}

export async function watch(c, nanoseconds) {
  const head = c.state.Bulk?.Head;
  for (const end = performance.now() + nanoseconds / 1e6; head && performance.now() < end; await sleep(2)) {
    const got = Buffer.from(c.kv.bytes.get("y000")?.subarray(0, head.length) ?? []).toString();
    if (got !== head) return `the last large write is ${head}, but y000 has ${got}`;
  }
}

export function rewrite(c, values) {
  const key = (i) => `y${String(i).padStart(3, "0")}`;
  const value = (head, i) => Buffer.alloc(256 << 10, `${head}${key(i)}/`);
  const { Head, Size } = c.state.Bulk ?? { Size: 0 };
  for (const i of [0, below(Size + 1), Size - 1, Size]) {
    const got = c.kv.bytes.get(key(i));
    if (0 <= i && i < Size ? !got || !value(Head, i).equals(got) : got) return `the last large write is ${Head} of ${Size}, but ${key(i)} has ${got && Buffer.from(got).subarray(0, 20)}`;
  }
  if (!values) return;
  for (let i = values; i < Size; i++) c.kv.bytes.delete(key(i));
  for (let i = 0; i < values; i++) c.kv.bytes.put(key(i), value(c.state.Head, i));
  c.state.Bulk = { Head: c.state.Head, Size: values };
}
