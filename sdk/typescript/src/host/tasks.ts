// Runs a kind's tasks, and gives them and its handlers what src/tasks.ts describes.

import { randomBytes } from "node:crypto";
import { inspect } from "node:util";
import type { InnerCallOptions } from "../context.js";
import { Failure, type KindTasks, type Outcome } from "../core/host.js";
import { asHandler, failHost, type Origin } from "../core/origin.js";
import { ID_LENGTH, type TaskView } from "../core/task.js";
import { isStepName, NAME_RULE, type StepSpec, type TaskRun, type Try } from "../core/task-step.js";
import { taskWritesOf } from "../core/task-turn.js";
import type { Turn } from "../core/turn.js";
import type { ActorDefinition, ActorSpec } from "../definition.js";
import { BerthError } from "../errors.js";
import { isWellFormed } from "../input.js";
import { callStubs, encodedCaller, type Invocation } from "../stubs.js";
import { type StepContext, StepError, type TaskContext, type TaskInfo, type Tasks, TerminalError } from "../tasks.js";
import { activeTrace, handleInNoSpan } from "../tracing.js";
import { TaskRecord_Status } from "../wire/messages.js";
import { Caller, outlivedTry } from "./caller.js";
import { decodeStored, encodeStorable } from "./codecs.js";
import type { Program } from "./context.js";
import { failureOf } from "./failure.js";
import { isLate } from "./late.js";
import { OutcomeOrder } from "./outcome-order.js";

const ID_ALPHABET = "0123456789abcdefghjkmnpqrstvwxyz";
const ID = new RegExp(`^[${ID_ALPHABET}]{${ID_LENGTH}}$`);
const NAME = /^[\w.-]{1,64}$/;
const MAX_KEY = 1024;

const newId = () => Array.from(randomBytes(ID_LENGTH), (byte) => ID_ALPHABET[byte % 32]).join("");

export function compileTasks(spec: ActorSpec<string, unknown, unknown, unknown>, program: Program): KindTasks {
  const { tasks = {}, taskTries: tries = 5, keepTasks: keep = 3_600_000, onTaskEnd } = spec;
  for (const name of Object.keys(tasks)) {
    if (!NAME.test(name))
      throw new Error(`${program.name}: the name "${name}" is not 1 to 64 letters, digits, '-', '_' and '.'`);
  }
  if (!(tries >= 1 && keep > 0 && Number.isFinite(keep)))
    throw new Error(`${program.name}: its taskTries must be at least 1, and its keepTasks a time of more than 0`);
  return {
    names: new Set(Object.keys(tasks)),
    tries,
    keep,
    resumeAfterLoss: spec.resumeTasksAfterLoss ?? false,
    onEnd: onTaskEnd && ((c, task) => onTaskEnd(c, toTaskInfo(task))),
    run(run) {
      const { name } = run.task.record;
      const begin = () => tasks[name]?.(taskContext(run, program) as never, decodeStored(run.input));
      launch(run, program, `the task ${name}`, begin, (outcome) => run.finish(outcome));
    },
  };
}

/** Runs the function of a task or a step. That is the user's code, which must not run in the middle of the host's. */
function launch(
  origin: Origin & { readonly over: boolean },
  { log }: Program,
  what: string,
  begin: () => unknown,
  finish: (outcome: Outcome) => void,
): void {
  const attempt = async () => {
    try {
      return encodeResult(await begin());
    } catch (error) {
      if (!origin.over) log.error(`berth: ${origin.actor.key}: ${what} failed: ${inspect(error)}`);
      const failure = failureOf(error);
      // A step is excused at first if what it called was out of reach, or it called through a try that is over.
      const passes = error instanceof BerthError && (error.retryable || outlivedTry.has(error));
      return passes ? new Failure("unavailable", failure.detail) : failure;
    }
  };
  const start = () =>
    origin.over ||
    asHandler(origin, () => handleInNoSpan(attempt))
      .then(finish)
      .catch(failHost);
  const { pacer } = origin.actor.shard.host;
  if (pacer.spent) pacer.later(start);
  else queueMicrotask(start);
}

const encodeResult = (value: unknown) => encodeOrGiveUp(value, "result");

function encodeOrGiveUp(value: unknown, name: string): Uint8Array {
  try {
    return encodeStorable(value, name);
  } catch (error) {
    throw new TerminalError(`the ${name} cannot be saved: ${(error as Error).message}`);
  }
}

