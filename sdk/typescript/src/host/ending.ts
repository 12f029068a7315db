// How a host is told to end.

import type { Settings } from "./options.js";

/** How long the code after `await serve(…)` has, once a signal has ended the host. */
const EXIT_AFTER = 5000;

/** The hosts of this process that a signal has ended, and that have yet to hand their actors over. */
let leaving = 0;

interface Running {
  readonly clogged: Promise<void>;
  leave(): Promise<void>;
}

/** Waits for the abort signal, or without one for SIGINT or SIGTERM, or until the host is clogged, and then has it leave. */
export async function runUntilEnded(abort: AbortSignal | undefined, log: Settings["log"], host: Running) {
  const cause = await new Promise<NodeJS.Signals | "abort" | "clog">((resolve) => {
    const end = (cause: NodeJS.Signals | "abort" | "clog") => {
      process.off("SIGINT", end).off("SIGTERM", end); // a second signal ends the process at once
      resolve(cause);
    };
    if (!abort) process.on("SIGINT", end).on("SIGTERM", end);
    else if (abort.aborted) end("abort");
    else abort.addEventListener("abort", () => end("abort"), { once: true });
    void host.clogged.then(() => end("clog"));
  });
  if (cause === "abort") return host.leave();
  if (cause === "clog") {
    await host.leave();
    // What the handlers wait for would keep the process alive. A program that gives a signal ends its process itself.
    if (!abort) {
      process.exitCode = 1;
      exitSoon(log, "hung handlers filled its memory");
    }
    throw new Error(
      "handlers that never returned have filled this process's memory: exit, so that it can be started again",
    );
  }
  leaving++;
  await host.leave();
  // To listen for the signal took away its default, so a timer or a port would now keep the process alive for ever.
  // A program that listens for it too has taken that job on itself.
  if (--leaving === 0 && process.listenerCount(cause) === 0) exitSoon(log, cause);
}

function exitSoon(log: Settings["log"], cause: string): void {
  setTimeout(() => {
    log.warn(`berth: exiting after ${cause}, though the program still holds a timer, a port or a connection`);
    process.exit();
  }, EXIT_AFTER).unref();
}
