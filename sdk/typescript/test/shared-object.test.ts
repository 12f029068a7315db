// An object that the typed state holds in two places.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { actor } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";
import { knownBug } from "./known-bug.js";

const log = { info() {}, warn() {}, error() {} };

knownBug("shared-object-is-split", "an object that the state holds twice is not split in silence", async () => {
  const table = actor({
    name: "table",
    state: { games: [{ score: 0 }], current: { score: 0 } },
    methods: {
      start(c) {
        c.state.games = [c.state.current];
      },
      score(c) {
        c.state.current.score++;
        return c.state.games[0]?.score;
      },
    },
  });
  const { call } = new TestCluster([table], { log }).actor(table, "k");
  try {
    await call.start();
  } catch {
    return; // a refusal loses nothing
  }
  equal(await call.score(), 1);
});

test("the state may hold copies that share their parts", async () => {
  const first = { title: "a", tags: ["x"] };
  const editor = actor({
    name: "editor",
    state: { page: first, undo: [] as (typeof first)[] },
    methods: {
      rename(c, title: string) {
        c.state.undo.push(c.state.page);
        c.state.page = { ...c.state.page, title };
      },
    },
  });
  const edited = new TestCluster([editor], { log }).actor(editor, "k");
  await edited.call.rename("b");
  deepEqual(edited.state, { page: { title: "b", tags: ["x"] }, undo: [first] });
});
