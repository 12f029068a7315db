import { create } from "@bufbuild/protobuf";
import { toMilliseconds } from "../wire/frame.js";
import { newRequest } from "../wire/generated/codec.js";
import { RecallSchema, type Request, RequestSchema, type Ring } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { toArray } from "./bytes.js";
import { type Attempt, answer, Call, Usage } from "./call.js";
import { MayBeDone } from "./family.js";
import { Failure, MAX_TIMEOUT, microseconds, type Outcome, RESEND_EVERY, STALE_ROUTE } from "./host.js";
import { OWED_METHOD } from "./owed.js";
import { Pace } from "./pace.js";
import { Queue } from "./queue.js";
import { wantsRenewal } from "./renewal.js";
import { type SavedSlot, slotKey, withoutFingerprint } from "./slots.js";
import { answerDownload, SOCKET_METHOD } from "./sockets.js";
import type { Transaction } from "./submit.js";
import { Table } from "./table.js";
import { TASK_METHOD } from "./task-calls.js";

const MAX_ATTEMPTS = 32; // a slow call from another actor has up to 22 with no fault
const MAX_CHAIN = 16;
/** No call starts while this much of an actor's replies is waiting for a Save or a lease. */
const MAX_HELD_BYTES = 8 << 20;

const FINAL_FAILURES = new Set([
  "actor_error",
  "actor_panic",
  "actor_timeout",
  "bad_request",
  "too_large",
  "quota_exceeded",
]);

export const TIMED_OUT = new Failure("timeout", "the call ran out of time on the actor's host");
const TOO_MANY = new Failure("overloaded", "too many calls are waiting for this actor");
const TOO_MANY_ATTEMPTS = new Failure("overloaded", "too many attempts at this call wait");
const COPIED_LATE = new Failure(
  "not_replicated",
  "a second datacenter confirmed a copy of the actor's state too late for this call",
);
const KEY_REUSED = new Failure(
  "idempotency_key_reused",
  "this idempotency key was already used for a different request to this actor",
);
/**
 * Only a receipt can say which of two different calls owns a key, so the gateway must try again once the other has ended.
 * A final refusal could turn away the true repeat of a saved call, because an impostor was queued first.
 */
const KEY_IN_USE = new Failure("unavailable", "a different call with this idempotency key is under way");

/** An actor's unanswered calls. Each passes from queued to its turn, or to recalling, and then to held. */
export class Calls {
  readonly queued = new Queue<Call>();
  readonly pace = new Pace();
  readonly #recalling = new Queue<Call>();
  readonly #held = new Queue<Call>();
  readonly #actor: Actor;
  readonly #admitted = new Usage(8 << 10, 32 << 20);
  readonly #byKey = new Table<Call>();
  #heldBytes = 0;
  #ringing = false;
  #submitted = 0;
  /** The slots that have been asked for, and when to ask again. */
  #recalls: { slots: Set<number>; until: number } | undefined;
  /** When the last was answered. */
  lastUsed = 0;

  constructor(actor: Actor) {
    this.#actor = actor;
  }

  get empty(): boolean {
    return this.#admitted.calls === 0;
  }

  get clogged(): boolean {
    return this.#heldBytes >= MAX_HELD_BYTES;
  }

