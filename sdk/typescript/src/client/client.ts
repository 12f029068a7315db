import type { ActorDefinition } from "../definition.js";
import { Pursuer } from "../retry/pursue.js";
import { type TokenSource, Tokens } from "../token.js";
import { ActorHandle, type ActorOptions, type Connections, idempotencyKeys } from "./handle.js";
import { NodeList } from "./node-list.js";
import { Nodes } from "./nodes.js";
import type { RawConstructor } from "./socket.js";
import type { Transport } from "./transport.js";

/** However long a token lasts, its source is asked again after this many milliseconds. */
const LONGEST_REST = 3_600_000;

const global = globalThis as { process?: { env: Record<string, string | undefined> }; location?: { origin: string } };

export interface ClientOptions {
  /**
   * One or more nodes of the nearest datacenter, such as "http://127.0.0.1:7710". With several, the client
   * leaves one that fails. If left out it is $BERTH_URL, separated by commas, or in a browser the page's origin.
   */
  readonly url?: string | readonly string[];
  /** "default" if left out. */
  readonly namespace?: string;
  /**
   * A token, or a function that returns one, such as by asking your backend. That is called again halfway through each token's
   * life, and when a node has refused one; open sockets take the new token as they run. If left out it is $BERTH_TOKEN.
   * If the next token has another subject, or only one of the two is narrowed, a call or change that is left without an answer
   * cannot be retried. It fails with `unauthenticated`, and may have taken effect.
   */
  readonly token?: TokenSource;
  /** Bounds each request, with all its retries, in milliseconds. It is 10 s if left out, and never more. */
  readonly timeout?: number;
  /** Makes every request, for instance to add headers. If left out, Node.js sends them all over one connection to each node, which costs far less. */
  readonly fetch?: typeof fetch;
}

/** Calls actors by key. Make one and share it. It needs no closing: its connections end when idle, and never keep a process alive. */
export class Client {
  readonly #shared: Connections;

  constructor(options: ClientOptions = {}) {
    const url = options.url ?? defaultUrl();
    const urls = typeof url === "string" ? url.split(",") : url;
    if (!urls?.[0]) throw new TypeError("no node to call: give the Client a url, or set BERTH_URL");
    const token = options.token ?? global.process?.env.BERTH_TOKEN;
    const list = options.fetch ? new NodeList(urls) : this.nodeList(urls);
    const nodes = new Nodes(list, options.fetch, token ? new Tokens(token, LONGEST_REST) : undefined);
    this.#shared = {
      nodes,
      transport: options.fetch ? undefined : this.transport(list, token, nodes.tokens),
      webSocket: this.webSocket(),
      pursuer: new Pursuer(),
      namespace: options.namespace ?? "default",
      timeout: options.timeout,
      nextKey: idempotencyKeys(),
    };
  }

  /** @internal */
  protected nodeList(urls: readonly string[]): NodeList {
    return new NodeList(urls);
  }

  /** @internal */
  protected transport(_list: NodeList, _token?: TokenSource, _tokens?: Tokens): Transport | undefined {
    return undefined;
  }

  /** @internal */
  protected webSocket(): RawConstructor | undefined {
    return undefined;
  }

  /**
   * Names an actor, without asking anyone about it.
   *
   * ```ts
   * import type { tally } from "./actors.js";
   * await client.actor<typeof tally>("tally", "visits").call.add(1);
   * ```
   */
  actor<D extends ActorDefinition = Untyped>(name: D["name"], key: string, options: ActorOptions = {}): ActorHandle<D> {
    return new ActorHandle(this.#shared, name, key, options);
  }
}

/** For an actor whose definition is not at hand, such as one written in Go. */
type Untyped = ActorDefinition<
  string,
  unknown,
  Record<string, (c: never, input?: unknown) => AsyncGenerator<unknown, unknown>>
>;

function defaultUrl(): string | undefined {
  return global.process?.env.BERTH_URL ?? global.location?.origin;
}
