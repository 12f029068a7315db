import { BerthError } from "../errors.js";
import { ownKeyOf } from "../input.js";
import { type Errand, Final, type Pursuer } from "../retry/pursue.js";
import {
  type CallEncoded,
  type Calls,
  callStubs,
  encodedCaller,
  encodedStreamer,
  type Invocation,
  type Stream,
  type StreamEncoded,
  type Streams,
  streamStubs,
} from "../stubs.js";
import type { TaskRef } from "../tasks.js";
import { keyScope, SCOPE_CHANGED } from "../token.js";
import { readParts } from "./events.js";
import { type Answer, needWhole } from "./http.js";
import type { Attempt, Nodes } from "./nodes.js";
import { followOutput, type OutputEvent, type OutputOptions } from "./output.js";
import { type RawConstructor, Socket, type SocketOptions } from "./socket.js";
import { type Locator, locate, segment } from "./target.js";
import type { Durability, Operation, Outcome, Transport } from "./transport.js";

const MAX_TIMEOUT = 10_000;

export interface ActorOptions {
  /** Where to create the actor, if it comes to that. If left out, in the client's datacenter. The token must allow moves. */
  readonly home?: string;
  /** False makes a call or socket fail with `not_found`, where it would have created the actor. */
  readonly create?: boolean;
  /** Pins the handle to one actor. Once that is destroyed, requests fail with `stale_actor`. */
  readonly id?: string;
}

export interface RequestOptions {
  readonly signal?: AbortSignal;
  /** In place of the client's. Of a stream it bounds only the start. */
  readonly timeout?: number;
}

export interface ChangeOptions extends RequestOptions {
  /**
   * Only for repeating a request yourself, as after a restart. The client's own retries need none.
   * A repeated destroy spares the key's later actors, but any other request is new to them unless the handle has an `id`.
   * It belongs to the token's subject, and a different request under it fails with `idempotency_key_reused`.
   */
  readonly idempotencyKey?: string;
}

export interface CallOptions extends ChangeOptions {
  /**
   * With "replicated", the call is answered only once the state that its answer shows is in a second datacenter too, and so are
   * the calls that its handler makes. Otherwise it fails with `not_replicated`. A stream cannot ask for it.
   * It is "local" by default, because that adds a round trip, and fails while the home is cut off. Ask for it if the answer must
   * outlive its datacenter. See journal/replicated-calls.md.
   */
  readonly durability?: Durability;
  /** Hears who answered. */
  readonly onReply?: (from: ReplyInfo) => void;
}

export interface ActorInfo {
  readonly id: string;
  readonly home: string;
}

export interface ReplyInfo extends ActorInfo {
  readonly host: string;
  readonly generation: number;
  readonly durability: Durability;
}

/** What the handles of one client share. */
export interface Connections {
  readonly nodes: Nodes;
  /** Where there is one, it takes all but streams and sockets. */
  readonly transport: Transport | undefined;
  readonly webSocket: RawConstructor | undefined;
  readonly pursuer: Pursuer;
  readonly namespace: string;
  readonly timeout: number | undefined;
  readonly nextKey: () => string;
}

type Details = Pick<Operation, "home" | "method" | "body" | "bytesInput" | "replicated">;
type Request = Pick<Attempt, "method" | "path" | "headers" | "body" | "streams" | "calls" | "onSend">;

