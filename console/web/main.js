// The page's frame: its bar, and whichever view the URL's fragment names.

import { h, mount, redraw } from "./dom.js";
import { capital } from "./format.js";
import { session } from "./session.js";
import { actorsView, openActors } from "./views/actors.js";
import { clusterView } from "./views/cluster.js";
import { headline } from "./views/headline.js";
import { overview } from "./views/overview.js";
import { icon, toast } from "./views/parts.js";
import { sessionButton, signInView } from "./views/signin.js";
import { ask, cluster, watch } from "./watch.js";

const PAGES = [
  { path: "", title: "Overview", view: overview },
  { path: "cluster", title: "Cluster", view: clusterView },
  { path: "actors", title: "Actors", view: actorsView, open: openActors },
];

let page;

function route() {
  const [path, query] = location.hash.slice(2).split("?");
  page = PAGES.find((p) => p.path === path) ?? PAGES[0];
  page.open?.(new URLSearchParams(query));
  document.title = `${page.title} · Berth`;
  redraw();
}

function switchTheme() {
  const root = document.documentElement;
  const dark = root.dataset.theme ? root.dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  localStorage.theme = root.dataset.theme = dark ? "light" : "dark";
}

const bar = () =>
  h(
    "header.bar",
    h("a.brand", { href: "#/" }, h("img", { src: "icon.svg", alt: "", width: 24, height: 24 }), h("span", "Berth")),
    h(
      "nav",
      PAGES.map((p) => h("a", { href: `#/${p.path}`, "aria-current": p === page && "page" }, p.title)),
      cluster.dev?.examples?.map((name) =>
        h("a", { href: `examples/${name}/`, target: "_blank" }, capital(name), icon("away")),
      ),
    ),
    h("span.source", cluster.status && ["Seen from ", h("code", cluster.status.node)]),
    cluster.dev && h("span.tag", "berth dev"),
    sessionButton(cluster.dev),
    h("button.plain", { onclick: switchTheme, "aria-label": "Switch between light and dark" }, icon("theme")),
  );

if (localStorage.theme) document.documentElement.dataset.theme = localStorage.theme;
addEventListener("hashchange", route);
addEventListener("resize", redraw);
route();
mount(document.body, () => [
  bar(),
  session.wanted
    ? h("main", { key: "signin" }, signInView(cluster.dev))
    : h("main", headline(), h(".page", { key: page.path, class: cluster.failure && "stale" }, page.view(cluster))),
  toast(),
]);
watch();
// Under `berth dev` the status needs no token, so nothing else would find out at once that this one is wrong.
if (session.token) ask("/v1/admin/namespaces").catch(redraw);
