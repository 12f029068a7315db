// Search by key prefix, beside the chosen actor.

import { actorPath, json } from "../api.js";
import { h, redraw } from "../dom.js";
import { ask, cluster } from "../watch.js";
import { actorView, choose } from "./actor.js";
import { action, bind, choice, empty, explain, icon, skeleton } from "./parts.js";

const PAGE = 50;
const TYPING_MS = 150;
const REFRESH_MS = 2000;
const CREATE_MS = 20_000; // longer than a node takes over one attempt
const RETRY_MS = 500;
const EXAMPLE = "default/counter";

/** A kind is "namespace/name", or "namespace/" for every name. */
const query = { kind: null, prefix: "", pages: 1 };
const kinds = new Set(); // ever seen, since a kind's actors outlive its hosts
let found = null; // { prefix, actors, cursor } or { failure }
let searches = 0;
let typing;
let refreshing;
let chosen = null;

export const actorLink = ({ namespace, name, key }) => `#/actors?${new URLSearchParams({ namespace, name, key })}`;

export function openActors(parameters) {
  const [namespace, name, key] = ["namespace", "name", "key"].map((field) => parameters.get(field));
  chosen = namespace && name && key ? { namespace, name, key } : null;
  choose(chosen, refresh);
  if (!query.kind) return;
  if (chosen && !matches(chosen)) Object.assign(query, { kind: kindOf(chosen), prefix: "", pages: 1 });
  refresh();
}

const kindOf = ({ namespace, name }) => `${namespace}/${name}`;
const matches = (actor) =>
  [kindOf(actor), `${actor.namespace}/`].includes(query.kind) && actor.key.startsWith(query.prefix);
const isChosen = (actor) => chosen && actorLink(actor) === actorLink(chosen);

/** Reads the first pages of the listing, and goes on doing so while they are on show. Only the latest search is shown. */
async function search(pages = 1) {
  const turn = ++searches;
  clearTimeout(refreshing);
  query.pages = pages;
  const result = await list(query).catch((failure) => ({ failure }));
  if (turn !== searches) return;
  found = result;
  // The node that lists hears of a change in another datacenter only after that change has been answered.
  refreshing = setTimeout(() => location.hash.startsWith("#/actors") && refresh(), REFRESH_MS);
  redraw();
}

const refresh = () => search(query.pages);

async function list({ kind, prefix, pages }) {
  const [namespace, name] = kind.split("/");
  const actors = [];
  let cursor;
  do {
    const wanted = Object.entries({ name, prefix, cursor, limit: PAGE }).filter(([, value]) => value);
    const page = await json(ask(`/v1/namespaces/${namespace}/actors?${new URLSearchParams(wanted)}`));
    actors.push(...page.actors.map((actor) => ({ ...actor, namespace })));
    cursor = page.cursor;
  } while (cursor && --pages > 0);
  return { prefix, actors, cursor };
}

function kindChanged() {
  if (query.kind.endsWith("/")) query.prefix = ""; // only one name's keys can be searched
  search();
}

function typed() {
  clearTimeout(typing);
  typing = setTimeout(search, TYPING_MS);
}

export function actorsView({ status, dev }) {
  if (!status) return h("section.card", skeleton(8));
  for (const host of status.hosts) for (const kind of host.kinds) kinds.add(kind);
  if (chosen) kinds.add(kindOf(chosen));
  const options = [
    ...[...kinds].sort(),
    ...status.namespaces.map((namespace) => [`${namespace}/`, `All of ${namespace}`]),
  ];
  if (!query.kind) {
    query.kind = chosen ? kindOf(chosen) : dev && kinds.has(EXAMPLE) ? EXAMPLE : [options[0]].flat()[0];
    search();
  }
  const named = !query.kind.endsWith("/");
  const field = {
    type: "search",
    "aria-label": "Key prefix",
    disabled: !named,
    placeholder: named ? "Keys that start with…" : "Choose a name to search",
  };
  const again = (event) => {
    event.preventDefault();
    search();
  };
  return h(
    ".actors",
    h(
      "section.card.finder",
      { "aria-label": "Search" },
      h(
        "form",
        { role: "search", onsubmit: again },
        choice("Namespace and name", query, "kind", options, kindChanged),
        h("label.search", icon("search"), h("input", { ...field, ...bind(query, "prefix", typed) })),
      ),
      h(".results", results()),
    ),
    actorView(cluster),
  );
}

function results() {
  if (!found) return skeleton(6);
  const { prefix, actors, cursor, failure } = found;
  if (failure) return empty("The search failed", h("p", explain(failure), " Trying again."));
  const offer = (selector) => h(selector, action("create", create), "Create an actor with this key");
  if (actors.length || cursor) {
    return [
      h("ul", { onkeydown: step }, actors.map(row)),
      cursor &&
        h(
          "button.more",
          action("more", () => search(query.pages + 1)),
          "Show more",
        ),
      prefix && !actors.some(({ key }) => key === prefix) && offer("button.more"),
    ];
  }
  if (!prefix)
    return empty("No actors yet", h("p", "An actor is made by its first call. Type a key to make one here."));
  return empty("No key starts with that", offer("button"));
}

function row(actor) {
  const name = query.kind.endsWith("/") && h("span", `${actor.name}/`);
  const props = { href: actorLink(actor), title: actor.key, "aria-current": isChosen(actor) && "true" };
  return h("li", h("a", props, h("code", name, h("bdi", actor.key)), h("span", actor.home)));
}

function step(event) {
  const item = event.target.closest("li");
  const next = { ArrowDown: item.nextElementSibling, ArrowUp: item.previousElementSibling }[event.key];
  if (!next) return;
  event.preventDefault();
  next.firstChild.focus();
}

async function create() {
  const [namespace, name] = query.kind.split("/");
  const actor = { namespace, name, key: query.prefix };
  const from = location.hash;
  await getOrCreate(`/v1${actorPath(actor)}`);
  // If another actor has been opened meanwhile, a click meant for that one must not reach this one.
  if (location.hash === from) location.hash = actorLink(actor);
  await refresh();
}

/** Each try creates only after the tombstone that it names, so a copy that comes late cannot bring a destroyed key back. */
async function getOrCreate(path) {
  const deadline = performance.now() + CREATE_MS;
  let [tombstone, maybe] = ["0", false];
  for (;;) {
    try {
      return await ask(path, { method: "PUT", body: JSON.stringify({ tombstone }) });
    } catch (failure) {
      maybe ||= failure.maybe;
      if (!failure.retryable || performance.now() > deadline) throw Object.assign(failure, { maybe });
      if (failure.tombstone && failure.tombstone !== tombstone) tombstone = failure.tombstone;
      // A node that has stalled refuses requests for a moment afterwards.
      else await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}
