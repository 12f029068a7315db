// The reading end of streamed replies. This is internal/wire/stream in TypeScript, which explains the rules.

import { create } from "@bufbuild/protobuf";
import type { Parts } from "../client/transport.js";
import { BerthError } from "../errors.js";
import { now } from "../host/clock.js";
import { FlowSchema, type Part, Part_Kind, type Reply } from "../wire/messages.js";
import type { Link } from "./link.js";

const WINDOW = 256 << 10;
const PART_OVERHEAD = 64;
/** A reader says this often that it is there, and the host cancels a stream whose reader does not. */
const FLOW_EVERY = 1000;
const MAX_SILENCE = 5000;

/** The way that an attempt's reply came by. */
export interface Way {
  readonly link: Pick<Link, "send" | "closed" | "url">;
  readonly shard: number;
}

/** Stops a stream's handler, or keeps it from starting. */
export function cancel({ link, shard }: Way, seq: bigint): void {
  link.send(shard, create(FlowSchema, { seq, cancel: true }));
}

/** One stream. It gives the handler's parts in order and from the first, and a result only after all of them. */
export class Reader implements Parts {
  readonly #way: Way;
  readonly #seq: bigint;
  readonly #actorId: string;
  /** An earlier attempt may take effect, whatever becomes of this one. */
  readonly #inDoubt: boolean;
  readonly #onEnd: () => void;
  #parts: Uint8Array[] = [];
  #end: Uint8Array | BerthError | undefined;
  #wake = () => {};
  #count = 0n;
  /** These count a part as the window does. */
  #received = 0;
  #taken = 0;
  #told = 0;
  #heardAt = now();
  #toldAt = Number.POSITIVE_INFINITY;

  /** Once it has called `onEnd`, it needs no more frames or ticks. */
  constructor(way: Way, opening: Reply, inDoubt: boolean, onEnd: () => void) {
    this.#way = way;
    this.#seq = opening.seq;
    this.#actorId = opening.id;
    this.#inDoubt = inDoubt;
    this.#onEnd = onEnd;
  }

  async *read(signal: AbortSignal | undefined): AsyncGenerator<Uint8Array, Uint8Array> {
    const abort = () => this.close();
    signal?.addEventListener("abort", abort);
    try {
      if (!signal?.aborted) this.#tell(now()); // which starts the handler
      while (!signal?.aborted) {
        const part = this.#take();
        if (part) yield part;
        else if (this.#end instanceof BerthError) throw this.#end;
        else if (this.#end) return this.#end;
        else await new Promise<void>((resolve) => (this.#wake = resolve));
      }
      throw this.#error("aborted", "the caller gave up", true, { cause: signal.reason });
    } finally {
      signal?.removeEventListener("abort", abort);
    }
  }

  close(): void {
    this.#break("the caller has gone");
  }

  receive({ kind, index, body, error }: Part, time: number): void {
    this.#heardAt = time;
    // Whoever broke the stream on its way has not counted its parts.
    if (error) this.#finish(this.#error(error.code, error.detail, error.maybe, { cutOff: error.cutOff }));
    else if (index !== this.#count) this.#break("some parts were lost on the way");
    // Bodies are copied, since they point into a buffer that holds other frames.
    else if (kind === Part_Kind.END) this.#finish(new Uint8Array(body));
    else if (kind === Part_Kind.DATA) this.#keep(new Uint8Array(body));
  }

  /** It is called whether or not anything is being taken. */
  tick(time: number): void {
    const { link } = this.#way;
    if (link.closed) this.#break(`lost touch with ${link.url}`);
    else if (time - this.#heardAt >= MAX_SILENCE) this.#break("nothing more was heard from the actor's host");
    else if (time - this.#toldAt >= FLOW_EVERY) this.#tell(time);
  }

  #keep(part: Uint8Array): void {
    if (this.#received - this.#told >= WINDOW || part.length > WINDOW) {
      this.#break("the actor's host overran the window");
      return;
    }
    this.#parts.push(part);
    this.#count++;
    this.#received += PART_OVERHEAD + part.length;
    this.#wake();
  }

  #take(): Uint8Array | undefined {
    const part = this.#parts.shift();
    if (part) this.#taken += PART_OVERHEAD + part.length;
    if (this.#taken - this.#told >= WINDOW / 4) this.#tell(now());
    return part;
  }

  #tell(time: number): void {
    if (this.#end) return;
    [this.#told, this.#toldAt] = [this.#taken, time];
    this.#way.link.send(this.#way.shard, create(FlowSchema, { seq: this.#seq, taken: BigInt(this.#taken) }));
  }

  /** Ends the stream after the parts that have come. */
  #break(why: string): void {
    if (this.#end) return;
    cancel(this.#way, this.#seq);
    this.#finish(this.#error("stream_broken", why, true));
  }

  #finish(end: Uint8Array | BerthError): void {
    this.#end = end;
    this.#onEnd();
    this.#wake();
  }

  #error(code: string, detail: string, maybe: boolean, more: { cause?: unknown; cutOff?: boolean } = {}): BerthError {
    const executed = maybe || this.#inDoubt ? "maybe" : "no";
    return new BerthError(code, detail, { ...more, executed, actorId: this.#actorId, streamOpened: true });
  }
}
