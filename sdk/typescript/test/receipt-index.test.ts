// Many actors share one index, whose records are reused. None may find another's receipt, lose its own, or keep one too long.

import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import type { Bytes } from "../src/core/bytes.js";
import { Receipts } from "../src/core/receipts.js";

const LIFE = [30_000, 600_000] as const;
const reply = new Uint8Array();

/** The same numbers in every run. */
function drawer(seed: number): (below: number) => number {
  let state = seed;
  return (below) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * below);
  };
}

for (const seed of [1, 2, 3]) {
  test(`receipts are found as a plain map would have them, with seed ${seed}`, () => {
    const draw = drawer(seed);
    const allowance = { left: 0 };
    const newActor = () => ({
      receipts: new Receipts(allowance, 0),
      model: new Map<Bytes, { number: number; savedAt: bigint; expires: number }>(),
      live: new Map<number, number>(), // when each slot expires
    });
    const actors = Array.from({ length: 8 }, newActor);
    // Some differ only in their length, or far from their start.
    const drawKey = () => `${"\xff".repeat(draw(3) * 70)}${draw(3000)}${"\x01".repeat(draw(2))}` as Bytes;
    for (let step = 0, now = 0; step < 30_000; step++) {
      now += draw(2000) === 0 ? draw(400_000) : 1 + draw(8);
      const at = draw(actors.length);
      const { receipts, model, live } = actors[at] as ReturnType<typeof newActor>;
      if (draw(4) === 0) receipts.expire(now);

      const receiptClass = draw(5) === 0 ? 1 : 0;
      const added = Array.from({ length: 1 + draw(3) }, () => ({ idempotencyKey: drawKey(), reply }));
      const { number, savedAt } = receipts.add(receiptClass, added, BigInt(now) * 1_000_000n);
      ok((live.get(number) ?? 0) <= now, "a slot was reused before it had expired");
      const expires = now + LIFE[receiptClass];
      live.set(number, expires);
      for (const { idempotencyKey: key } of added) {
        if ((model.get(key)?.expires ?? 0) <= expires) model.set(key, { number, savedAt, expires });
      }

      const key = drawKey();
      const known = model.get(key);
      deepEqual(receipts.find(key, now), known && now < known.expires ? known : undefined);

      // At times every actor goes, and the index starts afresh.
      const leaving = draw(10_000) === 0 ? actors : draw(1500) === 0 ? actors.slice(at, at + 1) : [];
      for (const actor of leaving) actor.receipts.release();
      for (const actor of leaving) {
        for (const key of actor.model.keys()) equal(actor.receipts.find(key, now), undefined);
        actors[actors.indexOf(actor)] = newActor();
      }
    }
    for (const { receipts } of actors) receipts.release();
    equal(allowance.left, 0);
  });
}

test("a slot that was saved with no receipt is deleted once it has expired", () => {
  const receipts = new Receipts({ left: 0 }, 0);
  receipts.load([{ number: 7, receiptClass: 0, savedAt: 0n, keys: [], bytes: 40 }]);
  receipts.resume(LIFE[0], 0);
  deepEqual([receipts.takeSurplus(true), receipts.bytes, receipts.hasSlots], [[7], 0, false]);
});
