import type { Turn } from "../core/turn.js";
import type { Program } from "./context.js";
import type { Log } from "./options.js";

/** Reports whether a write or send comes after its handler has returned, and logs it if so. */
export function isLate(turn: Turn, program: Program, operation: string): boolean {
  if (turn.returned) logLate(turn, program, operation);
  return turn.returned;
}

/**
 * A late write is a bug in the program, which no caller will hear of. An exception could be caught and dropped,
 * so this logs a turn's 1st, 2nd, 4th, 8th and so on, which a loop cannot turn into a flood.
 */
function logLate(turn: Turn, { log }: Program, operation: string): void {
  const count = ++turn.lateWrites;
  if ((count & (count - 1)) !== 0) return;
  const problem = `${operation} was used after its handler had returned, so it had no effect (late use ${count})`;
  log.error(`berth: ${turn.actor.key}: ${new Error(problem).stack}`);
}

/**
 * Returns a function that logs an error if any of the objects has changed by the time that it is called.
 * The copies are shallow, since whatever an object holds is either in the list too, or frozen.
 */
export function watchObjects(objects: readonly object[], key: string, log: Log): () => void {
  const copies = objects.map((object) => (Array.isArray(object) ? object.slice() : { ...object }));
  return () => {
    if (objects.every((object, i) => sameContents(object, copies[i] as object))) return;
    log.error(
      `berth: ${key}: an object that a handler had put into c.state was changed after that handler had returned, ` +
        "so the change was not saved. If the object is meant to be shared, put a copy into the state",
    );
  };
}

function sameContents(object: object, copy: object): boolean {
  if (Array.isArray(object)) {
    const items = copy as unknown[];
    return object.length === items.length && items.every((item, i) => item === object[i]);
  }
  // Descriptors, so that no getter of the program's runs here, outside any handler.
  const keys = Object.keys(copy);
  const same = (key: string) => {
    const property = Object.getOwnPropertyDescriptor(object, key);
    return property?.get !== undefined || property?.value === (copy as Record<string, unknown>)[key];
  };
  return keys.length === Object.keys(object).length && keys.every(same);
}