  /** Queues a call, or joins it to an earlier attempt, or refuses it. */
  admit(attempt: Attempt, request: Request): void {
    if (request.onlyReads) request.method = request.method.replace(/^\?/, "");
    const from = Math.min(attempt.arrived, toMilliseconds(request.timeoutFrom) || attempt.arrived);
    const call = new Call(request, from + Math.min(request.timeoutMs || MAX_TIMEOUT, MAX_TIMEOUT));
    const earlier = this.#byKey.get(withoutFingerprint(call.idempotencyKey));
    if (earlier && earlier.idempotencyKey !== call.idempotencyKey) {
      this.#answer(attempt, KEY_IN_USE, false);
      return;
    }
    const piece = earlier || this.#closed() ? undefined : answerDownload(this.#actor, request);
    if (piece) {
      this.#answer(attempt, piece, false);
      return;
    }
    // No handler waits for the report of a lost send, or for a word about a task or other work.
    const waitedFor =
      request.method !== SOCKET_METHOD && request.method !== TASK_METHOD && request.method !== OWED_METHOD;
    const cycle = waitedFor && (request.chain.length > MAX_CHAIN || request.chain.includes(this.#actor.id));
    const refusal = cycle
      ? new Failure("call_cycle", `${this.#actor.key} is waiting for this call, or over ${MAX_CHAIN} actors are`)
      : earlier
        ? join(earlier, attempt, call, this.#actor.storage.uncopied ? COPIED_LATE : TOO_MANY_ATTEMPTS)
        : (this.#closed() ??
          this.#full() ??
          this.#actor.shard.quotas.refuseWriter(this.#actor, request, call.idempotencyKey));
    if (refusal) {
      this.#answer(attempt, refusal, earlier !== undefined);
    } else if (!earlier) {
      call.attempts = [attempt];
      this.#enqueue(call);
    }
  }

  admitRing(ring: Ring): void {
    if (this.#ringing || this.#closed() || this.#full()) return;
    const call = new Call(create(RequestSchema), this.#now() + MAX_TIMEOUT);
    call.ring = ring;
    this.#ringing = true;
    this.#enqueue(call);
  }

  admitTransaction(transaction: Transaction): void {
    const refusal = this.#closed() ?? this.#full();
    if (refusal) {
      transaction.done(refusal, false);
      return;
    }
    // Its seq tells its calls to other actors from those of another transaction.
    const request = newRequest();
    request.seq = BigInt(++this.#submitted);
    if (transaction.body) request.body = transaction.body;
    const call = new Call(request, Number.POSITIVE_INFINITY);
    call.transaction = transaction;
    this.#enqueue(call);
  }

  /** Has a repeat wait, out of the way of other calls, while the home reads its receipt. */
  recall(call: Call): void {
    call.wrote = true;
    this.#recalling.push(call);
    this.#askFor(call);
  }

  recalled(slot: SavedSlot): void {
    this.#recalling.retain((call) => {
      // An answer that is late, or from a deposed leader, may show the slot's last use, even with this key in it.
      if (call.receipt?.number !== slot.number || call.receipt.savedAt !== slot.savedAt) return true;
      const key = withoutFingerprint(call.receiptKey);
      const receipt = slot.receipts.find(({ idempotencyKey }) => withoutFingerprint(idempotencyKey) === key);
      if (!receipt) return true;
      this.#recalls?.slots.delete(slot.number);
      call.wrote = receipt.idempotencyKey === call.receiptKey;
      if (call.wrote && wantsRenewal(this.#actor, call.request, call.idempotencyKey))
        this.#actor.storage.addReceipt(call, receipt.reply);
      this.hold(call, call.wrote ? receipt.reply : KEY_REUSED);
      return false;
    });
  }

  /** Keeps a call's outcome until every write so far is saved. */
  hold(call: Call, outcome: Outcome): void {
    const { storage } = this.#actor;
    call.outcome = outcome;
    call.failedForGood =
      outcome instanceof Failure &&
      FINAL_FAILURES.has(outcome.code) &&
      !call.request.stream &&
      call.idempotencyKey !== "" &&
      !storage.garbled &&
      !storage.lost;
    // A receipt may have been lost with its actor's state. And a call that fails with its actor's hook may not have looked for one.
    call.canEndDoubt =
      outcome instanceof Failure &&
      (outcome.code === "disk_full" || call.failedForGood) &&
      !call.request.stream &&
      !storage.onceLost &&
      !storage.receipts?.find(call.idempotencyKey, this.#now());
    // Other calls' fences are no part of what a read has seen, so one slow read does not stop the rest while the standby is out of reach.
    const passes = this.#actor.kind?.replicated && storage.awaitsOnlyFences && call.onlyRead;
    call.awaits = passes ? storage.saved : storage.latest;
    if (call.request.replicated) storage.awaitedUpTo = Math.max(storage.awaitedUpTo, call.awaits);
    if (call.awaits > storage.saved) call.savingSince = this.#now();
    this.#heldBytes += call.reply.length;
    if (passes) this.#held.unshift(call);
    else this.#held.push(call);
  }

  /** The only way out for an outcome. */
  release(): void {
    const { shard, storage } = this.#actor;
    for (let call = this.#held.first; call && call.awaits <= storage.saved; call = this.#held.first) {
      if ((call.attempts.length > 0 || call.transaction) && !this.#actor.leased) return;
      if (call.needsFence && !storage.fenceInMemory(call)) {
        this.#held.shift();
        this.#heldBytes -= call.reply.length;
        storage.addFence(call, shard.quotas.shortOfRoom(this.#actor.key));
        this.hold(call, call.outcome);
        continue;
      }
      const now = this.#now();
      if (call.answerUnsaved && call.attempts.length > 0) shard.host.answers.add(this.#actor, call, now);
      if (!call.stream?.end(call.outcome)) {
        for (const attempt of call.attempts)
          this.#answer(attempt, call.outcome, call.outcome instanceof MayBeDone, call, now);
      }
      this.#held.shift();
      this.#forget(call, now);
      call.transaction?.done(call.outcome, false);
    }
  }

  /** Fails the calls whose time is up, and asks again for receipts that are overdue. */
  expire(): void {
    const now = this.#now();
    this.#actor.sockets?.early.resumeOverdue(now);
    const keep = (call: Call) => {
      if (now < call.expires) return true;
      // One that wrote stays until it is saved, for a later attempt to join.
      if (call.wrote) this.#fail(call, TIMED_OUT);
      else this.drop(call, TIMED_OUT);
      return call.wrote;
    };
    this.queued.retain((call) => {
      if (!this.pace.tooLate(call, now)) return keep(call);
      const stalled = !this.#actor.runner.running && this.#actor.storage.uncopied;
      this.drop(call, stalled || this.pace.blamesCopy(now) ? COPIED_LATE : TOO_MANY);
      return false;
    });
    this.#held.retain(keep);
    this.#recalling.retain((call) => {
      // A slot that has expired may be overwritten.
      const inTime = now < Math.min(call.expires, call.receipt?.expires ?? 0);
      if (inTime) this.#askFor(call);
      else this.drop(call, TIMED_OUT);
      return inTime;
    });
  }

  /** Fails the calls that have not started, because the generation is ending. */
  turnAwayWaiting(): void {
    this.#actor.sockets?.early.resumeOverdue(Number.POSITIVE_INFINITY);
    this.#turnAway(this.#recalling);
    this.#turnAway(this.queued);
  }

  turnAwayHeld(): void {
    this.#turnAway(this.#held);
  }

  /** Ends a call that is in no queue, with a failure that tells nothing of its outcome. */
  drop(call: Call, failure: Failure): void {
    this.#fail(call, failure);
    this.#forget(call);
    call.transaction?.done(failure, call.wrote);
  }

  #closed(): Failure | undefined {
    const { phase, shard, failoverLease } = this.#actor;
    // With no failover lease, its home knows whether it is worth waiting.
    return (phase === "loading" || phase === "serving") && shard.failover.covers(failoverLease)
      ? undefined
      : STALE_ROUTE;
  }

  #full(): Failure | undefined {
    if (this.#admitted.full) return TOO_MANY;
    if (this.#actor.shard.admitted.full) return new Failure("overloaded", "too many calls are waiting on its host");
    if (this.#actor.shard.host.outOfMemory) return new Failure("overloaded", "this actor's host is short of memory");
    if (this.#actor.shard.runaways.waits(this.#actor.key))
      return new Failure("overloaded", "this actor's handlers do not return, and its host is short of memory");
    return undefined;
  }

  #enqueue(call: Call): void {
    if (call.idempotencyKey) this.#byKey.set(withoutFingerprint(call.idempotencyKey), call);
    this.#admitted.count(call, 1);
    this.#actor.shard.admitted.count(call, 1);
    this.queued.push(call);
    const { load } = this.#actor.shard.host;
    if (load) load.arrived++;
  }

  #askFor({ receipt }: Call): void {
    const { shard, key, id, generation } = this.#actor;
    const now = this.#now();
    if (!this.#recalls || now >= this.#recalls.until) this.#recalls = { slots: new Set(), until: now + RESEND_EVERY };
    if (!receipt || this.#recalls.slots.has(receipt.number)) return;
    this.#recalls.slots.add(receipt.number);
    shard.send(shard.leader, create(RecallSchema, { key, id, generation, entryKey: slotKey(receipt.number) }));
  }

  #turnAway(queue: Queue<Call>): void {
    for (let call = queue.shift(); call; call = queue.shift()) this.drop(call, STALE_ROUTE);
  }

  #fail(call: Call, failure: Failure): void {
    if (!call.stream?.break(failure)) {
      for (const attempt of call.attempts) this.#answer(attempt, failure, call.wrote);
    }
    call.attempts = [];
  }

  #forget(call: Call, now = this.#now()): void {
    this.#byKey.delete(withoutFingerprint(call.idempotencyKey));
    this.#admitted.count(call, -1);
    this.#actor.shard.admitted.count(call, -1);
    this.#heldBytes -= call.reply.length;
    if (call.ring) this.#ringing = false;
    call.answered = true;
    if (!call.transaction?.wasIdle?.() && call.request.method !== OWED_METHOD) this.lastUsed = now;
  }

  #answer(attempt: Attempt, outcome: Outcome, maybe: boolean, released?: Call, now = this.#now()): void {
    const { shard } = this.#actor;
    const reply = answer(shard.host, this.#actor, attempt, outcome, maybe, now);
    if (released?.savingSince !== undefined) reply.savingUs = microseconds(now - released.savingSince);
    if (released?.ran !== undefined) reply.handlerUs = microseconds(released.ran);
    if (released && (!reply.error || released.failedForGood)) reply.unsaved = !released.wrote && !released.fenced;
    if (released && reply.error) reply.error.endsDoubt = released.fenced && released.canEndDoubt;
    if (released && this.#actor.kind?.replicated) reply.replicated = !reply.error || reply.error.code === "actor_error";
    if (released && this.#actor.kind?.followsAfter) reply.followsAfter = this.#actor.kind.followsAfter;
    if (released?.request.replicated) reply.lastSave = toArray(this.#actor.storage.lastSave);
    shard.send(attempt.node, reply);
  }

  #now(): number {
    return this.#actor.shard.host.now();
  }
}

function join(
  call: Call,
  attempt: Attempt,
  { expires, repeat, fence, request }: Call,
  ifFull: Failure,
): Failure | undefined {
  const known = call.attempts.some(({ node, seq }) => node === attempt.node && seq === attempt.seq);
  if (call.stream?.opened) {
    if (known) return undefined;
    return new Failure(attempt.stream ? "stream_broken" : "unavailable", "the call is streaming to another attempt");
  }
  if (!known) {
    if (call.attempts.length === MAX_ATTEMPTS) return ifFull;
    call.attempts.push(attempt);
  }
  call.expires = Math.max(call.expires, expires);
  call.repeat ||= repeat;
  call.request.replicated ||= request.replicated;
  if (fence > call.fence) call.fence = fence;
  return undefined;
}
