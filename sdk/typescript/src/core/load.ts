// A host measures its concurrency: how many of its handlers run at a time, on average. It also reports its delay and its
// capacity. If those stay well out of line with its peers', its leases ask it to spread. It then stops some actors as their calls
// end, and their next calls wake them elsewhere.

import { create } from "@bufbuild/protobuf";
import { toMilliseconds } from "../wire/frame.js";
import { type Concurrency, ConcurrencySchema, type Lease } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { Capacity } from "./capacity.js";
import { Delay } from "./delay.js";
import { TICK_EVERY } from "./host.js";
import { sleepEndsSockets } from "./sockets.js";

/** How long one measurement takes. The host takes at most one step in each. */
const ROUND = 2000;
/** How many of those it averages while nothing changes. */
const MAX_ROUNDS = 8;
/** About what a call costs a host outside its handler, and what a part of a stream costs. */
const CALL_OVERHEAD = 0.02;
/** A round's figure is taken to vary by this part even if it has countless calls, since machines do. */
const ROUND_NOISE = 0.1;
/** A step that moves less than this part of the concurrency leaves the average as it is. */
const NOTICEABLE_PART = 1 / 32;
/** A host is working off a backlog if it ends half as many calls again as arrive, and half of this more. */
const MIN_BACKLOG = 16;
/** An actor that has been moved stays for at least so long. */
const SETTLE_TIME = 60_000;
/** One step moves no more state than this. */
const MAX_STEP_BYTES = 16 << 20;
/** For so long a step takes only actors that have had another call in the last round or two. Those gain the most by a move. */
const BUSIEST_FIRST = ROUND / 4;

/** The times of one round's handlers. */
interface Round {
  sum: number;
  squares: number;
  during: number;
  ended: number;
}

/** Calls are taken to arrive at random, so a few long ones give a far less certain figure than many short ones. */
function concurrencyOf(rounds: readonly Round[]): Concurrency {
  const total = (field: keyof Round) => rounds.reduce((sum, round) => sum + round[field], 0);
  const mean = total("sum") / total("during");
  const error = Math.hypot(
    Math.sqrt(total("squares")) / total("during"),
    (ROUND_NOISE * mean) / Math.sqrt(rounds.length),
  );
  return create(ConcurrencySchema, { mean, error, rate: (1000 * total("ended")) / total("during") });
}

/** A host's concurrency, and what is left of its present step. */
export class Load {
  readonly delay = new Delay();
  readonly #capacity = new Capacity();
  #began: number | undefined;
  #open: Round = { sum: 0, squares: 0, during: 0, ended: 0 };
  /** Since the concurrency last changed. */
  #rounds: Round[] = [];
  #estimate = create(ConcurrencySchema);

  // These are of the open round.
  /** Counts the calls that are queued. */
  arrived = 0;
  #given = 0;
  #received = false;
  #left: { concurrency: number; actors: number; bytes: number; anyFrom: number } | undefined;

