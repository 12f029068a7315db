// Requests. A node serves the page and its API itself; `berth dev` relays to whichever node is named.

import { session } from "./session.js";

/** A request that failed. Its code is the API's, or "unreachable" if nothing answered. */
export class Failure extends Error {
  constructor(code, detail, maybe = false) {
    super(detail);
    Object.assign(this, { code, maybe });
  }
}

const LONGEST_MS = 15_000; // a node answers within ten seconds
const MAX_FENCES = 4; // each copy that a browser sends may leave a new one, and so may each new generation
/** Refusals that no copy of a request gets after another has taken effect. */
const SAME_FOR_EVERY_COPY = ["bad_request", "forbidden", "still_heard"];

/** Resolves to a successful response's headers and text, or throws a Failure. */
export async function request(url, { timeout = LONGEST_MS, ...options } = {}, fencesMet = 0) {
  const changes = Boolean(options.method);
  const { token } = session;
  const headers = { ...options.headers, ...(token && { Authorization: `Bearer ${token}` }) };
  let response;
  let text;
  try {
    response = await fetch(url, { ...options, headers, cache: "no-store", signal: AbortSignal.timeout(timeout) });
    text = await response.text();
    // Over plain HTTP a browser takes an answer that ended within its headers for a whole one with no body.
    const unsure = !text && response.url.startsWith("http:");
    if (unsure && response.headers.get("Content-Length") !== "0") throw new Error("the answer was cut short");
  } catch {
    throw new Failure("unreachable", `${location.host} does not answer`, changes);
  }
  if (response.ok) return { headers: response.headers, text };
  if (response.headers.get("Content-Type") === "application/problem+json") {
    const { code, detail, executed, fence, retryable, tombstone } = JSON.parse(text);
    // A call that has had no answer may pass a fence. After a loss of state, every call meets one.
    // A create may be told of one too, but a node refuses it if it names one.
    if (fence && options.headers?.["Berth-Attempt"] && fencesMet < MAX_FENCES) {
      const past = { ...options.headers, "Berth-Fence": fence };
      return request(url, { ...options, timeout, headers: past }, fencesMet + 1);
    }
    if (code === "unauthenticated" || (code === "forbidden" && url.endsWith("/status"))) session.refused(token, detail);
    // A browser sends a request again by itself if its connection breaks, and a refusal speaks of one copy only.
    // A host looks for an earlier copy's receipt before it says that it lacks the method.
    const refusesAll = code === "unknown_method" || (executed === "no" && SAME_FOR_EVERY_COPY.includes(code));
    throw Object.assign(new Failure(code, detail, changes && !refusesAll), { retryable, tombstone });
  }
  // It is not a node's answer, and a proxy may have passed the request on.
  throw new Failure(response.status === 502 ? "unreachable" : "refused", text.trim(), changes);
}

export const json = async (response) => parse((await response).text);
export const post = (url, body) => json(request(url, { method: "POST", body: JSON.stringify(body) }));

/** Like JSON.parse, but an integer too large for JavaScript is shown with the digits that it came with. */
export const parse = (text) =>
  JSON.parse(text, (_, value, context) =>
    typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER && context
      ? JSON.rawJSON(context.source)
      : value,
  );

/** The URL of a path on a node. With no name, that is the one which served the page. */
export const on = (node, path) => (node ? `dev/nodes/${node}${path}` : path);

/** The path and query of one of an actor's routes. Only a plain key goes in the path, since a proxy could make another of any other. */
export function actorPath({ namespace, name, key }, route = "") {
  const [n, a, k] = [namespace, name, key].map(encodeURIComponent);
  if (/^[a-z0-9_-]+$/.test(key)) return `/namespaces/${n}/actors/${a}/${k}${route}`;
  return `/namespaces/${n}/actor/${a}${route}${route.includes("?") ? "&" : "?"}berth-key=${k}`;
}
