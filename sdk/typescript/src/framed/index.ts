// @berth/sdk/client as Node.js sees it. It is the same, except that requests share one connection to each node.

import { Client as HttpClient } from "../client/client.js";
import type { NodeList } from "../client/node-list.js";
import type { RawConstructor } from "../client/socket.js";
import type { Transport } from "../client/transport.js";
import type { TokenSource, Tokens } from "../token.js";
import { Multiplexer } from "./multiplexer.js";
import { WebSocket } from "./ws.js";

export * from "../client/index.js";

/** Clients with the same URLs and fixed token share connections, so a program that makes one for each request still has few. */
const shared = new Map<string, Multiplexer>();
/** Clients with the same URLs share what they learn of the nodes, which outlasts their connections. */
const lists = new Map<string, NodeList>();

export class Client extends HttpClient {
  /** @internal */
  protected override webSocket(): RawConstructor {
    return WebSocket as unknown as RawConstructor; // Node.js's own drops a byte order mark from the start of a text
  }

  /** @internal */
  protected override nodeList(urls: readonly string[]): NodeList {
    const fresh = super.nodeList(urls);
    const key = JSON.stringify(fresh.given); // as for the connections, through which the list learns
    const list = lists.get(key) ?? fresh;
    lists.set(key, list);
    return list;
  }

  /** @internal */
  protected override transport(list: NodeList, token?: TokenSource, tokens?: Tokens): Transport {
    if (typeof token === "function") return new Multiplexer(list, tokens, () => {});
    const key = JSON.stringify([list.given, token]);
    const open = () => {
      const made = new Multiplexer(list, tokens, () => shared.delete(key));
      shared.set(key, made);
      return made;
    };
    return { send: (operation) => (shared.get(key) ?? open()).send(operation) };
  }
}
