// @ts-check
// Runs on a past release's client, whose folder is $SDK. load.go says what it does.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

const COUNTERS_PER_HOME = 4;
const PAUSE_MS = 40;

/** @type {typeof import("@berth/sdk/client")} */
const { Client } = await import(`${process.env.SDK}/dist/src/framed/index.js`);
const [name, kindList, homeList] = process.argv.slice(2);
const [kinds, homes] = [kindList.split(","), homeList.split(",")];

// The second makes HTTP requests, as a browser does.
const clients = [new Client(), new Client({ fetch: (url, options) => fetch(url, options) })];

/** @type {((n: number) => Promise<void>)[]} */
const steps = [];
for (const kind of kinds) {
  for (const home of homes) {
    for (let i = 0; i < COUNTERS_PER_HOME; i++) {
      const counter = clients[i % 2].actor(kind, `${name}-${home}-${i}`, { home });
      steps.push(async (n) => assert.equal(await counter.call.add(), n));
    }
  }
  steps.push(async (n) => {
    const actor = clients[0].actor(kind, `${name}-life`, { home: homes[n % homes.length] });
    assert.equal(await actor.call.add(), 1);
    await actor.move(homes[(n + 1) % homes.length]);
    assert.equal(await actor.call.add(), 2);
    await actor.destroy();
    assert.equal(await actor.lookup({ consistent: true }), undefined);
  });
}
const shared = clients[0].actor(kinds[0], "shared", { home: homes[0] });
let [last, sharedAdds] = [0, 0];
steps.push(async () => {
  const count = await shared.call.add();
  assert.ok(count > last, `the shared counter went from ${last} to ${count}`);
  [last, sharedAdds] = [count, sharedAdds + 1];
});

let stopping = false;
process.stdin.resume().on("end", () => {
  stopping = true;
});
const done = new Set();
await Promise.all(
  steps.map(async (step) => {
    for (let n = 1; !stopping; n++) {
      await step(n);
      if (done.add(step).size === steps.length) {
        done.clear();
        console.log("round");
      }
      await sleep(PAUSE_MS);
    }
  }),
);
console.log("shared", sharedAdds);
