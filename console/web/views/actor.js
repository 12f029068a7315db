// One actor: where it is, its state, and what can be done to it.

import { actorPath, json, parse } from "../api.js";
import { h, redraw } from "../dom.js";
import { bytes, DASH, millis } from "../format.js";
import { ask, isLost, runs } from "../watch.js";
import { activity } from "./activity.js";
import { action, badge, bind, choice, confirm, confirmation, empty, explain, skeleton } from "./parts.js";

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

/** The actor's home if that runs, since it answers even when it is cut off. Otherwise any datacenter. */
const entrance = ({ dc }) => (runs(dc) ? dc : null);

async function look(o) {
  const turn = ++o.looks;
  const page = new URLSearchParams({ limit: ENTRIES, ...(o.cursors.length && { cursor: o.cursors.at(-1) }) });
  let [seen, failure] = [o.seen, null];
  const lookUp = () => json(ask(`/v1${actorPath(o.actor)}`)).catch(() => null);
  try {
    o.dc ??= (await lookUp())?.home;
    seen = await json(ask(`/v1/admin${actorPath(o.actor, `?${page}`)}`, { dc: entrance(o) }));
  } catch (error) {
    // One whose home has been declared lost cannot be inspected, but a call or a destroy reaches it.
    const found = ["state_lost", "unavailable"].includes(error.code) && (await lookUp());
    if (found && (error.code === "state_lost" || isLost(found.home)))
      seen = { id: found.id, entries: [], orphan: true };
    else failure = error;
  }
  if (turn !== o.looks) return;
  if (failure?.code === "stale_actor") o.cursors = [];
  if (seen && o.id && seen.id !== o.id) o.outcome = { summary: `This is a new actor. ${o.id} was destroyed.` };
  o.id = seen?.id ?? o.id;
  // A success is shown for as long as the actor stays where it was next seen.
  if (o.outcome?.summary && !failure) o.outcome.home ??= seen?.home;
  if (o.outcome?.home && o.outcome.home !== seen?.home) o.outcome = null;
  Object.assign(o, { seen: failure?.code === "not_found" ? null : seen, failure, dc: failure ? null : seen.home });
  redraw();
}

/** Each change is pinned to the ID on show, so it never reaches the key's next actor, and keyed, so it is safe to repeat. */
async function change(o, route, { id = o.seen.id, ...options }, describe) {
  const headers = {
    "Berth-Actor-Id": id,
    "Berth-Repeats": "soon",
    "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-"),
  };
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
  change(
    o,
    `/call/${encodeURIComponent(form.method.trim())}`,
    { body: form.body, dc: form.from },
    ({ headers, text }) => ({
      summary: `Answered by ${headers.get("Berth-Host")}, at generation ${headers.get("Berth-Generation")}`,
      text: indent(text),
    }),
  );

async function move(o, home) {
  await change(o, "/move", { body: JSON.stringify({ home }), dc: entrance(o) }, () => ({
    summary: `Moved to ${home}, with its ID and state`,
  }));
  o.changed();
}

async function destroy(o, id) {
  await change(o, "", { method: "DELETE", id, dc: entrance(o) }, () => ({ summary: "Destroyed" }));
  o.changed();
}

function indent(text) {
  try {
    return JSON.stringify(parse(text), null, 2);
  } catch {
    return text;
  }
}

function condition({ orphan, state_lost: lost, state_as_of: asOf, awake }) {
  if (orphan) return "no home";
  if (asOf) return "from a copy";
  if (lost) return "state lost";
  return awake ? "awake" : "asleep";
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
  const state = seen && condition(seen);
  const title = h(
    "header",
    h("div", h("p", `${actor.namespace} / ${actor.name}`), h("h2", { title: actor.key }, h("bdi", actor.key))),
    state && badge(failure ? "unreachable" : state),
  );
  if (seen) return panel(title, facts(seen), h(".halves", stored(open), controls(open, cluster)), destruction(open));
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
  const { state, entries, cursor, orphan, state_as_of: asOf } = o.seen;
  const turn = (name, cursors, enabled) =>
    h(
      "button.small",
      action("page", () => look(Object.assign(o, { cursors })), enabled),
      name,
    );
  return h(
    ".stored",
    h("h3", "State"),
    asOf && h("p.nothing", `Complete up to ${new Date(asOf).toLocaleString()}. Any later writes are missing.`),
    state && value(state),
    entries.map((entry) => h(".entry", h("code", h("bdi", entry.key)), value(entry.value))),
    !state &&
      !entries.length &&
      h("p.nothing", orphan ? "Its home was declared lost. A call gives it another." : "It has saved nothing."),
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
  const living = status.datacenters.filter((dc) => dc.state !== "lost");
  const names = living.map((dc) => dc.name);
  const homes = living.filter((dc) => !dc.evacuation).map((dc) => dc.name);
  // The choice stays once the actor has arrived, so that a second click does not send it on.
  if (!homes.includes(o.target)) o.target = homes.find((name) => name !== o.seen.home) ?? o.seen.home;
  if (!names.includes(form.from)) form.from = status.dc;
  const doom = () => {
    o.doomed = o.seen.id;
    confirm();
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
        action(`call ${o.seen.id}`, () => call(o), /[^.\s]/.test(form.method)),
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
        homes.map((name) => [name, `to ${name}`]),
      ),
      h(
        "button",
        action(`move ${o.seen.id}`, () => move(o, o.target), o.target !== o.seen.home),
        "Move",
      ),
      h("button.danger", { type: "button", onclick: doom }, "Destroy…"),
    ),
    h(
      ".answer",
      { role: "status" },
      o.failure && !o.outcome?.failure ? h("p.bad", explain(o.failure)) : o.outcome && outcome(o.outcome),
    ),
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

const destruction = (o) =>
  confirmation({
    question: "Destroy this actor?",
    warning: [h("code", o.doomed), " and its state will be gone for good. The key may then get a new actor."],
    no: "Keep it",
    yes: "Destroy",
    run: () => destroy(o, o.doomed),
  });
