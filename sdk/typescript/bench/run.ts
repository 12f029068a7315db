// Measures a TypeScript counter over HTTP, on a fresh `berth dev` with one TypeScript host. It needs Linux and Go.
//
//   npm run bench -- [--actors 100000] [--seconds 10] [--callers 256] [--port 7700] [--json FILE]

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { availableParallelism, loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { Client } from "@berth/sdk/client";
import type { tally } from "./host.js";

interface Member {
  role: string;
  dc: string;
  pid: number;
  url: string;
  address: string;
}

const { values: flags } = parseArgs({
  options: {
    actors: { type: "string", default: "100000" },
    seconds: { type: "string", default: "10" },
    callers: { type: "string", default: "256" },
    port: { type: "string", default: "7700" },
    json: { type: "string" },
  },
});
const [actors, seconds, callers] = [Number(flags.actors), Number(flags.seconds), Number(flags.callers)];
const here = (path: string) => fileURLToPath(new URL(path, import.meta.url));
const sum = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);

/** /proc counts in hundredths of a second. */
function cpuMicroseconds(pid: number): number {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1]?.split(" ") ?? [];
  return (Number(fields[11]) + Number(fields[12])) * 10_000;
}

const residentBytes = (pid: number) =>
  Number(/VmRSS:\s*(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))?.[1]) * 1024;

async function startCluster(dir: string, children: ChildProcess[]): Promise<{ nodes: Member[]; host: number }> {
  const berth = join(dir, "berth");
  execFileSync("go", ["build", "-o", berth, "./cmd/berth"], { cwd: here("../../../.."), stdio: "inherit" });
  const dev = spawn(berth, ["dev", "--dir", dir, "--port", flags.port], { stdio: ["ignore", "pipe", "inherit"] });
  children.push(dev);
  await Promise.race([once(dev.stdout, "data"), once(dev, "exit")]);
  const manifest: { ca: string; processes: Member[] } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  const nodes = manifest.processes.filter(({ role }) => role === "node");

  const env = { ...process.env, BERTH_CA: manifest.ca, BERTH_NODES: nodes[0]?.address };
  const host = spawn(process.execPath, [here("host.js")], { env, stdio: ["ignore", "pipe", "inherit"] });
  children.unshift(host);
  await once(host.stdout, "data");
  await sleep(2000); // for its leases
  return { nodes, host: host.pid as number };
}

/** Resolves with the count, or with nothing if the call was refused. */
type Call = (actor: number, method: "add" | "get") => Promise<number | undefined>;

/** One connection, written by hand: node:http would cost the generator more than a call costs Berth. */
function overPlainHttp(url: string): Call {
  const { hostname, port } = new URL(url);
  const socket = connect(Number(port), hostname).setNoDelay().setEncoding("latin1").unref();
  let [unread, answered] = ["", (_body: string) => {}];
  socket.on("data", (chunk) => {
    unread += chunk;
    const [head = "", body] = unread.split("\r\n\r\n");
    if (body?.length !== Number(/Content-Length: (\d+)/.exec(head)?.[1])) return;
    unread = "";
    answered(body);
  });
  return async (actor, method) => {
    const path = `/v1/namespaces/default/actors/tally/${actor}/call/${method}`;
    socket.write(`POST ${path} HTTP/1.1\r\nHost: ${hostname}\r\nContent-Length: 0\r\n\r\n`);
    const answer = JSON.parse(await new Promise<string>((resolve) => (answered = resolve)));
    assert(answer.executed !== "maybe", answer.detail);
    return answer.count;
  };
}

function throughClient(url: string): Call {
  const client = new Client({ url });
  return async (actor, method) => (await client.actor<typeof tally>("tally", String(actor)).call[method]()).count;
}

