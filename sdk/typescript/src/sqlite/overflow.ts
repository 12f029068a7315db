// A statement that recurses too deeply damages the heap that all connections share. Either an exception passes through
// SQLite, or its own stack, which has no guard, runs into its static data. See journal/bugs/sql-overflowed-the-shared-stack.md.

import { heap, loaded, native, type Pointer, wasm } from "./library.js";

let stackTop: Pointer;
let canary: Pointer;
let untouched: Buffer;

void loaded.then(() => {
  stackTop = native.emscripten_stack_get_current();
  canary = stackTop - (480 << 10); // the stack has 512 KiB, and grows downwards. Nothing else writes here.
  untouched = Buffer.from(heap(canary, 2048));
});

export const NESTED_TOO_DEEPLY = "the statement is nested too deeply";

let abandoned = false;

/** Leaves SQLite in the middle of its work, from a function that it has called. That damages the heap as an overflow does. */
export function abandon(why: Error): never {
  abandoned = true;
  throw why;
}

/** Is `overflowed` for a function that SQLite has called, where the stack is rightly in use. */
export const damaged = (): boolean => abandoned || !untouched.equals(heap(canary, untouched.length));

/** If so, no function of SQLite's may be called until the heap has been reset. */
export const overflowed = (): boolean => damaged() || native.emscripten_stack_get_current() !== stackTop;

/** Returns a way to put the heap back as it is now, since to load SQLite again could not be done synchronously. */
export function snapshot(): () => void {
  const saved = wasm.heap8u().slice();
  return () => {
    abandoned = false;
    wasm.heap8u().set(saved);
    native._emscripten_stack_restore(stackTop);
    native.sqlite3_randomness(0, 0); // or random() would repeat itself
  };
}
