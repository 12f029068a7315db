// The TypeScript host of the conformance suite. test/e2e/probe/main.go is the Go one, and says what the actor must do.

import { once } from "node:events";
import { readSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { type ActorDefinition, actor, BerthError, type Context, local, serve } from "@berth/sdk";
import { lazy } from "./lazy.js";
import { live } from "./live.js";
import { tables } from "./sql.js";
import { worker } from "./tasks.js";

interface State {
  count: number;
  log: string;
}
type C = Context<State, string>;
interface Relay {
  keys?: string[];
  holdOn?: string;
}
type Self = ActorDefinition<
  string,
  State,
  { relay(c: C, relay: Relay): number; note(c: C, text: string): string; pause(c: C, ms: number): number }
>;

const name = process.argv[2] as string;
let overran = false;
/** A connection that outlives its handler, and its generation. */
let kept: { send(message: string): void } | undefined;

const document = local((c) => ({ text: Buffer.from(c.kv.bytes.get("text") ?? []).toString() }));
const view = local((c: C) => c.local(document));

function note(c: C, event: string): void {
  c.state.log += `${event};`;
}

function add(c: C): number {
  console.log(`add ${c.generation}`);
  return ++c.state.count;
}

function scan(c: C, prefix: string): string {
  return Array.from(c.kv.bytes.scan({ prefix }), ([key, value]) => `${key}=${value.length};`).join("");
}

async function hold(c: C, host: string | undefined): Promise<void> {
  if (host !== c.host) return;
  await new Promise((resolve) => {
    process.once("SIGUSR2", resolve);
    c.signal.addEventListener("abort", resolve);
    // The test signals as soon as it reads this, and a SIGUSR2 that has no listener yet would end the process.
    console.log("holding");
  });
  if (c.signal.aborted) console.log("aborted");
}

async function flush(c: C, failures: number): Promise<void> {
  await c.actor<Self>(name, "batches").call.note(c.state.log);
  if (failures === 0) {
    console.log("sent");
    throw new Error("not yet");
  }
  c.state.log = "";
}

function exitIf(poison: boolean): void {
  if (!poison || process.env.BERTH_HOST_VERSION === "2") return;
  console.log("crashing");
  process.exit(3);
}

function onStateLost(c: C): void {
  console.log(`told ${c.key}`);
  c.state.count += 1000;
  if (c.backupTime !== undefined) note(c, `restored ${c.backupTime}`);
}

const probe = actor({
  name,
  state: { count: 0, log: "" },
  attachment: "",
  callTimeout: Number(process.env.PROBE_CALL_TIMEOUT_MS ?? 9000),
  boundSockets: Boolean(process.env.PROBE_BOUND),
  durability: process.env.PROBE_REPLICATED || process.env.PROBE_FAILOVER ? "replicated" : "local",
  autoFailover: Boolean(process.env.PROBE_FAILOVER),
  ...(process.env.PROBE_FOLLOW ? { followCallers: 5000 } : {}),
  methods: {
    add,
    get: (c) => c.state,
    who: (c) => c.subject,
    echo: (_, input: unknown) => input,
    pad(c, length: number) {
      add(c);
      return "x".repeat(length);
    },
    async hold(c, host: string) {
      const count = add(c);
      await hold(c, host);
      return count;
    },
    block(c, host: string) {
      const { count } = c.state;
      if (host === c.host) {
        console.log("holding");
        readSync(0, Buffer.alloc(1));
      }
      return count;
    },
    fail(c, how: string) {
      add(c);
      c.kv.put("failed", "");
      if (how === "unsavable") return void Object.assign(c.state, { count: Number.NaN });
      if (!how.startsWith("large")) throw how === "panic" ? new TypeError("a bug") : new Error("no");
      c.kv.put("large", "x".repeat(3 << 20));
      while (how === "large, then drain" && c.kv.get("failed") !== undefined) c.kv.delete("failed");
    },
    hang() {
      console.log("hanging");
      return new Promise<void>(() => {});
    },
    async linger(c) {
      const released = once(process, "SIGUSR2");
      console.log("holding");
      await released;
      const entries = scan(c, "");
      console.log(`sees ${c.state.count} ${entries}`);
    },
    sendKept: () => kept?.send("late"),
    crash: () => exitIf(true),
    async pause(c, ms: number) {
      await sleep(ms);
      return add(c);
    },
    stray() {
      void Promise.reject(new Error("left behind"));
      throw new Error("no");
    },
    edit(c, { through, add }: { through: string; add: string }) {
      const kept = through === "view" ? c.local(view) : c.local(document);
      kept.text += add;
      c.kv.bytes.put("text", Buffer.from(kept.text));
      if (add === "!") throw new Error("no");
      return kept.text;
    },
    put(c, entries: Record<string, string | null>) {
      for (const [key, value] of Object.entries(entries)) {
        if (value === null) c.kv.delete(key);
        else c.kv.bytes.put(key, Buffer.from(value));
      }
    },
    scan,
    nap: (c) => c.sleepAfter(1),
    async *count(c, to: number) {
      const count = add(c);
      try {
        for (let i = 0; i !== to; i++) {
          yield i;
          if (to < 0) await sleep(20);
        }
        return count;
      } finally {
        if (c.signal.aborted) console.log("aborted");
      }
    },
    async relay(c, { keys: [next, ...keys] = [], holdOn }: Relay) {
      if (next === undefined) return add(c);
      try {
        // These are the bytes that the Go probe sends. Any others would be another call.
        const count: number = await c.actor<Self>(name, next).call.relay(keys.length > 0 ? { keys } : {});
        await hold(c, holdOn);
        return count;
      } catch (error) {
        if (error instanceof BerthError && error.code === "call_cycle") return -1;
        throw error;
      }
    },
    note(c, text: string) {
      c.state.log += text;
      return c.state.log;
    },
    async tell(
      c,
      {
        holdOn,
        first,
        second,
        named,
        renamed,
      }: { holdOn: string; first: string[]; second: string[]; named?: boolean; renamed?: boolean },
    ) {
      const replies: string[] = [];
      for (const text of holdOn === c.host ? first : second)
        replies.push(
          await c
            .actor<Self>(name, "sink")
            .call.note(text, named || (renamed && holdOn !== c.host) ? { id: text } : {})
            .catch((error) => {
              if (renamed && error.message.includes("has not run it")) return "refused";
              throw error;
            }),
        );
      await hold(c, holdOn);
      return replies;
    },
    remind: (c, { name, ms }: { name: string; ms: number }) => c.alarms.set(name, c.now() + ms, name.toUpperCase()),
    forget: (c, name: string) => c.alarms.cancel(name),
    alarms: (c) =>
      c.alarms
        .list()
        .map(({ name }) => `${name};`)
        .join(""),
  },

  onWake(c) {
    exitIf(c.key === "crash-on-wake");
    if (c.key === "hooked") note(c, "wake");
  },
  onSleep(c) {
    if (c.key === "hooked") note(c, "sleep");
    console.log("slept");
  },
  onDestroy(c) {
    exitIf(c.key === "crash-on-destroy");
    return c.actor<Self>(name, "witness").call.relay({});
  },
  ...(name.endsWith("-bare") ? {} : { onStateLost }),
  async onAlarm(c, { name, payload, failures }) {
    if (name === "flush") return flush(c, failures);
    if (name === "broken") throw new Error(`no\x1b[2J mail ${"€".repeat(200)}`);
    exitIf(name === "crash");
    note(c, `${name} ${payload} ${failures}`);
    if (name === "grow") c.kv.bytes.put("grown", Buffer.alloc(1000));
    if (name === "flaky" && failures === 0) throw new Error("not yet");
    console.log(`rang ${name}`);
  },
  onConnect(c, connection, { query }) {
    const who = query.get("name");
    if (!who) throw new Error("no name");
    connection.attach(who);
    connection.send(`hello ${who}, one of ${[...c.connections()].length}`);
  },
  async onMessage(c, connection, message) {
    exitIf(message === "crash");
    if (message === "overrun once" && !overran) {
      overran = true;
      await once(c.signal, "abort");
    }
    if (message === "wait") for (let i = 0; i < 6; i++) await c.actor<Self>(name, "slow").call.pause(200);
    if (message === "keep") kept = connection;
    if (message === "keep") c.broadcast("kept");
    else if (message === "wait") c.broadcast("waited");
    else if (message === "bye") connection.close(4000, "bye");
    else if (message === "fail") throw new Error("no");
    else if (message === "grow") c.kv.bytes.put("grown", Buffer.alloc(1000));
    else if (message === "answer late") setTimeout(() => connection.send("late"));
    else c.broadcast(`${connection.attachment}: ${message}`);
  },
  onClose: (c, connection, { code }) => c.broadcast(`${connection.attachment} left with ${code}`),
});

/** A later deploy, whose state has one more field. */
const newer = actor({
  name,
  state: { count: 0, log: "" } as State & { added?: string },
  methods: {
    get: (c) => c.state,
    extend(c, text: string) {
      c.state.added = text;
    },
  },
});

/** Its method's last write comes as soon after its return as the language allows. */
const trailing = actor({
  name,
  state: { count: 0, log: "" },
  attachment: "",
  methods: {
    get: (c) => `${c.state.count} ${scan(c, "")}`,
    trail(c) {
      c.state.count++;
      c.kv.bytes.put("early", Buffer.alloc(0));
      queueMicrotask(() => c.kv.bytes.put("late", Buffer.alloc(0)));
    },
  },
});

/** It holds one game in many places, so that the list of those is over the slack that a home allows. */
const sharing = actor({
  name,
  state: { games: [] as { score: number }[], current: { score: 0 } },
  methods: {
    get: (c) => c.state.games.indexOf(c.state.current),
    share(c) {
      c.state.games = [{ score: 0 }, ...Array(500).fill(c.state.current)];
    },
    copy(c) {
      c.state.current = { ...c.state.current };
    },
    score(c) {
      c.state.current.score++;
      return c.state.games[1]?.score;
    },
  },
});

const variants = {
  PROBE_TASKS: worker,
  PROBE_LAZY: lazy,
  PROBE_SQL: tables,
  PROBE_LIVE: live,
  PROBE_NEWER: newer,
  PROBE_TRAILING: trailing,
  PROBE_SHARING: sharing,
};
await serve([Object.entries(variants).find(([variable]) => process.env[variable])?.[1] ?? probe]);
