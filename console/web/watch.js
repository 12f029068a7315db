// What is known of the cluster, brought up to date every second.

import { Failure, json, on, post, request } from "./api.js";
import { redraw } from "./dom.js";
import { record } from "./history.js";

const EVERY_MS = 1000;
const STATUS_TIMEOUT_MS = 3000;
const MAX_ASKED = 8;

export const cluster = {
  /** As /v1/admin/status has it, or null before the first answer. */
  status: null,
  /** What `berth dev` adds, or null on a node. */
  dev: null,
  /** Why the status is out of date, if it is. */
  failure: null,
};

/** Until dev.json has come, there is no knowing where the API is. */
const introduced = Promise.withResolvers();

export async function watch() {
  const began = Date.now();
  try {
    cluster.dev = await json(request("dev.json", { timeout: STATUS_TIMEOUT_MS }));
    introduced.resolve();
    redraw();
    cluster.status = merge(await gather());
    cluster.failure = null;
    record(cluster.status);
  } catch (failure) {
    cluster.failure = failure;
  }
  redraw();
  setTimeout(watch, EVERY_MS - (Date.now() - began));
}

/** Gives `berth dev` an order, and shows its effect at once. */
export async function order(route, body) {
  cluster.dev = await post(`dev/${route}`, body);
}

const answered = (node) => node.state !== "unreachable";

/** The nodes that are worth asking, the one that last saw most first. On a node there is only that, which needs no name. */
function candidates(dc) {
  if (!cluster.dev) return [null];
  const { node: last, nodes = [] } = cluster.status ?? {};
  const rank = (name) => (name === last ? 0 : nodes.some((n) => n.name === name && n.state === "ready") ? 1 : 2);
  return cluster.dev.processes
    .filter((p) => p.role === "node" && p.state === "running" && (!dc || p.dc === dc))
    .map((p) => p.name)
    .sort((a, b) => rank(a) - rank(b));
}

export const isLost = (name) => cluster.status?.datacenters.some((dc) => dc.name === name && dc.state === "lost");

export const runs = (dc) => candidates(dc).length > 0;

const noNode = (dc) => new Failure("unreachable", dc ? `No node of ${dc} is running` : "No node is running");

/** Asks one node on each side of any cut, since none can see across it. */
async function gather() {
  const views = [];
  let [unheard, failure] = [candidates(), noNode()];
  for (let asked = 0; unheard.length && asked < MAX_ASKED; asked++) {
    try {
      const view = await json(request(on(unheard.shift(), "/v1/admin/status"), { timeout: STATUS_TIMEOUT_MS }));
      views.push(view);
      unheard = unheard.filter((name) => !view.nodes.some((n) => n.name === name && answered(n)));
    } catch (error) {
      failure = error;
    }
  }
  if (!views.length) throw failure;
  return views;
}

/** The widest view says what is wrong. The others fill in what it cannot see. */
function merge(views) {
  const reach = (view) => view.nodes.filter(answered).length;
  const [widest] = views.sort((a, b) => reach(b) - reach(a));
  const fill = (list, known) => widest[list].map((item, i) => views.map((v) => v[list][i]).find(known) ?? item);
  for (const view of views) for (const node of view.nodes) node.seen = Date.parse(view.time);
  const nodes = fill("nodes", answered);
  const sending = fill("datacenters", (dc) => dc.standby);
  const cutOff = (dc) => dc.state === "unreachable" && nodes.some((n) => n.dc === dc.name && answered(n));
  return {
    ...widest,
    nodes,
    datacenters: widest.datacenters.map((dc, i) =>
      cutOff(dc) ? { ...dc, state: "cut off", standby: sending[i].standby } : dc,
    ),
    links: fill("links", (link) => link.state !== "unknown"),
    shards: fill("shards", (shard) => shard.state !== "unknown"),
    hosts: views.flatMap((view, i) =>
      view.hosts.filter((host) => !views.slice(0, i).some((v) => v.hosts.some((h) => h.name === host.name))),
    ),
  };
}

/** Makes a request of the API, in a datacenter if one is named. If a node is gone it tries the next, so it must be safe to repeat. */
export async function ask(path, { dc, ...options } = {}) {
  await introduced.promise;
  let [failure, maybe] = [noNode(dc), false];
  for (const node of candidates(dc).slice(0, MAX_ASKED)) {
    try {
      return await request(on(node, path), options);
    } catch (error) {
      [failure, maybe] = [error, maybe || error.maybe];
      if (error.code !== "unreachable") break;
    }
  }
  throw Object.assign(failure, { maybe });
}
