import { deepEqual, equal, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { actor } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";

test("a failover keeps the state, and closes the sockets", async () => {
  const room = actor({
    name: "room",
    durability: "replicated",
    autoFailover: true,
    state: [] as string[],
    methods: { get() {} },
    onConnect: (c) => void c.state.push("joined"),
    onClose: (c, _, { code }) => void c.state.push(`left ${code}`),
    onStateLost: (c) => void c.state.push("lost"),
  });
  const lobby = new TestCluster([room]).actor(room, "lobby");
  const socket = await lobby.connect();
  await lobby.failOver();
  equal(socket.closed?.code, 1012);
  deepEqual(lobby.state, ["joined", "left 1012"]);
});

test("only a replicated kind that asks for it fails over", async () => {
  throws(
    () => new TestCluster([actor({ name: "k", autoFailover: true, methods: { get() {} } })]),
    /autoFailover needs/,
  );
  const plain = actor({ name: "plain", methods: { get() {} } });
  await rejects(new TestCluster([plain]).actor(plain, "k").failOver(), /does not have autoFailover/);
});