/** An actor, by key. Every request is retried for as long as that is safe, and fails with a BerthError. */
export class ActorHandle<D> {
  /** Its methods: `await handle.call.add(1)`. */
  readonly call: Calls<D, CallOptions> = callStubs((sent, options) => this.#call(sent, options));

  /** Its methods that stream: `for await (const token of handle.stream.chat("Hello")) …`. */
  readonly stream: Streams<D, CallOptions> = streamStubs((sent, options) => this.#stream(sent, options));

  readonly #shared: Connections;
  readonly #options: ActorOptions;
  readonly #name: string;
  readonly #key: string;
  readonly #target: Locator;

  /** @internal */
  constructor(shared: Connections, name: string, key: string, options: ActorOptions) {
    this.#shared = shared;
    this.#options = options;
    this.#name = name;
    this.#key = key;
    this.#target = locate(shared.namespace, name, key);
  }

  /** Passes a body on without parsing it or its reply: `await handle.callEncoded("add", jsonBytes)`. */
  get callEncoded(): CallEncoded<D, CallOptions> {
    return encodedCaller<D, CallOptions>((sent, options) => this.#call(sent, options));
  }

  /** The same for a method that streams. */
  get streamEncoded(): StreamEncoded<D, CallOptions> {
    return encodedStreamer<D, CallOptions>((sent, options) => this.#stream(sent, options));
  }

  /**
   * Reads what one of its tasks emits, until that has ended: `for await (const event of handle.output(task)) …`.
   * If the task has not completed, the loop throws `task_failed`, `task_cancelled` or `state_lost`. Leaving it cancels nothing.
   * After a break it goes on from its last event, and gives up only after a minute with no connection.
   */
  output<Data = unknown, Result = unknown>(
    task: TaskRef<Result> | string,
    options: OutputOptions = {},
  ): Stream<OutputEvent<Data>, Result> {
    const id = typeof task === "string" ? task : task.id;
    const { nodes, pursuer } = this.#shared;
    const { signal } = options;
    return followOutput((after) => {
      if (!/^[0-9a-z]{20}$/.test(id)) throw new BerthError("bad_request", "that is not the ID of a task");
      const request = {
        method: "GET",
        path: this.#target(`/output/${id}?after=${encodeURIComponent(after)}`),
        headers: this.#options.id === undefined ? undefined : { "Berth-Actor-Id": this.#options.id },
        streams: true,
      } as const;
      return pursuer.repeat(this.#limits({ signal }), (left) =>
        nodes
          .send({ ...request, left: left(), signal }, async (response) => response)
          .catch((error) => {
            throw error?.code === "stale_actor" ? new Final(error) : error;
          }),
      );
    }, options);
  }

  /** Opens a WebSocket that reconnects by itself. */
  connect(options: SocketOptions = {}): Socket {
    const creates = this.#creates && !this.#options.id;
    const create = creates ? (signal: AbortSignal) => this.getOrCreate({ signal }) : undefined;
    return new Socket(
      this.#shared.nodes,
      this.#target("/connect"),
      { ...this.#options, create, webSocket: this.#shared.webSocket },
      options,
    );
  }

  /** Returns the key's actor, creating it if there is none. Callers that race, anywhere, get the same. */
  async getOrCreate(options: RequestOptions = {}): Promise<ActorInfo & { readonly created: boolean }> {
    if (this.#options.id) throw new BerthError("bad_request", "a pinned request never creates");
    const { pursuer } = this.#shared;
    const { id, home, created } = await this.#do("getOrCreate", { home: this.#options.home }, options, (rest) =>
      this.#forAllCopies(false, (onSend) =>
        pursuer.repeat(this.#limits(rest), (left) => this.#create(left(), rest.signal, onSend)),
      ),
    );
    return { id, home, created };
  }

  /**
   * Returns the key's actor, if it has one. Unless `consistent`, that may be a moment out of date. It is off by default because it
   * may ask other datacenters: turn it on when a destroy or move a moment ago must show. How often the routine answer is stale
   * was not measured (journal/bench.md has the least latency of each).
   */
  async lookup(options: RequestOptions & { readonly consistent?: boolean } = {}): Promise<ActorInfo | undefined> {
    const how = options.consistent ? "consistent" : "routine";
    try {
      const { id, home } = await this.#do(options.consistent ? "consistentLookup" : "lookup", {}, options, (rest) =>
        this.#shared.pursuer.repeat(this.#limits(rest), (left) => this.#find(how, left(), rest.signal)),
      );
      return { id, home };
    } catch (error) {
      if (error instanceof BerthError && error.code === "not_found") return undefined;
      throw error;
    }
  }

  /** Ends the actor and erases its state. The key may be used again, by an actor with another ID. */
  async destroy(options: ChangeOptions = {}): Promise<{ readonly id: string }> {
    // A repeat may find a later actor than the one that it destroyed. The node then refuses, and names the earlier one.
    const doneBefore = ({ code, actorId }: BerthError, found: string) =>
      code === "idempotency_key_reused" && !this.#options.id && actorId && actorId !== found
        ? { id: actorId }
        : undefined;
    const { id } = await this.#do("destroy", {}, options, (rest) =>
      this.#change<{ id: string }>({ method: "DELETE", path: "" }, false, rest, readInfo, doneBefore),
    );
    return { id };
  }

  /** Restarts the actor on another host of its home. */
  async reschedule(options: ChangeOptions = {}): Promise<ActorInfo> {
    const { id, home } = await this.#do("reschedule", {}, options, (rest) =>
      this.#change({ method: "POST", path: "/reschedule" }, false, rest, readInfo),
    );
    return { id, home };
  }

  /** Rehomes the actor, with its ID, state, alarms and sockets. */
  async move(home: string, options: ChangeOptions = {}): Promise<ActorInfo> {
    const moved = await this.#do("move", { home }, options, (rest) =>
      this.#change({ method: "POST", path: "/move", body: JSON.stringify({ home }) }, false, rest, readInfo),
    );
    return { id: moved.id, home: moved.home };
  }

  /** Uses the transport if there is one and it can connect, and otherwise HTTP, with what is left of the time. */
  async #do<T>(
    op: Operation["op"],
    { home, method, body, bytesInput = false, replicated = false }: Details,
    options: ChangeOptions,
    overHttp: (options: ChangeOptions) => Promise<T>,
  ): Promise<T | Outcome> {
    const { transport, namespace, nextKey } = this.#shared;
    if (!transport) return overHttp(options);
    const changes = op !== "getOrCreate" && op !== "lookup" && op !== "consistentLookup";
    const ownKey = changes ? ownKeyOf(options) : undefined;
    const [{ timeout, signal }, began] = [this.#limits(options), performance.now()];
    const outcome = await transport.send({
      op,
      namespace,
      name: this.#name,
      key: this.#key,
      pin: changes ? this.#options.id : undefined,
      home,
      method,
      body,
      bytesInput,
      replicated,
      noCreate: op === "call" && !this.#creates,
      idempotencyKey: changes ? (ownKey ?? nextKey()) : undefined,
      keepReceipt: ownKey !== undefined,
      timeout,
      signal,
    });
    return outcome ?? overHttp({ ...options, timeout: timeout - (performance.now() - began) });
  }

  get #creates(): boolean {
    return this.#options.create ?? true;
  }

