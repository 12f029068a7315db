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

  take(key: string, now: number): Value | undefined {
    const value = this.get(key, now);
    this.#newer.delete(key);
    this.#older.delete(key);
    return value;
  }
}

/**
 * A lineage is a series of an actor's generations on this host, each of which loaded the very state that the one before had saved.
 * So none has lost anything that an earlier one showed. Its number is that of the first.
 */
interface LineageEnd {
  lineage: bigint;
  save: string;
}

/** The start of a Save's name is the same in every generation that is told of it. It is all zeros if the state has no number. */
const saveNumber = ({ storage }: Actor) => storage.lastSave.slice(0, 16);

const digestOf = ({ id }: Actor, call: Call) =>
  createHash("sha256").update(`${id}\0${call.idempotencyKey}`).digest("binary");

/**
 * Stands in for the answers' marks and replies that a host had no room to save.
 * It takes nothing from writes, but does not follow an actor to another host.
 */
export class RecentAnswers {
  /** The marks have the lineage that gave each. The ends are by actor. */
  #kept: { marks: Recent<bigint>; replies: Recent<Uint8Array>; ends: Recent<LineageEnd> } | undefined;
  #until = 0;

  /** Is for a reply that is leaving. Until then it may show writes that are never saved. */
  add(actor: Actor, call: Call, now: number): void {
    const key = digestOf(actor, call);
    this.#kept ??= { marks: new Recent(ANSWERS), replies: new Recent(REPLY_BYTES), ends: new Recent(ANSWERS) };
    this.#until = now + LIFE;
    actor.lineage ??= actor.generation;
    this.#kept.marks.put(key, actor.lineage, this.#until, 1);
    this.#kept.replies.put(key, new Uint8Array(call.reply), this.#until, call.reply.length + REPLY_OVERHEAD);
  }

  /** Passes over an answer that may have come of state which has since been lost. */
  find(actor: Actor, call: Call): { reply: Uint8Array | undefined } | undefined {
    if (!this.#kept) return undefined;
    const [key, now] = [digestOf(actor, call), actor.shard.host.now()];
    const lineage = this.#kept.marks.get(key, now);
    if (lineage === undefined || (actor.storage.onceLost && lineage !== actor.lineage)) return undefined;
    return { reply: this.#kept.replies.get(key, now) };
  }

  /** Follows the end of a generation. */
  suspend(actor: Actor): void {
    const { id, lineage, shard, storage } = actor;
    if (!storage.onceLost || lineage === undefined) return;
    const save = saveNumber(actor);
    if (save.replaceAll("\0", "")) this.#kept?.ends.put(id, { lineage, save }, shard.host.now() + LIFE, 1);
  }

  /** Follows a load. It uses up the end, since the actor may go on from there, and later go back. */
  resume(actor: Actor): void {
    const end = this.#kept?.ends.take(actor.id, actor.shard.host.now());
    if (end && !actor.storage.lost && end.save === saveNumber(actor)) actor.lineage = end.lineage;
  }

  expire(now: number): void {
    if (now >= this.#until) this.#kept = undefined;
  }
}