async function measure(nodes: Member[], host: number) {
  const home = nodes.filter(({ dc }) => dc === nodes[0]?.dc);
  const urls = home.map(({ url }) => url);
  const abroad = nodes.filter((node) => !home.includes(node));
  const groups = { host: [{ pid: host }], home_nodes: home, other_nodes: abroad };

  /** Returns a way to say by how much a figure has grown since now, for each of so many things. */
  const meter = (figure: (pid: number) => number) => {
    const read = () => Object.values(groups).map((group) => sum(group.map(({ pid }) => figure(pid))));
    const before = read();
    return (things: number) => {
      const each = read().map((after, i) => Math.round((after - (before[i] ?? 0)) / things));
      return { all: sum(each), ...Object.fromEntries(Object.keys(groups).map((name, i) => [name, each[i]])) };
    };
  };

  // Each caller has actors of its own, so it knows every answer beforehand.
  const counts = new Array<number>(actors).fill(0);
  const checked = async (call: Call, actor: number, method: "add" | "get") => {
    const count = await call(actor, method);
    if (count === undefined) return false;
    assert.equal(count, (counts[actor] ?? 0) + (method === "add" ? 1 : 0));
    counts[actor] = count;
    return true;
  };
  const everyCaller = (work: (caller: number) => Promise<void>) =>
    Promise.all(Array.from({ length: callers }, (_, i) => work(i)));

  const plain = Array.from({ length: callers }, (_, i) => overPlainHttp(urls[i % urls.length] as string));
  const memory = meter(residentBytes);
  await everyCaller(async (caller) => {
    for (let actor = caller; actor < actors; actor += callers)
      while (!(await checked(plain[caller] as Call, actor, "add"))) await sleep(50);
  });
  const bytesPerAwakeActor = memory(actors);

  // The clients connect beforehand.
  const clients = urls.map(throughClient);
  await everyCaller(async (caller) => void (await checked(clients[caller % clients.length] as Call, caller, "get")));

  const phase = async (calling: Call[], method: "add" | "get", actors: number) => {
    const [cpu, began] = [meter(cpuMicroseconds), performance.now()];
    const generatorBefore = cpuMicroseconds(process.pid);
    let [calls, refused] = [0, 0];
    await everyCaller(async (caller) => {
      for (
        let actor = caller;
        performance.now() - began < seconds * 1000;
        actor = actor + callers < actors ? actor + callers : caller
      ) {
        if (await checked(calling[caller % calling.length] as Call, actor, method)) calls++;
        else refused++;
      }
    });
    const rate = Math.round((calls * 1000) / (performance.now() - began));
    const spent = cpu(calls);
    const generator = Math.round((cpuMicroseconds(process.pid) - generatorBefore) / calls);
    // Each has one event loop. The figures are those of saturation only if the host's is full, and the generator's is not.
    const cores = (each: number) => Math.round((each * rate) / 1e4) / 100;
    return {
      calls_per_s: rate,
      refused,
      cpu_us_per_call: spent,
      generator_cpu_us_per_call: generator,
      busy_cores: { host: cores((spent as Record<string, number>).host ?? 0), generator: cores(generator) },
    };
  };
  return {
    setup: {
      actors,
      seconds,
      callers,
      nodes: nodes.length,
      node: process.version,
      cores: availableParallelism(),
      load: loadavg()[0],
    },
    bytes_per_awake_actor: bytesPerAwakeActor,
    add: await phase(plain, "add", actors),
    get: await phase(plain, "get", actors),
    add_through_client: await phase(clients, "add", callers),
  };
}

const dir = mkdtempSync(join(tmpdir(), "berth-bench-"));
const children: ChildProcess[] = [];
try {
  const { nodes, host } = await startCluster(dir, children);
  const report = `${JSON.stringify(await measure(nodes, host), undefined, 2)}\n`;
  process.stdout.write(report);
  if (flags.json) writeFileSync(flags.json, report);
} finally {
  for (const child of children) if (child.kill()) await once(child, "exit");
  rmSync(dir, { recursive: true });
}
