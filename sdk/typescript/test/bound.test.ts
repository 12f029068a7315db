import { deepEqual, equal, rejects } from "node:assert/strict";
import { test } from "node:test";
import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

const room = actor({
  name: "room",
  boundSockets: true,
  state: { closes: [] as number[] },
  methods: {
    shout(c) {
      c.broadcast("shout");
      return [...c.connections()].length;
    },
  },
  onMessage: (_, connection, message) => connection.send(message),
  onClose: (c, _, { code }) => c.state.closes.push(code),
});

test("a bound socket outlasts idleness", async () => {
  const cluster = new TestCluster([room]);
  const socket = await cluster.actor(room, "k").connect();
  await cluster.advance(120_000);
  await socket.send("still here");
  deepEqual([socket.messages, socket.closed], [["still here"], undefined]);
});

test("a bound socket is closed ahead of what the next generation sends", async () => {
  const cluster = new TestCluster([room]);
  const lobby = cluster.actor(room, "k");
  const old = await lobby.connect();
  lobby.crash();
  equal(await lobby.call.shout(), 0);
  const fresh = await lobby.connect();
  equal(await lobby.call.shout(), 1);
  deepEqual([old.messages, old.closed?.code, fresh.messages, lobby.state.closes], [[], 1012, ["shout"], [1012]]);
});

test("the next generation handles no message of a bound socket", async () => {
  const lobby = new TestCluster([room]).actor(room, "k");
  const socket = await lobby.connect();
  lobby.crash();
  await rejects(socket.send("hello"), { code: "out_of_order" });
  deepEqual([socket.messages, socket.closed?.code], [[], 1012]);
});

test("a new socket does not get the close of the last generation's", async () => {
  const room = actor({ name: "room", boundSockets: true, onConnect: (_, connection) => connection.send("hello") });
  const lobby = new TestCluster([room]).actor(room, "k");
  const first = await lobby.connect();
  lobby.crash();
  const second = await lobby.connect();
  deepEqual([first.closed?.code, second.closed, second.messages], [1012, undefined, ["hello"]]);
});

test("a destroy has its own close, though a timer sends", async () => {
  const game = actor({
    name: "game",
    boundSockets: true,
    onConnect() {},
    onDestroy: (c) => c.instance.broadcast("frame"),
  });
  const one = new TestCluster([game]).actor(game, "k");
  const socket = await one.connect();
  await one.destroy();
  deepEqual([socket.closed?.code, socket.messages], [4410, []]);
});

test("an idle time of 0 does not close a bound socket", async () => {
  const game = actor({ name: "game", boundSockets: true, onConnect: (c) => c.sleepAfter(0) });
  const cluster = new TestCluster([game]);
  const socket = await cluster.actor(game, "k").connect();
  await cluster.advance(60_000);
  deepEqual([socket.closed, cluster.actor(game, "k").awake], [undefined, true]);
});
