// Pieces that several views use.

import { h, redraw } from "../dom.js";

const TOAST_MS = 8000;

const TONES = {
  good: ["ok", "ready", "serving", "running", "awake"],
  warn: ["degraded", "waiting", "warning", "draining", "silent", "paused", "slow", "starting", "from a copy"],
  bad: ["unreachable", "cut off", "leaderless", "lost", "down", "error", "state lost", "no home"],
};

/** The class that colours a state. */
export const tone = (state) => Object.keys(TONES).find((name) => TONES[name].includes(state)) ?? "idle";

export const badge = (state) => h("span.badge", { class: tone(state) }, state === "ok" ? "healthy" : state);

export const card = ({ title, note, ...props }, ...body) =>
  h("section.card", { "aria-label": title, ...props }, h("header", h("h2", title), h(".note", note)), body);

export const empty = (title, ...more) => h(".empty", h("strong", title), more);

export const scrolling = (table) => h(".scroll", { tabindex: 0 }, table);

export const skeleton = (rows) =>
  h(
    ".skeleton",
    { "aria-busy": "true" },
    Array.from({ length: rows }, () => h("i")),
  );

/** Berth's own sentences, which quote commands in backticks. */
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? h("code", part) : part));

export const explain = ({ message, maybe }) =>
  prose(`${message.replace(/\.?$/, ".")}${maybe ? " It may have taken effect." : ""}`);

const ICONS = {
  away: "M6 4h6v6M12 4l-8 8",
  bolt: "M9 1.5 3.5 9H8l-1 5.5L12.5 7H8z",
  check: "M3.5 8.5l3 3 6-7",
  alert: "M8 3.5v5.5M8 12.4v.1",
  play: "M4.5 3v10l8.5-5z",
  stop: "M4 4h8v8H4z",
  search: "M11 11l3 3M7 12A5 5 0 1 0 7 2a5 5 0 0 0 0 10z",
  theme: "M8 14A6 6 0 1 0 8 2a6 6 0 0 0 0 12zM8 2v12M8 5h5M8 8h6M8 11h5",
};

export const icon = (name) =>
  h("svg.icon", { viewBox: "0 0 16 16", "aria-hidden": "true" }, h("path", { d: ICONS[name] }));

/** A choice among options, each a value or [value, text]. It writes to object[field]. */
export const choice = (label, object, field, options, changed) =>
  h(
    "select",
    {
      "aria-label": label,
      value: object[field],
      oninput(event) {
        object[field] = event.target.value;
        changed?.();
      },
    },
    options.map((option) => [option].flat()).map(([value, text = value]) => h("option", { value }, text)),
  );

/** The props of a text field that writes to object[field]. */
export const bind = (object, field, changed) => ({
  value: object[field],
  autocomplete: "off",
  autocapitalize: "off",
  spellcheck: "false",
  oninput(event) {
    object[field] = event.target.value;
    changed?.();
  },
});

const busy = new Set();
let failure = null;

/** The props of a button that does something slow. It takes no second click meanwhile, but keeps the focus. */
export const action = (id, run, enabled = true) => ({
  "aria-busy": busy.has(id) && "true",
  "aria-disabled": (busy.has(id) || !enabled) && "true",
  async onclick(event) {
    event.preventDefault();
    if (busy.has(id) || !enabled) return;
    busy.add(id);
    try {
      await run();
    } catch (error) {
      failure = error;
      setTimeout(dismiss, TOAST_MS, error);
    }
    busy.delete(id);
    redraw();
  },
});

function dismiss(shown) {
  if (failure === shown) failure = null;
  redraw();
}

export const toast = () => h(".toasts", { role: "alert" }, failure && h("p.toast", explain(failure)));

/** Opens the page's confirmation. */
export const confirm = () => document.querySelector("dialog").showModal();

/** Asks before something that cannot be undone. The second click of a double click, which may land on its button, is no answer. */
export function confirmation({ question, warning, no, yes, run }) {
  const close = () => document.querySelector("dialog").close();
  const { onclick, ...props } = action(question, () => {
    close();
    return run();
  });
  return h(
    "dialog",
    { "aria-label": question },
    h("h2", question),
    h("p", warning),
    h(
      ".buttons",
      h("button", { onclick: close }, no),
      h("button.danger.primary", { ...props, onclick: (event) => event.detail < 2 && onclick(event) }, yes),
    ),
  );
}
