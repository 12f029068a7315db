// The thread of a StatementThread. It keeps nothing from one statement to the next.

import { parentPort, workerData } from "node:worker_threads";
import { type Bytes, fromArray } from "../core/bytes.js";
import { Connection } from "./connection.js";
import { loaded } from "./library.js";
import { NESTED_TOO_DEEPLY, overflowed } from "./overflow.js";
import { PAGE_SIZE, PagedFile } from "./paged.js";
import type { Order, Report, Shared } from "./thread.js";
import { SqlError } from "./values.js";

const { count, run, maxWritten } = workerData as Shared;
const TOO_LARGE = new Error("too much has been written");

const tell = (report: Report) => parentPort?.postMessage(report);

class RemoteFile extends PagedFile {
  /** The pages that are in `run`. */
  #first = 0;
  #end = 0;

  protected stored(index: number): Bytes {
    if (index < this.#first || index >= this.#end) {
      // A scan skips pages here and there. To copy a whole run for each page of a lookup would be a waste.
      const scans = index >= this.#end && index < this.#end + 4;
      Atomics.store(count, 0, 0);
      tell({ first: index, pages: scans ? run.length / PAGE_SIZE : 1 });
      while (Atomics.load(count, 0) === 0) Atomics.wait(count, 0, 0);
      if (Atomics.load(count, 0) < 0) throw new Error("the statement was given up");
      [this.#first, this.#end] = [index, index + Atomics.load(count, 0)];
    }
    const at = (index - this.#first) * PAGE_SIZE;
    return fromArray(run.subarray(at, at + PAGE_SIZE));
  }

  protected overflow(): void {
    throw TOO_LARGE;
  }
}

parentPort?.on("message", ({ state, ...statement }: Order) => {
  const connection = new Connection();
  try {
    const file = new RemoteFile(state, maxWritten);
    const { result, wrote } = connection.run({ ...statement, file, overdue: () => false });
    if (!wrote) state.written.clear();
    tell({ state, result });
  } catch (error) {
    if (overflowed()) return tell({ message: NESTED_TOO_DEEPLY, code: "SQLITE_TOOBIG", fatal: true });
    if (error === TOO_LARGE) tell({ state });
    else tell({ message: (error as Error).message, ...(error instanceof SqlError && { code: error.code }) });
  }
  connection.close();
});
void loaded.then(() => parentPort?.postMessage("ready"));