  /** Returns the figure for a heartbeat. */
  report(now: number): Concurrency {
    this.#began ??= now;
    this.delay.sample(now);
    if (now - this.#began < ROUND - TICK_EVERY) return this.#estimate;
    this.#open.during = now - this.#began;
    // An average that still had the time before a step would have the host take that step again.
    const { mean, error } = this.#estimate;
    const changed = Math.abs(concurrencyOf([this.#open]).mean - mean) > 3 * error * Math.sqrt(this.#rounds.length + 1);
    if (changed || this.#received || this.#given > NOTICEABLE_PART * mean) this.#rounds = [];
    this.#rounds = [...this.#rounds, this.#open].slice(-MAX_ROUNDS);
    const concurrency = concurrencyOf(this.#rounds);
    const capacity = this.#capacity.regain(this.#open.during, concurrency);
    this.#estimate = { ...concurrency, ...this.delay.estimate(), capacity };
    // Handlers wait for each other until the last of a backlog is gone. A host that stepped for so long would give up far too much.
    const backlog = 2 * this.#open.ended > 3 * this.arrived + MIN_BACKLOG;
    this.#left = backlog ? { concurrency: 0, actors: 0, bytes: 0, anyFrom: 0 } : undefined;
    this.#open = { sum: 0, squares: 0, during: 0, ended: 0 };
    [this.#began, this.arrived, this.#given, this.#received] = [now, 0, 0, false];
    return this.#estimate;
  }

  /** Starts the open round's step. A lease for an earlier heartbeat goes by figures that the last step has outdated. */
  onLease({ spread, askedAt }: Lease): void {
    // A time loses a little on its way through nanoseconds.
    if (!spread || this.#left || toMilliseconds(askedAt) + 1 < (this.#began ?? 0)) return;
    const { concurrency, actors, capacity } = spread;
    this.#left = { concurrency, actors, bytes: MAX_STEP_BYTES, anyFrom: toMilliseconds(askedAt) + BUSIEST_FIRST };
    if (capacity > 0) this.#capacity.lower(toMilliseconds(askedAt), capacity, this.#estimate.mean);
  }

  /**
   * Counts what a stream has sent. Its handler mostly waits, as a task does, so their own time counts for nothing.
   * If they keep the thread busy, that shows in the delay.
   */
  countPart(): void {
    this.#open.sum += CALL_OVERHEAD;
  }

  /** Is for an actor that has left another host for its load. */
  receive(actor: Actor, now: number): void {
    actor.load.staysUntil = now + SETTLE_TIME;
    this.#received = true;
  }

  /** Counts a handler that has just ended, and reports whether its actor is to move. */
  endTurn(actor: Actor, ran: number, now: number): boolean {
    const took = ran + CALL_OVERHEAD;
    this.#open.ended++;
    this.#open.sum += took;
    this.#open.squares += took * took;
    const concurrency = actor.load.add(now, took);
    const [{ spread }, left] = [actor.shard, this.#left];
    // A step's last actor may have more concurrency than is left, or a host with a few large ones could never move any.
    if (!spread || !left || left.concurrency <= 0 || left.actors === 0) return false;
    if (now < left.anyFrom && !actor.load.busy) return false;
    if (concurrency + 2 * Math.sqrt((concurrency * took) / ROUND) > spread.largest) return false;
    const bytes = actor.pages ? 0 : actor.storage.stateBytes;
    const named = spread.kinds.length === 0 || spread.kinds.includes(actor.kind?.name ?? "");
    const settled = actor.load.staysUntil === 0 || (spread.again && now >= actor.load.staysUntil);
    if (!named || !settled || bytes > left.bytes || !movable(actor)) return false;
    // It was picked for this call, so only its others say how busy it is. Otherwise a step of seldom called actors would end far too soon.
    const others = Math.max(0, concurrency - took / ROUND);
    left.concurrency -= others;
    left.actors--;
    left.bytes -= bytes;
    this.#given += others;
    actor.load.spread = concurrency;
    return true;
  }
}

/** Whether a stop would cost an actor no more than its sleep does, and fail nothing. */
function movable(actor: Actor): boolean {
  const { phase, storage, shard, calls } = actor;
  if (phase !== "serving") return false;
  if (sleepEndsSockets(actor) || storage.tasks?.keepAwake || shard.quotas.couldNotWake(actor)) return false;
  // No gateway would take a queued transaction to the next host.
  return ![...calls.queued].some((call) => call.transaction);
}

/** The time of one actor's handlers, in this round and the one before. These rounds are multiples of ROUND. */
export class ActorLoad {
  /** It is 0 if the actor was not moved here. */
  staysUntil = 0;
  /** Its concurrency, if it stops for a Spread. */
  spread = 0;
  /** Whether it had had another call in these two rounds, before the last. */
  busy = false;
  #round = 0;
  #current = 0;
  #previous = 0;

  /** Returns the actor's concurrency over the last ROUND. */
  add(now: number, took: number): number {
    const round = Math.floor(now / ROUND);
    if (round !== this.#round) {
      this.#previous = round === this.#round + 1 ? this.#current : 0;
      this.#current = 0;
      this.#round = round;
    }
    this.busy = this.#current + this.#previous > 0;
    this.#current += took;
    return (this.#current + (round + 1 - now / ROUND) * this.#previous) / ROUND;
  }
}
