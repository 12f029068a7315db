import { deepEqual, equal } from "node:assert/strict";
import { once } from "node:events";
import { Writable } from "node:stream";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Outlet } from "../src/host/outlet.js";
import { Decoder } from "../src/wire/frame.js";
import { HeartbeatSchema, ReplySchema } from "../src/wire/messages.js";

test("a heartbeat passes a backlog of replies, and the last one does not", async () => {
  const decoder = new Decoder();
  const got: string[] = [];
  const socket = new Writable({
    write(chunk, _, done) {
      for (const { message } of decoder.frames(chunk)) {
        const heartbeat = message.$typeName === "berth.v1.Heartbeat" ? message : undefined;
        got.push(heartbeat ? (heartbeat.gone ? "gone" : "beat") : "reply");
      }
      setImmediate(done);
      if (got.includes("gone")) setImmediate(() => socket.emit("gone"));
    },
  });
  const outlet = new Outlet(socket);
  for (let i = 0; i < 4; i++) outlet.add(0, create(ReplySchema, { body: new Uint8Array(1 << 20) }));
  outlet.flush();
  outlet.add(0, create(HeartbeatSchema));
  outlet.add(0, create(HeartbeatSchema, { gone: true }));
  outlet.flush();
  await once(socket, "gone");
  deepEqual(got, ["reply", "beat", "reply", "reply", "reply", "gone"]);
  equal(outlet.size, 0);
});
