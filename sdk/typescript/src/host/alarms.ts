import type { Alarm, Alarms } from "../context.js";
import { ALARM, cancelAlarm, getAlarm, listAlarms, type NamedAlarm, setAlarm } from "../core/alarms.js";
import { toText } from "../core/bytes.js";
import type { Turn } from "../core/turn.js";
import { decodeStored, encodeStorable } from "./codecs.js";
import type { Program } from "./context.js";
import { isLate } from "./late.js";
import { isSchedule } from "./schedules.js";

export const toAlarm = ({ key, saved }: NamedAlarm): Alarm => ({
  get name() {
    return toText(key, "an alarm's name").slice(ALARM.length);
  },
  at: Number(saved.at),
  failures: saved.failures,
  // Only when asked for, since another language's host may have set one that is not JSON.
  get payload() {
    return decodeStored(saved.payload);
  },
});

export const alarmsOf = (turn: Turn, program: Program): Alarms => ({
  set(name, at, payload) {
    if (isLate(turn, program, "alarms.set")) return;
    if (!program.hasAlarms) throw new TypeError(`${program.name} sets an alarm, and has no onAlarm`);
    if (isSchedule(name)) throw new RangeError(`the name "${name}" is kept for schedules`);
    if (typeof at === "string") throw new TypeError("an alarm's time is a number or a Date, and not a string");
    if (Number.isNaN(new Date(Number(at)).getTime())) throw new RangeError(`an alarm cannot be set for ${at}`);
    setAlarm(turn, name, Number(at), encodeStorable(payload, "payload"));
  },
  get(name) {
    const alarm = isSchedule(name) ? undefined : getAlarm(turn.reader.draft, name);
    return alarm && toAlarm(alarm);
  },
  cancel(name) {
    isLate(turn, program, "alarms.cancel");
    if (!isSchedule(name)) cancelAlarm(turn, name);
  },
  list: () =>
    listAlarms(turn.reader.draft)
      .filter(({ name }) => !isSchedule(name))
      .map(toAlarm),
});
