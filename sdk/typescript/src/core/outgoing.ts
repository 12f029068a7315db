import { create } from "@bufbuild/protobuf";
import { toNanoseconds } from "../wire/frame.js";
import { Op, type Reply, ReplySchema, type Request } from "../wire/messages.js";
import { ATTEMPT_LIFE, MAX_TIMEOUT } from "./host.js";
import type { Shard } from "./shard.js";
import type { Turn } from "./turn.js";

/** A request goes again after this long, in case its connection ended. The gateway repeats every copy, so more would crowd a slow call out. */
const REPEAT_AFTER = 3000;
/** What a gateway's last word is allowed for the way back. */
const MARGIN = 50;
const MAX_PER_TURN = 1024;

/** A turn, or what stands in for one in a task. */
type Asker = Pick<Turn, "actor" | "deadline" | "over" | "returned" | "heldUp" | "maySpeak">;

interface Pending {
  readonly turn: Asker;
  readonly request: Request;
  readonly deadline: number;
  readonly resolve: (reply: Reply) => void;
  readonly askedIn: bigint;
  sends: number;
  sentIn: bigint;
  againAt: number;
}

/** The requests that a shard's handlers make of other actors. Each must be safe to send twice. */
export class Outgoing {
  readonly #shard: Shard;
  readonly #bySeq = new Map<bigint, Pending>();
  readonly #byTurn = new Map<Asker, Set<Pending>>();
  #lastSeq = 0n;

  constructor(shard: Shard) {
    this.#shard = shard;
  }

  nextSeq(): bigint {
    return ++this.#lastSeq;
  }

  /** Resolves with the reply, or with an error once the time is up or the turn is over. */
  ask(turn: Asker, request: Request, timeout: number): Promise<Reply> {
    return new Promise((resolve) => {
      const deadline = Math.min(turn.deadline, this.#shard.host.now() + Math.min(timeout, MAX_TIMEOUT));
      const pending = { turn, request, deadline, resolve, askedIn: this.#shard.term, sends: 0, sentIn: 0n, againAt: 0 };
      const siblings = this.#byTurn.get(turn) ?? new Set();
      request.seq = this.nextSeq();
      this.#bySeq.set(request.seq, pending);
      this.#byTurn.set(turn, siblings.add(pending));
      if (turn.over || turn.returned) this.abandon(turn);
      else if (siblings.size > MAX_PER_TURN)
        this.#fail(pending, "overloaded", "the handler has too many calls under way");
      else this.#send(pending);
    });
  }

  /** Sends those of a turn's requests that are new or overdue, if they may leave. */
  pump(turn: Asker): void {
    for (const pending of this.#byTurn.get(turn) ?? []) this.#send(pending);
  }

  abandon(turn: Asker): void {
    for (const pending of this.#byTurn.get(turn) ?? []) this.#fail(pending, "aborted", "the handler's turn is over");
  }

  onReply(reply: Reply): void {
    const pending = this.#bySeq.get(reply.seq);
    if (!pending) return;
    if (reply.error && pending.sends > 1 && !reply.error.endsDoubt) reply.error.maybe = true; // it speaks for one copy only
    // A run that left nothing behind is no answer once there is a second copy, which may run again and write.
    if (!reply.unsaved || pending.sends === 1) this.#finish(pending, reply);
  }

  #send(pending: Pending): void {
    const { host, term, leader, outOfTouch } = this.#shard;
    const now = host.now();
    if (outOfTouch || pending.askedIn !== term) pending.turn.heldUp = true;
    if (now >= pending.deadline) {
      this.#fail(pending, "timeout", "no answer came in time");
    } else if ((pending.sentIn !== term || now >= pending.againAt) && pending.turn.maySpeak) {
      pending.request.timeoutMs = Math.max(Math.floor(pending.deadline - now - MARGIN), 1);
      pending.request.timeoutFrom = toNanoseconds(now);
      pending.request.repeat ||= pending.request.op === Op.CALL && pending.sends > 0;
      this.#shard.send(leader, pending.request);
      pending.sends++;
      pending.sentIn = term;
      pending.againAt = now + REPEAT_AFTER;
    }
  }

  #fail(pending: Pending, code: string, detail: string): void {
    const maybe = pending.sends > 0 && pending.request.op === Op.CALL;
    this.#finish(pending, create(ReplySchema, { error: { code, detail, maybe } }));
  }

  #finish(pending: Pending, reply: Reply): void {
    const siblings = this.#byTurn.get(pending.turn);
    siblings?.delete(pending);
    if (siblings?.size === 0) this.#byTurn.delete(pending.turn);
    this.#bySeq.delete(pending.request.seq);
    if (reply.error?.maybe) pending.turn.actor.doubtUntil = this.#shard.host.now() + ATTEMPT_LIFE;
    pending.resolve(reply);
  }
}
