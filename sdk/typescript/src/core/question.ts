import type { AwaitCopy, Load, Save, Stopped } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { MIN_BULK, PAGE_BYTES, patience, type Ticket } from "./bulk.js";
import { RESEND_EVERY } from "./host.js";
import { asHost } from "./origin.js";

/** The wait doubles with each repeat, up to this. At a fixed interval, copies would keep a leader that is behind from catching up. */
const LONGEST_PATIENCE = 8 * RESEND_EVERY;

/** How long to wait for a State that is known to have been sent, in milliseconds, before asking for it. */
const STATE_PATIENCE = 50;

/**
 * Returns a fraction that differs from actor to actor. Large Saves that a leader has dropped together would otherwise come back
 * together each time, and it has room for only a few at once.
 */
const jitter = (id: string): number => ([...id].reduce((sum, c) => sum + c.charCodeAt(0), 0) % 16) / 16;

/** How far the leader has got through this host's Saves. */
export interface Progress {
  /** When the last that it answered was sent. */
  sentAt: number;
  /** When it counts as silent, if it answers no other. */
  until: number;
  /** When the newest was first sent. */
  newestAt: number;
}

/** Says when to send an actor's one open question to the leader: a Load, a Save, an AwaitCopy or Stopped. */
export class Question {
  readonly #actor: Actor;
  #askedIn: bigint | undefined;
  #askedAfter = 0; // so many reconnections
  #againAt = 0;
  #repeats = 0;
  #isSave = false;
  // Its first and last copies on this connection.
  #firstSentAt = Number.NEGATIVE_INFINITY;
  #sentAt = Number.NEGATIVE_INFINITY;
  #ticket: Ticket | undefined;

  constructor(actor: Actor) {
    this.#actor = actor;
  }

  get #sentOnThisConnection(): boolean {
    const { shard } = this.#actor;
    return this.#askedIn === shard.term && this.#askedAfter === shard.reconnections;
  }

  /** Takes the size of the question, or of its answer. For the time, see `Ticket`. */
  isDue(size: number | "page", phaseBegan?: number): boolean {
    const { shard } = this.#actor;
    const bytes = size === "page" ? PAGE_BYTES : size;
    if (bytes >= MIN_BULK)
      this.#ticket ??= shard.bulk.join(bytes, phaseBegan, () =>
        asHost(() => queueMicrotask(() => this.#actor.advance())),
      );
    if (!shard.leader || this.#ticket?.state === "waiting") return false;
    if (!this.#sentOnThisConnection) return true;
    // While the leader still answers Saves that were sent before it, the question is most likely in its queue.
    // Repeats would keep that queue long, since alarms pass no gateway that could refuse them.
    const now = shard.host.now();
    const queued = now < shard.progress.until && shard.progress.sentAt < this.#sentAt;
    return now >= this.#againAt && !queued && !this.#leftToNewest(now);
  }

  /**
   * Whether a later Save is unanswered too. Only the newest is then repeated, since its answer shows which of the others are lost.
   * A leader whose commits wait behind its queue answers none for a while, and repeats of all would keep it so.
   * The newest may never be answered, if its generation ends, so the others wait no longer than between their last repeats.
   */
  #leftToNewest(now: number): boolean {
    const { sentAt, newestAt } = this.#actor.shard.progress;
    return this.#isSave && sentAt < this.#sentAt && this.#sentAt < newestAt && now < this.#sentAt + LONGEST_PATIENCE;
  }

  ask(message: Load | Save | AwaitCopy | Stopped): void {
    const { shard } = this.#actor;
    shard.send(shard.leader, message);
    this.#repeats = this.#sentOnThisConnection ? this.#repeats + 1 : 0;
    this.#sentAt = shard.host.now();
    if (this.#repeats === 0) this.#firstSentAt = this.#sentAt;
    this.#isSave = message.$typeName === "berth.v1.Save";
    if (this.#repeats === 0 && this.#isSave) shard.progress.newestAt = this.#sentAt;
    this.#askedIn = shard.term;
    this.#askedAfter = shard.reconnections;
    let wait = Math.min(patience(this.#ticket) * 2 ** this.#repeats, LONGEST_PATIENCE);
    if (this.#ticket && this.#repeats > 0) wait -= (wait / 2) * jitter(this.#actor.id);
    this.#againAt = this.#sentAt + wait;
  }

  /** Puts off the first Load, because the State is known to be on its way. */
  expectState(): void {
    if (this.#askedIn !== undefined) return;
    const { shard } = this.#actor;
    this.#askedIn = shard.term;
    this.#againAt = shard.host.now() + STATE_PATIENCE;
  }

  saved(): void {
    const { shard } = this.#actor;
    shard.progress.sentAt = this.#firstSentAt;
    shard.progress.until = shard.host.now() + RESEND_EVERY;
    this.answered();
  }

  answered(): void {
    if (this.#ticket) this.#actor.shard.bulk.leave(this.#ticket);
    this.#askedIn = this.#ticket = undefined;
  }
}
