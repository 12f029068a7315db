// The client and the host's connection, against a running `berth dev`. TestTypeScript in test/e2e/ runs this.

import { deepEqual, equal, match, notEqual, ok, rejects } from "node:assert/strict";
import { execFile } from "node:child_process";
import { createPrivateKey, sign } from "node:crypto";
import { EventEmitter, on, once } from "node:events";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import { promisify } from "node:util";
import { type ActorDefinition, actor, serve, type TaskRef } from "@berth/sdk";
import { Client, type SocketOptions } from "@berth/sdk/client";
import { create } from "@bufbuild/protobuf";
import { Connection } from "../src/host/connection.js";
import { MAX_FRAME_AGE } from "../src/wire/frame.js";
import { HeartbeatSchema } from "../src/wire/messages.js";
import { knownBug } from "../test/known-bug.js";

const { BERTH_BINARY = "berth", BERTH_DIR = ".berth" } = process.env;
const manifest: {
  id: string;
  signer: string;
  ca: string;
  processes: { name: string; dc: string; url?: string; address: string }[];
} = JSON.parse(readFileSync(`${BERTH_DIR}/cluster.json`, "utf8"));
const ca = readFileSync(manifest.ca);
const nodesOf = (dc: string) => manifest.processes.filter((p) => p.dc === dc && p.url);
const clientIn = (dc: string) => new Client({ url: nodesOf(dc).map(({ url }) => url as string) });
const fault = (...args: string[]) => promisify(execFile)(BERTH_BINARY, ["fault", "--dir", BERTH_DIR, ...args]);

/** A client that cannot learn of other nodes, so that its sockets stay with this one. */
const clientOfOnly = (url: string | undefined) =>
  new Client({
    url,
    fetch: (to, init) => (String(to).endsWith("/v1/nodes") ? Promise.reject(new Error("hidden")) : fetch(to, init)),
  });

const handlers = new EventEmitter();
const notes = actor({
  name: "notes",
  state: 0,
  methods: {
    add: (c) => ++c.state,
    kindOf: (_, value: unknown): string => typeof value,
    async *words(c, text: string) {
      yield* text.split(" ");
      return ++c.state;
    },
    async *endless(c) {
      handlers.emit("started");
      c.state++;
      yield "first";
      await once(c.signal, "abort");
      handlers.emit("cancelled");
    },
    async *thoughtful(c) {
      handlers.emit("thinking");
      await once(c.signal, "abort");
      yield "too late";
    },
  },
  onConnect(_, __, { query }) {
    if (query.has("unwelcome")) throw new Error("go away");
  },
  onMessage: (c, _, message) => c.broadcast(message),
});

const hosts = new AbortController();
const served = ["us-east", "us-west"].map((dc) =>
  serve([notes], { ca, name: dc, nodes: nodesOf(dc).map(({ address }) => address), signal: hosts.signal }),
);
const east = clientIn("us-east");

before(async () => {
  for (const dc of ["us-east", "us-west"]) {
    for (let key = 0; key < 50; key++) {
      const handle = clientIn(dc).actor<typeof notes>("notes", `${dc} ${key}`);
      while (!(await handle.call.add().catch(() => 0))) await sleep(50);
    }
  }
});

after(() => {
  hosts.abort();
  return Promise.all(served);
});

/** Returns options that record what a socket tells its user, and a way to wait for the next of that. */
function listen(query = {}): [SocketOptions, () => Promise<unknown>] {
  const events = new EventEmitter();
  const heard = on(events, "event");
  const options: SocketOptions = {
    query,
    onOpen: ({ missed }) => events.emit("event", missed ? "open, missed" : "open"),
    onMessage: (message) => events.emit("event", message),
    onClose: ({ code }) => events.emit("event", code),
  };
  return [options, async () => (await heard.next()).value[0]];
}