  #limits({ timeout = this.#shared.timeout, signal }: RequestOptions): { timeout: number; signal?: AbortSignal } {
    return { timeout: Math.min(timeout ?? MAX_TIMEOUT, MAX_TIMEOUT), signal };
  }

  async #call(sent: Invocation, options: CallOptions = {}): Promise<Uint8Array> {
    const replicated = asksForReplicated(options);
    const { method, body, bytesInput } = sent;
    const details = { home: this.#options.home, method, body, bytesInput, replicated };
    const reply = await this.#do("call", details, options, (rest) =>
      this.#change(callRequest(sent, replicated ? REPLICATED : LOCAL), this.#creates, rest, readReply),
    );
    const { id, home, host, generation, durability } = reply;
    if (replicated && durability !== "replicated") {
      // An older node ignores the request.
      const detail = "the call succeeded, but no node confirmed that its state is in a second datacenter";
      throw new BerthError("not_replicated", detail, { executed: "maybe", actorId: id });
    }
    options.onReply?.({ id, home, host, generation, durability });
    return reply.body;
  }

  async *#stream(sent: Invocation, options: CallOptions = {}): AsyncGenerator<Uint8Array, Uint8Array> {
    if (asksForReplicated(options)) throw new BerthError("bad_request", "a stream cannot ask to be replicated");
    const request = { ...callRequest(sent, { Accept: "text/event-stream" }), streams: true };
    const response = await this.#change(request, this.#creates, options, async (response) => response);
    const from = replyInfo(response);
    options.onReply?.(from);
    try {
      return yield* readParts(response, from.id, options.signal);
    } catch (error) {
      throw this.#shared.nodes.mayResend ? ofAnyCopy(error, true) : error;
    }
  }

  /**
   * Runs a request that changes something, and makes its error true of copies that a browser may have sent unseen.
   * That is done last, so that retries and their budget still go by what the nodes said.
   */
  async #forAllCopies<T>(streams: boolean, run: (onSend: () => void) => Promise<T>): Promise<T> {
    let sent = false;
    try {
      return await run(() => {
        sent = true;
      });
    } catch (error) {
      throw sent && this.#shared.nodes.mayResend ? ofAnyCopy(error, streams) : error;
    }
  }

  #change<T>(
    request: Request,
    create: boolean,
    options: ChangeOptions = {},
    read: (response: Answer) => Promise<T>,
    doneBefore?: Errand<T>["doneBefore"],
  ) {
    const { signal } = options;
    const ownKey = ownKeyOf(options);
    const idempotencyKey = ownKey ?? this.#shared.nextKey();
    const path = this.#target(request.path);
    const { nodes, pursuer } = this.#shared;
    let lastToken: string | undefined;
    let ticket: string | undefined;
    const errand = (onSend: () => void): Errand<T> => ({
      ...this.#limits(options),
      key: this.#target(""),
      pin: this.#options.id,
      mayResend: nodes.mayResend,
      resolve: async (left) => (await this.#find(create ? "create" : "consistent", left, signal)).id,
      attempt: async (id, left, { repeat, fence }) => {
        const headers: Record<string, string> = {
          ...request.headers,
          "Idempotency-Key": idempotencyKey,
          "Berth-Actor-Id": id,
        };
        if (request.calls) headers["Berth-Attempt"] = repeat || nodes.mayResend ? "repeat" : "first";
        if (ownKey === undefined) headers["Berth-Repeats"] = "soon";
        if (fence) headers["Berth-Fence"] = String(fence);
        const checkToken = (token: string) => {
          // In a browser even an attempt that was refused may have had a copy that took effect.
          const inDoubt = repeat || (nodes.mayResend && lastToken !== undefined);
          if (inDoubt && keyScope(token) !== keyScope(lastToken)) {
            throw new BerthError("unauthenticated", SCOPE_CHANGED, { executed: "maybe" });
          }
          lastToken = token;
        };
        if (request.streams && nodes.mayResend) {
          // Every attempt has the same one, since an unseen copy of an attempt that was refused may have started the handler.
          const deadline = performance.now() + left;
          ticket ??= await this.#ticket(left, signal);
          headers["Berth-Ticket"] = ticket;
          left = deadline - performance.now();
        }
        return nodes.send({ ...request, path, headers, left, signal, checkToken, onSend }, read);
      },
      doneBefore,
      isFinal: (error) => error.streamOpened,
    });
    return this.#forAllCopies(request.streams ?? false, (onSend) => pursuer.pinned(errand(onSend)));
  }

  /** Of all the requests that carry a ticket, only one starts its stream's handler. */
  async #ticket(left: number, signal: AbortSignal | undefined): Promise<string> {
    const request = { method: "POST", path: this.#target("/ticket"), left, signal } as const;
    try {
      return await this.#shared.nodes.send(request, async (response) => {
        const { ticket } = JSON.parse(await response.text());
        if (typeof ticket !== "string" || !ticket) throw new BerthError("unavailable", "the answer has no ticket");
        return ticket;
      });
    } catch (error) {
      throw error instanceof BerthError ? Object.assign(error, { executed: "no" }) : error;
    }
  }

  #find(how: "create" | "consistent" | "routine", left: number, signal: AbortSignal | undefined) {
    if (how === "create") return this.#create(left, signal);
    return this.#ask({ method: "GET", path: this.#target(`?consistent=${how === "consistent"}`) }, left, signal);
  }

  /** It creates only after a tombstone that it names, so that an attempt which comes late cannot bring a key back. */
  async #create(left: number, signal: AbortSignal | undefined, onSend?: () => void) {
    const deadline = performance.now() + left;
    let doubt = false;
    for (let tombstone = "0"; ; left = deadline - performance.now()) {
      const body = JSON.stringify({ home: this.#options.home, tombstone });
      try {
        return await this.#ask({ method: "PUT", path: this.#target(""), body, onSend }, left, signal);
      } catch (error) {
        if (!(error instanceof BerthError)) throw error;
        doubt ||= error.executed === "maybe";
        const executed = doubt ? "maybe" : "no";
        if (error.code !== "confirm_actor") throw Object.assign(error, { executed });
        const shown = (error as { tombstone?: string }).tombstone;
        if (!shown || shown === tombstone || performance.now() >= deadline) {
          throw new BerthError("unavailable", error.detail, { executed });
        }
        tombstone = shown;
      }
    }
  }

  #ask(request: Request, left: number, signal: AbortSignal | undefined) {
    return this.#shared.nodes.send({ ...request, left, signal }, async (response) => ({
      ...(await readInfo(response)),
      created: response.status === 201,
    }));
  }
}

