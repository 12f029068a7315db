// The thread of a BlockingReader. To the nodes it is a host that has no kinds, and sends no heartbeat:
// those must come from the main thread, so that a host whose handler hangs still loses its actors.

import { randomBytes } from "node:crypto";
import { createSecureContext } from "node:tls";
import { parentPort, workerData } from "node:worker_threads";
import { create } from "@bufbuild/protobuf";
import { Decoder, Encoder, type Frame } from "../wire/frame.js";
import { type ReadPage, RefreshSchema, type Welcome } from "../wire/messages.js";
import { Connection } from "./connection.js";
import type { Command, Route, Shared } from "./reader.js";

const TEND_EVERY = 500;

interface Link {
  route: Route;
  connection?: Connection | undefined;
}

const { status, frame: room } = workerData as Shared;
const addr = randomBytes(8).readBigUInt64BE() | (1n << 63n);
const links = new Map<number, Link>();
const removed = new Set<string>();
const encoder = new Encoder();
/** The last request, until it is answered. An answer to an earlier one could overwrite the page that the host is reading. */
let wanted: { ticket: number; node: number; shard: number; message: ReadPage } | undefined;

function answer(frame: Uint8Array = new Uint8Array()): void {
  if (!wanted) return;
  status[1] = frame.length <= room.length ? frame.length : 0;
  if (status[1] > 0) room.set(frame);
  Atomics.store(status, 0, wanted.ticket);
  Atomics.notify(status, 0);
  wanted = undefined;
}

function learn(welcome: Welcome): void {
  for (const name of welcome.removed) removed.add(name);
  for (const { connection } of links.values()) if (connection?.barred) connection.close();
}

function received({ shard, message }: Frame): void {
  if (message.$typeName === "berth.v1.Welcome") learn(message);
  if (message.$typeName !== "berth.v1.Page" || shard !== wanted?.shard || message.number !== wanted.message.number)
    return;
  encoder.add(shard, message);
  answer(encoder.take());
}

function dial(node: number, link: Link): void {
  const { address, roots, token } = link.route;
  const connection = new Connection(address, createSecureContext({ ca: roots, minVersion: "TLSv1.3" }), addr, token, {
    removed,
    received,
    welcomed() {
      Atomics.store(status, 2, 1);
      if (link.route.token !== token) connection.send(0, create(RefreshSchema, { token: link.route.token }));
      if (wanted?.node === node) connection.send(wanted.shard, wanted.message);
    },
  });
  link.connection = connection;
  void connection.ended.then(() => {
    link.connection = undefined;
    Atomics.store(status, 2, 1);
    if (wanted?.node === node) answer();
  });
}

function follow(node: number, route: Route | undefined): void {
  const link = links.get(node);
  if (!route) {
    link?.connection?.close();
    links.delete(node);
  } else if (link) {
    link.route = route;
    if (route.token) link.connection?.send(0, create(RefreshSchema, { token: route.token }));
  } else {
    links.set(node, { route });
    dial(node, links.get(node) as Link);
  }
}

parentPort?.on("message", (command: Command) => {
  if ("route" in command) return follow(command.node, command.route);
  const [{ ticket, node }, link] = [command, links.get(command.node)];
  const [{ shard, message }] = [...new Decoder().frames(Buffer.from(command.frame, "latin1"))] as [Frame];
  wanted = { ticket, node, shard, message: message as ReadPage };
  if (!link?.connection) return answer();
  link.connection.send(shard, message);
  link.connection.flush();
});

setInterval(() => {
  for (const [node, link] of links) {
    link.connection?.check();
    link.connection?.flush(); // for its pings
    if (!link.connection) dial(node, link);
  }
}, TEND_EVERY);
