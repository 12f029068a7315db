import { create } from "@bufbuild/protobuf";
import { newReply } from "../wire/generated/codec.js";
import { ErrorSchema, type Reply, type Request, type Ring } from "../wire/messages.js";
import type { Generation } from "./actor.js";
import { type Bytes, fromText } from "./bytes.js";
import { Failure, type Host, microseconds, NO_REPLY, type Outcome } from "./host.js";
import type { Slot } from "./receipts.js";
import { fenceKey, type Receipt } from "./slots.js";
import type { Stream } from "./stream.js";
import type { Transaction } from "./submit.js";

/** Where one answer goes. */
export interface Attempt {
  readonly node: number;
  readonly seq: bigint;
  readonly stream: boolean;
  readonly arrived: number;
}

/** One call of an actor, however many attempts at it have arrived. A Ring or a queued transaction is a call with none. */
export class Call {
  /** Its handler has called another actor. */
  called = false;
  /** Which of its places another call has taken, or 0. See places.ts. */
  displaced = 0;
  readonly idempotencyKey: Bytes;
  /** Those not yet answered. */
  attempts: Attempt[] = [];
  ring: Ring | undefined;
  transaction: Transaction | undefined;
  stream: Stream | undefined;
  /** Where the reply is, if it repeats a call that wrote. */
  receipt: Slot | undefined;
  /** And under which key. */
  receiptKey: Bytes;
  /** It has changed nothing, and no mark has its reply. */
  answerUnsaved = false;

  outcome: Outcome = NO_REPLY;
  /** It wrote, now or in an earlier attempt. */
  wrote = false;
  /** One of its attempts says that others may be on their way. */
  repeat: boolean;
  /** The latest fence that any of its attempts may pass. */
  fence: bigint;
  /** It has its own fence, or will have before its outcome leaves. */
  fenced = false;
  /** It has a final error that another run of it might not have. */
  failedForGood = false;
  /** It has so failed, or is refused for lack of disk space, and no attempt at it can have been saved. */
  canEndDoubt = false;
  /** The host is done with it. */
  answered = false;
  /** The Save that must be acknowledged before its outcome leaves. */
  awaits = 0;
  /** Since when it has waited for that, if it had to. */
  savingSince: number | undefined;
  /** How long its handler ran, if that did. */
  ran: number | undefined;

  constructor(
    /** The first attempt. */
    readonly request: Request,
    public expires: number,
  ) {
    this.idempotencyKey = this.receiptKey = fromText(request.idempotencyKey);
    this.repeat = request.repeat;
    this.fence = request.fence;
  }

  /**
   * A success that wrote nothing leaves no receipt, so another attempt could arrive after it and write. Nor does a refusal.
   * This is asked as the outcome is about to leave, since a repeat may join until then.
   */
  get needsFence(): boolean {
    const failed = this.outcome instanceof Failure;
    return (
      this.repeat &&
      (!failed || this.failedForGood || this.canEndDoubt) &&
      !this.wrote &&
      !this.fenced &&
      this.idempotencyKey !== ""
    );
  }

  /** It is a caller's call of one of the program's methods, and has succeeded with nothing to save. */
  get onlyRead(): boolean {
    if (this.outcome instanceof Failure || this.wrote || this.fenced || this.stream) return false;
    return this.attempts.length > 0 && !this.request.method.startsWith("$");
  }

  /** What a slot holds for it: its receipt, or its fence. */
  get remembered(): Receipt {
    return this.fenced ? { idempotencyKey: fenceKey(this.idempotencyKey), reply: NO_REPLY } : this;
  }

  get reply(): Uint8Array {
    return this.outcome instanceof Failure ? NO_REPLY : this.outcome;
  }
}

export function answer(
  host: Host,
  from: Generation,
  to: Attempt,
  outcome: Outcome,
  maybe = false,
  now = host.now(),
): Reply {
  const reply = newReply();
  reply.seq = to.seq;
  reply.id = from.id;
  reply.generation = from.generation;
  reply.host = host.name;
  reply.heldUs = microseconds(now - to.arrived);
  if (outcome instanceof Failure) reply.error = create(ErrorSchema, { ...outcome, maybe });
  else reply.body = outcome;
  return reply;
}

/** Counts the calls that were admitted and are not yet answered. */
export class Usage {
  calls = 0;
  #bytes = 0;

  constructor(
    private readonly maxCalls: number,
    private readonly maxBytes: number,
  ) {}

  get full(): boolean {
    return this.calls >= this.maxCalls || this.#bytes >= this.maxBytes;
  }

  count(call: Call, sign: 1 | -1): void {
    this.calls += sign;
    this.#bytes += sign * call.request.body.length;
  }
}
