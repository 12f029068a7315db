// The steps of test/transcripts/tasks.txt.

import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { type Bytes, fromArray, view } from "../src/core/bytes.js";
import { Failure, type Kind, NO_REPLY, type Outcome } from "../src/core/host.js";
import { NEVER, outputKey } from "../src/core/task.js";
import type { StepSpec, TaskRun, Try } from "../src/core/task-step.js";
import { taskWritesOf } from "../src/core/task-turn.js";
import type { Turn } from "../src/core/turn.js";
import type { Message } from "../src/wire/frame.js";
import * as wire from "../src/wire/messages.js";

/** What these steps need of the player, as of one step. */
interface Stage {
  readonly kind: Kind;
  readonly disk: Map<Bytes, Uint8Array>;
  readonly turn: Turn;
  readonly save: wire.Save;
  readonly time: number;
  hear(message: Message): void;
  request(request: { method: string; body: Uint8Array }): void;
  say(line: string): void;
}

const [OTHER, NO] = ["default/doc/other", new Failure("actor_error", "no")];

export class TaskPlayer {
  dismissed = false;
  /** The last of each. */
  asked = 0n;
  #run!: TaskRun;
  #try!: Try;

  play(stage: Stage, [verb, a = "", b = "", c = ""]: string[]): unknown {
    const { kind, disk, turn, hear, say } = stage;
    const id = a.repeat(20);
    const done = (outcome: Outcome) =>
      say(`done ${a}: ${outcome instanceof Failure ? outcome.code : fromArray(outcome)}`);
    const begin = (spec: Partial<StepSpec>) =>
      this.#run.step({ name: a, wait: Number(b) || Number(c) || undefined, done, ...spec });
    const call = (init: MessageInitShape<typeof wire.TaskCallSchema>) =>
      stage.request({ method: "$task", body: toBinary(wire.TaskCallSchema, create(wire.TaskCallSchema, init)) });
    switch (verb) {
      case "tasks": {
        const run = (run: TaskRun) => {
          this.#run = run;
          say(`task ${run.task.id[0]} runs`);
        };
        Object.assign(kind.tasks, {
          names: new Set(["work"]),
          run,
          resumeAfterLoss: a === "resuming",
          onEnd: a === "hooked" ? () => {} : undefined,
        });
        Object.assign(kind, { methods: new Set([...kind.methods, "$task"]) });
        return hear(create(wire.LeaseSchema, { term: 1n, session: 1n, duration: 1n, clusterVersion: 2 }));
      }
      case "quota": {
        const quotas = [{ namespace: "default", actorBytes: BigInt(a), room: 1n << 30n }];
        return hear(create(wire.LeaseSchema, { term: 1n, session: 1n, quotas }));
      }
      case "hook-room": {
        const quotas = [{ namespace: "default", actorBytes: 1n << 30n, limitsHooks: true, hookRoom: BigInt(a) }];
        return hear(create(wire.LeaseSchema, { term: 1n, session: 1n, quotas }));
      }
      case "receipts-short": {
        const quotas = [{ namespace: "default", actorBytes: 1n << 30n, room: 1n << 30n, freesReceipts: true }];
        return hear(create(wire.LeaseSchema, { term: 1n, session: 1n, quotas }));
      }
      case "lazy-quota": {
        const quotas = [{ namespace: "default", actorBytes: 1n, lazyActorBytes: BigInt(a), room: 1n << 30n }];
        return hear(create(wire.LeaseSchema, { term: 1n, session: 1n, quotas }));
      }
      case "full": {
        const disk = { noGrowth: true, noWrites: true, pause: BigInt(a) * 1_000_000n };
        return hear(create(wire.LeaseSchema, { term: 1n, session: 1n, quotas: [{ namespace: "default", disk }] }));
      }
      case "ring-ahead": {
        const { key, id, generation } = stage.save;
        return hear(create(wire.RingSchema, { key, id, generation, now: BigInt(stage.time) + BigInt(a) }));
      }
      case "older":
        return disk.set("b" as Bytes, Uint8Array.of(0, 0, 0, 0, 0, 0, 0, 1));
      case "show":
        return say(show(stage, id));
      case "failing":
        return say(`failing: ${turn.actor.shard.tasks.failing.length}`);
      case "ask":
        return call({ id, waiter: { key: OTHER, id } });
      case "nudge":
        return call({ id });
      case "crowd": {
        const task = turn.actor.storage.tasks?.byId.get(id);
        for (let i = 0; i < Number(b); i++)
          task?.waiters.add(create(wire.TaskRefSchema, { key: `default/doc/${10000 + i}`, id }));
        return say(`waiters: ${task?.record.waiters.length}`);
      }
      case "dismissed":
        this.dismissed = true;
        return;
      case "scheduled":
        return Object.assign(kind, { scheduled: true });
      case "starts":
        for (let i = 0; i < Number(a); i++) taskWritesOf(turn).start(String(i).padStart(20, "0"), "unknown", NO_REPLY);
        return;
      case "events":
        for (let i = 0; i < Number(b); i++) taskWritesOf(turn).send(id, "go", NO_REPLY);
        return;
      case "untold":
      case "answer": {
        const outcome = create(wire.TaskOutcomeSchema, {
          ended: a !== "",
          result: Buffer.from(a),
          untold: verb === "untold",
        });
        return hear(create(wire.ReplySchema, { seq: this.asked, body: toBinary(wire.TaskOutcomeSchema, outcome) }));
      }

      case "start":
        return taskWritesOf(turn).start(id, `work${b}`, NO_REPLY);
      case "cancel":
        return say(`got ${taskWritesOf(turn).cancel(id)}`);
      case "event":
        return taskWritesOf(turn).send(id, b, Buffer.from(c));

      case "step":
        return begin({
          run: (attempt) => {
            this.#try = attempt;
            say(`try ${a} with the key ${attempt.calls.outerKey.slice(0, 8)}`);
          },
        });
      case "atomic":
        return begin({ transaction: { handler() {} } });
      case "sleep":
        return begin({});
      case "await":
        return begin({ event: b });
      case "join":
        return begin({ task: { key: OTHER, id: "z".repeat(20) } });
      case "end":
        return this.#run.finish(Buffer.from(a));
      case "throw":
        return this.#run.finish(NO);

      case "emit":
        return this.#try.emit(Buffer.from(a), () => {});
      case "result":
        return this.#try.finish(Buffer.from(a));
      case "error":
        return this.#try.finish(a ? new Failure(a, "no") : NO);
      default:
        throw new Error(`a transcript has the unknown step ${verb}`);
    }
  }
}

/** Says what is saved of a task, and when the home would ring. */
function show({ disk, save, time }: Stage, id: string): string {
  const [saved, d] = [disk.get(`t${id}` as Bytes), disk.get("d" as Bytes)];
  const record = fromBinary(wire.TaskRecordSchema, saved ?? NO_REPLY);
  const status = saved ? wire.TaskRecord_Status[record.status]?.toLowerCase() : "gone";
  const until = (at: bigint) => (at === NEVER ? "never" : Math.max(Number(at) - time, 0));
  const due = until(d ? view(d).readBigUInt64BE() : NEVER) + (save.ringAt ? ` ring=${until(save.ringAt)}` : "");
  let output = "";
  for (let n = 0n; n < record.batches; n++) {
    const { events } = fromBinary(wire.OutputSchema, disk.get(outputKey(id, n)) ?? NO_REPLY);
    for (const { data, discard } of events) output += ` ${discard ? -discard : fromArray(data)}`;
  }
  return `disk: ${status} tries=${record.tries} error=${record.error?.code ?? ""} due=${due} bytes=${save.stateBytes} ${output}`;
}
