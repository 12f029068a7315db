import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { type Flow, Part_Kind, PartSchema } from "../wire/messages.js";
import { type Attempt, answer, type Call } from "./call.js";
import { TIMED_OUT } from "./calls.js";
import { Failure, NO_REPLY, type Outcome } from "./host.js";
import type { Turn } from "./turn.js";

const WINDOW = 256 << 10;
const PART_OVERHEAD = 64;
export const MAX_PART = 256 << 10;
/** A reader that has sent no Flow for this long is gone. */
const READER_SILENCE = 5000;
/** How long, in all, a slow reader may keep other calls waiting. */
const MAX_STALL = 1000;

/**
 * What a handler emits, on its way to one attempt. It opens first, and the handler starts only when its reader answers.
 * A run that fails leaves no receipt, so an attempt that was given up on could otherwise run the handler again.
 */
export class Stream {
  readonly #turn: Turn;
  readonly #call: Call;
  readonly #idleLimit: number;
  #start: (() => void) | undefined;
  /** The call's deadline, from when the stream opened. */
  #startBy = Number.POSITIVE_INFINITY;
  #reader: Attempt | undefined;
  #state: "pending" | "open" | "ended" = "pending";
  #unsent: Uint8Array[] = [];
  #sent = 0n;
  /** Parts, as the window counts them. */
  #emitted = 0;
  #taken = 0;
  #cancelled = false;
  #wakeWriter: (() => void) | undefined;
  #lastActive: number;
  #lastChecked: number;
  #stalled = 0;

  constructor(turn: Turn, call: Call, idleLimit: number, start: () => void) {
    this.#start = start;
    this.#turn = turn;
    this.#call = call;
    this.#idleLimit = idleLimit;
    this.#lastActive = this.#lastChecked = this.#now();
  }

  get opened(): boolean {
    return this.#state === "open";
  }

  get started(): boolean {
    return !this.#start;
  }

  /** Whether the handler has emitted nothing for too long, though it could have. */
  silentAt(now: number): boolean {
    return this.started && !this.#wakeWriter && now - this.#lastActive >= this.#idleLimit;
  }

  /** Resolves when there is room for another part, or the turn is over. */
  async emit(part: Uint8Array): Promise<void> {
    this.#unsent.push(part);
    this.#emitted += part.length + PART_OVERHEAD;
    this.#lastActive = this.#now();
    this.#turn.actor.shard.host.load?.countPart();
    this.pump();
    if (this.#emitted - this.#taken < WINDOW) return;
    await new Promise<void>((resolve) => {
      this.#wakeWriter = resolve;
    });
  }

  wakeWriter(): void {
    if (!this.#wakeWriter) return;
    this.#wakeWriter();
    this.#wakeWriter = undefined;
    this.#lastActive = this.#now();
  }

  /** Leaves a pause of the host out of the handler's silence, and of the reader's. */
  extend(pause: number): void {
    this.#lastActive += pause;
    this.#lastChecked += pause;
  }

  /** Sends what may leave. */
  pump(): void {
    if (this.#turn.maySpeak) this.#flush();
  }

  onFlow({ taken, cancel }: Flow): void {
    const { actor } = this.#turn;
    this.#taken = Math.max(this.#taken, Number(taken));
    // The opening or this answer to it may have waited in a frozen process until long after the caller gave up.
    const late = !this.started && this.#now() >= this.#startBy;
    if (cancel || late) {
      this.#cancelled = true;
      actor.expire();
      return;
    }
    this.#call.expires = this.#now() + READER_SILENCE;
    if (this.#emitted - this.#taken < WINDOW) this.wakeWriter();
    if (!this.started) this.#stalled = 0; // the way there and back was not the reader's doing
    if (!actor.leased) return;
    const start = this.#start;
    if (start && !this.#turn.over) {
      this.#start = undefined;
      this.#lastActive = this.#now();
      start();
    } else {
      this.#send({ kind: Part_Kind.PULSE });
    }
  }

  /** Says why its running handler should be given up on, if it should. */
  trouble(): Failure | undefined {
    const now = this.#now();
    const { actor } = this.#turn;
    const unanswered = this.opened && !this.started && actor.leased;
    if ((this.#wakeWriter || unanswered) && !actor.calls.queued.empty) this.#stalled += now - this.#lastChecked;
    this.#lastChecked = now;
    if (this.#cancelled) return new Failure("stream_broken", "the reader has gone");
    if (this.#stalled >= MAX_STALL)
      return new Failure("stream_broken", "a slow reader was keeping other calls waiting");
    return now >= this.#call.expires ? TIMED_OUT : undefined;
  }

  /** Sends an outcome that may be released, behind every part. Reports whether anyone was reading. */
  end(outcome: Outcome): boolean {
    this.#flush();
    if (!(outcome instanceof Failure)) return this.#close({ body: outcome });
    return this.#close({ error: { ...outcome } });
  }

  /** Ends it with a failure that tells nothing of the outcome. Reports whether anyone was reading. */
  break({ detail }: Failure): boolean {
    return this.#close({ error: { code: "stream_broken", detail, maybe: this.#call.wrote } });
  }

  #flush(): void {
    if (this.#state === "pending") this.#open();
    if (this.#state !== "open") return;
    for (const body of this.#unsent) {
      this.#send({ body });
      this.#sent++;
    }
    this.#unsent = [];
  }

  #open(): void {
    const { actor } = this.#turn;
    const reader = this.#call.attempts.findLast((attempt) => attempt.stream);
    if (!reader) return;
    const reply = answer(actor.shard.host, actor, reader, NO_REPLY);
    reply.opened = true;
    reply.replicated = actor.kind?.replicated ?? false;
    actor.shard.send(reader.node, reply);
    actor.shard.streams.set(`${reader.node}/${reader.seq}`, this);
    this.#reader = reader;
    this.#state = "open";
    this.#startBy = this.#call.expires;
    this.#call.attempts = [reader];
    this.#call.expires = this.#now() + READER_SILENCE;
  }

  #close(last: Pick<MessageInitShape<typeof PartSchema>, "body" | "error">): boolean {
    const wasOpen = this.opened;
    this.#state = "ended";
    if (!wasOpen) return false;
    this.#send({ kind: Part_Kind.END, ...last });
    this.#turn.actor.shard.streams.delete(`${this.#reader?.node}/${this.#reader?.seq}`);
    return true;
  }

  #send(part: Pick<MessageInitShape<typeof PartSchema>, "kind" | "body" | "error">): void {
    if (!this.#reader) return;
    const { node, seq } = this.#reader;
    this.#turn.actor.shard.send(node, create(PartSchema, { ...part, seq, index: this.#sent }));
  }

  #now(): number {
    return this.#turn.actor.shard.host.now();
  }
}
