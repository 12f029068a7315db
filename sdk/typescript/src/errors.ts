/** Why a request failed. A newer cluster may add to these. */
export type ErrorCode =
  // The request is at fault.
  | "bad_request"
  | "too_large"
  | "unknown_namespace"
  | "unknown_actor_name"
  | "unknown_method"
  | "unknown_home"
  | "not_found"
  | "unauthenticated"
  | "forbidden"
  | "idempotency_key_reused"
  // It would have taken its namespace or its actor past a quota.
  | "quota_exceeded"
  // An operator has stopped the caller.
  | "namespace_suspended"
  | "subject_revoked"
  // The call reached its actor and failed there.
  | "actor_error"
  | "actor_panic"
  | "actor_timeout"
  | "state_lost"
  | "call_cycle"
  | "parts_lost"
  | "not_upgraded"
  // The task whose output was read has ended so.
  | "task_failed"
  | "task_cancelled"
  // It may succeed if repeated.
  | "stale_actor"
  | "unavailable"
  | "no_majority"
  | "no_host"
  | "held_for_restore"
  | "disk_full"
  | "overloaded"
  | "timeout"
  | "stream_broken"
  | "not_replicated"
  // The caller's signal ended it. The error's cause is the signal's reason.
  | "aborted"
  | (string & {});

const RETRYABLE = new Set<ErrorCode>([
  "stale_actor",
  "unavailable",
  "no_majority",
  "no_host",
  "held_for_restore",
  "disk_full",
  "overloaded",
  "timeout",
  "stream_broken",
  "not_replicated",
]);

export interface BerthErrorOptions {
  readonly retryable?: boolean;
  readonly executed?: "no" | "maybe";
  readonly actorId?: string;
  readonly cutOff?: boolean;
  readonly streamOpened?: boolean;
  /** @internal */
  readonly fence?: bigint;
  /** @internal */
  readonly endsDoubt?: boolean;
  /** @internal */
  readonly takenPlace?: number;
  readonly cause?: unknown;
}

/** A request that failed, after whatever retries were safe. */
export class BerthError extends Error {
  override readonly name = "BerthError";
  readonly code: ErrorCode;
  readonly detail: string;
  /** Whether it may succeed later. */
  readonly retryable: boolean;
  /** "no" means that it has not taken effect and never will. "maybe" means that it may have, or may yet. */
  readonly executed: "no" | "maybe";
  /** The only actor that it can have reached. To repeat it safely, pin it to this, with the same idempotency key. */
  readonly actorId: string | undefined;
  /** A datacenter or a shard that it needs has been out of service for seconds, so a prompt retry would be wasted. */
  readonly cutOff: boolean;
  /** It asked for a stream, whose handler may have started. A repeat would be another run. */
  readonly streamOpened: boolean;
  /** @internal The fence that refused an attempt at a call, which the next must name. */
  declare readonly fence?: bigint;
  /** @internal No attempt at the request has taken effect, and a fence stops all that have been made. */
  declare readonly endsDoubt?: boolean;
  /** @internal Which of the call's places another body has taken. */
  declare readonly takenPlace?: number;

  constructor(code: ErrorCode, detail: string, options: BerthErrorOptions = {}) {
    super(`${code}: ${detail}`, options.cause === undefined ? {} : { cause: options.cause });
    this.code = code;
    this.detail = detail;
    this.retryable = options.retryable ?? RETRYABLE.has(code);
    this.executed = options.executed ?? "no";
    this.actorId = options.actorId;
    this.cutOff = options.cutOff || code === "no_majority";
    this.streamOpened = options.streamOpened || code === "stream_broken";
    // JSON.stringify would throw at a bigint that it could see.
    if (options.fence) Object.defineProperty(this, "fence", { value: options.fence });
    if (options.endsDoubt) Object.defineProperty(this, "endsDoubt", { value: true });
    if (options.takenPlace) Object.defineProperty(this, "takenPlace", { value: options.takenPlace });
  }
}

/** @internal Marks an error that no further try would change. A program may have two copies of the SDK, and `instanceof` knows only one. */
export const FINAL = Symbol.for("berth.final");

/** Thrown by a handler, it fails the call with `bad_request`. Its own other errors are an `actor_error`. */
export class BadRequest extends Error {
  override readonly name = "BadRequest";

  /** @internal */
  get [FINAL](): boolean {
    return true;
  }
}
