// Keeps the token of a client or a host fresh. It checks nothing: that is for the nodes.

import { BerthError } from "./errors.js";
import { pause } from "./retry/wait.js";

/** A token, or a function that returns the one to use now. */
export type TokenSource = string | (() => string | Promise<string>);

/** The source is asked again when half of a token's life is left, and never sooner than this, in milliseconds. */
const MIN_REST = 250;
/** A token that seems to have expired, as by a wrong clock, is used for this long unless a node refuses it. */
const BLIND_REST = 60_000;
/** Bounds one wait for the source. It is then asked again, but its late answer is still taken. */
const PATIENCE = 5000;
/** Bounds it for a dial that has a good token. It is a small part of a host's lease. */
const DIAL_PATIENCE = 250;

export class Tokens {
  readonly #source: TokenSource;
  readonly #longestRest: number;
  #token = "";
  #asked = 0;
  #due = 0;
  /** A node has refused a token since the source last answered. */
  #doubted = false;
  #asking: Promise<string> | undefined;
  /** Ends that wait. */
  #stopAsking = () => {};
  /** How often the source has been asked, and the newest of those that has brought a token. */
  #questions = 0;
  #answered = 0;
  /** When the source was first asked since it last returned or threw. */
  #silentSince: number | undefined;

  constructor(source: TokenSource, longestRest: number) {
    this.#source = source;
    this.#longestRest = longestRest;
  }

  /** Whether another token may follow one that is refused. */
  get renewable(): boolean {
    return typeof this.#source !== "string";
  }

  /** Whether the source is keeping us waiting. A refusal of the last token is then not final, since a good one may follow. */
  get awaited(): boolean {
    return this.#silentSince !== undefined && performance.now() - this.#silentSince > DIAL_PATIENCE;
  }

  /** That of the last token, with which any new connection is made. */
  get keyScope(): string {
    return keyScope(this.#token);
  }

  /** Returns the last token, and asks for another if that is due. While the source fails, the last has to do. */
  async get(): Promise<string> {
    if (Date.now() < this.#due) return this.#token;
    this.#asking ??= this.#ask().finally(() => {
      this.#asking = undefined;
    });
    return this.#asking;
  }

  /**
   * Is `get` for a request with so many milliseconds left. If there is a last token, it waits only half of that for another.
   * One that the request has had refused is of no use to it, and would make a slow source look like a lack of rights.
   */
  async getWithin(left: number, signal: AbortSignal | undefined, refused = ""): Promise<string> {
    const hasSpare = () => this.#token !== "" && this.#token !== refused;
    if (Date.now() < this.#due && (hasSpare() || !this.awaited)) return this.#token;
    const waiting = new AbortController();
    const stopWaiting = () => waiting.abort();
    signal?.addEventListener("abort", stopWaiting);
    if (signal?.aborted) stopWaiting();
    try {
      const token = await Promise.race([this.get(), pause(hasSpare() ? left / 2 : left, waiting.signal)]);
      if (signal?.aborted) throw new BerthError("aborted", "the caller gave up", { cause: signal.reason });
      if (!hasSpare() && (token === undefined || this.awaited)) throw tooSlow();
      return this.#token;
    } catch (error) {
      // All who wait share the source's failure, and each adds to its error what is true of its own request.
      const { code, detail, cause } = error as BerthError;
      throw new BerthError(code, detail, { cause });
    } finally {
      signal?.removeEventListener("abort", stopWaiting);
      stopWaiting();
    }
  }

  /** Is `get`, but hardly waits while the last token is good, or a host would lose its lease meanwhile. */
  getForDial(): Promise<string> {
    const good = !this.#doubted && expiry(this.#token) > Date.now() + 1000;
    return good ? this.getWithin(2 * DIAL_PATIENCE, undefined) : this.get();
  }

  /** Has the source asked again soon, since a node has refused the token. */
  doubt(): void {
    this.#due = this.#asked + MIN_REST;
    this.#doubted = true;
  }

  /** Calls `send` with each token that comes after the one that was sent, until the function that it returns is called. */
  follow(sent: string, send: (token: string) => void, { keepAlive = true } = {}): () => void {
    let [last, stopped] = [sent, !this.renewable];
    const wait = () => {
      const rest = this.#token === last ? this.#due - Date.now() : 0; // another may have come during the dial
      const timer = setTimeout(renew, Math.max(rest, MIN_REST));
      if (!keepAlive) (timer as { unref?(): void }).unref?.(); // a browser's timers have none
      return timer;
    };
    const renew = async () => {
      const token = await this.get().catch(() => last);
      if (stopped) return;
      if (token !== last) send(token);
      [last, timer] = [token, wait()];
    };
    let timer = stopped ? undefined : wait();
    return () => {
      stopped = true;
      clearTimeout(timer);
    };
  }

  async #ask(): Promise<string> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    try {
      await new Promise<void>((resolve, reject) => {
        timer = setTimeout(() => reject(tooSlow()), PATIENCE);
        this.#stopAsking = resolve;
        this.#consult().catch((cause) => {
          reject(new BerthError("unauthenticated", "the token's source failed", { cause }));
        });
      });
    } catch (error) {
      if (!this.#token) throw error;
      this.#rest();
    } finally {
      clearTimeout(timer);
    }
    return this.#token;
  }

  /** Calls the source, and takes its token however late that comes. Otherwise a source that is always slow would never give one. */
  async #consult(): Promise<void> {
    const [source, question] = [this.#source, ++this.#questions];
    this.#silentSince ??= performance.now();
    let answer: string;
    try {
      answer = await (typeof source === "string" ? source : source());
    } finally {
      this.#silentSince = undefined;
    }
    if (question < this.#answered) return; // it must not replace a newer token
    if (answer) [this.#token, this.#answered] = [checkToken(answer.trim(), this.#token), question];
    this.#rest();
    this.#stopAsking();
  }

  /** Sets when the source is next asked. */
  #rest(): void {
    this.#asked = Date.now();
    this.#doubted = false;
    const left = expiry(this.#token) - this.#asked;
    const rest = left > 0 || !this.#token ? Math.max(left / 2, MIN_REST) : BLIND_REST;
    this.#due = this.#asked + Math.min(rest, this.#longestRest);
  }
}

const tooSlow = () => new BerthError("timeout", "the token's source did not answer in time");

/** A source may return whatever its backend answered, such as a proxy's error page. That must not replace a good token. */
function checkToken(token: string, last: string): string {
  if (/^[\w.-]+$/.test(token) && (expiry(token) > 0 || expiry(last) === 0)) return token;
  throw new Error("what it returned is not a token");
}

/** What is not a JWT has none. */
function claimsOf(token: string): { exp?: number; sub?: string; berth?: { actor?: string } } {
  try {
    const payload = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    return JSON.parse(new TextDecoder().decode(Uint8Array.from(payload, (byte) => byte.charCodeAt(0)))) ?? {};
  } catch {
    return {};
  }
}

/** It is long ago for what is not a JWT. */
const expiry = (token: string): number => Number(claimsOf(token).exp) * 1000 || 0;

/**
 * Says whose idempotency keys a token uses, as a node decides it. A request that is repeated in another scope finds none
 * of its receipts or fences, and takes effect again.
 */
export function keyScope(token = ""): string {
  const { sub, berth } = claimsOf(token);
  return `${berth?.actor ? "narrowed" : "wide"}/${sub ?? ""}`;
}

/** Why a request in doubt ends, with "unauthenticated", once its scope is no longer to be had. */
export const SCOPE_CHANGED = "the token changed its subject or narrowing, so a repeat could take effect twice";
