import { equal } from "node:assert/strict";
import { create } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import { EntrySchema, Order_Kind } from "../src/wire/messages.js";
import { knownBug } from "./known-bug.js";
import { Story } from "./story.js";

knownBug("hung-handlers-keep-memory", "a hung handler does not keep the state of an ended generation", async () => {
  let read = (): unknown => undefined;
  const s = new Story(
    actor({
      name: "job",
      methods: {
        hang(c) {
          read = () => c.kv.get("unread");
          return new Promise<void>(() => {});
        },
      },
    }),
  );
  await s.lease();
  await s.state([create(EntrySchema, { key: Buffer.from("uunread"), value: Buffer.from("1") })]);
  await s.call("hang");
  await s.order(Order_Kind.EVICT);
  let kept: unknown;
  try {
    kept = read();
  } catch {} // to refuse the read is right too
  equal(kept, undefined, "the generation has ended, and its handler still holds a value that it never read");
});
