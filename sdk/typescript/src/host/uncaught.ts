// Node ends its process for an exception that nothing catches, and for a rejected promise that nothing handles.
// One actor's timer could so stop every actor of the host.

import { inspect } from "node:util";
import { currentOrigin, type Origin } from "../core/origin.js";
import { StateFreed } from "../core/table.js";
import type { Log } from "./options.js";

let log: Log | undefined;
let strayRejections = 0;
let strayReads = 0;

/**
 * From now on, logs each such rejection, and each such exception that comes from something which a handler started,
 * and carries on. It stays in force when `serve` returns, since a handler's timers can outlast that.
 */
export function containHandlerErrors(to: Log): void {
  if (!log) {
    process.on("uncaughtException", onUncaught); // by default, Node reports rejections here too
    containMicrotasks();
  }
  log = to;
}

/** By the time that Node reports an exception in a microtask, it no longer says who queued it. So it is caught there. */
function containMicrotasks(): void {
  const queue = globalThis.queueMicrotask;
  globalThis.queueMicrotask = function queueMicrotask(callback) {
    const turn = currentOrigin();
    if (!turn || typeof callback !== "function") return queue(callback);
    queue(() => {
      try {
        callback();
      } catch (error) {
        logAgainst(turn, error);
      }
    });
  };
}

function onUncaught(error: unknown, origin: NodeJS.UncaughtExceptionOrigin): void {
  const turn = currentOrigin();
  if (turn) {
    logAgainst(turn, error);
  } else if (error instanceof StateFreed) {
    // A handler's listener runs as part of whatever emits, such as a shared connection. The host chose to fail this read.
    if (worthLogging(++strayReads)) log?.error(`berth: uncaught error in a hung handler's callback: ${inspect(error)}`);
  } else if (origin === "unhandledRejection") {
    // A handler can reject a promise that was made outside it, such as by a shared pool of connections.
    // The host's own promises never end up here: see failHost.
    strayRejections++;
    if (!worthLogging(strayRejections)) return;
    log?.error(
      `berth: unhandled rejection ${strayRejections} that no handler is known to have caused: ${inspect(error)}`,
    );
  } else if (process.listenerCount("uncaughtException") === 1) {
    // The host's own state may be half changed, so it must not go on. A program with a listener decides that itself.
    console.error(error);
    process.exit(1);
  }
}

function logAgainst(turn: Origin, error: unknown): void {
  const count = ++turn.uncaughtErrors;
  if (!worthLogging(count)) return;
  log?.error(`berth: ${turn.actor.key}: uncaught error ${count} in code that a handler started: ${inspect(error)}`);
}

/** Only the 1st, 2nd, 4th, 8th and so on are logged, which an interval cannot turn into a flood. */
const worthLogging = (count: number): boolean => (count & (count - 1)) === 0;
