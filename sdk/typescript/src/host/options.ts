import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { hostname } from "node:os";
import { createSecureContext, type SecureContext } from "node:tls";
import { type TokenSource, Tokens } from "../token.js";
import { parseAddress } from "./connection.js";
import { escaping, nonBlockingConsole } from "./log.js";
import { chooseBudget, chooseCache } from "./memory.js";

/** How soon a token under a new key replaces one that has long to live, in milliseconds. */
const LONGEST_REST = 60_000;

/** The console is one, as are most loggers. */
export interface Log {
  info(message: string): void;
  warn(message: string): void;
  error(message: string): void;
}

/** How a host reaches its datacenter. `berth dev run` sets all of it in the environment. */
export interface ServeOptions {
  /** Identifies the host in replies and logs. If left out it is $BERTH_HOST_NAME, or else the machine's name. */
  readonly name?: string;
  /** Addresses (host:port) of nodes of one datacenter. One is enough to find the rest. If left out, $BERTH_NODES. */
  readonly nodes?: readonly string[];
  /** The certificate of the cluster's authority, in PEM. If left out, it is read from $BERTH_CA at each connection. */
  readonly ca?: string | Uint8Array;
  /**
   * The host's token, or a function that returns it. That is called again halfway through each token's life, at least once a
   * minute, and when a node has refused one; no actor is disturbed by that. If left out it is $BERTH_TOKEN, or else whatever
   * the file $BERTH_TOKEN_FILE holds each time. Open namespaces need none.
   */
  readonly token?: TokenSource;
  /**
   * That of the program, such as a build number: a later deploy has a higher one. If left out, $BERTH_HOST_VERSION.
   * An actor is never woken on a lower version than it has been, and a host that ends hands its actors to the highest.
   * So to roll back, deploy the older program under a higher version.
   */
  readonly version?: number | bigint;
  /** Bounds how many milliseconds the host takes to hand over its actors. If left out, $BERTH_HOST_GRACE, such as "20s", or else 10 s. */
  readonly grace?: number;
  /**
   * The longest pause that costs the host no actor, in milliseconds, and so also how long its actors' callers wait if it dies.
   * A handler that blocks the event loop is such a pause. It is from 1200 to 3000. If left out, $BERTH_HOST_LEASE, such as "2s", or else 1200.
   */
  readonly lease?: number;
  /**
   * The budget of the whole process, in bytes. As it nears that, or V8's heap limit, the host puts its least recently used
   * actors to sleep, then takes no new actors, and then refuses calls. If left out, $BERTH_HOST_MEMORY, such as "4GiB", or
   * else three quarters of the cgroup's limit or of the machine's memory.
   */
  readonly memory?: number;
  /** How many bytes of that the keys of lazy kinds may take. If left out, $BERTH_HOST_CACHE, or else a quarter of the heap. */
  readonly cache?: number;
  /** Called once every shard can place actors here. A rolling deploy should wait for that. */
  readonly ready?: () => void;
  /** Ends the host, in good order. If left out, SIGINT or SIGTERM does, and the process exits within 5 s more, unless it listens for that itself. */
  readonly signal?: AbortSignal;
  /** Hears of connections, and of bugs in handlers, and must not block. If left out, the console, without waiting for its reader. */
  readonly log?: Log;
}

export interface Settings {
  readonly name: string;
  readonly nodes: readonly string[];
  readonly tls: () => SecureContext;
  /** Those that `tls` last went by. */
  readonly roots: () => string;
  readonly rootWithdrawn: () => boolean;
  readonly tokens: Tokens | undefined;
  readonly version: bigint;
  readonly grace: number;
  readonly lease: number;
  readonly memory: number;
  readonly cache: number;
  readonly ready: () => void;
  readonly log: Log;
}

const DEFAULT_GRACE = 10_000;
const SHORTEST_LEASE = 1200;
const LONGEST_LEASE = 3000;
const UNITS: Record<string, number> = { ms: 1, s: 1000, m: 60_000 };

function parseVersion(text: string): bigint {
  if (/^\d+$/.test(text) && BigInt(text) < 1n << 64n) return BigInt(text);
  throw new Error(`the host's version is "${text}": want a whole number that rises with each deploy`);
}

function parseTime(variable: string, text: string, example: string): number {
  const [, amount, unit = ""] = /^([\d.]+)(ms|s|m)$/.exec(text) ?? [];
  const time = Number(amount) * (UNITS[unit] ?? Number.NaN);
  if (Number.isNaN(time)) throw new Error(`${variable} is "${text}": want a time such as ${example}`);
  return time;
}

