// The client's framed connections, against a running `berth dev` and its counter. TestTypeScriptFrames in test/e2e/ runs this.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { ActorDefinition } from "@berth/sdk";
import { Client } from "@berth/sdk/client";
import { WebSocket, WebSocketServer } from "ws";
import { Decoder } from "../src/wire/frame.js";
import { Op } from "../src/wire/messages.js";

type Count = (c: never, input?: undefined) => { count: number };
type Counter = ActorDefinition<"counter", unknown, { add: Count; get: Count }>;

const { BERTH_BINARY = "berth", BERTH_DIR = ".berth" } = process.env;
const { processes }: { processes: { name: string; dc: string; url: string }[] } = JSON.parse(
  readFileSync(`${BERTH_DIR}/cluster.json`, "utf8"),
);
const urlsOf = (dc: string) => processes.filter((p) => p.dc === dc && p.url).map(({ url }) => url);
const fault = (...args: string[]) => promisify(execFile)(BERTH_BINARY, ["fault", "--dir", BERTH_DIR, ...args]);
const counter = (client: Client, key: string) => client.actor<Counter>("counter", key);

async function until(holds: () => boolean | Promise<boolean>): Promise<void> {
  while (!(await holds())) await sleep(20);
}

/** A load balancer that takes the nodes in turn, and records what the client sends. It can drop the nodes' frames. */
async function balancer(t: TestContext, urls: string[], { webSockets = true } = {}) {
  const seen = { paths: [] as string[], ops: [] as Op[], open: new Set<WebSocket>(), dropping: false };
  let turn = 0;
  const server = createServer((incoming, response) => {
    const { url = "", method, headers } = incoming;
    seen.paths.push(url);
    const options = { method, headers: { ...headers, upgrade: "" } };
    const passed = request(urls[0] + url, options, (answer) =>
      answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers)),
    );
    incoming.pipe(passed.on("error", () => response.destroy()));
  });
  const relay = (client: WebSocket) => {
    const node = new WebSocket(`${urls[turn++ % urls.length]?.replace("http", "ws")}/v1/frames`);
    const [decoder, opened] = [new Decoder(), once(node, "open")];
    seen.open.add(client);
    client.on("message", async (chunk: Buffer) => {
      for (const { message } of decoder.frames(chunk)) {
        if (message.$typeName === "berth.v1.Request") seen.ops.push(message.op);
      }
      await opened;
      node.send(chunk);
    });
    client.on("close", () => {
      seen.open.delete(client);
      void opened.then(() => node.terminate());
    });
    node.on("message", (chunk) => seen.dropping || client.send(chunk)).on("close", () => client.terminate());
  };
  if (webSockets) new WebSocketServer({ server }).on("connection", relay);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.close().closeAllConnections();
    for (const client of seen.open) client.terminate();
  });
  return Object.assign(seen, { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` });
}

test("through a load balancer, a first call is one request, and all calls share a connection to each node", async (t) => {
  const proxy = await balancer(t, urlsOf("us-west"));
  const client = new Client({ url: proxy.url });
  const counts = await Promise.all(Array.from({ length: 50 }, (_, i) => counter(client, `first ${i}`).call.add()));
  ok(counts.every(({ count }) => count === 1));
  deepEqual(proxy.ops, new Array(50).fill(Op.CALL));
  await until(() => proxy.open.size === 3);
  deepEqual([...new Set(proxy.paths)], ["/v1/nodes"]);
});

test("through a proxy that takes no WebSockets, calls go over HTTP", async (t) => {
  const proxy = await balancer(t, urlsOf("us-west"), { webSockets: false });
  equal((await counter(new Client({ url: proxy.url }), "plain").call.add()).count, 1);
  ok(proxy.paths.some((path) => path.endsWith("/call/add")));
});

test("a call whose reply was lost gets it, even after its actor was destroyed", async (t) => {
  const proxy = await balancer(t, urlsOf("us-west").slice(0, 1));
  const [handle, direct] = [proxy.url, urlsOf("us-west")].map((url) => counter(new Client({ url }), "lost"));
  ok(handle && direct);
  await handle.call.add();
  proxy.dropping = true;
  const call = handle.call.add();
  await until(async () => (await direct.call.get()).count === 2);
  await direct.destroy();
  for (const connection of proxy.open) connection.terminate();
  proxy.dropping = false;
  equal((await call).count, 2);
  ok(proxy.ops.includes(Op.INQUEST));
  equal(await direct.lookup({ consistent: true }), undefined);
});

test("a request that is aborted, or that could be misread, says so", async () => {
  const client = new Client({ url: urlsOf("us-west") });
  await counter(client, "aborted").getOrCreate();
  const controller = new AbortController();
  const call = counter(client, "aborted").call.add(undefined, { signal: controller.signal });
  controller.abort();
  await rejects(call, { code: "aborted", executed: "maybe" });
  await rejects(counter(client, "aborted").call.add(undefined, { signal: controller.signal }), { executed: "no" });
  await rejects(client.actor("counter/a", "b").getOrCreate(), { code: "bad_request" });
  await rejects(new Client({ url: urlsOf("us-west"), token: "bad" }).actor("counter", "b").getOrCreate(), {
    code: "unauthenticated",
  });
});

for (const [name, setUp] of [
  ["as usual", ""],
  ["without WebAssembly", "delete globalThis.WebAssembly;"],
]) {
  test(`a program ends when its last request does, ${name}`, async () => {
    const program = `import { Client } from "@berth/sdk/client";
      ${setUp}
      console.log((await new Client({ url: "${urlsOf("us-west")[0]}" }).actor("counter", "${name}").call.add()).count);`;
    const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], {
      timeout: 20_000, // an idle connection lasts for longer
    });
    equal(stdout, "1\n");
  });
}

test("behind a load balancer that spans datacenters and drops connections, every write takes effect once", async (t) => {
  const proxy = await balancer(
    t,
    ["us-west", "eu-central", "us-east"].map((dc) => urlsOf(dc)[0] as string),
  );
  const client = new Client({ url: proxy.url });
  const counts = Array.from({ length: 16 }, (): number[] => []);
  let stopping = false;
  const caller = async (_: unknown, number: number) => {
    while (!stopping) {
      const { count } = await counter(client, `spanning ${number % 16}`).call.add();
      counts[number % 16]?.push(count);
    }
  };
  const load = Promise.all(Array.from({ length: 32 }, caller));
  for (let cut = 0; cut < 6; cut++) {
    const before = proxy.ops.length;
    await Promise.race([load, until(() => proxy.ops.length > before + 20 * cut * cut)]);
    for (const connection of proxy.open) connection.terminate();
  }
  stopping = true;
  await load;
  for (const [number, seen] of counts.entries()) {
    deepEqual(
      seen.toSorted((a, b) => a - b),
      Array.from(seen, (_, i) => i + 1),
    );
    equal((await counter(client, `spanning ${number}`).call.get()).count, seen.length);
  }
});

for (const [dc, ...faults] of [
  ["us-east", ["kill", "us-east-node-1"], ["kill", "us-east-host-1"]],
  ["eu-west", ["pause", "eu-west-node-1"]],
  ["eu-central", ["restart", "eu-central-node-1"]],
] as const) {
  test(`every write takes effect exactly once under load: ${faults.join(" and ")}`, async () => {
    // It is given only the node that will fail, and must have learned of the others.
    const client = new Client({ url: urlsOf(dc)[0] });
    const counts = new Map<string, number[]>();
    let [calls, stopping] = [0, false];
    // Callers share keys, and move on to new ones, so first calls are in flight too.
    const caller = async (_: unknown, number: number) => {
      for (let turn = 0; !stopping; turn++, calls++) {
        const key = `${dc} ${number % 16} ${Math.floor(turn / 20)}`;
        const { count } = await counter(client, key).call.add();
        counts.set(key, [...(counts.get(key) ?? []), count]);
      }
    };
    const load = Promise.all(Array.from({ length: 64 }, caller));
    const moreCalls = (before: number) => Promise.race([load, until(() => calls > before + 1000 || stopping)]);
    try {
      for (const args of faults) {
        await moreCalls(calls);
        await fault(...args);
      }
      await moreCalls(calls);
    } finally {
      stopping = true;
    }
    await load;

    for (const [key, seen] of counts) {
      const expected = Array.from(seen, (_, i) => i + 1);
      deepEqual(
        seen.toSorted((a, b) => a - b),
        expected,
        key,
      );
      equal((await counter(client, key).call.get()).count, seen.length, key);
    }
    if (faults[0][0] === "pause") await fault("resume", faults[0][1]);
  });
}
