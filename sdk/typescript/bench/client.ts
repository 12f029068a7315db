// Measures the client's own CPU time for one call, over frames and over HTTP, in turns. It needs a cluster with bench/host.js:
//
//   berth dev run -- node dist/bench/host.js
//   node dist/bench/client.js [--url http://127.0.0.1:7710] [--callers 1,16,256] [--seconds 3] [--rounds 3]

import { parseArgs } from "node:util";
import { Client as HttpClient } from "../src/client/index.js";
import { Client as FramedClient } from "../src/framed/index.js";
import type { tally } from "./host.js";

const { values: flags } = parseArgs({
  options: {
    url: { type: "string", default: "http://127.0.0.1:7710" },
    callers: { type: "string", default: "1,16,256" },
    seconds: { type: "string", default: "3" },
    rounds: { type: "string", default: "3" },
    only: { type: "string" },
  },
});

/** Each caller writes to an actor of its own, one call after another. */
async function measure(client: HttpClient, callers: number, seconds: number) {
  const [cpuBefore, end] = [process.cpuUsage(), performance.now() + seconds * 1000];
  let calls = 0;
  const caller = async (_: unknown, i: number) => {
    for (; performance.now() < end; calls++) await client.actor<typeof tally>("tally", `bench-${i}`).call.add();
  };
  await Promise.all(Array.from({ length: callers }, caller));
  const { user, system } = process.cpuUsage(cpuBefore);
  return { calls_per_s: Math.round(calls / seconds), cpu_us_per_call: Math.round((user + system) / calls) };
}

const all = { frames: new FramedClient({ url: flags.url }), http: new HttpClient({ url: flags.url }) };
const clients = Object.entries(all).filter(([over]) => over === (flags.only ?? over));
for (const [, client] of clients) await measure(client, 256, 2); // creates the actors, and warms the compiler
for (const callers of flags.callers.split(",").map(Number)) {
  for (let round = 0; round < Number(flags.rounds); round++) {
    for (const [over, client] of clients) {
      console.log(JSON.stringify({ over, callers, ...(await measure(client, callers, Number(flags.seconds))) }));
    }
  }
}
