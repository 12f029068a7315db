// Each repeat of a call renews its receipt, but some work may not get to its call for hours: its host is away, or it fails earlier.
// The target cannot tell that repeat from a new call. So work that Berth repeats saves a note of each call before it sends it,
// and keeps that until it is done. A call whose note is old says so, and is answered from the note, or refused if its target
// may have forgotten it: see forgotten.ts, and journal/repeated-work.md.

import { fromBinary } from "@bufbuild/protobuf";
import { type Alarm, AlarmSchema, Reply_Effect, SocketEvent_Kind, StepRecordSchema } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { ALARM } from "./alarms.js";
import { MAX_KEPT_REPLY } from "./answered.js";
import { type Bytes, fromArray, toArray } from "./bytes.js";
import { FORGOTTEN_KEY } from "./forgotten.js";
import type { Notes } from "./notes.js";
import { asHost } from "./origin.js";
import { CONNECTION } from "./sockets.js";
import type { Storage } from "./storage.js";
import { ID_LENGTH, TASK } from "./task.js";
import type { Job } from "./turn.js";

/** How long after a call was sent its receipt is still there. */
const SURELY_KEPT = 540_000;
/** Bounds an actor's. Beyond it, one note stands for all the further calls of a piece of work. */
const MAX_NOTES = 1024;
/** Bounds those that a run lets wait for a later Save. */
const NOTES_PER_SAVE = 64;
/** As long as what a note's key has of its call's. */
const ANY_CALL = "*".repeat(16);
/** What a note knows of its call: nothing more; that it has or may have led to a write; that it has done so, and the start of its key and its reply follow. */
const [SENT, ACTED, DONE] = ["\0", "\x01", "\x02"] as [Bytes, Bytes, Bytes];

const alarmWork = (key: string, { token }: Alarm): string => `${ALARM}${token.split("/").at(-1)}/${key.slice(1)}`;
const destroyWork = ({ changedIn }: Storage): string => `g${changedIn}`;

/** Names the work of a job that any later generation may run again. */
export function repeatedWork(job: Job, storage: Storage): string | undefined {
  if (job.type === "alarm") return alarmWork(job.alarm.key, job.alarm.saved);
  if (job.type === "transaction") return job.work;
  if (job.type === "hook" && job.name === "$destroy") return destroyWork(storage);
  const closes = job.type === "socket" && [SocketEvent_Kind.CLOSE, SocketEvent_Kind.SWEEP].includes(job.event.kind);
  return closes ? CONNECTION + job.event.connection : undefined;
}

function stillOwed(storage: Storage, work: string): boolean {
  if (work[0] === CONNECTION) return storage.entries.get(work as Bytes) !== undefined;
  if (work[0] === ALARM) {
    const key = (ALARM + work.slice(work.indexOf("/") + 1)) as Bytes;
    const saved = storage.entries.get(key);
    return saved !== undefined && alarmWork(key, fromBinary(AlarmSchema, toArray(saved))) === work;
  }
  const task = storage.tasks?.byId.get(work.slice(1, 1 + ID_LENGTH));
  if (!task) return work === destroyWork(storage);
  if (work[0] === TASK) return task.record.hookOwed;
  const step = task.value(work.slice(1 + ID_LENGTH) as Bytes);
  return !task.ended && !(step && fromBinary(StepRecordSchema, step).done);
}

/** Deletes the notes of work that is over. */
export function dropSpent(notes: Notes, storage: Storage): void {
  let [last, owed] = ["", false];
  for (const key of notes.keys()) {
    const work = key.slice(0, -ANY_CALL.length);
    if (work !== last) [last, owed] = [work, stillOwed(storage, work)];
    if (!owed && key !== FORGOTTEN_KEY) notes.delete(key);
  }
}

/** What a call knows of its note. */
export interface Sending {
  /** Of the note, unless it has none of its own. */
  readonly key: string | undefined;
  /** The start of its idempotency key, since calls with one ID share a note. */
  readonly call: string;
  /** When it was made, on a wall clock. */
  readonly at: number;
  /** The note is. */
  readonly isNew: boolean;
  /** As in a Request. */
  readonly unheardMs: number;
}

