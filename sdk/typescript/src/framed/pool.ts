// A client's connections, one to each node of its datacenter that it can reach, and the choice among them.

import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { overFetch, overNode } from "../client/http.js";
import type { NodeList } from "../client/node-list.js";
import { now } from "../host/clock.js";
import { backoff } from "../retry/wait.js";
import type { Tokens } from "../token.js";
import type { Message } from "../wire/frame.js";
import { RefreshSchema, type Reply, type Welcome } from "../wire/messages.js";
import { Link } from "./link.js";

const MIN_REDIAL = 20;
const MAX_REDIAL = 500;
/** The longest wait before dialling again a URL that was refused, or that led to a node which already had a connection. */
const MAX_FRUITLESS_REDIAL = 30_000;
/** Bounds the connections through one load balancer. */
const MAX_PER_URL = 8;
const LEARN_TIMEOUT = 2000;

export interface PoolListener {
  replied(reply: Reply): void;
  /** A connection has opened or ended, or could not be made. */
  changed(): void;
}

/** Keeps one connection to one URL, until it is taken out of the pool. */
interface Dialer {
  readonly url: string;
  link?: Link;
  /** Its first dial is over, one way or the other. */
  tried: boolean;
  refused: boolean;
  /** That refusal was of the token. */
  unauthenticated?: boolean;
  /** Since its last dial began, there has been a reason not to wait long before the next. */
  hurried?: boolean;
}

export class Pool {
  /** How many shards the cluster has, or 0 until a node has said. */
  shards = 0;

  readonly #list: NodeList;
  readonly #tokens: Tokens | undefined;
  readonly #listener: PoolListener;
  readonly #dialers = new Set<Dialer>();
  /** Those that have been welcomed. */
  #links: Link[] = [];
  /** For each shard, the index in #links of the node that leads it. */
  #leaders: number[] = [];
  /** The names of the nodes whose URLs were last asked for. */
  #roster = "";

  constructor(list: NodeList, tokens: Tokens | undefined, listener: PoolListener) {
    this.#list = list;
    this.#tokens = tokens;
    this.#listener = listener;
  }

  open(): void {
    this.#dial(this.#list.all);
  }

  /** Hangs up. It may be opened again. */
  close(): void {
    this.#dial([]);
    this.#roster = "";
  }

  /** Whether there is no connection yet, and a first dial is still under way. */
  get opening(): boolean {
    return this.#links.length === 0 && [...this.#dialers].some(({ tried }) => !tried);
  }

