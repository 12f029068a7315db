// Whatever a program keeps of a turn gives the present state or an error, however that turn ended.

import { deepEqual, equal, rejects, throws } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { actor, type Connection, type Context } from "@berth/sdk";
import { TestCluster } from "@berth/sdk/testing";

type C = Context<{ value: number }, number>;

const log = { info() {}, warn() {}, error() {} };

function writeAll(c: C, value: number): void {
  c.state.value = value;
  c.kv.put("k", value);
  c.alarms.set("a", c.now() + 1e9, value);
  for (const connection of c.connections()) connection.attach(value);
}

/** Returns every way to read what writeAll wrote. */
function readersOf(c: C): (() => unknown)[] {
  const [{ kv, alarms }, connection] = [c, [...c.connections()][0] as Connection<number>];
  return [
    () => kv.get("k"),
    () => [...kv.scan()][0]?.[1],
    () => alarms.get("a")?.payload,
    () => alarms.list()[0]?.payload,
    () => connection.attachment,
    () => c.connection(connection.id)?.attachment,
    () => [...c.connections()][0]?.attachment,
  ];
}

async function start(options: { lazy?: boolean; boundSockets?: boolean }) {
  let handler: (c: C) => unknown;
  const room = actor({
    ...options,
    name: "room",
    state: { value: 0 },
    attachment: 0,
    methods: { run: async (c) => void (await handler(c)) },
    onConnect() {},
    onAlarm() {},
  });
  const cluster = new TestCluster([room], { log });
  const one = cluster.actor(room, "k");
  const run = (next: typeof handler) => {
    handler = next;
    return one.call.run();
  };
  return { cluster, one, run, socket: await one.connect() };
}

for (const lazy of [false, true]) {
  for (const ending of ["returns", "throws", "breaks a limit", "overruns", "writes late"]) {
    test(`what is kept of a handler that ${ending} reads the present${lazy ? ", in a lazy kind" : ""}`, async () => {
      const { cluster, one, run } = await start({ lazy });
      let [kept, readers, resume] = [undefined as C | undefined, [] as (() => unknown)[], () => {}];
      const pause = () => new Promise<void>((resolve) => (resume = resolve));
      const allRead = (value: number) => {
        for (const read of readers) equal(read(), value, String(read));
      };
      await run((c) => writeAll(c, 1));
      const first = run(async (c) => {
        writeAll(c, 2);
        [kept, readers] = [c, readersOf(c)];
        if (ending === "throws") throw new Error("no");
        if (ending === "breaks a limit") c.kv.put("k".repeat(2000), 0);
        if (ending === "overruns") await pause();
      }).then(
        () => 2,
        () => 1,
      );
      if (ending === "overruns") await cluster.advance(6000);
      resume();
      await setImmediate();
      allRead(await first);
      equal(kept?.state.value, await first);

      if (ending === "writes late") writeAll(kept as C, -1);
      await run((c) => writeAll(c, 3));
      allRead(3);
      equal(kept?.state.value, 3);

      // A handler sees its own writes through them, and nobody else does.
      const undone = run(async (c) => {
        writeAll(c, 4);
        allRead(4);
        await pause();
        throw new Error("as planned");
      });
      await setImmediate();
      allRead(3);
      resume();
      await rejects(undone, /as planned/);
      allRead(3);

      await one.sleep();
      await run((c) => writeAll(c, 5));
      for (const read of [...readers, () => kept?.state, () => kept?.tasks.list()]) {
        throws(read, { name: "AbortError" }, String(read));
      }
    });
  }
}

for (const closer of ["client", "actor", "generation"]) {
  test(`a kept connection that its ${closer} has ended has its last attachment`, async () => {
    const { one, run, socket } = await start({ boundSockets: true });
    let kept: Connection<number>[] = [];
    await run((c) => (kept = [...c.connections()]));
    await run((c) => writeAll(c, 2));
    if (closer === "client") await socket.close();
    else if (closer === "actor") await run((c) => [...c.connections()][0]?.close());
    else one.crash();
    deepEqual(
      kept.map((connection) => connection.attachment),
      [2],
    );
  });
}

for (const how of ["send", "broadcast", "transact"]) {
  for (const who of ["a timer", "a handler that throws", "a handler that has overrun"]) {
    test(`a ${how} by ${who}, through what was kept, leaves only if it is no failed handler's`, async () => {
      const { cluster, run, socket } = await start({ boundSockets: true });
      let [queue, resume] = [() => {}, () => {}];
      await run((c) => {
        const [{ instance }, [kept]] = [c, [...c.connections()]];
        queue = () => {
          if (how === "send") kept?.send("paid");
          else if (how === "broadcast") instance.broadcast("paid");
          else void instance.transact((c) => c.broadcast("paid"));
        };
      });
      const failed = rejects(
        run(async () => {
          await new Promise<void>((resolve) => (resume = resolve));
          if (who !== "a timer") queue();
          throw new Error("declined");
        }),
      );
      await cluster.advance(who.endsWith("overrun") ? 6000 : 1);
      if (who === "a timer") queue();
      resume();
      await failed;
      await cluster.advance(1);
      deepEqual([socket.messages, socket.closed?.code], who === "a timer" ? [["paid"], undefined] : [[], 1012]);
    });
  }
}
