import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { Heartbeats } from "../src/client/heartbeat.js";

test("pieces make a whole message, and a node that stops among them is silent", (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  let silent = false;
  const heartbeats = new Heartbeats(() => {
    silent = true;
  });
  const piece = (...bytes: number[]) => new Uint8Array(bytes).buffer;
  const sent = ["\0t4", piece(0, 0xe2), piece(0x82, 0xac), "\0b2", piece(1), piece(2), piece(3)];
  deepEqual(
    sent.flatMap((data) => heartbeats.take(data) ?? []),
    ["\0€", piece(1, 2), piece(3)],
  );
  heartbeats.take("\0b25000000");
  t.mock.timers.tick(7000);
  equal(silent, true);
});
