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
  for await (const event of readEvents(response, signal)) {
    if (event.name === "problem") throw Object.assign(problem(event.data, "an error"), { actorId, streamOpened: true });
    if (event.name.startsWith("result")) return bytesOf(event);
    yield bytesOf(event);
  }
  const doubt = { executed: "maybe", actorId, streamOpened: true } as const;
  if (signal?.aborted) throw new BerthError("aborted", "the caller gave up", { ...doubt, cause: signal.reason });
  throw new BerthError("stream_broken", "the stream ended before its result", doubt);
}

type ServerEvent = Readonly<Record<"name" | "data" | "id" | "step", string>>;

export const bytesOf = ({ name, data }: ServerEvent): Uint8Array =>
  name.endsWith("base64") ? fromBase64(data) : new TextEncoder().encode(data);

/** Yields a response's events until it ends, falls silent or is aborted. However it ends, it hangs up. */
export async function* readEvents(response: Answer, signal: AbortSignal | undefined): AsyncGenerator<ServerEvent> {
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
    for await (const event of events(read)) {
      if (signal?.aborted) break;
      yield event;
    }
  } finally {
    signal?.removeEventListener("abort", hangUp);
    hangUp();
  }
}

async function* events(read: () => Promise<Uint8Array | undefined>): AsyncGenerator<ServerEvent> {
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
      const first = (start: string) => field(start)[0] ?? "";
      if (data.length > 0)
        yield { name: first("event: "), id: first("id: "), step: first("step: "), data: data.join("\n") };
    }
  }
}

const fromBase64 = (text: string) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
