// Tells whose code raised an error that nothing caught: one of an actor's handlers, or else the host or the program.

import { AsyncLocalStorage } from "node:async_hooks";
import type { Turn } from "./turn.js";

/** A turn, a run of a task, or a try of a step. */
export type Origin = Pick<Turn, "actor" | "uncaughtErrors">;

const origins = new AsyncLocalStorage<Origin | undefined>();

/** Runs a handler's code. Every timer, promise and callback that this starts belongs to its turn too. */
export const asHandler = <T>(turn: Origin, run: () => T): T => origins.run(turn, run);

/** Runs host code that a handler may have scheduled. A bug there must end the process, and not be blamed on an actor. */
export const asHost = <T>(run: () => T): T => origins.run(undefined, run);

/** Returns the turn whose handler started the code that is running, if any did. */
export const currentOrigin = (): Origin | undefined => origins.getStore();

/** Ends the process for a bug in the host's own asynchronous code. As a rejected promise it would only be logged. */
export function failHost(error: unknown): void {
  asHost(() =>
    process.nextTick(() => {
      throw error;
    }),
  );
}
