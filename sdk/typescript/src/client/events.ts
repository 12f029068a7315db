// A streamed reply, as server-sent events: see docs/openapi.yaml.

import { BerthError } from "../errors.js";
import type { Answer } from "./http.js";
import { problem } from "./nodes.js";

/** A node says something every second or two while the handler lives. */
const MAX_SILENCE = 10_000;

/** Yields a response's parts, and returns its result. However it ends, it hangs up, which cancels the handler. */
export async function* readParts(
  response: Answer,
  actorId: string,
  signal: AbortSignal | undefined,
): AsyncGenerator<Uint8Array, Uint8Array> {
  const reader = response.body?.getReader();
  const hangUp = () => void reader?.cancel().catch(() => {});
  const read = async (): Promise<Uint8Array | undefined> => {
    const silence = setTimeout(hangUp, MAX_SILENCE);
    const chunk = await reader?.read().catch(() => undefined);
    clearTimeout(silence);
    return chunk?.value;
  };
  if (signal?.aborted) hangUp();
  signal?.addEventListener("abort", hangUp);
  try {
    for await (const { name, data } of events(read)) {
      if (signal?.aborted) break;
      if (name === "problem") throw Object.assign(problem(data, "an error"), { actorId, streamOpened: true });
      const bytes = name.endsWith("base64") ? fromBase64(data) : new TextEncoder().encode(data);
      if (name.startsWith("result")) return bytes;
      yield bytes;
    }
    const doubt = { executed: "maybe", actorId, streamOpened: true } as const;
    if (signal?.aborted) throw new BerthError("aborted", "the caller gave up", { ...doubt, cause: signal.reason });
    throw new BerthError("stream_broken", "the stream ended before its result", doubt);
  } finally {
    signal?.removeEventListener("abort", hangUp);
    hangUp();
  }
}

async function* events(read: () => Promise<Uint8Array | undefined>): AsyncGenerator<{ name: string; data: string }> {
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  let unfinished = "";
  for (let chunk = await read(); chunk; chunk = await read()) {
    const blocks = (unfinished + decoder.decode(chunk, { stream: true })).split("\n\n");
    unfinished = blocks.pop() ?? "";
    for (const block of blocks) {
      const lines = block.split("\n");
      const field = (start: string) =>
        lines.filter((line) => line.startsWith(start)).map((line) => line.slice(start.length));
      const data = field("data: ");
      if (data.length > 0) yield { name: field("event: ")[0] ?? "", data: data.join("\n") };
    }
  }
}

const fromBase64 = (text: string) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
