// A program for uncaught.test.ts. Its hung handler listens to something that all share, and reads after its state was freed.

import { EventEmitter } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { containHandlerErrors } from "../src/host/uncaught.js";
import { actor } from "../src/index.js";
import { Order_Kind } from "../src/wire/messages.js";
import { Story } from "./story.js";

containHandlerErrors({ info() {}, warn() {}, error: console.log });

const pool = new EventEmitter();
const s = new Story(
  actor({
    name: "job",
    methods: { hang: (c) => new Promise<void>(() => pool.on("row", () => c.kv.get("a"))) },
  }),
);
await s.lease();
await s.state([]);
await s.call("hang");
s.shortOfMemory = true;
await s.order(Order_Kind.EVICT);
await s.wait(5000);
await s.lease();
await s.wait(0);

setTimeout(() => pool.emit("row"));
await sleep(50);
console.log("still serving");
process.exit(0);
