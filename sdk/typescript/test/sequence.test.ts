import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import { SavedSchema, StateSchema, WitnessSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

const counter = actor({ name: "counter", state: 0, methods: { add: (c) => ++c.state } });
const named = { term: 1n, key: "default/counter/k", id: "id", generation: 1n };
const page = (lastSave: string, from = "", next = "") =>
  create(StateSchema, {
    ...named,
    session: 1n,
    lastSave: Buffer.from(lastSave),
    from: Buffer.from(from),
    next: Buffer.from(next),
  });

test("a Save names the one before it", async () => {
  const story = new Story(counter);
  await story.lease();
  await story.hear(page("loaded"));
  await story.call("add");
  await story.hear(create(SavedSchema, { ...named, seq: 1n, lastSave: Buffer.from("first") }));
  await story.call("add");
  deepEqual(
    story.saves.map((save) => Buffer.from(save.lastSave).toString()),
    ["loaded", "first"],
  );
});

test("pages of two states are not joined", async () => {
  const story = new Story(counter);
  await story.lease();
  await story.hear(page("newer", "", "um"));
  await story.call("add");
  deepEqual(await story.hear(page("older", "um")), ["reply 1: stale_route", "stopped"]);
});

test("a host keeps the highest beat of any State, Saved or Witness", async () => {
  const story = new Story(counter);
  const ask = async (beat = 0n, seal = 0n) => {
    await story.hear(create(WitnessSchema, { beat, seal, session: story.session }));
    const answer = story.witnesses.pop();
    return [answer?.beat, answer?.seal, answer?.kept];
  };
  await story.lease();
  await story.hear({ ...page("loaded"), beat: 5n, seal: 50n });
  deepEqual(await ask(), [5n, 50n, 0n]);
  await story.hear(create(SavedSchema, { ...named, seq: 1n, beat: 6n, seal: 60n }));
  deepEqual(await ask(), [6n, 60n, 0n]);
  deepEqual(await ask(8n, 80n), [0n, 0n, 8n]);
  deepEqual(await ask(7n, 70n), [0n, 0n, 7n]);
  deepEqual(await ask(), [8n, 80n, 0n]);

  story.session++;
  await story.hear({ ...page("early"), session: story.session, beat: 9n, seal: 90n });
  deepEqual(await ask(9n, 90n), [undefined, undefined, undefined], "it has yet to hear of that session");
  await story.lease();
  await ask(10n, 100n);
  await story.hear(create(WitnessSchema));
  deepEqual(story.witnesses.pop(), create(WitnessSchema, { beat: 10n, seal: 100n, earlierBeat: 8n, earlierSeal: 80n }));

  story.session++;
  await story.lease();
  await story.hear(create(WitnessSchema));
  deepEqual(story.witnesses.pop()?.older, create(WitnessSchema, { older: [{ beat: 8n, seal: 80n }] }).older);
});