function taskContext(run: TaskRun, program: Program): TaskContext<unknown, unknown> {
  const { actor, task } = run;
  const outcomes = new OutcomeOrder(actor.shard.host.pacer);
  // It always decodes what was saved, so that the first run gets the same value as any later one.
  const take = async <R>(spec: Omit<StepSpec, "done">): Promise<R> => {
    if (spec.wait !== undefined && !Number.isFinite(spec.wait))
      throw new TerminalError(`the step "${spec.name}" cannot wait for ${spec.wait} ms`);
    const outcome = await new Promise<Outcome>((resume) =>
      run.step({ ...spec, done: (outcome, order) => outcomes.add(order, () => resume(outcome)) }),
    );
    if (outcome instanceof Failure) throw new StepError(spec.name, outcome.code, outcome.detail);
    return decodeStored(outcome) as R;
  };
  return {
    id: task.id,
    key: actor.key.slice(program.name.length + 1),
    generation: Number(actor.generation),
    host: actor.shard.host.name,
    step(name, work) {
      const what = `the step "${name}" of ${task.record.name}`;
      const start = (attempt: Try) =>
        launch(
          attempt.calls,
          program,
          what,
          () => work(stepContext(attempt, program)),
          (outcome) => attempt.finish(outcome),
        );
      return take({ name, run: start });
    },
    transact: (name, work) => take({ name, transaction: { handler: (c) => work(c), encode: encodeResult } }),
    sleep: (name, until) =>
      take({ name, wait: until instanceof Date ? Number(until) - actor.shard.host.wall() : (until ?? Number.NaN) }),
    async waitForEvent(name, event, options) {
      if (!isStepName(event)) throw new TerminalError(`an event's ${NAME_RULE}`);
      return take({ name, event, wait: options?.timeout });
    },
    async waitForTask(name, { actor: kind = "", key = "", id = "" }, options) {
      if (!NAME.test(kind) || !ID.test(id) || !key || !isWellFormed(key) || Buffer.byteLength(key) > MAX_KEY)
        throw new TerminalError("that is not a reference to a task");
      return take({ name, task: { key: `${program.namespace}/${kind}/${key}`, id }, wait: options?.timeout });
    },
  };
}

function stepContext(attempt: Try, program: Program): StepContext {
  let caller: Caller | undefined;
  return {
    key: attempt.calls.outerKey,
    failures: attempt.failures,
    get signal() {
      return attempt.calls.signal;
    },
    emit(data) {
      const encoded = encodeOrGiveUp(data, "event");
      const taken = new Promise<void>((resolve, reject) =>
        attempt.emit(encoded, (refusal) =>
          refusal ? reject(new BerthError(refusal.code, refusal.detail)) : resolve(),
        ),
      );
      taken.catch(() => {}); // nobody need await it, since a refusal fails the try
      return taken;
    },
    actor<D extends ActorDefinition>(name: string, key: string) {
      const send = (sent: Invocation, options?: InnerCallOptions) => {
        caller ??= new Caller(attempt.calls, program);
        return caller.call(name, key, sent, activeTrace(), options?.id);
      };
      return { call: callStubs<D, InnerCallOptions>(send), callEncoded: encodedCaller<D, InnerCallOptions>(send) };
    },
  };
}

export const toTaskInfo = ({ id, name, status, result, error }: TaskView): TaskInfo => ({
  id,
  name,
  status: TaskRecord_Status[status]?.toLowerCase() as TaskInfo["status"],
  error: error && { code: error.code, detail: error.detail },
  // Only when asked for, since another language's task may have returned what is not JSON.
  get result() {
    return decodeStored(result);
  },
});

export function tasksOfTurn(turn: Turn, program: Program): Tasks {
  const writes = (operation: string) => (isLate(turn, program, `tasks.${operation}`) ? undefined : taskWritesOf(turn));
  return {
    start(name, ...[input]) {
      if (!turn.actor.kind?.tasks.names.has(name)) throw new TypeError(`${program.name} has no task "${name}"`);
      const id = newId();
      writes("start")?.start(id, name, encodeStorable(input, "input"));
      return {
        actor: program.name.slice(program.namespace.length + 1),
        key: turn.actor.key.slice(program.name.length + 1),
        id,
      };
    },
    cancel: (id) => writes("cancel")?.cancel(id) ?? false,
    send: (id, event, payload) => writes("send")?.send(id, event, encodeStorable(payload, "payload")) ?? false,
    emit: (id, data) => writes("emit")?.emit(id, encodeStorable(data, "event")) ?? false,
    get(id) {
      const task = taskWritesOf(turn.reader).get(id);
      return task && toTaskInfo(task);
    },
    list: () => taskWritesOf(turn.reader).running().map(toTaskInfo),
  };
}
