// Where an HTTP request about an actor goes.

import { BerthError } from "../errors.js";
import { checkKey } from "../input.js";

/** Gives the path and query of one of an actor's routes, such as "", "/move" or "?consistent=true". */
export type Locator = (route: string) => string;

/** A key with nothing in it for a proxy to decode, merge, resolve or fold. */
const PLAIN_KEY = /^[a-z0-9_-]+$/;

/** Any other key goes in the query. In the path, a proxy could turn "/report" into "report", and the node could not tell. */
export function locate(namespace: string, name: string, key: string): Locator {
  // Names are checked at each use, so that a bad one fails a request as it would at a node.
  const prefix = (noun: string) => `/v1/namespaces/${segment(namespace)}/${noun}/${segment(name)}`;
  if (PLAIN_KEY.test(checkKey(key))) return (route) => `${prefix("actors")}/${key}${route}`;
  const parameter = `berth-key=${encodeURIComponent(key)}`;
  return (route) => withQuery(prefix("actor") + route, parameter);
}

export const withQuery = (target: string, query: string): string =>
  `${target}${target.includes("?") ? "&" : "?"}${query}`;

/** Checks a name that goes in the path. A node would refuse the others too, unless a proxy had first made some other name of them. */
export function segment(name: string): string {
  if (/^[\w.-]+$/.test(name) && name !== "." && name !== "..") return name;
  throw new BerthError(
    "bad_request",
    `${JSON.stringify(name)} is no namespace, actor name or method: those have only letters, digits, "-", "_" and "."`,
  );
}
