// A namespace's busiest actors. Counting costs each of its calls a little, so it is done only on request.

import { json } from "../api.js";
import { h } from "../dom.js";
import { DASH, integer, millis, percent } from "../format.js";
import { ask } from "../watch.js";
import { actorLink } from "./actors.js";
import { action, card, choice, empty, scrolling } from "./parts.js";

const ORDERS = [
  ["time", "By handlers' time"],
  ["calls", "By calls"],
];

const query = { namespace: null, by: "time" };
let counted = null; // the API's answer, with the namespace that it is of

async function count() {
  const { namespace, by } = query;
  counted = { namespace, ...(await json(ask(`/v1/admin/namespaces/${namespace}/top?by=${by}`))) };
}

/** Each is [heading, class, what to show of an actor]. */
const COLUMNS = [
  ["Actor", "widest", (a) => h("a", { href: actorLink(a), title: a.key }, h("code", `${a.name}/`, h("bdi", a.key)))],
  ["Host", "wide", (a) => a.host],
  ["Calls/s", "number", (a) => integer(a.calls_per_second)],
  ["Refused/s", "number", (a) => integer(a.refused_per_second)],
  ["Busy", "number", (a) => percent(a.busy)],
  ["Handler", "number", (a) => millis(a.handler_ms)],
  ["Wait", "number", (a) => millis(a.wait_ms)],
];

function table({ namespace, actors }) {
  const head = COLUMNS.map(([heading, classes]) => h("th", { class: classes }, heading));
  const cells = (actor) => COLUMNS.map(([, classes, show]) => h("td", { class: classes }, show(actor) ?? DASH));
  const rows = actors.map((actor) => h("tr", cells({ ...actor, namespace })));
  return scrolling(h("table", h("thead", h("tr", head)), h("tbody", rows)));
}

function result() {
  if (!counted) return empty("Nothing is counted until you ask");
  const { namespace, seconds, actors, missing } = counted;
  return [
    actors.length ? table(counted) : empty(`No actor of ${namespace} answered a call in those ${seconds} s`),
    missing && h("footer", `This leaves out the calls of ${missing.join(", ")}, which did not answer.`),
  ];
}

export function busiest({ namespaces }) {
  if (!namespaces.includes(query.namespace)) query.namespace = namespaces[0];
  const controls = [
    choice("Namespace", query, "namespace", namespaces),
    choice("Order", query, "by", ORDERS),
    h("button", action("busiest", count, Boolean(query.namespace)), "Count calls"),
  ];
  return card({ title: "Busiest actors", class: "processes busiest" }, h(".controls", controls), result());
}
