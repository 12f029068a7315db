import { BerthError } from "../errors.js";
import type { Tokens } from "../token.js";
import { activeTrace } from "../tracing.js";
import { Affinity } from "./affinity.js";
import { DownNodes } from "./down.js";
import { type Answer, type Exchange, type Http, needWhole, overFetch, overNode } from "./http.js";
import type { NodeList } from "./node-list.js";
import { overSocket } from "./output-socket.js";
import type { RawConstructor } from "./socket.js";

/** A node that is silent for this long may be frozen, so the next is asked as well. */
const PATIENCE = 2000;
/** What a node's last word is allowed for the way back. */
const MAX_MARGIN = 300;
/** How often a client that is in use asks which nodes there are. */
const LEARN_EVERY = 5000;

/** One request to one node. Being overtaken by its twin is no fault of that node. */
interface Flight {
  ended?: "overtaken" | "given up";
  hangUp?: () => void;
  /** Its answer says that another attempt at the call could still write. */
  unsaved?: boolean;
}

function end(flight: Flight, why: Flight["ended"]): void {
  flight.ended ??= why;
  flight.hangUp?.();
}

export interface Attempt {
  readonly method: "GET" | "PUT" | "POST" | "DELETE";
  readonly path: string;
  readonly headers?: Record<string, string>;
  readonly body?: Uint8Array | string;
  readonly signal: AbortSignal | undefined;
  /** In milliseconds. */
  readonly left: number;
  /** It must go to one node only, since a second would be refused and the first then cancelled. */
  readonly streams?: boolean;
  /** It calls a method, so a copy to a second node must say that it is a repeat. */
  readonly calls?: boolean;
  /** Sees each token before it is used, and may refuse it by throwing a BerthError. */
  readonly checkToken?: (token: string) => void;
  /** Hears that a request is about to leave. */
  readonly onSend?: (() => void) | undefined;
}

/** The nodes that a client knows. It stays with one until that fails, or says that it is slow. */
export class Nodes {
  readonly tokens: Tokens | undefined;
  /** Outside Node.js a request may be sent twice with no sign, as a browser does when a connection that it has used breaks. */
  readonly mayResend = overNode() === undefined;
  readonly #list: NodeList;
  readonly #forStreams: Http;
  readonly #forOutput: Http;
  readonly #http: Http;
  readonly #down = new DownNodes();
  readonly #affinity = new Affinity();
  #current: string;
  /** The learned URLs among which that was chosen. */
  #chosenFrom: readonly string[] = [];
  #learnAt = Date.now() + LEARN_EVERY;

  constructor(list: NodeList, ownFetch: typeof fetch | undefined, tokens: Tokens | undefined) {
    this.#list = list;
    this.#forStreams = overFetch(ownFetch);
    this.#http = (ownFetch ? undefined : overNode()) ?? this.#forStreams;
    const { WebSocket } = globalThis as { WebSocket?: unknown };
    const inBrowser = !ownFetch && !overNode() && WebSocket;
    this.#forOutput = inBrowser ? overSocket(WebSocket as RawConstructor, this.#forStreams) : this.#forStreams;
    this.tokens = tokens;
    this.#current = anyOf(list.given);
  }

