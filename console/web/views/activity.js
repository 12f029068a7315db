// What an actor has under way: its tasks, alarms and sockets.

import { h } from "../dom.js";
import { count } from "../format.js";

const at = (time) => new Date(time).toLocaleString();

const line = (name, ...texts) =>
  h(
    ".entry",
    h("code", h("bdi", name)),
    texts.map((text) => Boolean(text) && h("p", text)),
  );

function task({ id, name, status, waiting, waits_until, error }) {
  const waits = waits_until ? `waiting until ${at(waits_until)}` : "waiting";
  return line(`${name} ${id}`, waiting ? waits : status, error && `Last error: ${error}`);
}

const alarm = ({ name, due, failures, error }) =>
  line(
    name,
    `due at ${at(due)}`,
    failures > 0 && `It has failed ${count(failures, "time")}: see its host's log.`,
    error && `Last error: ${error}`,
  );

export const activity = ({ tasks = [], alarms = [], sockets = 0 }) => [
  tasks.length > 0 && h("h3", "Tasks"),
  ...tasks.map(task),
  alarms.length > 0 && h("h3", "Alarms"),
  ...alarms.map(alarm),
  sockets > 0 && h("h3", count(sockets, "socket")),
];
