import { equal, ok } from "node:assert/strict";
import { test } from "node:test";
import type { Bytes } from "../src/core/bytes.js";
import { PAGE_SIZE, PagedFile } from "../src/sqlite/paged.js";

test("a file that is read backwards seldom seeks, and still shows what was written meanwhile", () => {
  let [last, seeks] = [0, 0];
  class Counted extends PagedFile {
    protected stored(index: number): Bytes {
      if (index < last) seeks++;
      last = index;
      return String(index).padEnd(PAGE_SIZE) as Bytes;
    }
    protected overflow(): void {}
  }
  const file = new Counted({ pages: 2000, migrations: 0, lastRowId: 0n, written: new Map() }, 1 << 20);
  const page = Buffer.alloc(PAGE_SIZE);
  for (let index = 1999; index >= 0; index--) {
    if (index === 1000) file.write(Buffer.from("new".padEnd(PAGE_SIZE)), 999 * PAGE_SIZE);
    file.read(page, index * PAGE_SIZE);
    equal(page.toString().trim(), index === 999 ? "new" : String(index));
  }
  ok(seeks < 50, `${seeks} seeks`);
});
