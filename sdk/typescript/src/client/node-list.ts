/** What a node answers at /v1/nodes. */
interface Listing {
  readonly urls: readonly string[];
  readonly self?: string;
}

const normal = (url: string) => new URL(url).href.replace(/\/$/, "");

/** The URLs of a client's nodes. Its calls, streams and sockets all use this one list. */
export class NodeList {
  /** These are never given up, since they may be the only ones in reach. */
  readonly given: readonly string[];
  /** The nodes' own URLs. Behind a proxy or load balancer there are none. */
  learned: readonly string[] = [];

  constructor(urls: readonly string[]) {
    // "localhost:7710" would pass for a URL, whose scheme is localhost.
    const bad = urls.find((url) => !/^\s*https?:\/\//i.test(url));
    if (bad !== undefined) throw new TypeError(`a node's URL starts with http:// or https://, and "${bad}" does not`);
    this.given = urls.map(normal);
  }

  get all(): readonly string[] {
    return this.learned.length > 0 ? [...new Set([...this.learned, ...this.given])] : this.given;
  }

  /** Whether a URL is only a last resort: it was given, and the nodes no longer list it. */
  isSpare(url: string): boolean {
    return this.learned.length > 0 && !this.learned.includes(url);
  }

  /**
   * Takes up the answer of the node at `asked`, if that is the node's own URL. Behind a proxy that rewrites the Host header,
   * a node lists URLs that mean nothing here, and to which the token must not be sent.
   */
  learn(asked: string, { urls, self }: Listing): void {
    const listed = urls.map(normal);
    const direct = listed.includes(asked) || (self !== undefined && normal(self) === asked);
    if (direct && listed.length > 0) this.learned = listed;
  }
}
