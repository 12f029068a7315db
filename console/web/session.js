// Who is signed in. No cookie is used, so no other page can have the browser act for them.

import { redraw } from "./dom.js";

export const session = {
  token: sessionStorage.token ?? "",
  /** Whether to show the sign-in in place of the page. */
  wanted: false,
  /** Why the last token was turned down, if it was. */
  refusal: "",

  /** Loading the page again asks anew for all that was refused, and forgets all that was seen with another token. */
  signIn(token) {
    if (/[^ -~]/.test(token)) {
      this.refusal = "That has a character which no token has, such as a curly quote."; // and no header may have
      return;
    }
    sessionStorage.token = token;
    location.reload();
  },

  signOut() {
    sessionStorage.clear();
    location.reload();
  },

  ask() {
    this.wanted = true;
    redraw();
  },

  /** A node has refused a request that was made with a token, or with none. */
  refused(token, why) {
    if (token !== this.token) return;
    sessionStorage.clear();
    Object.assign(this, { token: "", wanted: true, refusal: token ? why : this.refusal });
  },
};