/** How a call has ended. */
export interface Result {
  readonly effect: Reply_Effect;
  /** If it has succeeded. */
  readonly reply?: Uint8Array;
  /** It is what its target's handler chose to say. */
  readonly answered: boolean;
  readonly maybe: boolean;
}

/** The calls of one run of repeated work. */
export class SentCalls {
  readonly #actor: Actor;
  readonly #work: string;
  /** This run has made the note for all further calls. */
  #overflowed = false;
  /** It has made that to stand for its calls' own until it ends. */
  #covered = false;
  readonly #wantsCover: boolean;
  #noted = 0;

  constructor(actor: Actor, work: string, wantsCover: boolean) {
    this.#wantsCover = wantsCover;
    this.#actor = actor;
    this.#work = work;
  }

  /**
   * Comes before a call, which must then wait for the actor's last Save.
   * While room is short it saves nothing, or the work that would free some could not run.
   */
  begin(name: string, idempotencyKey: string): Sending | undefined {
    const { storage, shard } = this.#actor;
    if (!shard.notesCalls) return undefined;
    const [own, shared] = [this.#work + name.slice(0, ANY_CALL.length), this.#work + ANY_CALL];
    const [notes, at] = [storage.withNotes(), Math.max(Math.floor(shard.host.wall()), 0)];
    const key = notes.get(own) || ((this.#covered || !notes.get(shared)) && notes.count < MAX_NOTES) ? own : undefined;
    const old = key || !this.#covered ? notes.get(key ?? shared) : undefined;
    if (!old) {
      if (shard.quotas.shortOfRoom(this.#actor.key)) return undefined;
      this.#overflowed ||= !key;
      notes.set(key ?? shared, { at, data: SENT });
      if (this.#wantsCover && !this.#covered) notes.set(shared, { at, data: SENT });
      this.#covered = this.#wantsCover && !this.#overflowed;
      if (!this.#covered || this.#noted++ % NOTES_PER_SAVE === 0) storage.touch(own.length);
      asHost(() => queueMicrotask(() => this.#actor.advance()));
    }
    const age = old && (key || !this.#overflowed) ? at - old.at : 0;
    return {
      key,
      call: idempotencyKey.slice(0, ANY_CALL.length),
      at,
      isNew: !old,
      unheardMs: age > SURELY_KEPT ? age : 0,
    };
  }

  /**
   * Ends a turn. A replicated kind's would run out of time if each call waited for the copy of its note, so it first saves
   * one that stands for any call. Their own are saved no later than the deletion of that.
   */
  dropCover(): void {
    if (this.#covered) this.#actor.storage.notes?.delete(this.#work + ANY_CALL);
    this.#covered = false;
  }

  /** Returns the reply that the work is to get in place of a call's result, if any. */
  end(
    { key, call, at, isNew, unheardMs }: Sending,
    { effect, reply, answered, maybe }: Result,
  ): Uint8Array | undefined {
    if (!key) return undefined;
    const notes = this.#actor.storage.withNotes();
    const [old, done] = [notes.get(key), effect === Reply_Effect.KEPT && reply];
    const header = DONE + call;
    // What this renews may not be all that the call did, so the note stays old.
    if (unheardMs)
      return !done && old?.data.startsWith(header) ? toArray(old.data.slice(header.length) as Bytes) : undefined;
    // It may have failed before some of its own calls, and not renewed those.
    if (!done && old?.data[0] === DONE) return undefined;
    if (effect === Reply_Effect.KEPT) {
      notes.set(key, {
        at,
        data: done && done.length <= MAX_KEPT_REPLY ? ((header + fromArray(done)) as Bytes) : ACTED,
      });
    } else if (old?.data === SENT) {
      if (effect === Reply_Effect.UNKNOWN) notes.set(key, { at: old.at, data: ACTED });
      else if (answered || (isNew && !maybe)) notes.delete(key);
    }
    return undefined;
  }
}
