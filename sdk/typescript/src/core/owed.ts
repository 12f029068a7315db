// Berth repeats an alarm, a step and some hooks for any length of time. Each call of such work names it, as does each call that
// one leads to. Whoever saves a receipt for one keeps that until the work's actor says that it is over: see lasting.ts.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { type Alarm, AlarmSchema, SocketEvent_Kind, StepRecordSchema, WorkSchema } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { ALARM } from "./alarms.js";
import { type Bytes, fromArray, toArray } from "./bytes.js";
import { unlessGarbled } from "./garbled.js";
import { Failure, type Outcome } from "./host.js";
import { CONNECTION } from "./sockets.js";
import { ID_LENGTH, TASK } from "./task.js";
import type { TaskCalls } from "./task-calls.js";
import type { Job, Turn } from "./turn.js";

/** The method by which a host asks whether some work may still be repeated. Every kind has it, and none lists it. */
export const OWED_METHOD = "$owed";

const alarmWork = (key: string, { token }: Alarm): string => `${ALARM}${token.split("/").at(-1)}/${key.slice(1)}`;
/** It has the ID, or each later actor of the key could seem to owe it. */
const destroyWork = ({ storage, id }: Actor): string => `g${storage.changedIn}/${id}`;

/** The `work` of a turn's or a step's calls. */
export function repeatedWork(turn: Turn | TaskCalls): Uint8Array | undefined {
  const name = turn.task ? nameOf(turn.task.job, turn.actor) : turn.work;
  if (!name) return turn.call?.request.work;
  return toBinary(WorkSchema, create(WorkSchema, { key: turn.actor.key, name: toArray(name as Bytes) }));
}

function nameOf(job: Job, actor: Actor): string | undefined {
  if (job.type === "alarm") return alarmWork(job.alarm.key, job.alarm.saved);
  if (job.type === "transaction") return job.work;
  if (job.type === "hook" && job.name === "$destroy") return destroyWork(actor);
  const closes = job.type === "socket" && [SocketEvent_Kind.CLOSE, SocketEvent_Kind.SWEEP].includes(job.event.kind);
  return closes ? CONNECTION + job.event.connection : undefined;
}

/** Answers a call of OWED_METHOD. It runs no hook, and its answer waits for the Save that ended the work. */
export function answerOwed(actor: Actor, body: Uint8Array): Outcome {
  // A restore may bring the work back.
  if (actor.storage.lost) return new Failure("state_lost", "the actor's home lost its state");
  const name = unlessGarbled(() => fromBinary(WorkSchema, body))?.name;
  if (!name?.length) return new Failure("bad_request", "that names no work");
  return Buffer.from(String(stillOwed(actor, fromArray(name))));
}

function stillOwed(actor: Actor, work: string): boolean {
  const { entries, tasks } = actor.storage;
  if (work[0] === CONNECTION) return entries.get(work as Bytes) !== undefined;
  if (work[0] === ALARM) {
    const key = (ALARM + work.slice(work.indexOf("/") + 1)) as Bytes;
    const saved = entries.get(key);
    return saved !== undefined && alarmWork(key, fromBinary(AlarmSchema, toArray(saved))) === work;
  }
  const task = tasks?.byId.get(work.slice(1, 1 + ID_LENGTH));
  if (!task) return work === destroyWork(actor);
  if (work[0] === TASK) return task.record.hookOwed;
  const step = task.value(work.slice(1 + ID_LENGTH) as Bytes);
  return !task.ended && !(step && unlessGarbled(() => fromBinary(StepRecordSchema, step))?.done !== false);
}
