// A host enforces its namespace's quotas on state, by what the home last told it: see "Quotas" in docs/host-protocol.md.

import { fromBinary } from "@bufbuild/protobuf";
import { AlarmSchema, type Quota, type Request, SocketEvent_Kind } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { ALARM } from "./alarms.js";
import { type Bytes, toArray } from "./bytes.js";
import { DATABASE } from "./cache.js";
import { Failure } from "./host.js";
import { ENTRY_CHARGE } from "./slots.js";
import { Slowing } from "./slowing.js";
import { MAX_WRITTEN_VALUES, type Turn } from "./turn.js";

/** Of an alarm only the payload counts, so that an actor that may not grow can still put it off or set it again. */
function entrySize(key: Bytes, value: Bytes | null | undefined): number {
  if (value === null || value === undefined) return 0;
  const counted = key[0] === ALARM ? fromBinary(AlarmSchema, toArray(value)).payload : value;
  return key.length - 1 + counted.length + ENTRY_CHARGE;
}

/** How much a write adds to its actor's size. A null value deletes. */
export const growthOf = (key: Bytes, old: Bytes | undefined, value: Bytes | null): number =>
  entrySize(key, value) - entrySize(key, old);

const exceeded = ({ namespace }: Quota, name: string, limit: bigint): Failure =>
  new Failure(
    "quota_exceeded",
    `${name} is limited to ${limit}; raise it with \`berth namespace set ${namespace} --limit ${name}=N\``,
  );

const limitOf = ({ actorBytes, lazyActorBytes }: Quota, { pages }: Actor): bigint =>
  pages && lazyActorBytes > actorBytes ? lazyActorBytes : actorBytes;

/**
 * An actor whose hook was refused could be neither read nor cleaned up, so hooks may grow past a quota.
 * But an actor that has no state yet has nothing to read. If that is being destroyed, its hook for the destroy must still run.
 */
function exempt(turn: Turn): boolean {
  const { job } = turn.task;
  if ("key" in job && job.name === "onTaskEnd") return true; // the task's result cannot expire before it
  return job.type === "hook" && (job.name !== "$wake" || turn.actor.storage.stateBytes > 0 || parts(turn));
}

/** Whether a turn is a hook for a destroy, or one that must come before that. */
const parts = ({ task: { job, before } }: Turn): boolean => job.type === "hook" && job.name !== "$sleep" && !before;

const NOT_UPGRADED = new Failure(
  "too_large",
  "the call wrote more than 2097152 bytes, which is the limit until `berth upgrade finish`",
);

const OUTRUNS_COPY = new Failure("overloaded", "the namespace writes faster than its standby's copy can follow");

const MAX_DELETE_BYTES = 4 << 10;
/** A home counts an actor's receipts only to within so many bytes. */
const RECEIPT_STEP = 8 << 10;

/** Whether a turn shrinks its actor and writes little. Its reply counts as written, for its receipt. */
function deletes(turn: Turn, growth: number, replyBytes: number): boolean {
  let written = replyBytes + turn.posts.bytes;
  for (const [, value] of turn.draft.writes ?? []) written += value?.length ?? 0;
  return growth < 0 && written <= MAX_DELETE_BYTES;
}

/** As the home gives for each byte that a Save frees. */
const SHRINK_CREDIT = 4;

/** Whether a turn's SQL has only deleted and migrated, and it writes little else. It then draws on the tolerance that hooks have. */
function relievesDatabase({ statements, posts, draft, tasks }: Turn): boolean {
  if (!statements || statements.adds) return false;
  let written = posts.bytes + (tasks?.bytes ?? 0);
  for (const [key, value] of draft.writes ?? [])
    if (value !== null && !key.startsWith(DATABASE)) written += key.length - 1 + value.length;
  return written <= MAX_DELETE_BYTES;
}

/**
 * Whether a turn may grow past a quota for its deletes and migrations, or because it closes a socket. That is bounded by the
 * actor's size, since every delete or close could add something, and the home's own bound starts again in each generation.
 */
function excused(turn: Turn, growth: number, quota: Quota): boolean {
  const { statements, actor } = turn;
  if (!closesSocket(turn)) {
    if (!statements || (statements.adds && quota.receiptsFull)) return false;
    if (growth > statements.excused && !relievesDatabase(turn)) return false;
  }
  const limit = Number(limitOf(quota, actor));
  return growth === 0 || actor.storage.stateBytes + growth - limit <= Math.max(limit, MAX_WRITTEN_VALUES);
}

const closesSocket = ({ task: { job } }: Turn): boolean =>
  job.type === "socket" && job.event.kind >= SocketEvent_Kind.CLOSE;