function chooseLease(option: number | undefined, text: string | undefined): number {
  const lease = option || (text && parseTime("BERTH_HOST_LEASE", text, "2s")) || SHORTEST_LEASE;
  if (lease >= SHORTEST_LEASE && lease <= LONGEST_LEASE) return lease;
  throw new Error(`the lease is ${lease} ms: want ${SHORTEST_LEASE} to ${LONGEST_LEASE}`);
}

/** The encodings that a byte order mark can name, besides UTF-8. Windows' tools save files in the first. */
const MARKED: Record<string, string> = { fffe: "utf-16le", feff: "utf-16be" };

function readText(path: string): string {
  const bytes = readFileSync(path);
  return new TextDecoder(MARKED[bytes.toString("hex", 0, 2)]).decode(bytes);
}

export function settle(options: ServeOptions): Settings {
  const { BERTH_HOST_NAME, BERTH_NODES, BERTH_CA, BERTH_TOKEN, BERTH_TOKEN_FILE } = process.env;
  const { BERTH_HOST_VERSION, BERTH_HOST_GRACE, BERTH_HOST_LEASE, BERTH_HOST_MEMORY } = process.env;
  const nodes = options.nodes ?? BERTH_NODES?.split(/[, ]+/).filter(Boolean) ?? [];
  if (nodes.length === 0) {
    throw new Error("no nodes: start this host with `berth dev run -- COMMAND`, or set BERTH_NODES and BERTH_CA");
  }
  nodes.forEach(parseAddress);
  if (!(options.ca ?? BERTH_CA)) throw new Error("no certificate authority: set BERTH_CA, or the option ca");
  const token = options.token ?? (BERTH_TOKEN || (BERTH_TOKEN_FILE && (() => readText(BERTH_TOKEN_FILE))));
  const readRoots = () => Buffer.from(options.ca ?? readFileSync(BERTH_CA as string));
  const memory = chooseBudget(options.memory, BERTH_HOST_MEMORY);
  return {
    name: options.name || BERTH_HOST_NAME || hostname(),
    nodes,
    ...trusting(readRoots),
    rootWithdrawn: watchRoots(readRoots),
    tokens: token ? new Tokens(token, LONGEST_REST) : undefined,
    version: parseVersion(String(options.version || BERTH_HOST_VERSION || 0)),
    grace:
      options.grace || (BERTH_HOST_GRACE && parseTime("BERTH_HOST_GRACE", BERTH_HOST_GRACE, "20s")) || DEFAULT_GRACE,
    lease: chooseLease(options.lease, BERTH_HOST_LEASE),
    memory,
    cache: chooseCache(options.cache, process.env.BERTH_HOST_CACHE, memory),
    ready: options.ready ?? (() => {}),
    log: escaping(options.log ?? nonBlockingConsole()),
  };
}

/** How many polls in a row must miss a root. By then a handshake that began under it has ended, and a file that was being copied is whole. */
const POLLS_MISSING = 3;

/** Returns a function to call once a second, which says whether a root has just been withdrawn. */
function watchRoots(read: () => Buffer): () => boolean {
  const missed = new Map<string, number>();
  const poll = () => {
    let present: string[] = [];
    try {
      present = String(read()).match(/-----BEGIN[^-]*-----[^-]*-----END/g) ?? [];
    } catch {
      // The last good roots stay in force.
    }
    if (present.length === 0) return false;
    for (const [root, polls] of missed) missed.set(root, polls + 1);
    for (const root of present) missed.set(root, 0);
    const withdrawn = [...missed].filter(([, polls]) => polls >= POLLS_MISSING);
    for (const [root] of withdrawn) missed.delete(root);
    return withdrawn.length > 0;
  };
  poll();
  return poll;
}

/** Reads the roots again for each connection, and goes by the last good ones if that fails. */
function trusting(read: () => Buffer): Pick<Settings, "tls" | "roots"> {
  let roots = "";
  const load = () => {
    const ca = read();
    new X509Certificate(ca); // throws, where a context would quietly trust nobody
    roots = String(ca);
    return createSecureContext({ ca, minVersion: "TLSv1.3" });
  };
  let context = load();
  const tls = () => {
    try {
      context = load();
    } catch {
      // If they no longer do, the connection says so.
    }
    return context;
  };
  return { tls, roots: () => roots };
}
