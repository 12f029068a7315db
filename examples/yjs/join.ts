import WebSocket from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";

/** Opens a document through a node, such as "localhost:7710". A browser needs neither of the last two options. */
export function join(node: string, key: string): WebsocketProvider {
  const provider = new WebsocketProvider(`ws://${node}/v1/namespaces/default/actor/document`, "connect", new Y.Doc(), {
    params: { "berth-key": key }, // in the path, a proxy could turn "a//b" into "a/b"
    connect: false,
    WebSocketPolyfill: WebSocket as never,
    disableBc: true, // or clients in one process would talk to each other directly
  });
  provider.bcChannel += `/${key}`; // on which a browser's tabs share their edits
  provider.connect();
  return provider;
}