/** A refusal speaks of one copy. Another may have taken effect before it, or may yet, unless a fence rules that out. */
function ofAnyCopy(error: unknown, streams: boolean): unknown {
  if (!(error instanceof BerthError) || error.endsDoubt) return error;
  return Object.assign(error, { executed: "maybe", streamOpened: error.streamOpened || streams });
}

/** A misspelt value would quietly weaken the call. */
function asksForReplicated({ durability = "local" }: CallOptions): boolean {
  if (durability === "local" || durability === "replicated") return durability === "replicated";
  throw new BerthError("bad_request", 'durability is "local" or "replicated"');
}

const [LOCAL, REPLICATED] = [{}, { "Berth-Durability": "replicated" }];

const callRequest = ({ method, body, bytesInput }: Invocation, headers: Record<string, string>): Request => ({
  method: "POST",
  path: `/call/${segment(method)}`,
  headers: bytesInput ? { ...headers, "Berth-Input": "bytes" } : headers,
  calls: true,
  body,
});

const readInfo = async (response: Answer): Promise<ActorInfo> => JSON.parse(await response.text());

const replyInfo = ({ headers }: Answer): ReplyInfo => ({
  id: headers.get("Berth-Actor-Id") ?? "",
  home: headers.get("Berth-Home") ?? "",
  host: headers.get("Berth-Host") ?? "",
  generation: Number(headers.get("Berth-Generation")),
  durability: headers.get("Berth-Durability") === "replicated" ? "replicated" : "local",
});

async function readReply(response: Answer): Promise<ReplyInfo & { body: Uint8Array }> {
  const body = new Uint8Array(await response.arrayBuffer());
  needWhole(response, body.length);
  return { ...replyInfo(response), body };
}

/** Not crypto.randomUUID, which a browser offers only to pages that it got over HTTPS. */
const randomText = (): string => btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(15))));

/** Keys that no other client makes. It draws only once, since a draw is dear. */
export function idempotencyKeys(): () => string {
  let prefix: string | undefined;
  let made = 0;
  return () => {
    prefix ??= randomText();
    return prefix + (made++).toString(36);
  };
}
