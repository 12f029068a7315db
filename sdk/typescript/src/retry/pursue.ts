// How one request gets done. An idempotency key makes it safe to repeat a request to the same actor. The danger
// is the key's next actor, which has never heard of it. So every attempt is pinned to an ID that was found first,
// and once one may have taken effect, that pin never changes.

import { BerthError } from "../errors.js";
import { Budget } from "./budget.js";
import { backoff, pause } from "./wait.js";

const FIRST_BACKOFF = 10;
const DISK_FULL_RETRIES = 2;
const LONGEST_BACKOFF = 1000;
/** Nodes find each other within half of this after a heal. */
const CUT_BACKOFF = 3000;
const MAX_REMEMBERED = 10_000;

/** What an attempt at a call must say of the earlier ones, so that none of them writes after the answer. */
export interface Past {
  /** One of them may still be on its way. */
  readonly repeat: boolean;
  /** The last fence that one of them met, or 0. */
  readonly fence: bigint;
}

/** Both steps take the milliseconds that are left, and fail with a BerthError. */
export interface Errand<T> {
  /** "namespace/name/key". */
  readonly key: string;
  /** The only actor that the caller will have. */
  readonly pin?: string | undefined;
  /** Each attempt may be sent twice with no sign, so no refusal shows that the errand has not reached that actor. */
  readonly mayResend?: boolean;
  /**
   * The caller asks what became of an errand that ends in doubt at a destroyed actor. Only then may it start with a remembered ID.
   * Otherwise one unanswered attempt would tie it for good to an actor that may have been destroyed long before.
   */
  readonly holdsInquest?: boolean;
  readonly timeout: number;
  readonly signal?: AbortSignal | undefined;
  /** Finds the ID of the key's actor. */
  resolve(left: number): Promise<string>;
  attempt(id: string, left: number, past: Past): Promise<T>;
  /** Returns the result, if an attempt's error shows that the errand was done before. */
  doneBefore?(error: BerthError, id: string): T | undefined;
  /** Says that no attempt may follow one that failed so, though the error is retryable for whoever asked. */
  isFinal?(error: BerthError): boolean;
}

export class Pursuer {
  readonly #budget = new Budget();
  /** The IDs of recent keys, in two halves so that forgetting costs nothing. A wrong one costs a round trip. */
  #recent = new Map<string, string>();
  #older = new Map<string, string>();

  /** Gets an errand done that changes an actor, and has the same idempotency key in every attempt. */
  pinned<T>(errand: Errand<T>): Promise<T> {
    const { key, pin, mayResend, holdsInquest } = errand;
    let id = holdsInquest && !pin ? (this.#recent.get(key) ?? this.#older.get(key)) : pin;
    let doubt = false;
    let fence = 0n;
    return this.repeat(errand, async (left) => {
      try {
        id ??= await errand.resolve(left());
      } catch (error) {
        throw error instanceof BerthError ? amend(error, { executed: "no" }) : error;
      }
      if (holdsInquest && !pin) this.#remember(key, id);
      try {
        return await errand.attempt(id, left(), { repeat: doubt, fence });
      } catch (error) {
        if (!(error instanceof BerthError)) throw error;
        const done = errand.doneBefore?.(error, id);
        if (done) return done;
        doubt ||= error.executed === "maybe";
        fence = error.fence ?? fence;
        if (errand.isFinal?.(error)) throw new Final(amend(error, { actorId: id }));
        if (error.code !== "stale_actor") throw amend(error, { actorId: id });
        this.#forget(key);
        if (pin || doubt || mayResend) throw new Final(amend(error, { actorId: id }));
        id = undefined; // the pin was our own, and nothing has happened under it
        throw error;
      }
    });
  }

  /** Makes attempts until one succeeds, one fails for good, or the time is up. */
  async repeat<T>(
    { timeout, signal }: Pick<Errand<T>, "timeout" | "signal">,
    attempt: (left: () => number) => Promise<T>,
  ): Promise<T> {
    const deadline = performance.now() + timeout;
    const left = () => deadline - performance.now();
    let past: { executed?: "maybe"; actorId?: string } = {};
    let waitedOut = false;
    this.#budget.earn();
    for (let failures = 0; ; failures++) {
      if (signal?.aborted) throw new BerthError("aborted", "the caller gave up", { ...past, cause: signal.reason });
      try {
        return await attempt(left);
      } catch (thrown) {
        const error = thrown instanceof Final ? thrown.error : thrown;
        if (!(error instanceof BerthError)) throw error;
        if (error.endsDoubt && past.executed) throw error;
        if (error.executed === "maybe") past = { executed: "maybe", actorId: error.actorId };
        const atOnce = failures === 0 && (error.code === "stale_actor" || error.fence);
        let wait = atOnce ? 0 : backoff(failures, FIRST_BACKOFF, LONGEST_BACKOFF);
        let inTime = 2 * wait < left();
        if (error.cutOff) {
          // Only twice more: once soon, in case the cut is healing, and once as late as will do.
          const spare = left() - timeout / 5;
          wait = waitedOut ? spare : Math.min(spare, backoff(0, CUT_BACKOFF, CUT_BACKOFF));
          inTime = spare > FIRST_BACKOFF; // a timer may be a little early
          waitedOut = true;
        } else if (error.code === "not_replicated") {
          inTime = false; // its gateway has waited for as long as it could, or waiting cannot help
        } else if (error.code === "held_for_restore") {
          // Seldom, and never too late to be answered, which would turn a sure no into a maybe.
          const spare = left() - timeout / 5;
          wait = Math.min(spare, backoff(failures, LONGEST_BACKOFF, 4 * LONGEST_BACKOFF));
          inTime = spare > FIRST_BACKOFF;
        } else if (error.code === "disk_full") {
          // A pause in writes is soon over, but a full disk is not, and each attempt runs the handler again.
          wait = backoff(0, LONGEST_BACKOFF / 2, LONGEST_BACKOFF / 2);
          inTime = 2 * wait < left() && (failures < DISK_FULL_RETRIES || past.executed !== undefined);
        } else if (error.code === "overloaded" && !past.executed) {
          // An overloaded node is slow to read an attempt and to serve it. A late one would turn a sure no into a maybe.
          inTime = left() - wait >= timeout / 2;
        }
        const again = error === thrown && error.retryable && inTime;
        // A request in doubt is worth settling, however loaded the cluster is.
        const affordable = () => error.code !== "overloaded" || past.executed || this.#budget.spend();
        if (!again || !affordable()) throw conclude(amend(error, past));
        await pause(wait, signal);
      }
    }
  }

  #remember(key: string, id: string): void {
    if (this.#recent.size >= MAX_REMEMBERED) [this.#older, this.#recent] = [this.#recent, new Map()];
    this.#recent.set(key, id);
  }

  #forget(key: string): void {
    this.#recent.delete(key);
    this.#older.delete(key);
  }
}

/** Ends the attempts, though the error is retryable for whoever asked. */
export class Final {
  constructor(readonly error: BerthError) {}
}

/** "disk_full" says that a request was refused, which is not known of one that has an attempt in doubt. */
function conclude(error: BerthError): BerthError {
  const { code, detail, executed, actorId, streamOpened } = error;
  if (code !== "disk_full" || executed === "no") return error;
  return new BerthError("unavailable", detail, { executed, actorId, streamOpened });
}

function amend(error: BerthError, news: Partial<Pick<BerthError, "executed" | "actorId">>): BerthError {
  return Object.assign(error, news);
}
