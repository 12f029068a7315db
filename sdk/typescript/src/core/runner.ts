import type { Actor } from "./actor.js";
import { alarmTask } from "./alarms.js";
import { ANSWERED, markAnswer, recallAnswer, refusalOfWrites } from "./answered.js";
import { OUTLIVED_REPLY, wroteMark } from "./brief-reply.js";
import { fromText } from "./bytes.js";
import type { Call } from "./call.js";
import { TIMED_OUT } from "./calls.js";
import { OutOfTurn } from "./early.js";
import { Excuses } from "./excuses.js";
import { clashOf, isInner } from "./family.js";
import {
  Failure,
  Fenced,
  type Hook,
  type Kind,
  MAX_BODY,
  MAX_TIMEOUT,
  NO_REPLY,
  type Outcome,
  STALE_ROUTE,
  tooLarge,
} from "./host.js";
import { measureWrites } from "./keys.js";
import { asHandler, asHost, failHost } from "./origin.js";
import { answerOwed, OWED_METHOD } from "./owed.js";
import { takenPlace } from "./places.js";
import { wantsRenewal } from "./renewal.js";
import { SOCKET_METHOD, socketTask } from "./sockets.js";
import { Stream } from "./stream.js";
import { Blameless } from "./task.js";
import { answerTaskCall, awaitsResult, TASK_METHOD } from "./task-calls.js";
import { type Task, Turn } from "./turn.js";

const SLEEP_LIMIT = 1000;
const DESTROY_LIMIT = 2000;

const RESTORE: Task = { job: { type: "hook", name: "$restore" } };
const RETURNED = new Failure("", "the handler has returned");
const LOST = "the actor's home lost its state";
const GARBLED = "the actor's receipts, alarms or connections were saved in a form that its host cannot read";
const UNACCEPTED =
  "; an older one is kept, but it has no hook for lost state to accept that, and no operator has run `berth restore release`";
const NOT_AFRESH =
  "; it has no hook for lost state, and no operator has run `berth restore release DATACENTER --afresh`";

const purposeOf = ({ call, task: { before, job } }: Turn) =>
  call ?? before ?? (job.type === "hook" ? job.name : undefined);

/** Runs an actor's handlers and hooks, one at a time. */
export class Runner {
  readonly #actor: Actor;
  #turn: Turn | undefined;
  #deferred = false;
  /** A handler is to be run again once a page has come. */
  #starved = false;
  /** The call or hook for whose next run the cache holds what its last run read. */
  #heldFor: Call | Hook | undefined;
  /** Its hook for waking has succeeded, or a handler has run that needed none. */
  #awake = false;
  /** The hook that it owes before it has stopped. */
  #farewell: "$sleep" | "$destroy" | undefined;
  #excuses: Excuses | undefined;
  /** A hook before that one has been run again. Its own code may look like a pause, so from then on only a known one counts. */
  #reran = false;

  constructor(actor: Actor) {
    this.#actor = actor;
  }

  get turn(): Turn | undefined {
    return this.#turn;
  }

  get running(): boolean {
    return this.#turn !== undefined;
  }

  get awake(): boolean {
    return this.#awake;
  }

  get idle(): boolean {
    return !this.#turn && !this.#farewell;
  }

  /** Whether the running handler has looked at its actor's tasks. */
  get looksAtTasks(): boolean {
    return this.#turn?.tasks !== undefined;
  }

