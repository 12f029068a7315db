// A host never sees a WebSocket. What a client says arrives as a call, each connection is
// an entry of the actor's state, and what the actor says is saved with its writes, as posts.

import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import * as wire from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { type Bytes, fromArray, toArray } from "./bytes.js";
import { Failure, MAX_BODY, MAX_TIMEOUT, NO_REPLY, type Outcome } from "./host.js";
import type { Recipients } from "./loss-reports.js";
import { asHost } from "./origin.js";
import type { Storage } from "./storage.js";
import { type Entries, scan } from "./table.js";
import type { Task, Turn } from "./turn.js";

export const SOCKET_METHOD = "$socket";
/** Starts the key of each connection's entry. */
export const CONNECTION = "c";
const OUTBOX_KEY = "o";
/** A connection's ID starts with its party: one gateway's sockets to one actor. */
const PARTY_LENGTH = 20;
const MAX_ATTACHMENT = 4 << 10;
/** Bounds the reason of a close, in bytes. */
export const MAX_REASON = 123;
/** Well within a call's time, so that a close hook that hangs is found at fault, and is not tried again for ever. */
const CLOSE_LIMIT = MAX_TIMEOUT / 2;

const CLOSE_FAILED = 1011;
const CLOSE_LOST = 1012;
const LATE_REASON = "actor_error: a message was lost, because the actor sent it after its handler had returned";
const INHERITED_REASON = "unavailable: the actor has restarted, and its sockets end with it";

const keyOf = (id: string) => (CONNECTION + id) as Bytes;
const decode = (value: Bytes) => fromBinary(wire.ConnectionSchema, toArray(value));

const isInherited = ({ boundTo }: wire.Connection, generation: bigint) => boundTo !== 0n && boundTo < generation;

/** Decodes an entry as a generation sees it. A connection that is bound to an earlier one is closing. */
function decodeFor(generation: bigint, value: Bytes): wire.Connection {
  const connection = decode(value);
  connection.closing ||= isInherited(connection, generation);
  return connection;
}

function read(entries: Entries, id: string, generation: bigint): wire.Connection | undefined {
  const value = entries.get(keyOf(id));
  return value === undefined ? undefined : decodeFor(generation, value);
}

function write(turn: Turn, id: string, connection: wire.Connection): void {
  turn.write(keyOf(id), fromArray(toBinary(wire.ConnectionSchema, connection)));
}

function post(turn: Turn, init: MessageInitShape<typeof wire.PostSchema>): void {
  turn.limit("the bytes of a message", init.data?.length ?? 0, MAX_BODY);
  turn.post(create(wire.PostSchema, init));
}

/** Numbers an actor's posts, through all its generations. */
export class Numbering {
  #epoch: bigint;
  #next = 0n;

  constructor(generation: bigint) {
    this.#epoch = generation;
  }

