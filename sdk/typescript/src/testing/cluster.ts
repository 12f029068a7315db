import { setImmediate, setTimeout } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { TICK_EVERY } from "../core/host.js";
import type { Turn } from "../core/turn.js";
import type { ActorDefinition } from "../definition.js";
import { compile } from "../host/kind.js";
import { escaping } from "../host/log.js";
import type { Log } from "../host/options.js";
import { FlowSchema, RingSchema } from "../wire/messages.js";
import { TestActor } from "./actor.js";
import { Home } from "./home.js";

/** How often a stream's reader is heard from. */
const FLOW_EVERY = 1000;

/** How long, really, `advance` waits for a step that does nothing. */
const STEP_PATIENCE = 1000;

export interface TestClusterOptions {
  /** What `c.now()` says at first. If left out, the real time. */
  readonly now?: number | Date;
  /** Hears of bugs in handlers, and of hooks that fail. If left out, the console. */
  readonly log?: Log;
}

/**
 * Runs actors in this process, on a clock that moves only when it is told to. There is nothing to start or stop.
 *
 * ```ts
 * const cluster = new TestCluster([tally]);
 * assert.equal(await cluster.actor(tally, "visits").call.add(2), 2);
 * ```
 */
export class TestCluster {
  readonly #home: Home;
  /** How many of the test's own calls and streams are under way. */
  readonly #own = { count: 0 };
  /** No step has blocked in this `advance`. */
  #patient = true;
  readonly #realDeadlines = new WeakMap<Turn, number>();

  constructor(actors: readonly ActorDefinition[], { now = Date.now(), log = console }: TestClusterOptions = {}) {
    this.#home = new Home(compile(actors, escaping(log)), Math.floor(Number(now)));
  }

  actor<D extends ActorDefinition>(definition: D, key: string): TestActor<D> {
    return new TestActor(this.#home, this.#own, definition, key);
  }

  now(): number {
    return this.#home.wall();
  }

  /**
   * Lets time pass: alarms run, idle actors sleep, and handlers overrun their deadlines. It waits for
   * the hooks that this starts, each for its time limit in real time, unless one of the test's own calls is under way.
   * Tasks run until they wait or end. If a step blocks for a second of real time, the clock goes on without waiting for any.
   */
  async advance(milliseconds: number): Promise<void> {
    const home = this.#home;
    const end = home.elapsed + milliseconds;
    let lastEvent = home.elapsed;
    await home.delivered();
    this.#patient = true;
    for (;;) {
      await this.#runTasks();
      if (await this.#ringAlarms()) lastEvent = home.elapsed;
      if (home.elapsed >= end) return;
      // The longer nothing has happened, the longer the stride, so that a month takes no time.
      const stride =
        home.readers.size > 0 ? FLOW_EVERY : Math.max(TICK_EVERY, Math.floor((home.elapsed - lastEvent) / 20));
      home.elapsed += Math.min(stride, end - home.elapsed, this.#untilNextAlarm());
      for (const seq of home.readers.keys()) home.tell(create(FlowSchema, { seq }));
      home.shard.tick();
      await this.#settle();
    }
  }

  #untilNextAlarm(): number {
    const waits = Array.from(this.#home.records.values(), (record) => (this.#home.alarmDue(record) ?? 0) - this.now());
    return waits.reduce((least, wait) => (wait > 0 ? Math.min(least, wait) : least), Number.POSITIVE_INFINITY);
  }

  /** Rings until none is due, or ringing changes nothing, and reports whether any was. */
  async #ringAlarms(): Promise<boolean> {
    const home = this.#home;
    for (let rounds = 0; ; rounds++) {
      const due = [...home.records.values()].filter((record) => (home.alarmDue(record) ?? Number.NaN) <= this.now());
      const saves = home.saves;
      for (const record of due)
        home.tell(create(RingSchema, { ...home.wake(record), now: BigInt(Math.floor(this.now())) }));
      if (due.length > 0) await this.#settle();
      await this.#runTasks();
      if (due.length === 0 || home.saves === saves) return rounds > 0;
      if (rounds === 10_000) throw new Error("alarms keep setting alarms that are already due");
    }
  }

  /** Lets every task run until it waits or has ended. */
  async #runTasks(): Promise<void> {
    const home = this.#home;
    const { tasks, busy } = home.shard;
    const atWork = () =>
      [...tasks.running].some(({ run }) => !run?.onlyWaits) ||
      (this.#own.count === 0 && busy.list().some(({ storage }) => storage.tasks));
    for (let saves = -1, giveUpAt = 0; this.#patient && atWork(); await setImmediate()) {
      if (home.saves !== saves) [saves, giveUpAt] = [home.saves, performance.now() + STEP_PATIENCE];
      this.#patient = performance.now() < giveUpAt;
    }
  }

  async #settle(): Promise<void> {
    await setImmediate();
    while (this.#home.shard.busy.list().length > 0 && this.#own.count === 0 && !this.#stuck()) await setTimeout(1);
    if (this.#own.count === 0) await this.#home.delivered();
  }

  /** Whether hooks are running, and each has really had all its time. Only the clock can then end them. */
  #stuck(): boolean {
    const { busy, host } = this.#home.shard;
    const turns = busy.list().flatMap(({ runner }) => runner.turn ?? []);
    const ends = turns.map((turn) => {
      const end = this.#realDeadlines.get(turn) ?? performance.now() + turn.deadline - host.now();
      this.#realDeadlines.set(turn, end);
      return end;
    });
    return ends.length > 0 && ends.every((end) => end <= performance.now());
  }
}
