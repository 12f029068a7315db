// The 5,000-client storm, and what came of it.

import { post } from "../api.js";
import { h } from "../dom.js";
import { integer, millis, sum } from "../format.js";
import { actorLink } from "./actors.js";
import { action, card, empty, icon } from "./parts.js";

let outcome = null;

async function fire() {
  outcome = await post("dev/storm");
}

export const storm = () =>
  card(
    {
      title: "Storm",
      class: "storm",
      note: h("button.small.primary", action("storm", fire), icon("bolt"), "Fire the storm"),
    },
    h(
      ".outcome",
      { "aria-live": "polite" },
      outcome
        ? result(outcome)
        : empty(
            "5,000 clients, one new key",
            h(
              "p",
              "They race from four datacenters, within 200 ms, to create the same actor. Exactly one ID may come back.",
            ),
          ),
    ),
  );

function result({ key, actors, crowds }) {
  const slowest = Math.max(...crowds.map((crowd) => crowd.slowest_ms));
  const figure = (value, name, props = {}) => h("p", props, h("strong", value), h("span", name));
  const href = actorLink({ namespace: "default", name: "counter", key });
  const row = ({ dc, answered, failed, error, slowest_ms }) =>
    h(
      "li",
      { title: error },
      h("span", dc),
      failed ? h("span.reason", error) : h(".meter", h("i", { style: `width: ${(slowest_ms / slowest) * 100 || 0}%` })),
      failed ? h("span.bad", `${integer(failed)} failed`) : h("span", answered ? millis(slowest_ms) : ""),
    );
  return [
    h(
      ".totals",
      h(
        ".figures",
        figure(integer(sum(crowds, (crowd) => crowd.answered)), "answers"),
        figure(actors.length, actors.length === 1 ? "ID" : "IDs", { class: actors.length > 1 && "bad" }),
        figure(millis(actors.length ? slowest : null), "slowest wait"),
      ),
      actors.map(({ id, home }) => h("a.winner", { href }, h("code", id), h("span", `homed in ${home}`))),
    ),
    h("ul", { "aria-label": "The slowest wait in each datacenter" }, crowds.map(row)),
  ];
}
