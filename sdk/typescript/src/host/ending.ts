// How a host is told to end.

import type { Settings } from "./options.js";

/** How long the code after `await serve(…)` has, once a signal has ended the host. */
const EXIT_AFTER = 5000;

/** The hosts of this process that a signal has ended, and that have yet to hand their actors over. */
let leaving = 0;

/** Waits for the abort signal, or without one for SIGINT or SIGTERM, and then calls `leave`. */
export async function runUntilEnded(abort: AbortSignal | undefined, log: Settings["log"], leave: () => Promise<void>) {
  if (abort) {
    if (!abort.aborted) await new Promise((resolve) => abort.addEventListener("abort", resolve, { once: true }));
    return leave();
  }
  const signal = await new Promise<NodeJS.Signals>((resolve) => {
    const end = (signal: NodeJS.Signals) => {
      process.off("SIGINT", end).off("SIGTERM", end); // a second signal ends the process at once
      resolve(signal);
    };
    process.on("SIGINT", end).on("SIGTERM", end);
  });
  leaving++;
  await leave();
  // To listen for the signal took away its default, so a timer or a port would now keep the process alive for ever.
  // A program that listens for it too has taken that job on itself.
  if (--leaving > 0 || process.listenerCount(signal) > 0) return;
  setTimeout(() => {
    log.warn(`berth: exiting after ${signal}, though the program still holds a timer, a port or a connection`);
    process.exit();
  }, EXIT_AFTER).unref();
}