test("a task's output is read from another datacenter, through a move, and from any event", async () => {
  type Methods = {
    start(c: never, plan: { ticks: number; every_ms: number }): TaskRef<number>;
    cancel(c: never): void;
  };
  const ticker = (dc: string) =>
    clientIn(dc).actor<ActorDefinition<"ticker", unknown, Methods>>("ticker", "a/key? with ü");
  const task = await ticker("us-east").call.start({ ticks: 30, every_ms: 50 });
  const output = ticker("eu-west").output(task);
  const events = [];
  for await (const event of output) if (events.push(event) === 3) await ticker("us-east").move("us-west");
  deepEqual(
    events.map((event) => event.type === "data" && event.data),
    Array.from({ length: 30 }, (_, i) => i + 1),
  );
  equal(output.result, 30);
  const rest = [];
  for await (const event of ticker("us-east").output(task.id, { after: events[9]?.id })) rest.push(event);
  deepEqual(rest, events.slice(10));

  const endless = await ticker("us-east").call.start({ ticks: 2, every_ms: 3_600_000 });
  const read = async (onEvent: () => unknown, signal?: AbortSignal) => {
    for await (const _ of ticker("us-east").output(endless, { signal })) await onEvent();
  };
  const leaving = new AbortController();
  await rejects(
    read(() => leaving.abort(), leaving.signal),
    { code: "aborted" },
  );
  await rejects(
    read(() => ticker("eu-west").call.cancel()),
    { code: "task_cancelled" },
  );
});

test("an actor's life", async () => {
  const handle = east.actor<typeof notes>("notes", "a/key? with ü");
  equal(await handle.lookup({ consistent: true }), undefined);
  await rejects(east.actor<typeof notes>("notes", "absent", { create: false }).call.add(), { code: "not_found" });
  const { id, home } = await handle.getOrCreate();
  equal(home, "us-east");
  equal(await handle.call.add(), 1);
  await handle.reschedule();
  await handle.move("us-west");
  equal(await handle.call.add(undefined, { onReply: (from) => deepEqual([from.id, from.host], [id, "us-west"]) }), 2);

  await clientIn("eu-west").actor("notes", "a/key? with ü").destroy();
  await rejects(east.actor<typeof notes>("notes", "a/key? with ü", { id }).call.add(), { code: "stale_actor" });
  equal(await handle.call.add(), 1);
  notEqual((await handle.lookup())?.id, id);
});

test("bytes reach no method that takes JSON, by frames or by HTTP, unless they are passed on as encoded", async () => {
  await east.actor("notes", "bytes").getOrCreate();
  const overHttp = new Client({ url: nodesOf("us-east").map(({ url }) => url as string), fetch });
  for (const client of [east, clientIn("eu-west"), overHttp]) {
    const handle = client.actor<typeof notes>("notes", "bytes");
    await rejects(handle.call.kindOf(Buffer.from("1")), { code: "bad_request", message: /the input is bytes/ });
    equal(Buffer.from(await handle.callEncoded("kindOf", Buffer.from("1"))).toString(), '"number"');
  }
});

test("a browser's call by key reaches the next actor after a destroy", async () => {
  const { getBuiltinModule } = process;
  Object.assign(process, { getBuiltinModule: undefined }); // by which the client knows that it is not on Node.js
  const browser = new Client({ url: nodesOf("us-east").map(({ url }) => url as string), fetch });
  Object.assign(process, { getBuiltinModule });
  const handle = browser.actor<typeof notes>("notes", "in a browser");
  for (let life = 0; life < 2; life++) {
    deepEqual([await handle.call.add(), await handle.call.add()], [1, 2]);
    await east.actor("notes", "in a browser").destroy();
  }
});

test("a stream, and its cancellation", async () => {
  const handle = east.actor<typeof notes>("notes", "stream", { home: "us-west" });
  const words = handle.stream.words("one two\nthree");
  const parts = [];
  for await (const word of words) parts.push(word);
  deepEqual([parts, words.result], [["one", "two\nthree"], 1]);

  const [reader, cancelled] = [new AbortController(), once(handlers, "cancelled")];
  const read = async () => {
    for await (const _ of handle.stream.endless(undefined, { signal: reader.signal })) reader.abort();
  };
  await rejects(read, { code: "aborted" });
  await cancelled;
  equal(await handle.call.add(), 2);
});

