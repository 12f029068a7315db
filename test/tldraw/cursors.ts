// 50 users move their cursors 30 times a second, on Berth and on a bare WebSocket server in turn.

import { ok } from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { createTLSchema, InstancePresenceRecordType, PageRecordType } from "@tldraw/tlschema";
import WebSocket from "ws";
import { home, post, SERVER, startHost, urlOf } from "./cluster.js";

const [USERS = 50, SECONDS = 5, RUNS = 3] = process.argv.slice(2).map(Number);
const EVERY = 1000 / 30;
/** Only some users time what they get, or this process would be the slowest part. */
const TIMERS = 3;

const now = () => performance.timeOrigin + performance.now();
const cursor = (x: number) => ({ x, y: 0, type: "default", rotation: 0 });

async function join(url: string, user: number): Promise<WebSocket> {
  const socket = new WebSocket(url);
  await once(socket, "open");
  const schema = createTLSchema().serialize();
  socket.send(
    JSON.stringify({ type: "connect", connectRequestId: "x", lastServerClock: -1, protocolVersion: 8, schema }),
  );
  await once(socket, "message");
  const presence = InstancePresenceRecordType.create({
    ...{ userId: `user:${user}`, userName: `User ${user}` },
    ...{ currentPageId: PageRecordType.createId("page"), cursor: cursor(0) },
  });
  socket.send(JSON.stringify({ type: "push", clientClock: 0, presence: ["put", presence] }));
  await once(socket, "message");
  return socket;
}

async function measure(url: (user: number) => string) {
  const sockets: WebSocket[] = [];
  while (sockets.length < USERS) sockets.push(await join(url(sockets.length), sockets.length));
  const latencies: number[] = [];
  let [from, to, sent] = [Number.POSITIVE_INFINITY, Number.POSITIVE_INFINITY, 0];
  for (const socket of sockets.slice(0, TIMERS)) {
    socket.on("message", (data) => {
      for (const [, x] of data.toString().matchAll(/"x":([\d.]+)/g)) {
        if (Number(x) >= from && Number(x) < to) latencies.push(now() - Number(x));
      }
    });
  }
  const timers: NodeJS.Timeout[] = [];
  for (const socket of sockets) {
    let clientClock = 0;
    const move = (x = now()) => {
      if (x >= from && x < to) sent++;
      const presence = ["patch", { cursor: ["put", cursor(x)] }];
      socket.send(JSON.stringify({ type: "push", clientClock: ++clientClock, presence }));
    };
    timers.push(setInterval(move, EVERY));
    await sleep(EVERY / USERS);
  }
  await sleep(1500); // for the compilers
  const before = await commits();
  [from, to] = [now(), now() + SECONDS * 1000];
  await sleep(SECONDS * 1000 + 500);
  const committed = (await commits()) - before;
  timers.forEach(clearInterval);
  ok(
    sockets.every((socket) => socket.readyState === WebSocket.OPEN),
    "a socket has closed",
  );
  for (const socket of sockets) socket.close();
  await Promise.all(sockets.map((socket) => once(socket, "close")));
  latencies.sort((a, b) => a - b);
  const at = (share: number) => Number(latencies[Math.floor(share * latencies.length)]?.toFixed(2));
  const arrived = Number((latencies.length / ((sent * TIMERS * (USERS - 1)) / USERS)).toFixed(3));
  return { p50_ms: at(0.5), p99_ms: at(0.99), moves: sent, arrived, commits: committed };
}

/** Counts those of the home's nodes, which make a few even when they are idle. */
async function commits(): Promise<number> {
  const pages = await Promise.all(home.urls.map(async (url) => (await fetch(`${url}/metrics`)).text()));
  const counts = [...pages.join("").matchAll(/^berth_commit_seconds_count\S* (\S+)/gm)];
  ok(counts.length > 0);
  return counts.reduce((sum, [, count]) => sum + Number(count), 0);
}

startHost(home, "tldraw-cursors");
const [{ port }] = await once(fork(SERVER, ["bare"]), "message");
for (let run = 0; run < RUNS; run++) {
  const key = crypto.randomUUID();
  await post(`${urlOf(home, key)}/call/host?home=${home.name}`);
  const bare = await measure(() => `ws://127.0.0.1:${port}`);
  const berth = await measure((user) => `${urlOf(home, key, user)}/connect`);
  console.log(JSON.stringify({ bare, berth, ratio: Number((berth.p50_ms / bare.p50_ms).toFixed(2)) }));
  // If each were saved, only those that came during one commit would share the next.
  ok(berth.commits < 2 * bare.commits + 25 * SECONDS, "cursors were saved");
  ok(berth.arrived > 0, "no cursor arrived");
}
process.exit();
