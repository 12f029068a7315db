// Reads a task's output, and goes on from its last event after a break.

import { BerthError } from "../errors.js";
import { json, type Stream } from "../stubs.js";
import { bytesOf, readEvents } from "./events.js";
import type { Answer } from "./http.js";
import { problem } from "./nodes.js";

/** How long a reader goes on connecting again with no success. */
const PATIENCE = 60_000;
const PAUSE = 100;

/** One event of a task's output. Give its `id` as `after` in order to go on from it. */
export type OutputEvent<Data = unknown> =
  /** `step` is empty if a handler emitted it. */
  | { readonly type: "data"; readonly id: string; readonly step: string; readonly data: Data }
  /** The step runs again, and so many of its events, the latest, are void. */
  | { readonly type: "retry"; readonly id: string; readonly step: string; readonly discard: number }
  /** All events so far are void, because the actor has lost state. The output starts again. */
  | { readonly type: "reset"; readonly id: string };

export interface OutputOptions {
  /** The ID of the last event that the reader has. If left out, it reads from the start. */
  readonly after?: string;
  readonly signal?: AbortSignal;
}

export function followOutput<Data, Result>(
  open: (after: string) => Promise<Answer>,
  { after = "", signal }: OutputOptions,
): Stream<OutputEvent<Data>, Result> {
  async function* read(response: Answer): AsyncGenerator<OutputEvent<Data>> {
    for await (const event of readEvents(response, signal)) {
      const { name, id, step } = event;
      if (name === "problem") throw problem(event.data, "an error");
      if (name.startsWith("result")) {
        stream.result = json.decode(bytesOf(event)) as Result;
        return;
      }
      after = id;
      if (name === "reset") yield { type: "reset", id };
      else if (name === "retry") yield { type: "retry", id, step, discard: JSON.parse(event.data).discard };
      else yield { type: "data", id, step, data: json.decode(bytesOf(event)) as Data };
    }
    if (signal?.aborted) throw new BerthError("aborted", "the caller gave up", { cause: signal.reason });
    throw new BerthError("stream_broken", "the output ended before its result");
  }

  async function* follow(): AsyncGenerator<OutputEvent<Data>> {
    for (let heardAt = performance.now(); ; await new Promise((resume) => setTimeout(resume, PAUSE))) {
      let response: Answer | undefined;
      try {
        response = await open(after);
        return yield* read(response);
      } catch (error) {
        if (!(error instanceof BerthError) || error.code === "stale_actor") throw error;
        if (response) heardAt = performance.now();
        const tokenRanOut = response && error.code === "unauthenticated";
        if (!(error.retryable || tokenRanOut) || performance.now() - heardAt > PATIENCE) throw error;
      }
    }
  }

  const stream = { result: undefined as Result | undefined, [Symbol.asyncIterator]: follow };
  return stream;
}