knownBug("frozen-reader-keeps-stream", /still runs/, "a stream whose reader is frozen is cancelled", async (t) => {
  const program = `
    import { Client } from ${JSON.stringify(new URL("../src/client/index.js", import.meta.url))};
    for await (const _ of new Client({ url: process.argv[1] }).actor("notes", "frozen").stream.endless()) console.log("read");`;
  const reader = execFile(process.execPath, ["--input-type=module", "-e", program, `${nodesOf("us-east")[0]?.url}`]);
  const cancelled = once(handlers, "cancelled");
  t.after(() => reader.kill("SIGKILL") && cancelled);
  await once(reader.stdout as EventEmitter, "data", { signal: AbortSignal.timeout(30_000) });
  reader.kill("SIGSTOP");
  ok(await Promise.race([cancelled, sleep(6000)]), "the handler still runs");
});

test("a stream's handler starts once, though a browser sends it twice", async (t) => {
  const [near, far] = [nodesOf("us-east")[0]?.url as string, nodesOf("eu-west")[0]?.url as string];
  const resending: typeof fetch = async (to, init) => {
    if (!new URL(String(to)).pathname.endsWith("/call/endless")) return fetch(to, init);
    const connection = new AbortController();
    const first = await fetch(to, { ...init, signal: connection.signal });
    if (!first.ok) return first;
    const cancelled = once(handlers, "cancelled");
    connection.abort(); // the answer is lost with it
    await cancelled;
    return fetch(String(to).replace(new URL(String(to)).origin, far), init);
  };
  const { getBuiltinModule } = process;
  Object.assign(process, { getBuiltinModule: undefined });
  const browser = new Client({ url: near, fetch: resending });
  Object.assign(process, { getBuiltinModule });
  const handle = browser.actor<typeof notes>("notes", "sent twice");
  const started = t.mock.fn();
  handlers.on("started", started);
  const read = async () => {
    for await (const _ of handle.stream.endless()) throw new Error("the handler has started again");
  };
  await rejects(read, { code: "stream_broken", executed: "maybe", message: /another copy/ });
  const parts = [];
  for await (const word of handle.stream.words("the next")) parts.push(word);
  deepEqual(parts, ["the", "next"]);
  equal(started.mock.callCount(), 1);
});

test("a stream that a browser sends again after it has finished is broken, and the page's own repeat is not", async () => {
  let resend = true;
  const resending: typeof fetch = async (to, init) => {
    const first = await fetch(to, init);
    if (!resend || !first.ok || !new URL(String(to)).pathname.endsWith("/call/words")) return first;
    await first.text(); // which is lost with its connection
    return fetch(to, init);
  };
  const { getBuiltinModule } = process;
  Object.assign(process, { getBuiltinModule: undefined });
  const browser = new Client({ url: nodesOf("us-east")[0]?.url, fetch: resending });
  Object.assign(process, { getBuiltinModule });
  const handle = browser.actor<typeof notes>("notes", "finished");
  const read = async () => {
    for await (const _ of handle.stream.words("a b", { idempotencyKey: "once" }));
  };
  await rejects(read, { code: "stream_broken", retryable: true, executed: "maybe" });
  resend = false;
  await rejects(read, { code: "parts_lost" });
  equal(await handle.call.add(), 2);
});

test("a socket that is refused never opens", async () => {
  const [options, next] = listen({ unwelcome: "yes" });
  const socket = east.actor("notes", "refusal").connect(options);
  equal(await next(), 1008);
  match((await socket.closed).reason, /^actor_error: go away/);
});

test("a node answers a close that follows messages, and passes those on", async () => {
  const handle = east.actor("notes", "farewell");
  const [options, next] = listen();
  const listener = handle.connect(options);
  equal(await next(), "open");
  const speaker = handle.connect({
    onOpen() {
      for (let i = 0; i < 200; i++) speaker.send(String(i));
      speaker.close(4000, "bye");
    },
  });
  deepEqual(await speaker.closed, { code: 4000, reason: "bye" });
  for (let i = 0; i < 200; i++) equal(await next(), String(i));
  listener.close();
});