/** The room that a turn's writes take. */
export interface Need {
  readonly growth: number;
  readonly written: number;
}

interface Known {
  quota: Quota;
  room: number;
  readonly pausedUntil: number;
  readonly hooksPausedUntil: number;
}

/** Whether the home would refuse a hook's Save for its rate, and so end the generation. */
const pausesHook = ({ quota, hooksPausedUntil }: Known, { growth, written }: Need, now: number): boolean =>
  now < hooksPausedUntil && growth >= 0 && written > (quota.disk?.hookWrites ?? 0n);

/** One shard's last word about each namespace, less what its actors here have grown by since. */
export class Quotas {
  readonly #byNamespace = new Map<string, Known>();
  readonly #slowed = new Map<string, Slowing>();

  learn(quota: Quota | undefined, now: number): void {
    if (!quota) return;
    const pausedUntil = now + Number(quota.disk?.pause ?? 0n) / 1e6;
    const hooksPausedUntil = now + Number(quota.disk?.hookPause ?? 0n) / 1e6;
    this.#byNamespace.set(quota.namespace, { quota, room: Number(quota.room), pausedUntil, hooksPausedUntil });
    if (quota.writePause > 0n && !this.#slowed.has(quota.namespace)) this.#slowed.set(quota.namespace, new Slowing());
    const slowing = this.#slowed.get(quota.namespace);
    if (slowing) slowing.until = now + Number(quota.writePause) / 1e6;
  }

  /** Returns a refusal if a new call must give way to the standby's copy. One that has a receipt writes nothing more. */
  refuseWriter({ key, shard, storage }: Actor, request: Request, idempotencyKey: Bytes): Failure | undefined {
    if (!this.#slowing(key)?.refuses(key, request, shard.host.now())) return undefined;
    return storage.receipts?.find(idempotencyKey, shard.host.now()) ? undefined : OUTRUNS_COPY;
  }

  #slowing(key: string): Slowing | undefined {
    return this.#slowed.size > 0 ? this.#slowed.get(key.slice(0, key.indexOf("/"))) : undefined;
  }

  /** Whether an actor's hook for waking would be refused, if it wrote what it did last time. Asleep, it could not even be read. */
  couldNotWake({ key, waking, shard }: Actor): boolean {
    const known = waking && this.#byNamespace.get(key.slice(0, key.indexOf("/")));
    if (!known) return false;
    const { limitsHooks, hookRoom } = known.quota;
    return (limitsHooks && waking.growth > hookRoom) || pausesHook(known, waking, shard.host.now());
  }

  /** Returns until when an actor's namespace must not write, if its shard is short of disk space. */
  pausedUntil(key: string): number | undefined {
    const known = this.#byNamespace.get(key.slice(0, key.indexOf("/")));
    return known?.quota.disk && known.pausedUntil;
  }

  /**
   * Whether a turn only deletes from its database, and may stage that in the room that hooks have on a full disk.
   * The namespace must not be ahead of its rate, or the home could refuse a part.
   */
  toleratesJournal(turn: Turn, now: number): boolean {
    const { key } = turn.actor;
    const known = this.#byNamespace.get(key.slice(0, key.indexOf("/")));
    return known?.quota.disk?.noGrowth === true && now >= known.pausedUntil && relievesDatabase(turn);
  }

  /** Whether what an actor's hooks write draws on a tolerance. */
  hooksNeedRoom(key: string): boolean {
    const quota = this.#byNamespace.get(key.slice(0, key.indexOf("/")))?.quota;
    return quota !== undefined && (quota.limitsHooks || quota.disk !== undefined);
  }

  /** Whether an actor's namespace has little room for receipts. */
  shortOfRoom(key: string): boolean {
    const quota = this.#byNamespace.get(key.slice(0, key.indexOf("/")))?.quota;
    return quota !== undefined && (quota.disk !== undefined || quota.receiptsFull);
  }

  /** Whether its disk is short, but has room for the marks of answers. */
  takesMarks(key: string): boolean {
    return this.#byNamespace.get(key.slice(0, key.indexOf("/")))?.quota.disk?.takesMarks ?? false;
  }

  /** How much of the room for receipts is left, in percent. */
  receiptRoom(key: string): number {
    return this.#byNamespace.get(key.slice(0, key.indexOf("/")))?.quota.receiptRoom ?? 100;
  }

  /** Whether an actor should stay awake for its receipts to expire, since its namespace is short of room for them. */
  freesReceipts({ key, shard, storage: { receipts } }: Actor): boolean {
    const quota = this.#byNamespace.get(key.slice(0, key.indexOf("/")))?.quota;
    return Boolean(quota?.freesReceipts && receipts?.mayShrink(shard.host.now()) && receipts.bytes >= RECEIPT_STEP);
  }

  /** Takes room for a task's write that is part of no turn, or returns the quota that refuses it. */
  grow(actor: Actor, bytes: number): Failure | undefined {
    const { key, storage, shard } = actor;
    const known = this.#byNamespace.get(key.slice(0, key.indexOf("/")));
    if (!known) return undefined;
    const [{ quota }, growth] = [known, bytes + ENTRY_CHARGE];
    const { disk } = quota;
    if (disk && (disk.noWrites || disk.noGrowth || shard.host.now() < known.pausedUntil))
      return new Failure("disk_full", disk.detail);
    const limit = limitOf(quota, actor);
    if (storage.stateBytes + growth > limit) return exceeded(quota, "actor_bytes", limit);
    if (growth > known.room) return exceeded(quota, "state_bytes", quota.stateBytes);
    known.room -= growth;
    return undefined;
  }

  /** Takes room for the writes of a handler that has succeeded, or returns the quota that refuses them. */
  charge(turn: Turn, replyBytes: number, now: number): Failure | undefined {
    const refusal = this.#takeRoom(turn, replyBytes, now);
    // Nobody would hear that a close hook had failed, or run it again. So it waits for room, as it does on a full disk.
    return refusal?.code === "quota_exceeded" && closesSocket(turn)
      ? new Failure("disk_full", refusal.detail)
      : refusal;
  }

  #takeRoom(turn: Turn, replyBytes: number, now: number): Failure | undefined {
    const { key, storage } = turn.actor;
    // A node of release 0.1.0 could give the actor to a host that ignores journals.
    if (turn.needsJournal && !turn.actor.shard.tasks.allowed) return NOT_UPGRADED;
    this.#slowing(key)?.note(
      key,
      turn.call?.request.method ?? "",
      turn.wrote && !deletes(turn, storage.growth(turn), replyBytes) && !relievesDatabase(turn),
    );
    const known = turn.wrote && this.#byNamespace.get(key.slice(0, key.indexOf("/")));
    if (!known) return undefined;
    const { quota, room } = known;
    const { disk } = quota;
    const { job } = turn.task;
    const waking = job.type === "hook" && job.name === "$wake";
    if (waking && (quota.limitsHooks || disk)) turn.dropUnchanged(); // one that puts back what is there then needs no room
    if (!turn.wrote) return undefined;
    const growth = storage.growth(turn);
    const need = { growth, written: (turn.draft.writes?.bytes ?? 0) + turn.posts.bytes };
    if (waking) turn.actor.waking = need;
    const cramped = quota.limitsHooks && Math.max(growth, turn.needsJournal ? turn.written : 0) > quota.hookRoom;
    const paused = now < known.pausedUntil;
    // The home may refuse even an overwrite then, and a destroy would run its hook again and again.
    const tooFast = quota.limitsHooks && paused;
    if (parts(turn) && (cramped || tooFast || storage.unsaved)) {
      storage.unsaved = true;
      return undefined;
    }
    if (disk && job.type === "hook" && pausesHook(known, need, now)) return new Failure("disk_full", disk.detail);
    const mayJournal = !turn.needsJournal || this.toleratesJournal(turn, now);
    if ((cramped || !mayJournal) && disk) return new Failure("disk_full", disk.detail);
    if (cramped && exempt(turn)) return exceeded(quota, "state_bytes", quota.stateBytes);
    if (disk && relievesDatabase(turn)) {
      const written = need.written + replyBytes + SHRINK_CREDIT * Math.min(growth, 0);
      if (pausesHook(known, { growth: 0, written }, now)) return new Failure("disk_full", disk.detail);
    } else if (disk && turn.task.job.type !== "hook" && !closesSocket(turn) && !deletes(turn, growth, replyBytes)) {
      if (disk.noWrites || paused || (growth > 0 && disk.noGrowth)) return new Failure("disk_full", disk.detail);
    }
    if (growth >= 0 && !exempt(turn) && (cramped || !excused(turn, growth, quota))) {
      const limit = limitOf(quota, turn.actor);
      if (growth > 0 && storage.stateBytes + growth > limit) return exceeded(quota, "actor_bytes", limit);
      if (growth > Math.max(room, 0) || cramped || (quota.receiptsFull && turn.call?.idempotencyKey))
        return exceeded(quota, "state_bytes", quota.stateBytes);
    }
    // Several would otherwise be staged at once, and the home would end them all.
    if (turn.needsJournal && disk) known.quota = { ...quota, hookRoom: quota.hookRoom - BigInt(turn.written) };
    known.room -= growth;
    return undefined;
  }
}
