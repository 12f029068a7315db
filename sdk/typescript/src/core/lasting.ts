// The receipts of work that Berth repeats do not expire by time alone, since no time is long enough: see journal/repeated-work.md.
// Each piece of work has slots of its own, which begin with a mark that names it. When such a slot would expire, its actor asks
// the work's actor whether that is still owed, and keeps the slot for as long again unless it hears that it is not.

import { create, fromBinary } from "@bufbuild/protobuf";
import { Op, type Reply, RequestSchema, WorkSchema } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { fromArray, toArray } from "./bytes.js";
import { unlessGarbled } from "./garbled.js";
import { MAX_TIMEOUT } from "./host.js";
import type { LastingSlot } from "./lasting-slots.js";
import { asHost, failHost } from "./origin.js";
import { OWED_METHOD } from "./owed.js";

/** Bounds those that an actor has under way. */
const MAX_QUESTIONS = 512;

/** An actor's questions about such work. It stands in for a turn, as their maker. */
export class WorkQuestions {
  readonly deadline = Number.POSITIVE_INFINITY;
  readonly returned = false;
  heldUp = false;
  underWay = 0;

  constructor(readonly actor: Actor) {}

  get over(): boolean {
    return this.actor.phase !== "serving";
  }

  get maySpeak(): boolean {
    return this.actor.leased;
  }

  /** Asks about the slots that are due. Questions keep an actor awake, so one whose host needs its memory asks none. */
  askWhatIsDue(): void {
    const { storage, shard, leaving } = this.actor;
    while (!leaving && this.underWay < MAX_QUESTIONS) {
      const slot = storage.receipts?.takeDue(shard.host.now());
      if (!slot) return;
      asHost(() => this.#ask(slot));
    }
  }

  #ask(slot: LastingSlot): void {
    const body = toArray(slot.work);
    const key = unlessGarbled(() => fromBinary(WorkSchema, body))?.key; // a gateway refuses a question that has none
    const chain = [this.actor.id]; // by which a gateway knows it for a host's
    const request = create(RequestSchema, { op: Op.CALL, key, method: OWED_METHOD, body, noCreate: true, chain });
    this.underWay++;
    this.actor.shard.outgoing
      .ask(this, request, MAX_TIMEOUT)
      .then((reply) => this.#hear(slot, reply))
      .catch(failHost);
  }

  /** Frees a slot if its work is over, or that work's actor has been destroyed. */
  #hear(slot: LastingSlot, { body, error, binding }: Reply): void {
    const { storage, shard } = this.actor;
    this.underWay--;
    if (this.over) return;
    // A key that has never had an actor here may yet be imported, with its work.
    const destroyed = error?.code === "not_found" && binding?.destroyed;
    if (fromArray(body) === "false" || destroyed) storage.receipts?.free(slot);
    else storage.receipts?.keep(slot, shard.host.now());
    this.actor.advance();
  }
}
