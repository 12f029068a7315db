// A handler's read is synchronous, and Node.js has no synchronous sockets. So a second thread keeps connections of its own
// to the nodes, and this one sleeps until that has put the page into shared memory. See journal/loading-on-demand.md.

import { Worker } from "node:worker_threads";
import { Decoder, Encoder } from "../wire/frame.js";
import type { Page, ReadPage } from "../wire/messages.js";
import { BlockingBudget } from "./blocking.js";
import { now } from "./clock.js";
import { moduleUrl } from "./module-url.js";

/** More than a page with the largest value. */
const PAGE_ROOM = 3 << 20;

/** About how much memory the thread takes, which its host's heap does not show. */
export const THREAD_BYTES = 24 << 20;
/** The buffers of pages are freed only by collections, so those must be frequent. */
const THREAD_LIMITS = { maxYoungGenerationSizeMb: 3 };

/** What the thread is started with. */
export interface Shared {
  /** The ticket of the last request that it has answered; the length of that frame, or 0; and 1 once it has tried a node. */
  readonly status: Int32Array;
  readonly frame: Uint8Array;
}

/** How to reach a node. */
export interface Route {
  readonly address: string;
  readonly roots: string;
  readonly token: string;
}

export type Command =
  | { readonly node: number; readonly route: Route | undefined }
  | { readonly node: number; readonly ticket: number; readonly frame: string };

export class BlockingReader {
  readonly #shared: Shared = {
    status: new Int32Array(new SharedArrayBuffer(12)),
    frame: new Uint8Array(new SharedArrayBuffer(PAGE_ROOM)),
  };
  /** The nodes that have let a page be late, and sent none since. A dead leader must not stop the host once for each actor. */
  readonly #silent = new Set<number>();
  readonly #encoder = new Encoder();
  #thread: Worker | undefined;
  #ticket = 0;
  readonly #budget = new BlockingBudget(now);

  constructor(warn: (message: string) => void) {
    const lose = (error: unknown) => {
      this.#thread = undefined;
      warn(
        `cannot run reader-thread.js, so each key that is not in memory will have its handler run again; a bundle needs it as a second entry: ${error}`,
      );
    };
    try {
      // It must not load the modules that the program's options name.
      const options = { workerData: this.#shared, execArgv: [], env: {}, resourceLimits: THREAD_LIMITS };
      this.#thread = new Worker(new URL("./reader-thread.js", moduleUrl(import.meta.url)), options);
      this.#thread.on("error", lose).unref();
    } catch (error) {
      lose(error);
    }
  }

  /** Has the thread stay connected to a node, or with no route hang up. */
  follow(node: number, route: Route | undefined): void {
    this.#tell({ node, route });
  }

  /** Whether the thread is yet to run. Until then each miss would have its handler run again. */
  get starting(): boolean {
    return this.#thread !== undefined && Atomics.load(this.#shared.status, 2) === 0;
  }

  heardFrom(node: number): void {
    this.#silent.delete(node);
  }

  /** Returns a page, unless that would take too long. */
  read(node: number, shard: number, message: ReadPage, insists: boolean): Page | undefined {
    const [began, limit] = [now(), this.#budget.deadline(insists)];
    if (!this.#thread || limit === undefined || this.#silent.has(node)) return undefined;
    const { status, frame } = this.#shared;
    this.#ticket = (this.#ticket + 1) | 0;
    this.#encoder.add(shard, message);
    this.#tell({ node, ticket: this.#ticket, frame: this.#encoder.take().toString("latin1") });

    let answered = Atomics.load(status, 0);
    while (answered !== this.#ticket && Atomics.wait(status, 0, answered, limit - now()) !== "timed-out") {
      answered = Atomics.load(status, 0);
    }
    this.#budget.waitedSince(began);
    if (answered !== this.#ticket) {
      this.#silent.add(node);
      return undefined;
    }
    const [page] = new Decoder().frames(Buffer.from(frame.buffer, 0, status[1]));
    return page?.message as Page | undefined;
  }

  async close(): Promise<void> {
    await this.#thread?.terminate();
  }

  #tell(command: Command): void {
    this.#thread?.postMessage(command);
  }
}
