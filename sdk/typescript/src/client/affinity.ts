import type { Exchange, Http } from "./http.js";

const HEADER = "Berth-Affinity";
const PROBE_EVERY = 250;
const MAX_PROBES = 8;

/** Which probe of a search was answered first. */
type Found = "the first" | "a later one" | "none";

const draw = () => ({ [HEADER]: crypto.getRandomValues(new Uint32Array(1)).join() });

/**
 * Lets a client that has only a proxy's URL stay with one node, and leave it. The proxy chooses by a hash of this header, as
 * deploy/nginx/berth.conf does. With no health checks of its own, it would otherwise give a frozen node its share of requests for good.
 */
export class Affinity {
  header: Readonly<Record<string, string>> = draw();
  #search: Promise<Found> | undefined;

  /** Leaves the node that a request with this header went to, unless the client has done so already. */
  leave(header: Affinity["header"]): void {
    if (header === this.header) this.header = draw();
  }

  /** Reports whether a slow request's node seems frozen while another answers. Otherwise a copy would only slow it further. */
  async findsBetter(http: Http, url: string, headers: Affinity["header"]): Promise<boolean> {
    const began = performance.now();
    const found = await this.#seek(http, url);
    if (found !== "the first") return found === "a later one";
    // No probe has met a silent node, so it asks the request's own.
    const { answer, hangUp } = http(`${url}/healthz`, { method: "GET", headers, body: undefined });
    return new Promise<boolean>((resolve) => {
      const timer = setTimeout(resolve, PROBE_EVERY + 2 * (performance.now() - began), true);
      const heard = () => {
        clearTimeout(timer);
        resolve(false);
      };
      answer.then(heard, heard); // a page that only its namespace allows sees a refused preflight as a failure
    }).finally(hangUp);
  }

  /** Looks for a node that answers, for a moment. A mere draw would too often lead to the silent one again. */
  #seek(http: Http, url: string): Promise<Found> {
    this.#search ??= new Promise((resolve) => {
      const probes: Exchange[] = [];
      let over = false;
      const settle = (header: Affinity["header"], found: Found) => {
        if (over) return;
        [over, this.header, this.#search] = [true, header, undefined];
        clearInterval(timer);
        for (const { hangUp } of probes) hangUp();
        resolve(found);
      };
      const probe = () => {
        const headers = draw();
        if (probes.length === MAX_PROBES) return settle(headers, "none");
        const exchange = http(`${url}/healthz`, { method: "GET", headers, body: undefined });
        const heard = () => settle(headers, exchange === probes[0] ? "the first" : "a later one");
        exchange.answer.then(heard, heard);
        probes.push(exchange);
      };
      const timer = setInterval(probe, PROBE_EVERY);
      probe();
    });
    return this.#search;
  }
}
