// Serves the board on Berth, or with "bare" the same room on a WebSocket server that saves nothing.

import { serve } from "@berth/sdk";
import { TLSocketRoom, type WebSocketMinimal } from "@tldraw/sync-core";
import { WebSocketServer } from "ws";
import { board } from "./board.js";

process.on("disconnect", () => process.exit()); // with whoever started it

if (process.argv[2] === "bare") {
  const room = new TLSocketRoom({});
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("listening", () => process.send?.(server.address()));
  server.on("connection", (socket) =>
    room.handleSocketConnect({ sessionId: crypto.randomUUID(), socket: socket as WebSocketMinimal }),
  );
} else {
  await serve([board]);
}