test("calls count once while their node dies, and a socket says that it may have missed something", async (t) => {
  const [first, ...others] = nodesOf("eu-west");
  const only = clientOfOnly(first?.url).actor("notes", "socket", { home: "us-east" });
  const [options, next] = listen();
  const socket = only.connect({ ...options, onInterrupt: () => handlers.emit("cut") });
  t.after(() => socket.close());
  t.after(() => fault("start", first?.name as string));
  socket.send("early");
  deepEqual([await next(), await next()], ["open", "early"]);

  // Each client starts at a node of its own choosing.
  const url = [first, ...others].map((node) => node?.url as string);
  let killed = false;
  const callers = Array.from({ length: 24 }, async () => {
    const handle = new Client({ url }).actor<typeof notes>("notes", "socket");
    const counts = [];
    while (!killed) counts.push(await handle.call.add());
    return [...counts, await handle.call.add()];
  });
  const cut = once(handlers, "cut");
  await fault("kill", first?.name as string).finally(() => (killed = true));
  const counts = (await Promise.all(callers)).flat().sort((a, b) => a - b);
  deepEqual(
    counts,
    Array.from(counts, (_, i) => i + 1),
  );

  await cut;
  equal(socket.send("lost"), false);
  await fault("start", first?.name as string);
  equal(await next(), "open, missed");
  ok(socket.send(Uint8Array.of(1)));
  deepEqual(await next(), Uint8Array.of(1));
  await east.actor("notes", "socket").destroy();
  equal(await next(), 4410);
});

test("a stream whose node dies before the first part is not run again", async (t) => {
  const [first, ...others] = nodesOf("eu-central");
  t.after(() => fault("start", first?.name as string));
  // After the last test's kill, its creation could be refused once, and the stream then go to another node.
  await clientIn("eu-central").actor<typeof notes>("notes", "thinker", { home: "us-east" }).call.add();
  t.mock.method(Math, "random", () => 0, { times: 1 }); // so that the client starts at the first node
  const client = new Client({ url: [first, ...others].map((node) => node?.url as string) });
  const handle = client.actor<typeof notes>("notes", "thinker", { home: "us-east" });
  let runs = 0;
  handlers.on("thinking", () => runs++);
  const broken = rejects(
    async () => {
      for await (const _ of handle.stream.thoughtful());
    },
    { code: "stream_broken", executed: "maybe" },
  );
  await once(handlers, "thinking");
  await fault("kill", first?.name as string);
  await broken;
  equal(runs, 1);
});

test("a socket notices that its node has frozen, and a quiet one stays open", async (t) => {
  const node = nodesOf("eu-west")[1];
  const [quietOptions, nextQuiet] = listen();
  const quiet = east.actor("notes", "quiet").connect(quietOptions);
  t.after(() => quiet.close());
  equal(await nextQuiet(), "open");

  const [options, next] = listen();
  const onInterrupt = (close: unknown) => handlers.emit("interrupted", close);
  const handle = clientOfOnly(node?.url).actor("notes", "frozen", { home: "us-east" });
  const socket = handle.connect({ ...options, onInterrupt });
  t.after(() => socket.close());
  equal(await next(), "open");
  const interrupted = once(handlers, "interrupted");
  t.after(() => fault("resume", node?.name as string));
  await fault("pause", node?.name as string);
  deepEqual(await interrupted, [{ code: 1006, reason: "the node is silent" }]);
  await fault("resume", node?.name as string);
  equal(await next(), "open, missed");

  // The actor's own messages are never taken for heartbeats.
  for (const message of ["\0", "\u00001", "\0".repeat(20_000)]) {
    quiet.send(message);
    equal(await nextQuiet(), message);
  }
});

