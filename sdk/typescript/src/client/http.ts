// Two ways to make one HTTP request. Node.js's fetch costs several times what its own http module does: see journal/typescript.md.

export interface Question {
  readonly method: string;
  readonly headers: Record<string, string>;
  readonly body: Uint8Array | string | undefined;
}

/** As much of a Response as the client reads. Only fetch's has a body to stream. */
export type Answer = Pick<Response, "ok" | "status" | "text"> & {
  readonly headers: { get(name: string): string | null };
  readonly body?: Response["body"];
  readonly url?: string;
  arrayBuffer(): Promise<ArrayBuffer>;
};

/**
 * Throws if an answer may have ended within its headers. Over plain HTTP a browser takes that for a whole one with no body,
 * and for a success if even the status is missing. A node always says how long a body is, unless it streams.
 */
export function needWhole({ url, headers }: Answer, bodyLength: number): void {
  if (bodyLength === 0 && url?.startsWith("http:") && headers.get("Content-Length") !== "0") {
    throw new Error("the answer was cut short");
  }
}

export interface Exchange {
  /** Its failure has the system's error as its cause, as fetch's does. */
  readonly answer: Promise<Answer>;
  hangUp(): void;
}

export type Http = (url: string, question: Question) => Exchange;

const REDIRECTS = new Set([301, 302, 303, 307, 308]);

/** With the global fetch of the moment, unless it is given another. */
export const overFetch =
  (ownFetch?: typeof fetch): Http =>
  (url, { method, headers, body }) => {
    const controller = new AbortController();
    const hangUp = () => controller.abort();
    // With the redirect mode "error", Node.js's fetch stops heeding the signal at the first garbage collection after the headers.
    const init = { method, headers, body, signal: controller.signal, redirect: "manual" } as RequestInit;
    const answer = Promise.resolve((ownFetch ?? fetch)(url, init)).then((response) => {
      const redirects = response.type === "opaqueredirect" || REDIRECTS.has(response.status);
      if (!redirects) return response;
      hangUp();
      throw new Error("the answer is a redirect, which no node sends");
    });
    return { answer, hangUp };
  };

/** What is used of node:http and node:https. Importing them, or their types, would be too much for a browser. */
interface NodeHttp {
  request(
    url: string,
    options: Omit<Question, "body">,
    answered: (incoming: Incoming) => void,
  ): { on(event: "error", listener: (error: Error) => void): void; end(body: Question["body"]): void; destroy(): void };
}

interface Incoming {
  readonly statusCode: number;
  readonly headers: Record<string, string | undefined>;
  on(event: "data" | "end" | "error", listener: (chunk: Uint8Array) => void): void;
}

/** Undefined but in Node.js 20.16 or later, and its likes. */
export function overNode(): Http | undefined {
  const { process } = globalThis as { process?: { getBuiltinModule?(name: string): unknown } };
  if (!process?.getBuiltinModule) return undefined;
  const plain = process.getBuiltinModule("node:http") as NodeHttp;
  const secure = process.getBuiltinModule("node:https") as NodeHttp;
  return (url, { method, headers, body }) => {
    let hangUp = () => {};
    const answer = new Promise<Answer>((resolve, reject) => {
      const fail = (cause: unknown) => reject(new Error("the request failed", { cause }));
      const outgoing = (url.startsWith("https:") ? secure : plain).request(url, { method, headers }, (incoming) => {
        const chunks: Uint8Array[] = [];
        incoming.on("data", (chunk) => chunks.push(chunk));
        incoming.on("end", () => resolve(whole(incoming, chunks)));
        incoming.on("error", fail);
      });
      outgoing.on("error", fail);
      outgoing.end(body);
      hangUp = () => outgoing.destroy();
    });
    return { answer, hangUp };
  };
}

function whole({ statusCode: status, headers }: Incoming, chunks: Uint8Array[]): Answer {
  const bytes = new Uint8Array(chunks.reduce((length, chunk) => length + chunk.length, 0));
  let filled = 0;
  for (const chunk of chunks) {
    bytes.set(chunk, filled);
    filled += chunk.length;
  }
  return {
    ok: status >= 200 && status < 300,
    status,
    headers: { get: (name) => headers[name.toLowerCase()] ?? null },
    text: async () => new TextDecoder().decode(bytes),
    arrayBuffer: async () => bytes.buffer,
  };
}
