import { h } from "../dom.js";
import { count, integer, sum } from "../format.js";
import { rateAt } from "../history.js";
import { hostsOf, nodesOf } from "./cluster.js";
import { copies } from "./copies.js";
import { datacenterSwitch, linkCutter, processSwitch } from "./faults.js";
import { map } from "./map.js";
import { badge, card, empty, prose, skeleton, tone } from "./parts.js";
import { plots } from "./plots.js";
import { storm } from "./storm.js";

export const overview = (cluster) =>
  h(
    ".overview",
    map(cluster),
    datacenters(cluster),
    copies(cluster),
    plots(cluster),
    cluster.dev && storm(),
    problems(cluster),
  );

function emptying(evacuation) {
  if (!evacuation) return "";
  return evacuation.done ? ", evacuated" : `, ${integer(evacuation.actors_left)} actors to evacuate`;
}

function datacenters(cluster) {
  const { status, dev } = cluster;
  const key = (shape, text) => h("span.key", h("i.pip", { class: shape }), text);
  const props = { title: "Datacenters", class: "datacenters", note: [key("node", "Node"), key("host", "Host")] };
  if (!status) return card(props, skeleton(5));
  const names = status.datacenters.map((dc) => dc.name);
  const [nodes, hosts] = [nodesOf(cluster), hostsOf(cluster)];
  const row = ({ name, state, voter, evacuation }) => {
    const here = (p) => p.dc === name;
    const role = (voter === false ? ", no vote" : "") + emptying(evacuation);
    const rate = sum(nodes.filter(here), (node) => rateAt(node.name) ?? 0);
    return h(
      "li",
      h(".name", h("strong", name), h("span", badge(state), h("span.rate", `${integer(rate)} req/s${role}`))),
      h(
        ".pips",
        nodes.filter(here).map((p) => pip(p, "node")),
        hosts.filter(here).map((p) => pip(p, "host")),
      ),
      dev && datacenterSwitch(dev, name, names),
    );
  };
  return card(
    props,
    h("ul", status.datacenters.map(row)),
    dev &&
      h(
        "footer",
        h("p", "Click a node or host to kill it.", names.length > 1 && " Or cut one link:"),
        linkCutter(names),
      ),
  );
}

function pip({ name, state, process }, shape) {
  const mark = h("i.pip", { class: `${shape} ${tone(state)}` });
  const title = `${name} is ${state}`;
  if (!process) return h("span", { title, role: "img", "aria-label": title }, mark);
  const [props, word] = processSwitch(process);
  return h("button.plain", { ...props, title: `${title}. ${word} it.` }, mark);
}

function problems({ status, failure }) {
  const props = { title: "Problems", class: "problems" };
  if (failure) return card(props, empty("Not known", h("p", "No node is answering this page.")));
  const all = status?.problems ?? [];
  const item = ({ severity, summary, advice }) =>
    h("li", badge(severity), h("div", h("p", prose(summary)), h("p.advice", prose(advice))));
  const none = empty("Nothing is wrong", h("p", "When something is, this says what, why, and what to do."));
  return card(
    { ...props, note: all.length > 0 && count(all.length, "problem") },
    !status ? skeleton(3) : all.length ? h("ul", all.map(item)) : none,
  );
}
