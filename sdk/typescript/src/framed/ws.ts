// `ws` is CommonJS. In an ES module that esbuild has bundled, it can load Node.js's own modules only through a global `require`.
// So one exists while it loads, when no other code can run (journal/bugs/bundled-client-does-not-start.md).

import { Module } from "node:module";
import type * as ws from "ws";
import loadWs from "./load-ws.cjs";

function withGlobalRequire(load: () => unknown): unknown {
  if ("require" in globalThis) return load();
  Reflect.set(globalThis, "require", Module.createRequire(process.execPath)); // a CommonJS bundle has no import.meta.url
  try {
    return load();
  } finally {
    Reflect.deleteProperty(globalThis, "require");
  }
}

export const { WebSocket } = withGlobalRequire(loadWs) as typeof ws;
export type WebSocket = ws.WebSocket;
