import type { Exchange, Http } from "./http.js";

const HEADER = "Berth-Affinity";
const PROBE_EVERY = 250;
const MAX_PROBES = 8;

const draw = () => ({ [HEADER]: crypto.getRandomValues(new Uint32Array(1)).join() });

/**
 * Lets a client that has only a proxy's URL stay with one node, and leave it. The proxy chooses by a hash of this header, as
 * deploy/nginx/berth.conf does. With no health checks of its own, it would otherwise give a frozen node its share of requests for good.
 */
export class Affinity {
  header: Readonly<Record<string, string>> = draw();
  #search: Promise<void> | undefined;

  /** Leaves the node that a request with this header went to, unless the client has done so already. */
  leave(header: Affinity["header"]): void {
    if (header === this.header) this.header = draw();
  }

  /** Looks for a node that answers, for a moment. A mere draw would too often lead to the silent one again. */
  seek(http: Http, url: string): Promise<void> {
    this.#search ??= new Promise((resolve) => {
      const probes: Exchange[] = [];
      let over = false;
      const settle = (header: Affinity["header"]) => {
        if (over) return;
        [over, this.header, this.#search] = [true, header, undefined];
        clearInterval(timer);
        for (const { hangUp } of probes) hangUp();
        resolve();
      };
      const probe = () => {
        const headers = draw();
        if (probes.length === MAX_PROBES) return settle(headers);
        const exchange = http(`${url}/healthz`, { method: "GET", headers, body: undefined });
        const heard = () => settle(headers);
        exchange.answer.then(heard, heard);
        probes.push(exchange);
      };
      const timer = setInterval(probe, PROBE_EVERY);
      probe();
    });
    return this.#search;
  }
}
