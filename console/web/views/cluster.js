// Shards, round trips, nodes and hosts, in tables.

import { h } from "../dom.js";
import { age, bytes, capital, DASH, integer } from "../format.js";
import { rateAt } from "../history.js";
import { busiest } from "./busiest.js";
import { processSwitch } from "./faults.js";
import { linkBetween } from "./map.js";
import { badge, card, empty, scrolling, skeleton, tone } from "./parts.js";

/** `berth dev` knows at once, and for certain, that a process is down. */
function withProcess(item, dev) {
  const process = dev?.processes.find((p) => p.name === item.name);
  return { ...item, process, state: process && process.state !== "running" ? process.state : item.state };
}

export const nodesOf = ({ status, dev }) => status.nodes.map((node) => withProcess(node, dev));

/** A host that is down is in no status, but must keep its row to be started again. */
export function hostsOf({ status, dev }) {
  const connected = status.hosts.map((host) => ({
    ...host,
    state: host.silent ? "silent" : host.draining ? "draining" : "ready",
  }));
  const absent = (dev?.processes ?? []).filter(
    (p) => p.role === "host" && !connected.some((host) => host.name === p.name),
  );
  const place = ({ dc }) => status.datacenters.findIndex(({ name }) => name === dc);
  return [...connected, ...absent.map(({ name, dc }) => ({ name, dc, state: "starting" }))]
    .map((host) => withProcess(host, dev))
    .sort((a, b) => place(a) - place(b) || a.name.localeCompare(b.name, "en", { numeric: true }));
}

export function clusterView(cluster) {
  if (!cluster.status) return card({ title: "Nodes" }, skeleton(8));
  const { status } = cluster;
  return h(".cluster", shards(status), roundTrips(cluster), nodes(cluster), hosts(cluster), busiest(status));
}

function shards(status) {
  const key = (state) => h("span.key", h("i.pip", { class: tone(state) }), capital(state));
  const cell = ({ dc, shard, state, leader, term, replicas, waiting }) => {
    const number = status.nodes.filter((node) => node.dc === dc).findIndex((node) => node.name === leader) + 1;
    const title = [
      `Shard ${shard} is ${state}`,
      waiting,
      leader && `Led by ${leader} in term ${term}`,
      `Held by ${replicas.join(", ")}`,
    ]
      .filter(Boolean)
      .join("\n");
    return h("span.shard", { class: tone(state), title, role: "img", "aria-label": title }, number || DASH);
  };
  const row = ({ name }) => h("li", h("span", name), h("div", status.shards.filter((s) => s.dc === name).map(cell)));
  return card(
    { title: "Shards", class: "shards", note: ["serving", "waiting", "leaderless"].map(key) },
    h("ul", status.datacenters.map(row)),
    h("footer", "Each shows which of its datacenter's nodes leads it."),
  );
}

function roundTrips(cluster) {
  const names = cluster.status.datacenters.map((dc) => dc.name);
  const cell = (from, to) => {
    if (from === to) return h("td");
    const link = linkBetween(cluster, from, to);
    return h("td", { class: link.state, title: link.title }, link.from === to ? "no way back" : link.text);
  };
  const head = h(
    "tr",
    h("td"),
    names.map((name) => h("th", { scope: "col" }, name)),
  );
  const rows = names.map((from) =>
    h(
      "tr",
      h("th", { scope: "row" }, from),
      names.map((to) => cell(from, to)),
    ),
  );
  return card({ title: "Round trips", class: "trips" }, scrolling(h("table", h("thead", head), h("tbody", rows))));
}

/** Columns are [heading, class, what to show of an item]. */
function processTable(items, dev, columns) {
  const button = ({ process }) => process && h("button.small", ...processSwitch(process));
  const all = [
    ["Name", "wide", (p) => h("code", p.name)],
    ["Datacenter", "middling", (p) => p.dc],
    ["State", "condition", (p) => h("span", { title: p.waiting }, badge(p.state))],
    ...columns,
    ...(dev ? [["", "control", button]] : []),
  ];
  const head = h(
    "tr",
    all.map(([heading, classes]) => h(heading ? "th" : "td", { class: classes }, heading)),
  );
  const rows = items.map((item) =>
    h(
      "tr",
      { key: item.name },
      all.map(([, classes, show]) => h("td", { class: classes }, show(item) ?? DASH)),
    ),
  );
  return scrolling(h("table", h("thead", head), h("tbody", rows)));
}

const nodesNote = ({ cluster_version: version = 1 }) =>
  `Gateways, and replicas of the shards. The cluster is at version ${version}.`;

const nodes = (cluster) =>
  card(
    { title: "Nodes", class: "processes", note: nodesNote(cluster.status) },
    processTable(nodesOf(cluster), cluster.dev, [
      ["Release", "middling", (node) => node.version && h("span", { title: node.version }, node.version)],
      ["Shards led", "number", (node) => cluster.status.shards.filter((shard) => shard.leader === node.name).length],
      ["Requests/s", "number", (node) => integer(rateAt(node.name))],
      ["Disk", "number", (node) => bytes(node.disk_bytes)],
      ["Up for", "number", (node) => age(node.seen - Date.parse(node.started))],
    ]),
  );

function hosts(cluster) {
  const all = hostsOf(cluster);
  const columns = [
    ["Runs", "widest", (host) => host.kinds && h("span", { title: host.kinds.join("\n") }, host.kinds.join(", "))],
    ["Actors awake", "number", (host) => integer(host.awake)],
  ];
  return card(
    { title: "Hosts", class: "processes", note: "Your programs, which run the actors" },
    all.length
      ? processTable(all, cluster.dev, columns)
      : empty("No host is connected", h("p", "Actors can be created, but none can wake until one is.")),
  );
}
