// A home's part in loading keys on demand, for an actor whose entries are in a Map.

import { create } from "@bufbuild/protobuf";
import { type Bytes, fromArray, successor, toArray } from "../core/bytes.js";
import { FIRST_KEY } from "../core/cache.js";
import { SMALL_ENTRY } from "../core/pages.js";
import { growthOf } from "../core/quota.js";
import { type Page, PageSchema, type ReadPage, type State, State_Keys } from "../wire/messages.js";

/** Makes a State that has every entry into that of a lazy kind. */
export function leaveOutKeys(state: State, stateBytes: bigint): State {
  const entries = state.entries.filter(({ key }) => fromArray(key) < FIRST_KEY);
  const keys = entries.length < state.entries.length ? State_Keys.NONE : State_Keys.FEW;
  return { ...state, entries, keys, stateBytes };
}

export function readPage(stored: ReadonlyMap<Bytes, Bytes>, read: ReadPage): Page {
  const { id, generation, number, from, to, reverse } = read;
  const sizeOf = (key: Bytes) => growthOf(key, undefined, stored.get(key) ?? null);
  const [start, end] = [fromArray(from), fromArray(to)];
  const keys = [...stored.keys()].filter((key) => start <= key && key < end).sort();
  if (read.measure.length > 0) {
    const measured = read.measure.map(fromArray);
    const absent = measured.filter((key) => !stored.has(key)).at(-1);
    const empty = absent && { from: toArray(absent), to: toArray(keys.find((key) => key > absent) ?? end) };
    const measuredBytes = BigInt(measured.reduce((sum, key) => sum + sizeOf(key), 0));
    return create(PageSchema, { id, generation, number, measured: measured.length, measuredBytes, ...empty });
  }
  if (reverse) keys.reverse();
  const first = keys[0];
  const atStart = first !== undefined && (reverse ? successor(first) === end : first === start);
  let room = atStart && sizeOf(first) <= SMALL_ENTRY ? Math.max(read.bytes, sizeOf(first)) : read.bytes;
  const taken = keys.filter((key) => {
    room -= sizeOf(key);
    return room >= 0;
  });
  const entries = taken.map((key) => ({ key: toArray(key), value: toArray(stored.get(key) as Bytes) }));
  const next = keys[taken.length];
  const cut = next && {
    nextBytes: sizeOf(next),
    ...(reverse ? { from: toArray(successor(next)) } : { to: toArray(next) }),
  };
  return create(PageSchema, { id, generation, number, from, to, entries, ...cut });
}
