// @berth/sdk/client as Node.js sees it. It is the same, except that requests share one connection to each node.

import { Client as HttpClient } from "../client/client.js";
import type { Transport } from "../client/transport.js";
import type { TokenSource, Tokens } from "../token.js";
import { Multiplexer } from "./multiplexer.js";

export * from "../client/index.js";

/** Clients with the same URLs and fixed token share connections, so a program that makes one for each request still has few. */
const shared = new Map<string, Multiplexer>();

export class Client extends HttpClient {
  /** @internal */
  protected override transport(urls: readonly string[], token?: TokenSource, tokens?: Tokens): Transport {
    if (typeof token === "function") return new Multiplexer(urls, tokens, () => {});
    const key = JSON.stringify([urls, token]);
    const open = () => {
      const made = new Multiplexer(urls, tokens, () => shared.delete(key));
      shared.set(key, made);
      return made;
    };
    return { send: (operation) => (shared.get(key) ?? open()).send(operation) };
  }
}
