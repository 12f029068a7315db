// Asks for a token. It is kept for as long as the tab is open, and sent only in a header.

import { h } from "../dom.js";
import { session } from "../session.js";

function submit(event) {
  event.preventDefault();
  session.signIn(event.target.elements.token.value.trim());
}

export const signInView = (dev) =>
  h(
    "form.card.signin",
    { onsubmit: submit },
    h("h1", "Sign in"),
    dev
      ? h(
          "p",
          "Paste the admin’s token. In the cluster’s folder, which is .berth unless you gave --dir, run ",
          h("code", "jq -r .token cluster.json"),
        )
      : h("p", "Paste a token of the cluster’s admin. To make one: ", h("code", "berth token admin -n '*'")),
    session.refusal && h("p.refusal", { role: "alert" }, session.refusal),
    h("input", { name: "token", type: "password", autocomplete: "off", required: true, "aria-label": "Token" }),
    h("button.primary", "Sign in"),
    dev && h("button", { type: "button", onclick: () => session.signOut() }, "Cancel"),
  );

export const sessionButton = (optional) =>
  session.token
    ? h("button.plain", { onclick: () => session.signOut() }, "Sign out")
    : optional && !session.wanted && h("button.plain", { onclick: () => session.ask() }, "Sign in");
