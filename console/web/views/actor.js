// One actor: where it is, its state, and what can be done to it.

import { actorPath, json, parse } from "../api.js";
import { h, redraw } from "../dom.js";
import { bytes, DASH, millis } from "../format.js";
import { ask } from "../watch.js";
import { activity } from "./activity.js";
import { action, badge, bind, choice, empty, explain, skeleton } from "./parts.js";

const EVERY_MS = 1500;
const ENTRIES = 50;
const MAX_SHOWN = 20_000; // characters of one value

/** The chosen actor and all that is known of it. An answer about an earlier one finds another here, and is dropped. */
let open = null;
const form = { method: "", body: "", from: "" };

/** Shows an actor, or none. It calls changed() after a move or a destroy. */
export function choose(actor, changed) {
  open = actor && { actor, changed, cursors: [], looks: 0, dc: null, seen: null, failure: null, outcome: null };
  if (open) follow(open);
}

async function follow(o) {
  if (o !== open || !location.hash.startsWith("#/actors")) return;
  await look(o);
  setTimeout(follow, EVERY_MS, o);
}

/** Asks in the actor's home if it can, which answers even when it is cut off. */
async function look(o) {
  const turn = ++o.looks;
  const page = new URLSearchParams({ limit: ENTRIES, ...(o.cursors.length && { cursor: o.cursors.at(-1) }) });
  let [seen, failure] = [o.seen, null];
  try {
    o.dc ??= (await json(ask(`/v1${actorPath(o.actor)}`)).catch(() => null))?.home;
    seen = await json(ask(`/v1/admin${actorPath(o.actor, `?${page}`)}`, { dc: o.dc }));
  } catch (error) {
    failure = error;
  }
  if (turn !== o.looks) return;
  if (failure?.code === "stale_actor") o.cursors = [];
  if (seen && o.id && seen.id !== o.id) o.outcome = { summary: `This is a new actor. ${o.id} was destroyed.` };
  o.id = seen?.id ?? o.id;
  Object.assign(o, { seen: failure?.code === "not_found" ? null : seen, failure, dc: failure ? null : seen.home });
  redraw();
}

/** Each change is pinned to the ID on show, so it never reaches the key's next actor, and keyed, so it is safe to repeat. */
async function change(o, route, { id = o.seen.id, ...options }, describe) {
  const headers = { "Berth-Actor-Id": id, "Berth-Repeats": "soon", "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") };
  // The browser may send it twice. One copy of a call must not write after the other has been answered.
  if (route.startsWith("/call/")) headers["Berth-Attempt"] = "repeat";
  const began = performance.now();
  try {
    const response = await ask(`/v1${actorPath(o.actor, route)}`, { method: "POST", headers, ...options });
    o.outcome = { ...describe(response), took: performance.now() - began };
  } catch (failure) {
    o.outcome = { failure, took: performance.now() - began };
  }
  look(o);
}

const call = (o) =>
  change(o, `/call/${encodeURIComponent(form.method)}`, { body: form.body, dc: form.from }, ({ headers, text }) => ({
    summary: `Answered by ${headers.get("Berth-Host")}, at generation ${headers.get("Berth-Generation")}`,
    text: indent(text),
  }));

async function move(o, home) {
  await change(o, "/move", { body: JSON.stringify({ home }), dc: o.dc }, () => ({
    summary: `Moved to ${home}, with its ID and state`,
  }));
  o.changed();
}

async function destroy(o, id) {
  await change(o, "", { method: "DELETE", id, dc: o.dc }, () => ({ summary: "Destroyed" }));
  o.changed();
}

function indent(text) {
  try {
    return JSON.stringify(parse(text), null, 2);
  } catch {
    return text;
  }
}

export function actorView(cluster) {
  const panel = (...body) => h("section.card.actor", { "aria-label": "Actor" }, body);
  if (!open)
    return panel(
      empty(
        "Choose an actor",
        h("p", "See where it lives and what it holds, without waking it. Then call it, move it or destroy it."),
      ),
    );
  const { actor, seen, failure } = open;
  const state = seen && (seen.state_lost || seen.state_as_of ? "state lost" : seen.awake ? "awake" : "asleep");
  const title = h(
    "header",
    h("div", h("p", `${actor.namespace} / ${actor.name}`), h("h2", { title: actor.key }, h("bdi", actor.key))),
    state && badge(failure ? "unreachable" : state),
  );
  if (seen) return panel(title, facts(seen), h(".halves", stored(open), controls(open, cluster)), confirmation(open));
  if (!failure) return panel(title, skeleton(5));
  if (failure.code === "not_found")
    return panel(
      title,
      empty(
        "This key has no actor",
        h("p", "It has been destroyed, or was never made. Its next actor will have a new ID."),
      ),
    );
  return panel(title, empty("It cannot be shown", h("p", explain(failure), " Trying again.")));
}

