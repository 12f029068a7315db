// Node ends its process for an exception that nothing catches, and for a rejected promise that nothing handles.
// One actor's timer could so stop every actor of the host.

import { inspect } from "node:util";
import { currentOrigin } from "../core/origin.js";
import type { Log } from "./options.js";

let log: Log | undefined;

/**
 * From now on, logs each such error that comes from something which a handler started, and carries on.
 * It stays in force when `serve` returns, since a handler's timers can outlast that.
 */
export function containHandlerErrors(to: Log): void {
  if (!log) process.on("uncaughtException", onUncaught); // by default, Node reports rejections here too
  log = to;
}

function onUncaught(error: unknown): void {
  const turn = currentOrigin();
  if (!turn) {
    // The host's own state may be half changed, so it must not go on. A program with a listener decides that itself.
    if (process.listenerCount("uncaughtException") > 1) return;
    console.error(error);
    process.exit(1);
  }
  // Only a turn's 1st, 2nd, 4th, 8th and so on are logged, which an interval cannot turn into a flood.
  const count = ++turn.uncaughtErrors;
  if ((count & (count - 1)) !== 0) return;
  log?.error(`berth: ${turn.actor.key}: uncaught error ${count} in code that a handler started: ${inspect(error)}`);
}
