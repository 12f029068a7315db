// The controls that only `berth dev` has.

import { h } from "../dom.js";
import { capital } from "../format.js";
import { order } from "../watch.js";
import { action, choice, icon } from "./parts.js";

const CURES = { down: "start", paused: "resume", slow: "resume" };

const fault = (body) => order("fault", body);

/** No heal brings such a datacenter back, nor its links. */
export const isDestroyed = (dev, dc) => Boolean(dev?.processes.some((p) => p.dc === dc && p.state === "lost"));

const healable = (dev) => dev.cuts.filter((ends) => !ends.some((dc) => isDestroyed(dev, dc)));

/** Heals every link, and starts what is down. */
async function healAll({ processes }) {
  await fault({ do: "heal" });
  for (const { name, state } of processes) if (CURES[state]) await fault({ do: CURES[state], name });
}

export function demoButtons(dev) {
  const loaded = dev.load_seconds > 0;
  const broken = healable(dev).length > 0 || dev.processes.some((p) => CURES[p.state]);
  const title = loaded
    ? `It stops by itself in ${Math.ceil(dev.load_seconds / 60)} min`
    : "About 200 requests a second, for ten minutes";
  return h(
    ".buttons",
    h(
      "button.load",
      { title, ...action("load", () => order("load", { on: !loaded })) },
      icon(loaded ? "stop" : "play"),
      loaded ? "Stop demo load" : "Start demo load",
    ),
    h("button", { class: broken && "primary", ...action("heal", () => healAll(dev), broken) }, "Heal everything"),
  );
}

/** The props of a button that kills a process or brings it back, and the verb for that. */
export function processSwitch({ name, state }) {
  const verb = CURES[state] ?? "kill";
  const word = capital(verb);
  return [
    { "aria-label": `${word} ${name}`, ...action(name, () => fault({ do: verb, name }), state !== "lost") },
    word,
  ];
}

export function datacenterSwitch(dev, dc, all) {
  if (all.length === 1) return null;
  const destroyed = isDestroyed(dev, dc);
  const cuts = dev.cuts.filter((ends) => ends.includes(dc));
  const isolated = !destroyed && cuts.length === 2 * (all.length - 1);
  const word = isolated ? "Heal" : "Cut";
  const run = () => fault({ do: isolated ? "uncut" : "cut", from: [dc] });
  return h(
    "button.small",
    { "aria-label": `${word} ${dc}`, class: isolated && "primary", ...action(dc, run, !destroyed) },
    word,
  );
}

const link = { from: "us-west", way: "one", to: "eu-west" };

export function linkCutter(all) {
  if (all.length === 1) return null;
  if (!all.includes(link.to)) link.to = all[0];
  const cut = () => fault({ do: "cut", from: [link.from], to: [link.to], one_way: link.way === "one" });
  return h(
    "form.cutter",
    choice("From", link, "from", all),
    choice("Direction", link, "way", [
      ["one", "→"],
      ["both", "↔"],
    ]),
    choice("To", link, "to", all),
    h("button.small", { "aria-label": "Cut this link", ...action("link", cut, link.from !== link.to) }, "Cut"),
  );
}