function facts({ id, home, host, generation }) {
  const fact = (name, value) => h("div", h("dt", name), h("dd", { title: value }, value ?? DASH));
  return h("dl", fact("ID", id), fact("Home", home), fact("Host", host), fact("Generation", generation));
}

function value({ size, json, text, base64 }) {
  const shown = json !== undefined ? JSON.stringify(json, null, 2) : (text ?? base64 ?? "");
  return h(".value", h("pre", { tabindex: 0 }, clip(shown)), h("span", base64 && "base64 · ", bytes(size)));
}

const clip = (text) => (text.length > MAX_SHOWN ? `${text.slice(0, MAX_SHOWN)}…` : text);

function stored(o) {
  const { state, entries, cursor } = o.seen;
  const turn = (name, cursors, enabled) =>
    h(
      "button.small",
      action("page", () => look(Object.assign(o, { cursors })), enabled),
      name,
    );
  return h(
    ".stored",
    h("h3", "State"),
    state && value(state),
    entries.map((entry) => h(".entry", h("code", h("bdi", entry.key)), value(entry.value))),
    !state && !entries.length && h("p.nothing", "It has saved nothing."),
    Boolean(cursor || o.cursors.length) &&
      h(
        ".buttons",
        turn("Previous", o.cursors.slice(0, -1), o.cursors.length > 0),
        turn("Next", [...o.cursors, cursor], Boolean(cursor)),
      ),
    activity(o.seen),
  );
}

function controls(o, { status, dev }) {
  const names = status.datacenters.map((dc) => dc.name);
  // The choice stays once the actor has arrived, so that a second click does not send it on.
  o.target ??= names.find((name) => name !== o.seen.home) ?? o.seen.home;
  form.from ||= status.dc;
  const confirm = () => {
    o.doomed = o.seen.id;
    document.querySelector("dialog").showModal();
  };
  return h(
    ".controls",
    h("h3", "Call"),
    h(
      "form.call",
      h("input", {
        "aria-label": "Method",
        placeholder: o.actor.name === "counter" ? "Method: add or get" : "Method",
        ...bind(form, "method"),
      }),
      dev &&
        choice(
          "Call from",
          form,
          "from",
          names.map((name) => [name, `from ${name}`]),
        ),
      h(
        "button.primary",
        action("call", () => call(o), /[^.]/.test(form.method)),
        "Call",
      ),
      h("textarea", { "aria-label": "Body", placeholder: "Body, if it takes one", rows: 2, ...bind(form, "body") }),
    ),
    h("h3", "Move or destroy"),
    h(
      "form.move",
      choice(
        "New home",
        o,
        "target",
        names.map((name) => [name, `to ${name}`]),
      ),
      h(
        "button",
        action("move", () => move(o, o.target), o.target !== o.seen.home),
        "Move",
      ),
      h("button.danger", { type: "button", onclick: confirm }, "Destroy…"),
    ),
    h(".answer", { role: "status" }, o.outcome ? outcome(o.outcome) : o.failure && h("p.bad", explain(o.failure))),
  );
}

const outcome = ({ failure, summary, text, took }) => [
  h(
    "p",
    { class: failure ? "bad" : "good" },
    h("span", failure ? [h("code", failure.code), " ", explain(failure)] : summary),
    took && h("time", millis(took)),
  ),
  text && h("pre", { tabindex: 0 }, clip(text)),
];

function confirmation(o) {
  const close = () => document.querySelector("dialog").close();
  const confirmed = () => {
    close();
    return destroy(o, o.doomed);
  };
  return h(
    "dialog",
    { "aria-label": "Destroy this actor?" },
    h("h2", "Destroy this actor?"),
    h("p", h("code", o.doomed), " and its state will be gone for good. The key may then get a new actor."),
    h(
      ".buttons",
      h("button", { onclick: close }, "Keep it"),
      h("button.danger.primary", action("destroy", confirmed), "Destroy"),
    ),
  );
}
