// The event loop stops both when its process is paused and when code blocks it. Another thread stops only in the first case.
// So a thread adds up the time in which it has run, and the rest is the time for which the process was paused.

import { Worker } from "node:worker_threads";
import { now } from "./clock.js";

/**
 * It wakes every 20 ms, and takes a gap of over 150 ms for a pause, as the event loop does. A CPU limit stops a process for
 * up to 100 ms again and again. If those stops added up, a wake that always fails would be run again for ever.
 * It is text so that a bundler needs no second file.
 */
const COUNTER = `
  const ran = require("node:worker_threads").workerData;
  let last = process.hrtime.bigint();
  setInterval(() => {
    const now = process.hrtime.bigint();
    Atomics.add(ran, 0, now - last <= 150_000_000n ? now - last : 20_000_000n);
    last = now;
  }, 20);
`;

let read: (() => number) | undefined;

/**
 * Returns the milliseconds for which the process has been paused since the first call, which starts the thread.
 * The time that the thread takes to start counts as a pause. If it cannot run, the result stops growing.
 */
export function pausedTime(): number {
  read ??= start();
  return read();
}

function start(): () => number {
  const startedAt = now();
  let [running, paused] = [true, 0];
  try {
    const ran = new BigInt64Array(new SharedArrayBuffer(8));
    // It must not load the modules that the program's options name.
    const thread = new Worker(COUNTER, { eval: true, workerData: ran, execArgv: [], env: {} });
    thread.on("error", () => {}).on("exit", () => (running = false));
    thread.unref();
    return () => {
      if (running) paused = now() - startedAt - Number(Atomics.load(ran, 0)) / 1e6;
      return paused;
    };
  } catch {
    return () => 0; // Node's permissions may forbid threads
  }
}
