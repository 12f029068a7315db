// A writer of TestReplicatedWritesOutliveTheirDatacenter. It adds to a counter until it is told for certain that no copy
// can be made, and then prints the last count that it was answered with.

import { equal, ok } from "node:assert/strict";
import type { ActorDefinition } from "@berth/sdk";
import { BerthError, Client, type ReplyInfo } from "@berth/sdk/client";

type Counter = ActorDefinition<"counter", unknown, { add: (c: never, input?: undefined) => { count: number } }>;

const [url = "", key = "", transport] = process.argv.slice(2);
const client = new Client({ url, timeout: 2000, ...(transport === "fetch" ? { fetch } : {}) });
const counter = client.actor<Counter>("counter", key);

let got: ReplyInfo["durability"] | undefined;
const onReply = (from: ReplyInfo) => {
  got = from.durability;
};

let count = 0;
for (;;) {
  try {
    ({ count } = await counter.call.add(undefined, { durability: "replicated", onReply }));
    equal(got, "replicated");
  } catch (error) {
    ok(error instanceof BerthError && error.retryable, error as Error);
    if (error.code === "not_replicated" && error.executed === "no") break;
  }
}
await counter.call.add(undefined, { onReply, timeout: 10_000 });
equal(got, "local");
console.log(count);
