import { createHash } from "node:crypto";
import type { Actor } from "./actor.js";
import type { Call } from "./call.js";

/** A host remembers at least so many of the latest answers, and so many bytes of their replies, and at most twice that. */
const [ANSWERS, REPLY_BYTES] = [64 << 10, 4 << 20];
/** About what it takes to find one of those replies. */
const REPLY_OVERHEAD = 256;
/** That of a kept receipt. */
const LIFE = 600_000;

/** Once its newer half is full, the older is dropped as a whole. */
class Recent<Value> {
  #newer = new Map<string, { value: Value; until: number }>();
  #older = new Map<string, { value: Value; until: number }>();
  #size = 0;

  constructor(private readonly limit: number) {}

  put(key: string, value: Value, until: number, size: number): void {
    if (this.#size >= this.limit) [this.#newer, this.#older, this.#size] = [new Map(), this.#newer, 0];
    this.#size += size;
    this.#newer.set(key, { value, until });
  }

  get(key: string, now: number): Value | undefined {
    const found = this.#newer.get(key) ?? this.#older.get(key);
    return found && now < found.until ? found.value : undefined;
  }
}

const digestOf = ({ id }: Actor, call: Call) =>
  createHash("sha256").update(`${id}\0${call.idempotencyKey}`).digest("binary");

/**
 * Stands in for the answers' marks and replies that a host had no room to save.
 * It takes nothing from writes, but does not follow an actor to another host.
 */
export class RecentAnswers {
  /** The marks have the generation that gave each. */
  #kept: { marks: Recent<bigint>; replies: Recent<Uint8Array> } | undefined;
  #until = 0;

  /** Is for a reply that is leaving. Until then it may show writes that are never saved. */
  add(actor: Actor, call: Call, now: number): void {
    const key = digestOf(actor, call);
    this.#kept ??= { marks: new Recent(ANSWERS), replies: new Recent(REPLY_BYTES) };
    this.#until = now + LIFE;
    this.#kept.marks.put(key, actor.generation, this.#until, 1);
    this.#kept.replies.put(key, new Uint8Array(call.reply), this.#until, call.reply.length + REPLY_OVERHEAD);
  }

  /** Passes over an answer that may have come of state which has since been lost. */
  find(actor: Actor, call: Call): { reply: Uint8Array | undefined } | undefined {
    if (!this.#kept) return undefined;
    const [key, now] = [digestOf(actor, call), actor.shard.host.now()];
    const generation = this.#kept.marks.get(key, now);
    if (generation === undefined || (actor.storage.onceLost && generation !== actor.generation)) return undefined;
    return { reply: this.#kept.replies.get(key, now) };
  }

  expire(now: number): void {
    if (now >= this.#until) this.#kept = undefined;
  }
}