  load(entries: readonly wire.Entry[]): void {
    const saved = entries.find(({ key }) => fromArray(key) === OUTBOX_KEY);
    if (saved) ({ epoch: this.#epoch, next: this.#next } = fromBinary(wire.OutboxSchema, saved.value));
  }

  stamp(post: wire.Post): wire.Post {
    post.number = this.#next++;
    return post;
  }

  get position(): wire.Outbox {
    return create(wire.OutboxSchema, { epoch: this.#epoch, next: this.#next });
  }

  outbox(entries: Entries, posts: wire.Post[]): wire.Outbox {
    const parties: string[] = [];
    let key = entries.ceiling(keyOf(""));
    while (key?.startsWith(CONNECTION)) {
      const party = key.slice(1, 1 + PARTY_LENGTH);
      parties.push(party);
      key = entries.ceiling(keyOf(`${party}\xff`));
    }
    return { ...this.position, parties, posts };
  }
}

/** Returns what to run for a call to `$socket`, or its outcome if nothing is to be. */
export function socketTask({ storage, generation, kind }: Actor, body: Uint8Array): Task | Outcome {
  const { entries, numbering } = storage;
  let event: wire.SocketEvent;
  try {
    event = fromBinary(wire.SocketEventSchema, body);
  } catch (error) {
    return new Failure("bad_request", `not a socket's event: ${error}`);
  }
  const id = event.connection;
  const known = read(entries, id, generation);
  const job = { type: "socket", event, attachment: known?.attachment ?? NO_REPLY } as const;

  switch (event.kind) {
    case wire.SocketEvent_Kind.CONNECT:
      if (known) return new Failure("out_of_order", "the connection was made long ago");
      return {
        job,
        // The entry says whether it is bound, or a deploy that drops the kind's option would let such sockets live on.
        prepare: (turn) =>
          write(turn, id, create(wire.ConnectionSchema, { boundTo: kind?.boundSockets ? generation : 0n })),
        reply: toBinary(wire.OutboxSchema, numbering.position),
      };
    case wire.SocketEvent_Kind.MESSAGE:
      if (known && known.received >= event.number) return NO_REPLY;
      // With an empty reply, the gateway would tell a client that is closing that the message had been handled.
      if (known?.closing || known?.failure) {
        const skipped = { code: "out_of_order", detail: "the connection has been closed" };
        return toBinary(wire.ErrorSchema, create(wire.ErrorSchema, skipped));
      }
      if (known?.received !== event.number - 1n) return new Failure("out_of_order", "an earlier message is missing");
      return {
        job,
        prepare: (turn) => write(turn, id, { ...known, received: event.number }),
        recover: (turn, failure) => failConnection(turn, id, known, failure),
      };
    case wire.SocketEvent_Kind.CLOSE:
      return known ? closeTask(event, known) : NO_REPLY;
    case wire.SocketEvent_Kind.SWEEP:
      return sweepTask(entries, event) ?? NO_REPLY;
    case wire.SocketEvent_Kind.LOST_SEND:
      closeLate(storage, { to: id, except: event.except });
      return NO_REPLY;
    default:
      return new Failure("bad_request", "an unknown kind of event");
  }
}

/**
 * Closes the connection whose message has failed, in place of all that its hook did, and returns the call's reply.
 * Handlers still see the connection until its close hook runs, since the actor did not close it and has yet to hear.
 *
 * The failure must be saved before anyone hears of it. A gateway repeats a message that is slow to be answered, and
 * that copy could otherwise succeed, here or in the next generation, after the client had been told that it failed.
 */
function failConnection(turn: Turn, id: string, connection: wire.Connection, { code, detail }: Failure): Uint8Array {
  const cut = Buffer.alloc(MAX_REASON);
  const reason = cut.toString("utf8", 0, cut.write(`${code}: ${detail}`)); // write keeps characters whole
  write(turn, id, { ...connection, failure: reason });
  post(turn, { to: id, code: CLOSE_FAILED, reason });
  return toBinary(wire.ErrorSchema, create(wire.ErrorSchema, { code, detail }));
}

/** Closes one connection of a party whose gateway has gone. */
function sweepTask(entries: Entries, event: wire.SocketEvent): Task | undefined {
  const [first] = scan(entries, keyOf(event.connection));
  return first && closeTask({ ...event, connection: first[0].slice(1) }, decode(first[1]));
}

/** Removes a connection, even if its hook fails. */
function closeTask(told: wire.SocketEvent, { attachment, failure }: wire.Connection): Task {
  // If a message failed, the client may have left before it could be told.
  const event = failure ? { ...told, code: CLOSE_FAILED, reason: failure } : told;
  const { connection: id, code, reason } = event;
  const sweeps = event.kind === wire.SocketEvent_Kind.SWEEP;
  const reply = sweeps ? Buffer.from(id) : NO_REPLY;
  const remove = (turn: Turn) => {
    if (sweeps) post(turn, { to: id, code, reason }); // its gateway may only have been cut off
    turn.write(keyOf(id), null);
    return reply;
  };
  return { job: { type: "socket", event, attachment }, prepare: remove, recover: remove, reply, limit: CLOSE_LIMIT };
}

// A send is late if its handler has already returned, as when it comes from a timer or through a connection that was kept.
// No call is left to save it with, so it is lost. A socket must never go on past a gap, so the host posts a close in its place.

export const loseSend = (sender: Turn, to: string): void => lose(sender, { to, except: [] });

export const loseBroadcast = (sender: Turn, except: string[]): void => lose(sender, { to: "", except });

/** Commits a close at once if the actor runs here, so that it is numbered ahead of anything that a handler goes on to send. */
function lose(turn: Turn, recipients: Recipients): void {
  if (!turn.over) {
    // A close ahead of the turn's own commit would overtake what it sent in time, and miss a connection that it accepts.
    turn.lostSends ??= [];
    turn.lostSends.push(() => lose(turn, recipients));
    return;
  }
  const sender = turn.actor;
  const actor = sender.shard.running(sender.id);
  // This is the user's code, which may be running in the middle of the host's.
  if (!actor) asHost(() => sender.shard.lossReports.add(sender, recipients));
  else if (closeLate(actor.storage, recipients)) asHost(() => queueMicrotask(() => actor.advance()));
}

/** Queues a close for a lost send's recipients, and reports whether it did. */
function closeLate(storage: Storage, { to, except }: Recipients): boolean {
  const first = storage.entries.ceiling(keyOf(to));
  if (to === "" ? !first?.startsWith(CONNECTION) : first !== keyOf(to)) return false;
  return storage.commitLateClose(create(wire.PostSchema, { to, except, code: CLOSE_LOST, reason: LATE_REASON }));
}

/**
 * Has a generation that has just loaded post the closes that this host is reporting to its actor.
 * The reports may queue behind the calls that woke it, whose sends would reach a socket past the gap.
 * They go on all the same: if each eviction began a new one, a home that refused the Save would be asked again with no pause.
 */
export function closeReported({ id, shard, storage }: Actor): void {
  if (storage.lost || storage.garbled) return;
  for (const recipients of shard.lossReports.to(id)) closeLate(storage, recipients);
}

/** Sees that the closes for late sends outlive a generation that ends before it has saved them. */
export function reportUnsavedCloses(actor: Actor): void {
  for (const post of actor.storage.unsavedPosts) {
    // The next generation closes inherited sockets by itself, and a report would close its new ones too.
    if (post.code === CLOSE_LOST && post.reason !== INHERITED_REASON) actor.shard.lossReports.add(actor, post);
  }
}

// A bound socket ends with the generation that accepted it. Whatever that generation's host goes on to send is then
// after the socket's end, so it can leave no gap, even if the host dies before it has reported the send.

/**
 * Has a generation that has just loaded close the sockets that were bound to earlier ones, ahead of all that it sends.
 * It rewrites no entry, since those of many connections would not fit in a Save. For the same reason
 * one close goes to all, unless a deploy has left some sockets unbound and the others are few.
 */
export function closeInherited({ generation, storage }: Actor): void {
  if (storage.lost || storage.garbled) return;
  const all = [...scan(storage.entries, CONNECTION)];
  const inherited = all.filter(([, value]) => isInherited(decode(value), generation)).map(([key]) => key.slice(1));
  if (inherited.length === 0) return;
  for (const to of inherited.length === all.length ? [""] : inherited) {
    storage.commitLateClose(create(wire.PostSchema, { to, code: CLOSE_LOST, reason: INHERITED_REASON }));
  }
}

/** Whether the actor's sleep might end a socket. */
export const hasBoundSockets = ({ kind, storage }: Actor): boolean =>
  Boolean(kind?.boundSockets && storage.entries.ceiling(keyOf(""))?.startsWith(CONNECTION));

// The rest is for handlers, from which a connection that is closing is hidden.

export function findConnection({ actor, draft }: Turn, id: string): wire.Connection | undefined {
  const connection = read(draft, id, actor.generation);
  return connection?.closing ? undefined : connection;
}

export function* listConnections({ actor, draft }: Turn): Generator<[id: string, connection: wire.Connection]> {
  for (const [key, value] of scan(draft, CONNECTION)) {
    const connection = decodeFor(actor.generation, value);
    if (!connection.closing) yield [key.slice(1), connection];
  }
}

export function send(turn: Turn, to: string, data: Uint8Array, text: boolean): void {
  if (findConnection(turn, to)) post(turn, { to, data, text });
}

export function broadcast(turn: Turn, except: string[], data: Uint8Array, text: boolean): void {
  if (!listConnections(turn).next().done) post(turn, { except, data, text });
}

export function attach(turn: Turn, id: string, attachment: Uint8Array): void {
  const connection = findConnection(turn, id);
  turn.limit("the bytes of an attachment", attachment.length, MAX_ATTACHMENT);
  if (connection) write(turn, id, { ...connection, attachment });
}

export function close(turn: Turn, id: string, code: number, reason: string): void {
  const connection = findConnection(turn, id);
  if (!connection) return;
  write(turn, id, { ...connection, closing: true });
  if (!turn.returned) post(turn, { to: id, code, reason });
}