  get url(): string {
    const { learned } = this.#list;
    if (learned !== this.#chosenFrom && this.#list.isSpare(this.#current)) this.#current = anyOf(learned);
    this.#chosenFrom = learned;
    return this.#current;
  }

  leave(url: string): void {
    if (url !== this.url) return;
    const urls = [...new Set(this.#list.all)];
    this.#current = urls[(urls.indexOf(url) + 1) % urls.length] as string;
  }

  /**
   * Tells a frozen node from a slow answer, for what cannot be asked of two at once: it asks the node something else now
   * and then, and calls `silent` if that goes unanswered too. It returns a function that stops it.
   */
  watch(url: string, silent: () => void): () => void {
    let probe: Exchange | undefined;
    const timer = setInterval(() => {
      if (probe) return silent();
      if (this.#list.all.length === 1) return; // a silent node is still the best hope
      probe = this.#http(`${url}/healthz`, { method: "GET", headers: {}, body: undefined });
      const heard = () => {
        probe = undefined;
      };
      probe.answer.then((answer) => answer.text()).then(heard, heard);
    }, PATIENCE);
    return () => {
      clearInterval(timer);
      probe?.hangUp();
    };
  }

  /** Makes one attempt, and reads a successful response in the same time. It fails only with a BerthError. */
  async send<T>(attempt: Attempt, read: (response: Answer) => Promise<T>): Promise<T> {
    const { tokens } = this;
    if (!tokens) return this.#hedge(attempt, read);
    const deadline = performance.now() + attempt.left;
    const sendWith = (token: string) => {
      const headers = { ...attempt.headers, Authorization: `Bearer ${token}` };
      return this.#hedge({ ...attempt, headers, left: deadline - performance.now() }, read);
    };
    const token = await tokens.getWithin(attempt.left, attempt.signal);
    attempt.checkToken?.(token);
    try {
      return await sendWith(token);
    } catch (thrown) {
      // Its key may have been withdrawn, or this machine's clock be behind.
      const error = thrown as BerthError;
      const { code, executed } = error;
      if (code !== "unauthenticated" || (executed !== "no" && attempt.streams)) throw error;
      tokens.doubt();
      const next = await tokens.getWithin(deadline - performance.now(), attempt.signal, token).catch((failure) => {
        throw Object.assign(failure, { executed });
      });
      if (next === token) throw error;
      // Only the caller may repeat an attempt in doubt, since it must say so, and keep to the token's scope.
      if (executed !== "no") throw Object.assign(error, { retryable: true });
      attempt.checkToken?.(next);
      return sendWith(next);
    }
  }

  /** A silent node is not hung up on: if the call was only slow, its reply would be lost. */
  async #hedge<T>(attempt: Attempt, read: (response: Answer) => Promise<T>): Promise<T> {
    const { url } = this;
    const down = this.#down.errorOf(url);
    if (down) {
      this.leave(url);
      throw unanswered(url, attempt, down, false);
    }
    const flights: Flight[] = [{}];
    const affinity = this.#affinity.header;
    const first = this.#request(url, attempt, read, flights[0] as Flight);
    if (attempt.streams || attempt.left <= PATIENCE) return first;

    // A copy's refusal at a fence may overtake the reply that the fence stands for. With no more patience, that could recur for ever.
    const patience = attempt.headers?.["Berth-Fence"] ? Math.max(PATIENCE, attempt.left / 2) : PATIENCE;
    let timer: ReturnType<typeof setTimeout> | undefined;
    let over = false;
    const second = new Promise<T>((resolve) => {
      timer = setTimeout(async () => {
        this.leave(url);
        const began = performance.now();
        while (this.#list.all.length === 1 && !(await this.#affinity.findsBetter(this.#http, url, affinity))) {
          if (over) return;
          await new Promise((again) => {
            timer = setTimeout(again, PATIENCE);
          });
        }
        const left = attempt.left - patience - (performance.now() - began);
        if (over || left <= 0) return;
        const flight = {};
        flights.push(flight);
        const headers = attempt.calls ? { ...attempt.headers, "Berth-Attempt": "repeat" } : attempt.headers;
        resolve(this.#request(this.url, { ...attempt, headers, left }, read, flight));
      }, patience);
    });
    // A run that left nothing behind is no answer once there is a second attempt, which may run again and write.
    const choose = () => (flights.length > 1 && flights[0]?.unsaved ? second : first);
    const counted = first.then(choose, choose);
    try {
      return await Promise.race([counted, second]);
    } catch (error) {
      // It speaks for one of the two.
      throw flights.length > 1 && attempt.method !== "GET" && !(error as BerthError).endsDoubt
        ? Object.assign(error as BerthError, { executed: "maybe" })
        : error;
    } finally {
      over = true;
      clearTimeout(timer);
      if (flights.length > 1) for (const flight of flights) end(flight, "overtaken");
    }
  }

  /** Takes up the nodes that have been added, and drops those that are leaving. A load balancer names none. */
  async #learn(url: string, authorization: string | undefined): Promise<void> {
    this.#learnAt = Date.now() + LEARN_EVERY;
    const headers: Record<string, string> = authorization ? { Authorization: authorization } : {};
    const { answer, hangUp } = this.#http(`${url}/v1/nodes`, { method: "GET", headers, body: undefined });
    const timer = setTimeout(hangUp, PATIENCE);
    try {
      this.#list.learn(url, JSON.parse(await (await answer).text()));
    } catch {
      // It asks again later.
    } finally {
      clearTimeout(timer);
    }
  }

  async #request<T>(url: string, attempt: Attempt, read: (response: Answer) => Promise<T>, flight: Flight): Promise<T> {
    const { method, path, body, signal, left } = attempt;
    const timeout = Math.max(Math.floor(left - Math.min(left / 10, MAX_MARGIN)), 1);
    const abort = () => end(flight, "given up");
    const timer = setTimeout(abort, left);
    const affinity = this.#affinity.header;
    const leave = () => {
      this.leave(url);
      this.#affinity.leave(affinity);
    };
    signal?.addEventListener("abort", abort);
    try {
      signal?.throwIfAborted();
      const headers = { ...attempt.headers, ...affinity, ...traceHeaders(), "Berth-Timeout-Ms": String(timeout) };
      attempt.onSend?.();
      const streaming = method === "GET" ? this.#forOutput : this.#forStreams;
      const { answer, hangUp } = (attempt.streams ? streaming : this.#http)(url + path, {
        method,
        headers,
        body,
      });
      // Every wait ends with the flight. A fetch that ignored its signal would otherwise hold the caller past its timeout.
      const ended = new Promise<never>((_, reject) => {
        flight.hangUp = () => {
          hangUp();
          reject(new Error("the client hung up"));
        };
      });
      const response = await Promise.race([answer, ended]);
      this.#down.answered(url);
      if (response.headers.get("Berth-Node-Slow")) leave();
      flight.unsaved = response.headers.get("Berth-Unsaved") !== null;
      if (response.ok) {
        if (Date.now() >= this.#learnAt) void this.#learn(url, attempt.headers?.Authorization);
        return await Promise.race([read(response), ended]);
      }
      const text = await Promise.race([response.text(), ended]);
      needWhole(response, text.length);
      const refusal = problem(text, `HTTP status ${response.status}`, response.status, attempt.streams);
      if (refusal.code === "confirm_actor") throw Object.assign(refusal, { tombstone: JSON.parse(text).tombstone });
      if (refusal.code !== "idempotency_key_reused") throw refusal;
      throw Object.assign(refusal, { actorId: response.headers.get("Berth-Actor-Id") ?? undefined });
    } catch (error) {
      if (flight.ended === "overtaken") throw error;
      if (neverConnected(error)) this.#down.failed(url, error);
      const failure = error instanceof BerthError ? error : unanswered(url, attempt, error, flight.ended !== undefined);
      const unavailable = failure.code === "unavailable" && !failure.fence; // a fence is not the node's doing
      if (unavailable || (failure !== error && failure.code !== "aborted")) leave();
      throw failure;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }
}

const anyOf = (urls: readonly string[]) => urls[Math.floor(Math.random() * urls.length)] as string;

function traceHeaders(): Record<string, string> | undefined {
  const trace = activeTrace();
  return trace && { traceparent: trace.parent, ...(trace.state && { tracestate: trace.state }) };
}

/** Reads a node's account of an error. Anything else is a proxy's, which may have passed the request on. */
export function problem(text: string, otherwise: string, status = 500, streams = false): BerthError {
  try {
    const said = JSON.parse(text);
    const { code, detail, retryable, executed, cut_off: cutOff, stream_opened: streamOpened } = said;
    if (typeof code === "string" && (executed === "no" || executed === "maybe")) {
      const [fence, endsDoubt] = [BigInt(said.fence ?? 0), said.ends_doubt === true];
      return new BerthError(code, detail, { retryable, executed, cutOff, streamOpened, fence, endsDoubt });
    }
  } catch {
    // It is not even JSON.
  }
  // 408 is for a request that stalled on its way to the proxy.
  const code = status >= 500 || status === 408 ? "unavailable" : status === 429 ? "overloaded" : "bad_request";
  return new BerthError(code, `${otherwise}, and not from a node`, { executed: "maybe", streamOpened: streams });
}

/** Reports whether a request failed before it had a connection, so that no node can have seen it. */
function neverConnected(error: unknown): boolean {
  const { code, syscall } = (error as { cause?: { code?: string; syscall?: string } } | undefined)?.cause ?? {};
  // A code such as EHOSTUNREACH can also end a connection that was open, so those are told by the call that failed.
  if (syscall === "connect" || syscall === "getaddrinfo") return true;
  return code === "ECONNREFUSED" || code === "UND_ERR_CONNECT_TIMEOUT";
}

function unanswered(url: string, { method, signal, streams }: Attempt, cause: unknown, timedOut: boolean): BerthError {
  const refused = neverConnected(cause);
  const executed = method === "GET" || refused ? "no" : "maybe";
  if (signal?.aborted) return new BerthError("aborted", "the caller gave up", { executed, cause: signal.reason });
  // A node sends nothing until the first part, so the handler may have started long ago.
  const streamOpened = streams && !refused;
  if (timedOut) return new BerthError("timeout", "the node did not answer in time", { executed, streamOpened });
  const code = streamOpened ? "stream_broken" : "unavailable";
  return new BerthError(code, `no answer from the node at ${url}`, { executed, cause });
}
