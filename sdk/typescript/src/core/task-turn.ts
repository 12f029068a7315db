// What a handler does with its actor's tasks.

import { createHash } from "node:crypto";
import { newOutputEvent, newTaskRecord } from "../wire/generated/codec.js";
import * as wire from "../wire/messages.js";
import { Failure } from "./host.js";
import { demand } from "./keys.js";
import { ActorTask, checkValue, eventSize, INPUT, type TaskView } from "./task.js";
import { isStepName, NAME_RULE } from "./task-step.js";
import { tasksOf } from "./tasks.js";
import type { Turn } from "./turn.js";

/** With those whose hook for their end has yet to succeed. */
const MAX_TASKS = 64;
const MAX_EVENTS = 256;
const CHANGE_OVERHEAD = 16;
const RECORD_BYTES = 64;
const NOT_UPGRADED = "tasks need a later version of the cluster: upgrade every node, and run `berth upgrade finish`";

const cancelled = () => new Failure("task_cancelled", "the task was cancelled");
const sha256 = (data: string | Uint8Array) => createHash("sha256").update(data).digest("hex");

/** From now on none of the actor's tasks ends until the turn has. */
export function taskWritesOf(turn: Turn): TaskWrites {
  turn.tasks ??= new TaskWrites(turn);
  turn.after = turn.actor.storage.latest; // it may see what tasks have written since it began
  return turn.tasks;
}

/** Tasks go on while a handler runs, so this holds changes to make when that has succeeded, and no copies of their records. */
export class TaskWrites {
  bytes = 0;
  growth = 0;
  readonly #turn: Turn;
  readonly #changes: (() => void)[] = [];
  readonly #started: ActorTask[] = [];
  readonly #cancelled = new Set<ActorTask>();
  /** What it has added to each task, towards that one's limits. */
  readonly #sent = new Map<ActorTask, Record<"events" | "eventBytes" | "outputBytes", number>>();

  constructor(turn: Turn) {
    this.#turn = turn;
  }

  /** Takes a change by which the actor grows by about so many bytes. */
  add(bytes: number, change: () => void): undefined {
    this.#changes.push(change);
    this.bytes += bytes + CHANGE_OVERHEAD;
    this.growth += bytes;
  }

  commit(): void {
    for (const change of this.#changes) change();
  }

  get(id: string): TaskView | undefined {
    const task = this.#find(id);
    if (task?.record.status === wire.TaskRecord_Status.COMPLETED) this.#readValues(task);
    if (!task || !this.#cancelled.has(task)) return task?.view;
    return { ...task.view, status: wire.TaskRecord_Status.CANCELLED, error: cancelled() };
  }

  /** In the order of their starts. */
  running(): TaskView[] {
    const open = new Set([...(this.#turn.actor.storage.tasks?.open ?? []), ...this.#started]);
    return [...open].filter(({ id }) => this.#unfinished(id)).map((task) => task.view);
  }

  /** Nobody must be able to guess the ID. */
  start(id: string, name: string, input: Uint8Array): void {
    const { actor, outerKey, over } = this.#turn;
    // One that only has waiters out of reach takes no place, or a cut would keep the actor from starting any.
    const counts = (task: ActorTask) =>
      !this.#cancelled.has(task) && (!task.waiters.outOfReach || task.record.hookOwed);
    const open = (actor.storage.tasks?.open.filter(counts).length ?? 0) + this.#started.length;
    if (!actor.shard.tasks.allowed) this.#turn.failure ??= new Failure("not_upgraded", NOT_UPGRADED);
    this.#turn.limit("an actor's unfinished tasks", open + 1, MAX_TASKS);
    if (over || this.#turn.failure) return;
    // If the start is lost with the home's last writes, and the call is repeated, its steps' calls must not take effect again.
    const key = sha256([actor.key, outerKey, name, this.#started.length, sha256(input)].join("\0")).slice(0, 32);
    const startedAt = BigInt(Math.floor(actor.shard.host.wall()));
    const task = new ActorTask(tasksOf(actor), id, Object.assign(newTaskRecord(), { name, key, startedAt }));
    this.#started.push(task);
    this.#write(checkValue("a task's input", input), input.length + RECORD_BYTES, () => {
      const last = task.all.open.at(-1)?.record.startedAt ?? -1n;
      if (last >= startedAt) task.record.startedAt = last + 1n; // the next generation has only this to order them by
      task.all.add(task);
      task.put(INPUT, input);
      task.start();
    });
  }

  cancel(id: string): boolean {
    const task = this.#unfinished(id);
    if (!task) return false;
    this.#cancelled.add(task);
    this.add(0, () => task.end(wire.TaskRecord_Status.CANCELLED, cancelled()));
    this.growth--; // its input and steps are deleted, so no quota or full disk refuses it
    return true;
  }

  send(id: string, name: string, payload: Uint8Array): boolean {
    const task = this.#unfinished(id);
    if (!task) return false;
    this.#readValues(task);
    if (!isStepName(name)) this.#turn.failure ??= new Failure("bad_request", `an event's ${NAME_RULE}`);
    const sent = this.#sentTo(task);
    this.#turn.limit("the events that a task has not taken", task.events.length + ++sent.events, MAX_EVENTS);
    this.#write(task.checkValue("an event", payload, sent.eventBytes), name.length + payload.length, () =>
      task.deliverEvent(name, payload),
    );
    sent.eventBytes += name.length + payload.length + CHANGE_OVERHEAD;
    return true;
  }

  emit(id: string, data: Uint8Array): boolean {
    const task = this.#unfinished(id);
    const event = Object.assign(newOutputEvent(), { data });
    if (!task) return false;
    const sent = this.#sentTo(task);
    this.#write(task.checkOutput(event, sent.outputBytes), eventSize(event), () => task.emit(event));
    sent.outputBytes += eventSize(event);
    return true;
  }

  #sentTo(task: ActorTask) {
    const sent = this.#sent.get(task) ?? { events: 0, eventBytes: 0, outputBytes: 0 };
    this.#sent.set(task, sent);
    return sent;
  }

  #write(refusal: Failure | undefined, bytes: number, change: () => void): void {
    this.#turn.failure ??= refusal;
    if (this.#turn.failure) return;
    this.add(bytes, change);
    this.#turn.checkSize();
  }

  #readValues(task: ActorTask): void {
    while (task.unread) demand(this.#turn, task.unread.miss);
  }

  #find(id: string): ActorTask | undefined {
    return this.#turn.actor.storage.tasks?.byId.get(id) ?? this.#started.find((task) => task.id === id);
  }

  #unfinished(id: string): ActorTask | undefined {
    const task = this.#find(id);
    return task && !task.ended && !this.#cancelled.has(task) ? task : undefined;
  }
}
