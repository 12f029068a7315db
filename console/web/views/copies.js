// Where each datacenter's actors are copied. Under `berth dev`, it also destroys a datacenter and brings its actors back.

import { h } from "../dom.js";
import { integer, millis } from "../format.js";
import { session } from "../session.js";
import { ask, order } from "../watch.js";
import { isDestroyed } from "./faults.js";
import { action, card, confirm, confirmation, skeleton } from "./parts.js";

/** As in the status, which warns of a longer one. */
const WORRYING_LAG_SECONDS = 10;
/** A write waits up to a quarter of a second to be sent, and then for its answer. Nothing is overdue at this lag. */
const USUAL_LAG_SECONDS = 0.5;

/** The datacenter whose destruction has yet to be confirmed. */
let doomed = null;

export function copies({ status, dev }) {
  const props = {
    title: "Standby copies",
    class: "copies",
    note: "Each home's actors are copied to another datacenter",
  };
  if (!status) return card(props, skeleton(2));
  const voters = status.datacenters.filter((dc) => dc.voter).length;
  const tile = (dc) => {
    const processes = dev?.processes.filter((p) => p.dc === dc.name) ?? [];
    const destroyed = isDestroyed(dev, dc.name);
    const [to, detail, tone] = describe(dc, destroyed, status.datacenters);
    return h(
      "li",
      { key: dc.name, "aria-label": `Copies of ${dc.name}` },
      h("p", h("strong", dc.name), to && ` → ${to}`),
      h("p.detail", { class: tone, title: detail }, detail),
      failover(dc),
      dev && status.datacenters.length > 1 && h(".buttons", controls(dc, processes, destroyed, voters)),
    );
  };
  return card(props, h("ul", status.datacenters.map(tile)), destruction());
}

/** Says nothing of a home that has never had an actor which fails over. */
function failover({ failover: { actors = 0, obstacle, stopped_shards: stopped, last } = {} }) {
  const line = (text, tone, title = text) => h("p.detail", { class: tone, title }, text);
  const cause = last?.cause === "silent" ? "silent" : "no lease";
  return [
    last &&
      line(
        `${integer(last.actors)} failed over at ${new Date(last.at).toLocaleTimeString()}: ${cause}`,
        last.actors_left > 0 ? "warn" : "idle",
        last.summary,
      ),
    actors > 0 && stopped > 0 && line(`${integer(actors)} may be stopped: no lease`, "bad"),
    actors > 0 && !stopped && obstacle && line(`${integer(actors)} cannot fail over now: ${obstacle}`, "warn"),
    actors > 0 && !stopped && !obstacle && line(`${integer(actors)} ready to fail over`, "good"),
  ];
}

/** Returns the standby's name, how far it has got, and the tone of that. */
function describe({ state, standby, copied_until: until }, destroyed, all) {
  const copied = until && `copied up to ${new Date(until).toLocaleTimeString()}`;
  if (state === "lost") return ["", "Declared lost", "bad"];
  if (destroyed) return ["", copied ? `Destroyed; ${copied}` : "Destroyed", "bad"];
  if (!standby && state === "unreachable") return ["", copied ? `Silent; ${copied}` : "Silent", "bad"];
  if (!standby) return ["", "Nothing is being copied", "idle"];
  const to = standby.datacenters.join(", ");
  if (!to) return ["", "No standby is in reach", "warn"];
  // A home that has written nothing since has no lag, though its standby may be gone with every copy.
  const away = (dc) => standby.datacenters.includes(dc.name) && ["unreachable", "cut off", "lost"].includes(dc.state);
  if (all.some(away)) return [to, "Its standby is out of reach", "warn"];
  if (standby.seeded_percent !== undefined) return [to, `First copy: ${standby.seeded_percent}% done`, "warn"];
  if (standby.unknown_shards) return [to, "Unknown until every shard has a leader", "warn"];
  if (standby.lag_seconds <= USUAL_LAG_SECONDS) return [to, "Up to date", "good"];
  const tone = standby.lag_seconds < WORRYING_LAG_SECONDS ? "good" : "warn";
  return [to, `${millis(standby.lag_seconds * 1000)} behind`, tone];
}

// Only a datacenter that `berth dev` has destroyed can be declared lost here. Of any other, the page cannot know that it is off.
function controls({ name, state, voter }, processes, destroyed, voters) {
  const button = (word, label, props, classes) =>
    h("button.small", { "aria-label": label, class: classes, ...props }, word);
  const slow = (word, label, run, classes) => button(word, label, action(label, run), classes);
  // One of two voters cannot be declared lost, since the other is no majority.
  if (destroyed && (state === "lost" || (voter && voters === 2)))
    return slow("Rebuild", `Rebuild ${name}`, () => rebuild(name, processes));
  if (destroyed) return slow("Declare lost", `Declare ${name} lost`, () => declareLost(name), "primary");
  return button("Destroy…", `Destroy ${name}…`, { onclick: () => doom(name) }, "danger");
}

function doom(name) {
  doomed = name;
  if (session.token) confirm();
  else session.ask();
}

const destruction = () =>
  confirmation({
    question: `Destroy ${doomed}?`,
    warning:
      "Its nodes and hosts are killed, and its disks are erased. Whatever has not been copied to another datacenter is gone for good.",
    no: "Cancel",
    yes: `Erase the disks of ${doomed}`,
    run: () => order("fault", { do: "lose", name: doomed }),
  });

const declareLost = (name) => ask("/v1/admin/declare-lost", { method: "POST", body: JSON.stringify({ name }) });

/** Puts new machines, with empty disks, in a lost datacenter's place. */
async function rebuild(name, processes) {
  await order("fault", { do: "replace", name });
  for (const process of processes) await order("fault", { do: "start", name: process.name });
}
