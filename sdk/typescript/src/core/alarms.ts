// An actor's alarms are entries of its state. The host keeps no timer: the home rings when the earliest is due.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { type Alarm, AlarmSchema, type Ring } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { type Bytes, fromArray, fromText, toArray } from "./bytes.js";
import { type Host, NO_REPLY } from "./host.js";
import { type Entries, scan } from "./table.js";
import { KEPT_FAILING, turnBackOff } from "./task.js";
import type { Task, Turn } from "./turn.js";

/** Starts the key of each alarm's entry. */
export const ALARM = "l";
/** Starts the name of a schedule's alarm, in both SDKs. The alarm with only this as its name does nothing but wake its actor. */
export const SCHEDULE_PREFIX = "$schedule:";
const EARLIEST_KEY = Buffer.from("d");

const MAX_ALARMS = 1024;
const MAX_NAME = 256;
const MAX_PAYLOAD = 16 << 10;
/** What an alarm may have beside its payload, in bytes. A home counts any more, and so would find the actor's size understated. */
const MAX_FIELDS = 128;

export interface NamedAlarm {
  /** Another language's name need not be UTF-8, so this cannot be made again from it. */
  readonly key: Bytes;
  readonly name: string;
  readonly saved: Alarm;
}

const keyOf = (name: string) => (ALARM + fromText(name)) as Bytes;
const decode = (key: Bytes, value: Bytes): NamedAlarm => ({
  key,
  name: toArray(key).toString("utf8", 1),
  saved: fromBinary(AlarmSchema, toArray(value)),
});
const encode = (alarm: Alarm) => fromArray(toBinary(AlarmSchema, alarm));

/** Keeps as much of a failure's text as counts towards no quota. */
function withError(alarm: Alarm, text: string): Alarm {
  // A host of 0.1.0 keeps the text while its count of failures grows longer.
  const [tagAndLength, longerCount] = [2, 4];
  const used = encode({ ...alarm, error: "" }).length - alarm.payload.length + tagAndLength + longerCount;
  const cut = Buffer.alloc(Math.max(MAX_FIELDS - used, 0));
  return { ...alarm, error: cut.toString("utf8", 0, cut.write(text)) }; // write keeps characters whole
}

export function getAlarm(entries: Entries, name: string): NamedAlarm | undefined {
  const value = entries.get(keyOf(name));
  return value === undefined ? undefined : decode(keyOf(name), value);
}

/** In the order in which they will run. */
export function listAlarms(entries: Entries): NamedAlarm[] {
  const byName = Array.from(scan(entries, ALARM), ([key, value]) => decode(key, value));
  return byName.sort((a, b) => Number(a.saved.due - b.saved.due));
}

export function setAlarm(turn: Turn, name: string, time: number, payload: Uint8Array, countedFrom = 0n): void {
  const [key, at] = [keyOf(name), BigInt(Math.max(Math.ceil(time), 0))];
  turn.limit("the bytes of an alarm's name", key.length - 1, MAX_NAME);
  turn.limit("the bytes of an alarm's payload", payload.length, MAX_PAYLOAD);
  if (turn.draft.get(key) === undefined) checkRoom(turn);
  const token = `${turn.actor.generation}.${++turn.actor.alarmsSet}`;
  turn.write(key, encode(create(AlarmSchema, { due: at, at, payload, token, countedFrom })));
}

/**
 * Hooks have room for the alarms of a new deploy, since nothing that could free a place runs before the hook for waking.
 * A turn may then still replace as many as it has removed.
 */
function checkRoom(turn: Turn): void {
  const countIn = (entries: Entries) => [...scan(entries, ALARM)].length;
  const [count, most] = [countIn(turn.draft) + 1, turn.task.job.type === "hook" ? 2 * MAX_ALARMS : MAX_ALARMS];
  if (count > most && count > countIn(turn.actor.storage.entries)) turn.limit("an actor's alarms", count, MAX_ALARMS);
}

export function cancelAlarm(turn: Turn, name: string): void {
  if (turn.draft.get(keyOf(name)) !== undefined) turn.write(keyOf(name), null);
}

/** It goes by way of an alarm, so that a hook for waking which fails, or kills its host, is put off as an alarm's is. */
export function startSchedules(actor: Actor): void {
  const { lost, garbled, entries } = actor.storage;
  if (actor.phase === "serving" && !lost && !garbled && listAlarms(entries).length === 0) setWakingAlarm(actor);
}

/** Sees that a generation which only runs tasks still runs its hook for waking, since that sets the schedules of a new deploy. */
export function wakeSchedules(actor: Actor): void {
  const { kind, runner, storage } = actor;
  if (kind?.scheduled && !runner.awake && !runner.running && !getAlarm(storage.entries, SCHEDULE_PREFIX))
    setWakingAlarm(actor);
}

function setWakingAlarm({ storage, shard }: Actor): void {
  storage.writeAlone(
    keyOf(SCHEDULE_PREFIX),
    encode(create(AlarmSchema, { due: BigInt(Math.floor(shard.host.wall())) })),
  );
}

/** The one entry that the home reads. */
export function earliestEntry(entries: Entries): [key: Uint8Array, value: Uint8Array | null] {
  const [earliest] = listAlarms(entries);
  if (!earliest) return [EARLIEST_KEY, null];
  const value = Buffer.allocUnsafe(8);
  value.writeBigUInt64BE(earliest.saved.due);
  return [EARLIEST_KEY, value];
}

/** Returns nothing unless an alarm is due by both the home's clock and the host's. */
export function alarmTask(entries: Entries, ring: Ring, host: Host): Task | undefined {
  const [alarm] = listAlarms(entries);
  if (!alarm || alarm.saved.due > ring.now || alarm.saved.due > host.wall()) return undefined;
  const { key, saved } = alarm;
  return {
    job: { type: "alarm", alarm },
    prepare: (turn) => turn.write(key, null),
    conclude: ({ actor }, succeeded) => {
      if (succeeded && saved.failures >= KEPT_FAILING) actor.shard.tasks.noteFailing(actor.key, false);
    },
    recover: (turn, { detail }) => {
      if (saved.failures + 1 >= KEPT_FAILING) turn.actor.shard.tasks.noteFailing(turn.actor.key, true);
      const due = BigInt(Math.floor(host.wall()) + turnBackOff(turn.actor, saved.failures + 1));
      turn.write(key, encode(withError({ ...saved, due, failures: saved.failures + 1 }, detail)));
      return NO_REPLY;
    },
  };
}
