import { create, toBinary } from "@bufbuild/protobuf";
import { Op, type Reply, type Request, RequestSchema, SocketEvent_Kind, SocketEventSchema } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { MAX_BODY } from "./host.js";
import type { Shard } from "./shard.js";
import { SOCKET_METHOD } from "./sockets.js";

/** Beyond this many, one report for all of an actor's connections takes the place of any more. */
const MAX_REPORTS = 4 << 10;
/** A report is repeated after the first of these, and then ever more slowly up to the second. */
const PATIENCE = 3000;
const MAX_PATIENCE = 60_000;

/** One connection or, if `to` is empty, all but the exceptions. */
export interface Recipients {
  readonly to: string;
  readonly except: string[];
}

const nameOf = ({ to, except }: Recipients) => [to, ...except].join("\0");

interface Report {
  readonly recipients: Recipients;
  request: Request;
  /** Another send has been lost since the request left, and connections may have been made in between. */
  again: boolean;
  patience: number;
}

/**
 * Tells an actor's next generation, on whichever host, of a send that was lost here. A report is a call, so gateways find
 * the actor and wake it. It is repeated until the close has been saved, or the actor has no connections for good.
 */
export class LossReports {
  readonly #shard: Shard;
  /** By ID, and then by the name of the recipients. */
  readonly #byActor = new Map<string, Map<string, Report>>();
  /** By the seq of the last attempt. */
  readonly #bySeq = new Map<bigint, Report>();

  constructor(shard: Shard) {
    this.#shard = shard;
  }

  get empty(): boolean {
    return this.#bySeq.size === 0;
  }

  add(actor: Actor, { to, except }: Recipients): void {
    const { key, id, kind } = actor;
    if (this.#shard.closed || !kind?.methods.has(SOCKET_METHOD)) return;
    const recipients = { to, except };
    const name = nameOf(recipients);
    const own = this.#byActor.get(id) ?? new Map<string, Report>();
    const earlier = own.get(name);
    const tooMuch = this.#bySeq.size >= MAX_REPORTS || name.length > MAX_BODY / 2;
    if (earlier) {
      earlier.again = true;
    } else if (tooMuch && (to !== "" || except.length > 0)) {
      this.add(actor, { to: "", except: [] });
    } else {
      const event = create(SocketEventSchema, { kind: SocketEvent_Kind.LOST_SEND, connection: to, except });
      const body = toBinary(SocketEventSchema, event);
      const request = create(RequestSchema, { op: Op.CALL, key, id, method: SOCKET_METHOD, body, chain: [id] });
      const report = { recipients, request, again: false, patience: PATIENCE };
      this.#byActor.set(id, own.set(name, report));
      this.#send(report);
    }
  }

  onReply({ seq, error }: Reply): void {
    const report = this.#bySeq.get(seq);
    if (!report) return;
    if (!error && report.again) {
      report.patience = PATIENCE;
    } else if (!error || error.code === "stale_actor" || error.code === "state_lost") {
      const own = this.#byActor.get(report.request.id);
      own?.delete(nameOf(report.recipients));
      if (own?.size === 0) this.#byActor.delete(report.request.id);
      this.#bySeq.delete(seq);
    }
  }

  /** Returns the recipients of each report to an actor. */
  to(id: string): Recipients[] {
    return Array.from(this.#byActor.get(id)?.values() ?? [], ({ recipients }) => recipients);
  }

  #send(report: Report): void {
    const { host, leader, outgoing, timers } = this.#shard;
    const seq = outgoing.nextSeq();
    this.#bySeq.delete(report.request.seq);
    this.#bySeq.set(seq, report);
    report.request = { ...report.request, seq };
    report.again = false;
    this.#shard.send(leader, report.request);
    timers.set(host.now() + report.patience, () => {
      if (this.#bySeq.has(seq)) this.#send(report);
    });
    report.patience = Math.min(2 * report.patience, MAX_PATIENCE);
  }
}