  /**
   * Whether there is no connection because of a refusal, such as of the token, or by a proxy that takes no WebSockets.
   * Never having had one counts too, since HTTP may have a way that a WebSocket lacks, such as a global agent's proxy.
   */
  get refused(): boolean {
    if (this.#links.length > 0) return false;
    return (this.shards === 0 && !this.opening) || [...this.#dialers].some(({ refused }) => refused);
  }

  /** Whether there is no connection, a node has refused the token, and no other token is awaited. */
  get unauthenticated(): boolean {
    if (this.#links.length > 0 || this.#tokens?.awaited) return false;
    return [...this.#dialers].some((dialer) => dialer.refused && dialer.unauthenticated);
  }

  /** Has each URL that was refused dialled again as soon as one that is merely down would be. The refusal may no longer hold. */
  hurry(): void {
    for (const dialer of this.#dialers) dialer.hurried = true;
  }

  anyUsable(time: number): boolean {
    return this.#links.some((link) => link.usable(time));
  }

  /** The longest that any node keeps pings waiting. */
  lag(time: number): number {
    if (!this.anyUsable(time)) return Number.POSITIVE_INFINITY;
    return Math.max(0, ...this.#links.map((link) => link.lag(time, this.#links)));
  }

  tick(time: number): void {
    for (const link of this.#links) link.tick(time, this.#links);
    for (const dialer of this.#dialers) if (!this.#holds(dialer)) dialer.link?.tick(time, this.#links);
  }

  /**
   * Tries the nodes in turn, starting `detours` after the shard's leader, and returns the link that took the message.
   * A slow node that would only pass it on comes last. If a scope is given, only the links that have it will do.
   */
  send(shard: number, message: Message, detours: number, time: number, keyScope?: string): Link | undefined {
    const links = this.#links;
    const first = (this.#leaders[shard] ?? shard) + detours;
    for (let i = 0; i < 2 * links.length; i++) {
      const link = links[(first + i) % links.length] as Link;
      const avoided = Boolean(link.status?.health?.slow && !link.status.leads[shard]);
      if (!link.usable(time) || avoided !== i >= links.length) continue;
      if (keyScope !== undefined && link.keyScope !== keyScope) continue;
      const sent = link.send(shard, message);
      if (sent) return link;
    }
    return undefined;
  }

  /** Makes the dialers those of a list, in which a URL may be repeated. */
  #dial(urls: readonly string[]): void {
    const missing = [...urls];
    const connectedFirst = [...this.#dialers].sort((a, b) => Number(this.#holds(b)) - Number(this.#holds(a)));
    for (const dialer of connectedFirst) {
      const at = missing.indexOf(dialer.url);
      if (at >= 0) {
        missing.splice(at, 1);
        continue;
      }
      this.#dialers.delete(dialer);
      // A node that is leaving finishes its requests, and then closes the connection itself.
      if (urls.length === 0 || !this.#holds(dialer)) dialer.link?.close();
    }
    for (const url of missing) {
      const dialer = { url, tried: false, refused: false };
      this.#dialers.add(dialer);
      void this.#keep(dialer);
    }
    if (urls.length > 0) return;
    for (const link of this.#links) link.close();
    this.#setLinks([]);
  }

  #holds({ link }: Dialer): boolean {
    return link !== undefined && this.#links.includes(link);
  }

  async #keep(dialer: Dialer): Promise<void> {
    for (let failures = 0; this.#dialers.has(dialer); failures++) {
      const began = now();
      dialer.hurried = false;
      const needless = this.#links.length > 0 && this.#list.isSpare(dialer.url);
      const fruitless = !needless && (await this.#connect(dialer));
      dialer.tried = true;
      this.#listener.changed();
      if (now() - began > (fruitless ? MAX_FRUITLESS_REDIAL : MAX_REDIAL)) failures = 0;
      await this.#rest(dialer, failures, fruitless);
    }
  }

  /** Waits until a dialer's next dial. After a fruitless one that is long, unless it was refused and is then hurried. */
  async #rest(dialer: Dialer, failures: number, fruitless: boolean): Promise<void> {
    const due = now() + (fruitless ? backoff(failures, MIN_REDIAL, MAX_FRUITLESS_REDIAL) : 0);
    do {
      await sleep(backoff(failures, MIN_REDIAL, MAX_REDIAL), 0, { ref: false });
    } while (now() < due && this.#dialers.has(dialer) && !(dialer.refused && dialer.hurried));
  }

  /** Makes one connection, and resolves when that has ended. It is true if another would probably be of no use. */
  async #connect(dialer: Dialer): Promise<boolean> {
    const tokens = this.#tokens;
    let [duplicate, stopRefreshing] = [false, () => {}];
    try {
      const token = await tokens?.getForDial();
      if (!this.#dialers.has(dialer)) return false;
      const link = new Link(dialer.url, token, {
        replied: (reply) => this.#listener.replied(reply),
        statusChanged: () => this.#setLinks(this.#links),
        welcomed: (link, welcome) => {
          if (!this.#links.includes(link)) {
            duplicate = this.#links.some(({ node }) => node === link.node);
            if (duplicate) return link.close();
            const refresh = (token: string) => link.send(0, create(RefreshSchema, { token }));
            if (tokens) stopRefreshing = tokens.follow(token ?? "", refresh, { keepAlive: false });
            [dialer.refused, this.shards] = [false, welcome.shards];
            for (const other of this.#dialers) other.unauthenticated = false; // their next dials may take long
            this.hurry(); // or this would be the only node to fail over to
            this.#setLinks([...this.#links, link]);
          }
          void this.#learn(link.url, welcome);
        },
      });
      dialer.link = link;
      dialer.refused = await link.ended;
      dialer.unauthenticated = link.unauthenticated;
      stopRefreshing();
      this.#setLinks(this.#links.filter((other) => other !== link));
    } catch {
      dialer.refused = true; // there is no token, or it cannot be put in a header
    }
    if (dialer.refused) tokens?.doubt();
    return duplicate || dialer.refused;
  }

  /** Also points each shard at the node that leads it in the newest term. */
  #setLinks(links: Link[]): void {
    const newest: bigint[] = [];
    this.#links = links;
    this.#leaders = [];
    links.forEach(({ status }, i) => {
      status?.leads.forEach((term, shard) => {
        if (term > (newest[shard] ?? 0n)) [newest[shard], this.#leaders[shard]] = [term, i];
      });
    });
    // Requests that waited for the first connection go once its status, which follows the welcome, has been read.
    setImmediate(() => this.#listener.changed());
  }

  /** Dials the nodes' own URLs. A load balancer names none, so that is dialled once for each node behind it. */
  async #learn(url: string, { nodes }: Welcome): Promise<void> {
    const roster = nodes.join();
    if (roster === this.#roster) return;
    this.#roster = roster;
    // It keeps asking, since a client that knows only one node would have nowhere to go when that fails.
    for (let failures = 0; this.#roster === roster; failures++) {
      const answered = await this.#askForUrls(this.#links[failures % this.#links.length]?.url ?? url, roster);
      if (answered && this.#roster === roster) {
        const { given, learned, all } = this.#list;
        const each = Math.min(Math.ceil(nodes.filter(Boolean).length / given.length), MAX_PER_URL);
        this.#dial(learned.length > 0 ? all : given.flatMap((seed) => new Array<string>(each).fill(seed)));
        return;
      }
      await sleep(backoff(failures, MAX_REDIAL, MAX_FRUITLESS_REDIAL), 0, { ref: false });
    }
  }

  /** Reports whether the node answered. */
  async #askForUrls(url: string, roster: string): Promise<boolean> {
    const token = await this.#tokens?.get().catch(() => "");
    const headers: Record<string, string> = token ? { Authorization: `Bearer ${token}` } : {};
    const http = overNode() ?? overFetch();
    const { answer, hangUp } = http(`${url}/v1/nodes`, { method: "GET", headers, body: undefined });
    const timer = setTimeout(hangUp, LEARN_TIMEOUT);
    try {
      const listing = JSON.parse(await (await answer).text());
      if (this.#roster === roster) this.#list.learn(url, listing);
      return true;
    } catch {
      return false;
    } finally {
      clearTimeout(timer);
    }
  }
}
