import type { Turn } from "../core/turn.js";
import type { Program } from "./context.js";

/** Reports whether a write or send comes after its handler has returned, and logs it if so. */
export function isLate(turn: Turn, program: Program, operation: string): boolean {
  if (turn.returned) logLate(turn, program, operation);
  return turn.returned;
}

/**
 * A late write is a bug in the program, which no caller will hear of. An exception could be caught and dropped,
 * so this logs a turn's 1st, 2nd, 4th, 8th and so on, which a loop cannot turn into a flood.
 */
export function logLate(turn: Turn, { log }: Program, operation: string): void {
  const count = ++turn.lateWrites;
  if ((count & (count - 1)) !== 0) return;
  const problem = `${operation} was used after its handler had returned, so it had no effect (late use ${count})`;
  log.error(`berth: ${turn.actor.key}: ${new Error(problem).stack}`);
}
