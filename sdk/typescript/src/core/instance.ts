import type { Actor } from "./actor.js";
import { MAX_EPHEMERAL_WAITING } from "./ephemeral.js";
import { Failure, NO_REPLY, type Outcome } from "./host.js";
import { MAX_LARGE_SENDS } from "./large.js";
import { asHost, currentOrigin } from "./origin.js";
import { listUnbound, loseFrom, sleepEndsSockets } from "./sockets.js";
import type { Transaction } from "./submit.js";
import { type Task, Turn } from "./turn.js";

/** Bounds the messages that an instance has queued. Past MAX_EPHEMERAL_WAITING it takes no ephemeral ones. */
const MAX_QUEUED = MAX_LARGE_SENDS;
/** Neighbouring sends share a turn up to this many bytes, which keeps that within the limits of a call. */
const MAX_BATCH = 512 << 10;
/** More than a post takes besides its data, or than one of its exceptions does. */
const SEND_OVERHEAD = 128;

const ENDED = new Failure("unavailable", "the actor's instance has ended");
const SENDS: Task = { job: { type: "transaction", name: "sends", handler() {} } };

/** One send, broadcast or close from outside a handler. */
export interface Send {
  /** Makes it, as a handler would. */
  readonly make: (turn: Turn) => void;
  readonly bytes?: number;
  readonly exceptions?: number;
  readonly ephemeral?: boolean;
}

/** Neighbouring sends. The core runs them with no handler. */
interface Batch {
  sends: Send[];
  bytes: number;
  /** Some are not ephemeral. */
  reliable: boolean;
}

/**
 * An actor of a kind with bound sockets, as its program has it in memory: its locals, and the sockets that those know.
 * Through it, code that runs outside any handler queues sends and transactions.
 *
 * It ends with its generation, or when something that it queued fails, or when the locals are dropped. Memory may then be ahead of
 * what is saved or sent. So nothing more that it has queued runs, and its sockets close before anything else is sent.
 * The next handler begins another. See journal/instances.md.
 */
export class Instance {
  ended = false;
  /** It must not call back into the core. */
  onEnd: (() => void) | undefined;

  readonly #actor: Actor;
  /** The last thing that it queued, if that has yet to run. */
  #open: Batch | undefined;
  #queued = 0;
  readonly #unbound: string[];

  constructor(actor: Actor) {
    this.#actor = actor;
    this.#unbound = listUnbound(actor);
  }

  /** Queues a transaction whose failure ends the instance. */
  submit({ task, done }: Transaction): void {
    this.#noteQueuer();
    this.#open = undefined;
    this.#noteWrite();
    this.#submit({
      task,
      answer: () => {
        if (this.ended) return ENDED;
        this.#actor.locals?.use();
        return undefined;
      },
      done: (outcome, maybe) => {
        if (outcome instanceof Failure) this.#fail(outcome);
        done(outcome, maybe);
      },
    });
  }

  /** Queues a send behind the actor's calls. It does nothing once the instance has ended. */
  send(send: Send): void {
    this.#noteQueuer();
    // A socket from before the kind bound them would outlive a send that never ran. For it, any such send is late.
    if (!send.ephemeral) for (const to of this.#unbound.splice(0)) loseFrom(this.#actor, { to, except: [] });
    if (this.ended || (send.ephemeral && this.#queued >= MAX_EPHEMERAL_WAITING)) return;
    if (this.#queued >= MAX_QUEUED) {
      this.#fail(new Failure("overloaded", "too many messages are waiting for their turn"));
      this.#advanceSoon();
      return;
    }
    if (!send.ephemeral) this.#noteWrite();
    const size = (send.bytes ?? 0) + SEND_OVERHEAD * (1 + (send.exceptions ?? 0));
    const open = this.#open && this.#open.bytes + size <= MAX_BATCH ? this.#open : undefined;
    const batch = open ?? { sends: [], bytes: 0, reliable: false };
    batch.sends.push(send);
    batch.bytes += size;
    batch.reliable ||= !send.ephemeral;
    this.#queued += size;
    this.#open = batch;
    if (open) return;
    this.#submit({
      task: SENDS,
      answer: () => this.#run(batch),
      wasIdle: () => !sleepEndsSockets(this.#actor), // or a library's timer would keep an empty room awake for ever
      done: (outcome) => this.#settle(batch, outcome),
    });
  }

  end(): void {
    if (this.ended) return;
    this.ended = true;
    this.onEnd?.();
  }

  /** Earns the running call a receipt if that is what queues a write, or its repeat would queue another. */
  #noteWrite(): void {
    const { turn } = this.#actor.runner;
    if (turn?.call?.idempotencyKey && turn === currentOrigin() && !this.ended) turn.queuedWrites = true;
  }

  /** What a handler queues must not outlive its failure. */
  #noteQueuer(): void {
    const turn = currentOrigin();
    if (this.ended || !(turn instanceof Turn) || turn.actor !== this.#actor || turn.returned) return;
    if (turn.over) {
      this.end();
      this.#advanceSoon();
    } else {
      this.#actor.locals?.use();
    }
  }

  #submit(transaction: Transaction): void {
    if (this.ended) {
      transaction.done(ENDED, false);
      return;
    }
    this.#actor.calls.admitTransaction(transaction);
    this.#advanceSoon();
  }

  /** Not at once, since no handler may start in the middle of the library's code. It also lets a loop's sends share a turn. */
  #advanceSoon(): void {
    asHost(() =>
      queueMicrotask(() => {
        this.#actor.advance();
        this.#actor.shard.host.trials?.advance();
      }),
    );
  }

  #run(batch: Batch): Outcome {
    if (this.ended) return ENDED;
    const turn = new Turn(this.#actor, SENDS, undefined, Number.POSITIVE_INFINITY);
    for (const { make } of batch.sends) make(turn);
    const outcome = turn.failure ?? this.#actor.shard.quotas.charge(turn, 0, this.#actor.shard.host.now()) ?? NO_REPLY;
    if (outcome instanceof Failure) this.#fail(outcome);
    else turn.commit(outcome);
    this.#settle(batch, outcome);
    return outcome;
  }

  /** Hears that a batch has run or has been refused, and again when its outcome is released. */
  #settle(batch: Batch, outcome: Outcome): void {
    if (this.#open === batch) this.#open = undefined;
    this.#queued -= batch.bytes;
    batch.bytes = batch.sends.length = 0;
    if (outcome instanceof Failure && batch.reliable) this.#fail(outcome);
  }

  /** Ends the instance because of something that it queued, for which nobody may be waiting. */
  #fail(failure: Failure): void {
    if (!this.ended && failure.code !== "stale_route") this.#actor.kind?.instanceFailed(this.#actor.key, failure);
    this.end();
  }
}