  /** Starts or settles what is next, and reports whether it should be asked again. */
  step(): boolean {
    const { kind, phase, calls, storage, shard } = this.#actor;
    if (this.#turn) {
      this.#turn.call?.stream?.pump();
      shard.outgoing.pump(this.#turn);
      return false;
    }
    if (!kind || storage.clogged || calls.clogged) return false;
    this.#starved &&= this.#actor.pages?.waiting === true;
    if (this.#starved) return false;
    if (phase === "stopping") return this.#sayFarewell(kind);
    if (!shard.leaseAge.covers(this.#actor.failoverLease !== 0n)) return false;
    const call = calls.queued.first;
    return phase === "serving" && call !== undefined && this.#actor.leased && this.#paced() && this.#take(call, kind);
  }

  /** Hears that the generation has started stopping. */
  windDown(destroying: boolean): void {
    this.#farewell = destroying ? "$destroy" : "$sleep";
    if (this.#turn?.call?.stream) this.#cutOff(this.#turn, STALE_ROUTE);
  }

  evict(): void {
    if (this.#turn) this.#cutOff(this.#turn, STALE_ROUTE);
  }

  /** Gives up on a handler that is out of time, or whose stream nobody reads. */
  expire(): void {
    const turn = this.#turn;
    if (!turn) return;
    const overrun = this.#overrun(turn, false, this.#now());
    const broken = turn.call?.stream?.trouble();
    if (broken) {
      this.#cutOff(turn, broken);
    } else if (overrun) {
      this.#abandon(turn);
      this.#settle(turn, overrun, overrun);
      if (this.#movesAfter(turn)) this.#actor.stop();
    }
  }

  /** Gives up on a handler that is in the middle of a read. It is run again once the page has come, unless it has a stream. */
  runAgain(turn: Turn, why: Failure): void {
    const [{ call }, { job }, { calls, phase }] = [turn, turn.task, this.#actor];
    this.#starved = true;
    this.#heldFor = purposeOf(turn);
    this.#abandon(turn);
    this.#end(turn, why);
    if (call?.stream || (call && phase !== "serving")) calls.drop(call, call.stream ? why : STALE_ROUTE);
    else if (call) calls.queued.unshift(call);
    else if (job.type === "hook" && (job.name === "$sleep" || job.name === "$destroy")) this.#farewell = job.name;
  }

  /** Fails a handler that is in the middle of a read. The next may not start inside its code. */
  fail(turn: Turn, failure: Failure): void {
    this.#abandon(turn);
    this.#settle(turn, failure);
    asHost(() => queueMicrotask(() => this.#actor.advance()));
  }

  #paced(): boolean {
    const { pacer } = this.#actor.shard.host;
    if (!pacer.spent) return true;
    if (!this.#deferred) {
      this.#deferred = true;
      pacer.later(() => {
        this.#deferred = false;
        this.#actor.advance();
      });
    }
    return false;
  }

  /** Deals with the first queued call, or runs a hook that must come before it. */
  #take(call: Call, kind: Kind): boolean {
    const { calls, storage, shard } = this.#actor;
    if (storage.tasks?.beforeTurn()) return true;
    const now = shard.host.now();
    call.receipt = storage.receipts?.find(call.idempotencyKey, now);
    if (call.receipt || now >= call.expires) {
      calls.queued.shift();
      if (call.receipt) calls.recall(call);
      else calls.drop(call, TIMED_OUT);
      return true;
    }

    // The earliest alarm may be one whose setting is never saved, and its hook acts outside Berth.
    if (call.ring && (storage.tasks?.turnsIn ?? storage.latest) > storage.saved) return false;
    if (this.#actor.pages && awaitsResult(this.#actor, call.request)) return false;
    const task = this.#taskFor(call, kind, now);
    const waits = task instanceof OutOfTurn && this.#actor.withSockets().early.setAside(call, task, now);
    if (waits) return true;
    if (!("job" in task)) {
      calls.queued.shift();
      calls.hold(call, task);
      return true;
    }
    const hook = this.#owedHook(kind);
    const { suspect } = this.#actor;
    if (suspect && shard.host.trials?.admits(suspect, call, task) === false) return false;
    if (hook)
      return this.#run(
        kind,
        { job: { type: "hook", name: hook }, before: call },
        undefined,
        kind.callTimeout,
        call.expires,
      );
    calls.queued.shift();
    this.#awake = true;
    if (call.request.stream) return this.#run(kind, task, call, kind.streamTimeout);
    const limit = Math.min(kind.callTimeout, task.limit ?? kind.callTimeout);
    // No caller waits for an alarm, a message or a close, and their requests are repeated. If a request's time cut one short,
    // a handler that always overruns would never be found at fault, and would run again and again.
    if (task.recover) call.expires = now + limit + MAX_TIMEOUT;
    return this.#run(kind, task, call, limit, call.expires);
  }

  /** Returns what to run for a call, or its outcome if nothing is to be. */
  #taskFor(call: Call, kind: Kind, now: number): Task | Outcome {
    const { ring, transaction, request, idempotencyKey, fence: named } = call;
    const { storage, shard } = this.#actor;
    // Only now that the call has no receipt, since an earlier host may have had the method, and saved this call.
    if (!ring && !transaction && !kind.methods.has(request.method) && request.method !== OWED_METHOD)
      return new Failure("unknown_method", `${kind.name} has no method "${request.method}"`);
    const clash = isInner(request) && clashOf(request, (key) => storage.remembers(key));
    if (clash) {
      const [mark, refusal] = clash;
      if (wantsRenewal(this.#actor, request, fromText(mark))) storage.addMark(request, mark);
      return refusal;
    }
    // It does not ask for briefReply, which an older node on the way drops.
    if (request.keepReceipt && storage.remembers(fromText(wroteMark(request)))) return OUTLIVED_REPLY;
    const fence = idempotencyKey ? shard.rejoinFence + storage.fence(idempotencyKey, now) : 0n;
    if (fence && fence !== named) return new Fenced(fence);
    if (storage.garbled) return new Failure("actor_error", GARBLED);
    if (request.method === OWED_METHOD) return answerOwed(this.#actor, request.body);
    if (storage.lost && !kind.hooks.has("$restore"))
      return new Failure("state_lost", LOST + (storage.stateAsOf === undefined ? NOT_AFRESH : UNACCEPTED));
    if (transaction) return transaction.answer?.() ?? transaction.task;
    if (ring?.tellsOfLoss) return storage.lost ? RESTORE : NO_REPLY;
    if (ring)
      return alarmTask(storage.entries, ring, shard.host) ?? (storage.tasks && storage.lost ? RESTORE : NO_REPLY);
    if (request.method === TASK_METHOD) return storage.lost ? RESTORE : answerTaskCall(this.#actor, request.body);
    if (request.method === SOCKET_METHOD) return socketTask(this.#actor, request.body);
    if (request.places) call.displaced = takenPlace(request, (key) => storage.remembers(key));
    return { job: { type: "method", name: request.method, body: request.body } };
  }

  #owedHook(kind: Kind): Hook | undefined {
    if (this.#actor.storage.lost) return "$restore";
    return !this.#awake && kind.hooks.has("$wake") ? "$wake" : undefined;
  }

  #sayFarewell(kind: Kind): boolean {
    const { shard } = this.#actor;
    const last = this.#farewell;
    if (!last || (last === "$destroy" && !this.#actor.leased)) return false;
    const hook = (last === "$destroy" && this.#owedHook(kind)) || last;
    const runs =
      !this.#actor.storage.garbled &&
      kind.hooks.has(hook) &&
      (last === "$destroy" || (this.#awake && this.#actor.leased));
    if (runs && !this.#paced()) return false;
    const { suspect } = this.#actor;
    if (runs && last === "$destroy" && suspect && shard.host.trials?.admits(suspect) === false) return false;
    if (hook === last || !runs) this.#farewell = undefined;
    const limit = hook === "$sleep" ? SLEEP_LIMIT : hook === "$destroy" ? DESTROY_LIMIT : kind.callTimeout;
    const task: Task = { job: { type: "hook", name: hook }, destroying: last === "$destroy" };
    return runs && this.#run(kind, task, undefined, limit);
  }

  /** Unless it streams, the handler starts here and now, straight after the lease was checked. */
  #run(kind: Kind, task: Task, call: Call | undefined, limit: number, expires = Number.POSITIVE_INFINITY): false {
    const now = this.#now();
    const turn = new Turn(this.#actor, task, call, now + limit, expires);
    // However the last turn ended, what was held for another must not count against this one.
    if (purposeOf(turn) !== this.#heldFor) this.#actor.pages?.cache.release();
    this.#heldFor = undefined;
    this.#actor.shard.host.pauses?.add(turn);
    this.#turn = turn;
    this.#actor.calls.pace.begin(now);
    task.prepare?.(turn);
    if (call?.request.stream) {
      call.stream = new Stream(turn, call, kind.streamIdleTimeout, () => this.#start(kind, turn));
      call.stream.pump();
    } else {
      this.#start(kind, turn);
    }
    return false;
  }

  #start(kind: Kind, turn: Turn): void {
    void asHandler(turn, () => kind.run(turn)).then((outcome) => {
      try {
        turn.returned = true;
        if (!this.#actor.pages || !turn.timelyWrites || turn.failure || outcome instanceof Failure)
          this.#onReturn(turn, outcome);
        else
          measureWrites(turn)
            .then(() => this.#onReturn(turn, outcome))
            .catch(failHost);
      } catch (error) {
        failHost(error);
      }
    });
  }

  #onReturn(turn: Turn, outcome: Outcome): void {
    const { over } = turn;
    if (over) this.#actor.shard.runaways.returned(turn);
    else this.#settle(turn, outcome);
    turn.retire();
    if (turn.lostSends) for (const close of turn.lostSends.splice(0)) close();
    if (over) return;
    if (this.#movesAfter(turn)) this.#actor.stop();
    else this.#actor.advance();
    this.#actor.shard.host.trials?.advance();
  }

  /** Adds a call's handler to the host's load. A stream mostly waits, and counts for nothing. */
  #movesAfter({ call }: Turn): boolean {
    const { host } = this.#actor.shard;
    return call?.ran !== undefined && !call.stream && host.load?.endTurn(this.#actor, call.ran, host.now()) === true;
  }

  /** Counts a handler that is given up on, until it returns. */
  #abandon(turn: Turn): void {
    if (turn.call?.stream?.started !== false) this.#actor.shard.runaways.add(turn);
  }

  /** Returns the time, once running handlers have been given back any pause up to it. */
  #now(): number {
    const { host } = this.#actor.shard;
    return host.pauses?.check() ?? host.now();
  }

  #overrun(turn: Turn, failed: boolean, now: number): Failure | undefined {
    if (turn.call?.stream?.silentAt(now))
      return new Failure("actor_timeout", "the handler emitted nothing for too long");
    // A final error would close its socket, or drop a close hook's writes. If it is at fault, its next run will show that.
    if (turn.heldUp && turn.task.job.type === "socket" && turn.task.recover && (failed || now >= turn.deadline))
      return new Failure("timeout", "the handler's call to another actor was held up while its host was out of touch");
    if (now >= turn.deadline) {
      return turn.hurried
        ? new Failure("timeout", "the call ran out of time in its handler")
        : new Failure("actor_timeout", "the handler overran its deadline");
    }
    // Its calls to other actors were given its first deadline.
    if (!failed || now < turn.deadline - turn.extended) return undefined;
    this.#excuses ??= new Excuses();
    if (!this.#excuses.grant(turn)) return undefined;
    return new Failure("timeout", "the handler failed after a pause of its host had used up its time");
  }

  #settle(turn: Turn, returned: Outcome, late?: Failure): void {
    const now = this.#now();
    const overrun = late ?? this.#overrun(turn, returned instanceof Failure, now);
    const { storage, calls, shard } = this.#actor;
    const { task, call, draft } = turn;
    turn.dropLateWrites();
    storage.receipts?.expire(now);
    const replyBytes = returned instanceof Failure ? 0 : returned.length;
    if (overrun) this.#actor.kind?.overran(turn, overrun);
    const fault = overrun ?? turn.failure ?? this.#judge(turn, returned) ?? task.record?.(turn, returned as Uint8Array);
    task.conclude?.(turn, !fault);
    const failure = fault ?? shard.quotas.charge(turn, replyBytes, now);
    let outcome = failure ?? task.reply ?? returned;
    // A gateway repeats a socket's message that finds no disk space.
    const repeated = failure?.code === "timeout" || (failure?.code === "disk_full" && task.job.type === "socket");
    if (failure && !repeated && task.recover) {
      turn.discard();
      outcome = task.recover(turn, failure);
    }
    this.#end(turn, failure, now);

    if (!(outcome instanceof Failure)) {
      this.#actor.sleepAfter = turn.sleepAfter ?? this.#actor.sleepAfter;
      turn.commit(outcome);
      if (call) call.wrote = turn.wrote;
      if (call && !call.wrote) markAnswer(this.#actor, call, outcome);
    }
    turn.draft = draft; // a handler that runs on goes on from its own writes
    if (call && !(outcome === ANSWERED && recallAnswer(this.#actor, call))) calls.hold(call, outcome);
    else if (task.job.type === "hook") this.#afterHook(task.job.name, failure, turn);
    if (storage.tasks) storage.tasks.turnsIn = storage.latest;
  }

  #judge({ wrote, call }: Turn, returned: Outcome): Failure | undefined {
    if (returned instanceof Failure) return returned;
    const refusal = wrote && call && refusalOfWrites(this.#actor, call);
    if (refusal) return refusal;
    if (wrote && call?.idempotencyKey && this.#actor.storage.receiptsAreTooMany) {
      return new Failure("overloaded", "this actor's host remembers too many recent writes");
    }
    return tooLarge("the bytes of a reply", returned.length, MAX_BODY);
  }

  #afterHook(hook: Hook, failure: Failure | undefined, { task: { before }, extended, paused }: Turn): void {
    const { storage, calls } = this.#actor;
    if (failure && hook === "$wake") this.#actor.waking = undefined; // it has nothing to stay awake for
    if (failure && !before) {
      // What it waited for was not given a pause back, and its failure would skip the hook for the destroy.
      if (extended > 0 && failure.code !== "actor_timeout" && (paused || !this.#reran)) this.#reran = true;
      else this.#farewell = undefined;
    } else if (failure) {
      // The call that the hook ran for fails, and the next tries the hook again. A repeat may have given a call more time, but not a Ring.
      // If that call has left the queue, no other fails in its place: it may have a receipt.
      const blamed = calls.queued.first === before && (failure.code !== "timeout" || before?.ring);
      const call = blamed ? calls.queued.shift() : undefined;
      if (call) this.#blame(call, hook, failure);
    } else if (hook === "$restore") {
      storage.settleLoss();
    } else if (hook === "$wake") {
      this.#awake = true;
    }
  }

  #blame(call: Call, hook: Hook, { code, detail }: Failure): void {
    const { storage, calls, shard } = this.#actor;
    const failure =
      hook === "$restore"
        ? new Failure(
            code === "disk_full" ? code : "state_lost",
            `the actor's home lost its state, and its hook failed: ${detail}`,
          )
        : new Failure(code, `the actor's hook for waking failed: ${detail}`);
    const alarm = call.ring && !call.ring.tellsOfLoss && alarmTask(storage.entries, call.ring, shard.host);
    if (alarm) {
      const atFault = new Failure("actor_error", failure.detail); // a timeout would not put it off
      this.#settle(new Turn(this.#actor, alarm, call, Number.POSITIVE_INFINITY), atFault);
    } else calls.hold(call, call.transaction ? new Blameless(failure.code, failure.detail) : failure);
  }

  /** Gives up on a handler, with a failure that needs no lease. */
  #cutOff(turn: Turn, failure: Failure): void {
    this.#abandon(turn);
    this.#end(turn, failure);
    if (turn.call) this.#actor.calls.drop(turn.call, failure);
  }

  #end(turn: Turn, failure: Failure | undefined, now = this.#actor.shard.host.now()): void {
    this.#turn = undefined;
    if (turn.call) turn.call.ran = this.#actor.calls.pace.end(now);
    this.#actor.shard.host.pauses?.delete(turn);
    turn.end(failure ?? RETURNED);
    if (!this.#heldFor) this.#actor.pages?.cache.release();
    this.#actor.pages?.endTurn();
    this.#actor.locals?.endTurn(failure !== undefined);
    turn.call?.stream?.wakeWriter();
    this.#actor.shard.outgoing.abandon(turn);
  }
}