/** Signs as a customer's backend would, by docs/security.md and with no code of Berth's. */
function mint(berth: object, seconds: number): string {
  const { kid } = JSON.parse(readFileSync(`${BERTH_DIR}/token-keys.json`, "utf8")).keys[0];
  const parts = [
    { alg: "EdDSA", kid },
    { aud: manifest.id, sub: "alice", exp: Math.ceil(Date.now() / 1000) + seconds, berth },
  ];
  const signed = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${signed}.${sign(null, Buffer.from(signed), createPrivateKey(readFileSync(manifest.signer))).toString("base64url")}`;
}

test("a host, a client and a socket outlast their tokens", async (t) => {
  const [SECONDS, nodes] = [5, nodesOf("us-east")];
  await promisify(execFile)(BERTH_BINARY, ["namespace", "create", "acme", "--dir", BERTH_DIR]);
  const room = actor({
    namespace: "acme",
    name: "room",
    state: 0,
    methods: { add: (c) => ++c.state },
    onMessage: (c, _, message) => c.broadcast(message),
  });
  const [stop, said] = [new AbortController(), new EventEmitter()];
  const tell = (message: string) => said.emit("log", message);
  const serving = serve([room], {
    nodes: nodes.map(({ address }) => address),
    ca,
    signal: stop.signal,
    token: () => mint({ role: "host", namespace: "acme" }, SECONDS),
    log: { info: tell, warn: tell, error: tell },
  });
  t.after(() => {
    stop.abort();
    return serving;
  });
  match(String(await once(said, "log")), /hosting acme/);

  const scope = { role: "client", namespace: "acme", actor: "room", prefix: "alice." };
  const options = { url: nodes.map(({ url }) => url as string), namespace: "acme" };
  const fresh = new Client({ ...options, token: async () => mint(scope, SECONDS) });
  const heard: unknown[] = [];
  const kept = fresh.actor<typeof room>("room", "alice.1").connect({
    onInterrupt: (close) => heard.push(close),
    onMessage: (message) => said.emit("message", heard.push(message)),
  });
  // It expires well after the first tokens of the others.
  const token = mint(scope, SECONDS + 1);
  const expiry = 1000 * JSON.parse(Buffer.from(token.split(".")[1] as string, "base64url").toString()).exp;
  const lastAllowed = expiry + 1000; // as docs/security.md promises
  const stale = new Client({ ...options, token }).actor<typeof room>("room", "alice.2");
  let end: number | undefined;
  stale.connect({ onClose: ({ code }) => (end = code) });
  for (let count = 1; end === undefined; count++) {
    const began = Date.now();
    equal(await fresh.actor<typeof room>("room", "alice.1").call.add(), count);
    await sleep(50);
    // It goes by when the call began, so that a pause of this process is not blamed on the node.
    ok(end !== undefined || began < lastAllowed, "a socket outlived its token by a second");
  }
  equal(end, 4401);
  await rejects(
    async () => {
      for (let began = Date.now(); ; began = Date.now()) {
        await stale.call.add();
        ok(began < lastAllowed, "an expired token was served");
      }
    },
    { code: "unauthenticated" },
  );
  await rejects(fresh.actor<typeof room>("room", "bob.1").call.add(), { code: "forbidden" });
  kept.send("still here");
  await once(said, "message");
  kept.close();
  deepEqual(heard, ["still here"]);
});

test("a host does not greet the holder of a removed node's certificate", async () => {
  const { address, name } = nodesOf("us-east")[0] ?? { address: "", name: "" };
  const connection: Connection = new Connection(address, createSecureContext({ ca }), 1n << 63n, "", {
    removed: new Set([name]),
    welcomed: () => connection.close(),
    received() {},
  });
  match(String(await connection.ended), /has been removed/);
});

// It is last, since it stops this process's hosts too.
test("frames that waited out a blocked event loop are not delivered", async () => {
  let [blocked, late] = [false, 0];
  const address = nodesOf("ap-northeast")[0]?.address as string;
  const connection: Connection = new Connection(address, createSecureContext({ ca }), 1n << 63n, "", {
    removed: new Set(),
    welcomed() {
      connection.send(0, create(HeartbeatSchema, { askedAt: 1n }));
      setImmediate(() => {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, MAX_FRAME_AGE + 100);
        blocked = true;
      });
    },
    received: () => (late += Number(blocked)),
  });
  match(String(await connection.ended), /nothing fresh/);
  equal(late, 0);
});
