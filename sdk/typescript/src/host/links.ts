// A host's connections to every node of its datacenter.

import { setTimeout as sleep } from "node:timers/promises";
import type { SecureContext } from "node:tls";
import { create } from "@bufbuild/protobuf";
import { failHost } from "../core/origin.js";
import type { Tokens } from "../token.js";
import type { Frame, Message } from "../wire/frame.js";
import { RefreshSchema, type Welcome } from "../wire/messages.js";
import { now } from "./clock.js";
import { Connection } from "./connection.js";
import { recall, remember } from "./seeds.js";

const MIN_REDIAL = 20;
const MAX_REDIAL = 500;
const POLL_ROOTS_EVERY = 1000;

export interface LinksOptions {
  readonly tls: () => SecureContext;
  readonly rootWithdrawn: () => boolean;
  readonly tokens: Tokens | undefined;
  /** The address that the host drew for itself. */
  readonly addr: bigint;
  /** Hears of each new connection, and returns the first message to send on it. */
  introduce(welcome: Welcome): Message;
  received(node: number, frame: Frame, inStepSince: number): void;
  /** Hears of the token that a node has been shown, at each connection and each refresh. */
  admitted(node: number, address: string, token: string): void;
  disconnected(node: number): void;
  warn(message: string): void;
}

export class Links {
  readonly #options: LinksOptions;
  readonly #byNode = new Map<number, Connection>();
  readonly #byAddress = new Map<string, Connection | undefined>();
  readonly #dialers: Promise<void>[] = [];
  readonly #rootPoller = setInterval(() => this.#pollRoots(), POLL_ROOTS_EVERY).unref();
  #first: Welcome | undefined;
  /** The first ID that a node has given. */
  #cluster = "";
  /** By the node's index; empty once it is removed. */
  readonly #listed: string[] = [];
  readonly #removed = new Set<string>();
  #closed = false;

  constructor(addresses: readonly string[], options: LinksOptions) {
    this.#options = options;
    this.#dial([...addresses, ...recall()]);
  }

  send(node: number, shard: number, message: Message): void {
    this.#byNode.get(node)?.send(shard, message);
  }

  sendToAll(message: Message): void {
    for (const connection of this.#byNode.values()) {
      connection.check();
      connection.send(0, message);
    }
  }

  async close(): Promise<void> {
    this.#closed = true;
    clearInterval(this.#rootPoller);
    for (const connection of this.#byAddress.values()) connection?.close();
    await Promise.all(this.#dialers);
  }

  /** Any connection may lead to whoever stole a key under a root that has been withdrawn. Each is dialled again at once. */
  #pollRoots(): void {
    if (!this.#options.rootWithdrawn()) return;
    for (const connection of this.#byAddress.values()) connection?.close();
  }

  #dial(addresses: readonly string[]): void {
    for (const address of addresses) {
      if (!this.#byAddress.has(address)) this.#dialers.push(this.#keep(address).catch(failHost));
    }
  }

  /** Stays connected to an address, for as long as that may be a node's own. */
  async #keep(address: string): Promise<void> {
    const { tls, tokens, addr, introduce, received, admitted, disconnected, warn } = this.#options;
    let backoff = MIN_REDIAL;
    let warned = false;
    let refusal: string | undefined;
    this.#byAddress.set(address, undefined);
    do {
      const began = now();
      let node = 0;
      let trouble: string | undefined;
      let stopRefreshing: (() => void) | undefined;
      const token = await tokens?.getForDial().catch((error) => {
        trouble = error.cause === undefined ? error.message : `${error.message}: ${error.cause}`;
      });
      if (this.#closed) return;
      const connection: Connection = new Connection(address, tls(), addr, token ?? "", {
        removed: this.#removed,
        received: (frame, inStepSince) => {
          if (frame.message.$typeName === "berth.v1.Welcome") this.#learn(frame.message);
          else received(node, frame, inStepSince);
        },
        welcomed: (welcome) => {
          trouble = this.#meet(welcome);
          if (trouble !== refusal) [refusal, warned] = [trouble, false]; // a warning that it was down must not hide this
          if (trouble || connection.barred || this.#isAlias(address)) return connection.close();
          node = Number(welcome.addr);
          this.#byNode.set(node, connection);
          connection.send(0, introduce(welcome));
          admitted(node, address, token ?? "");
          stopRefreshing = tokens?.follow(token ?? "", (token) => {
            connection.send(0, create(RefreshSchema, { token }));
            admitted(node, address, token);
          });
        },
      });
      this.#byAddress.set(address, connection);
      const error = await connection.ended;
      stopRefreshing?.();
      if (error?.message.startsWith("refused")) tokens?.doubt();
      if (this.#byNode.get(node) === connection) {
        this.#byNode.delete(node);
        disconnected(node);
      }
      if (this.#closed || this.#isAlias(address)) break;

      trouble ??= error?.message;
      if (node && now() - began > MAX_REDIAL) warned = false;
      if (trouble && !warned) {
        warn(`no connection to the node at ${address}, still trying: ${trouble}`);
        warned = true;
      }
      backoff = now() - began > MAX_REDIAL ? MIN_REDIAL : Math.min(2 * backoff, MAX_REDIAL);
      await sleep((backoff / 2) * (1 + Math.random()));
    } while (!this.#closed && !this.#isAlias(address));
    this.#byAddress.delete(address);
  }

  /** Dials the nodes that a welcome names, or says why its sender's leases must not be taken for ours. */
  #meet(welcome: Welcome): string | undefined {
    this.#cluster ||= welcome.cluster;
    if (welcome.cluster && welcome.cluster !== this.#cluster) {
      return "it is of another cluster than before: restart this host to join that one";
    }
    this.#first ??= welcome;
    const { datacenter, shards } = this.#first;
    if (welcome.datacenter !== datacenter || welcome.shards !== shards) {
      return `it is in ${welcome.datacenter} with ${welcome.shards} shards, and this host in ${datacenter} with ${shards}`;
    }
    this.#learn(welcome);
    return undefined;
  }

  /** Dials the nodes that a welcome adds, and hangs up on those that it shows removed. An older welcome undoes neither. */
  #learn({ nodes, removed }: Welcome): void {
    for (const name of removed) this.#removed.add(name);
    for (const connection of this.#byAddress.values()) if (connection?.barred) connection.close();
    const before = this.#listed.join();
    nodes.forEach((address, i) => {
      if (address === "") this.#byAddress.get(this.#listed[i] ?? "")?.close();
      if (address === "" || i === this.#listed.length) this.#listed[i] = address;
    });
    if (this.#closed || this.#listed.join() === before) return;
    const present = this.#listed.filter(Boolean);
    this.#dial(present);
    remember(present, this.#options.warn);
  }

  /** Another name for a listed node, or a load balancer, would give that node two connections. */
  #isAlias(address: string): boolean {
    return this.#listed.length > 0 && !this.#listed.includes(address);
  }
}
