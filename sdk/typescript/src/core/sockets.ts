// A host never sees a WebSocket. What a client says arrives as a call, each connection is
// an entry of the actor's state, and what the actor says is saved with its writes, as posts.

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Reader } from "../wire/fields.js";
import { codecs, newPost } from "../wire/generated/codec.js";
import * as wire from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { type Bytes, fromArray, toArray, view } from "./bytes.js";
import { OutOfTurn } from "./early.js";
import { Failure, MAX_BODY, MAX_TIMEOUT, NO_REPLY, type Outcome } from "./host.js";
import { MAX_LARGE_SENDS, MAX_MESSAGE, PARTY_LENGTH } from "./large.js";
import type { Recipients } from "./loss-reports.js";
import { asHost } from "./origin.js";
import type { Storage } from "./storage.js";
import { type Entries, scan } from "./table.js";
import { MAX_WRITES, postBytes, type Task, type Turn } from "./turn.js";

export const SOCKET_METHOD = "$socket";
/** Starts the key of each connection's entry. */
export const CONNECTION = "c";
const OUTBOX_KEY = "o";
export const MAX_ATTACHMENT = 4 << 10;
/** Bounds the reason of a close, in bytes. */
export const MAX_REASON = 123;
/** Well within a call's time, so that a close hook that hangs is found at fault, and is not tried again for ever. */
const CLOSE_LIMIT = MAX_TIMEOUT / 2;

const CLOSE_FAILED = 1011;
const CLOSE_LOST = 1012;
const LATE_REASON = "actor_error: a message was lost, because the actor sent it after its handler had returned";
const OLD_NODE_REASON = "too_large: this node must be upgraded to pass on a message of over 1 MiB";
const INHERITED_REASON = "unavailable: the actor has restarted, and its sockets end with it";

const keyOf = (id: string) => (CONNECTION + id) as Bytes;
const decode = (value: Bytes) => fromBinary(wire.ConnectionSchema, toArray(value));

const isInherited = ({ boundTo, instance }: wire.Connection, { generation, sockets }: Actor) =>
  boundTo === generation ? instance < (sockets?.instances ?? 0) : boundTo !== 0n && boundTo < generation;

/** Decodes an entry as a generation sees it. A connection that is bound to an earlier one, or to an earlier instance, is closing. */
function decodeFor(actor: Actor, value: Bytes): wire.Connection {
  const connection = decode(value);
  connection.closing ||= isInherited(connection, actor);
  return connection;
}

function read(entries: Entries, id: string, actor: Actor): wire.Connection | undefined {
  const value = entries.get(keyOf(id));
  return value === undefined ? undefined : decodeFor(actor, value);
}

function write(turn: Turn, id: string, connection: wire.Connection): void {
  turn.write(keyOf(id), fromArray(toBinary(wire.ConnectionSchema, connection)));
}

function post(turn: Turn, init: Partial<wire.Post>): void {
  const post = Object.assign(newPost(), init);
  const { data } = post;
  turn.limit("the bytes of a message", data.length, MAX_MESSAGE);
  if (data.length > MAX_BODY && !turn.over && !turn.failure) {
    turn.posts.large ??= { list: [], bytes: 0 };
    turn.posts.large.list.push({ post, data });
    turn.posts.large.bytes += data.length;
    turn.limit("the bytes of one call's large messages", turn.posts.large.bytes, MAX_LARGE_SENDS);
    Object.assign(post, { size: data.length, data: NO_REPLY, code: CLOSE_LOST, reason: OLD_NODE_REASON });
  }
  turn.post(post);
}

function postEphemeral(turn: Turn, init: Partial<wire.Post>, hasRecipient: boolean): void {
  const post = Object.assign(newPost(), init);
  post.number = BigInt(turn.posts.list.length);
  turn.posts.ephemeral ??= { list: [], bytes: 0 }; // even with no recipient, so that a user who is alone writes nothing either
  turn.posts.ephemeral.bytes += postBytes(post);
  turn.limit("the bytes of an ephemeral message", post.data.length, MAX_BODY);
  turn.limit("the bytes of one call's ephemeral messages", turn.posts.ephemeral.bytes, MAX_WRITES);
  if (hasRecipient && !turn.over && !turn.failure) turn.posts.ephemeral.list.push(post);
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

  get next(): bigint {
    return this.#next;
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

function decodeEvent(body: Uint8Array): wire.SocketEvent | Failure {
  try {
    return codecs["berth.v1.SocketEvent"].read(new Reader(view(body), 0, body.length));
  } catch (error) {
    return new Failure("bad_request", `not a socket's event: ${error}`);
  }
}

/**
 * Returns the answer to a request about a large post, if that would wait for a handler, which may stream for minutes.
 * A gateway knows of a post only once it is saved, so the answer shows nothing that could be lost.
 */
export function answerDownload(actor: Actor, { method, body }: wire.Request): Uint8Array | undefined {
  const large = actor.sockets?.large;
  if (method !== SOCKET_METHOD || !actor.runner.running || !large || large.empty || !actor.leased) return undefined;
  const event = decodeEvent(body);
  const { DOWNLOAD, DOWNLOADED } = wire.SocketEvent_Kind;
  return event instanceof Failure || (event.kind !== DOWNLOAD && event.kind !== DOWNLOADED)
    ? undefined
    : large.download(event);
}

/** Returns what to run for a call to `$socket`, or its outcome if nothing is to be. */
export function socketTask(actor: Actor, body: Uint8Array): Task | Outcome {
  const { storage } = actor;
  const { entries } = storage;
  const event = decodeEvent(body);
  if (event instanceof Failure) return event;
  const id = event.connection;
  const known = read(entries, id, actor);

  switch (event.kind) {
    case wire.SocketEvent_Kind.CONNECT:
      return known ? new Failure("out_of_order", "the connection was made long ago") : connectTask(actor, event);
    case wire.SocketEvent_Kind.MESSAGE:
    case wire.SocketEvent_Kind.UPLOAD:
    case wire.SocketEvent_Kind.UPLOADED:
      return known ? messageTask(actor, event, known) : new OutOfTurn(event);
    case wire.SocketEvent_Kind.DOWNLOAD:
    case wire.SocketEvent_Kind.DOWNLOADED:
      return actor.withSockets().large.download(event);
    case wire.SocketEvent_Kind.CLOSE:
      return known ? closeTask(actor, event, decode(entries.get(keyOf(id)) as Bytes)) : NO_REPLY;
    case wire.SocketEvent_Kind.SWEEP:
      return sweepTask(actor, event) ?? NO_REPLY;
    case wire.SocketEvent_Kind.LOST_SEND:
      closeLate(storage, { to: id, except: event.except });
      return NO_REPLY;
    default:
      return new Failure("bad_request", "an unknown kind of event");
  }
}

function connectTask(actor: Actor, event: wire.SocketEvent): Task {
  const { kind, generation, storage } = actor;
  // The entry says whether it is bound, or a deploy that drops the kind's option would let such sockets live on.
  const bound = kind?.boundSockets ? { boundTo: generation, instance: actor.withSockets().instances } : undefined;
  const start = { ...storage.numbering.position, bound: bound !== undefined };
  // An earlier ephemeral message may have the number of its first post, and would reach it. A post for nobody comes between.
  const separates = actor.sockets?.ephemeral.lastNumber === start.next;
  if (separates) start.next++;
  return {
    job: { type: "socket", event, attachment: NO_REPLY },
    prepare(turn) {
      write(turn, event.connection, create(wire.ConnectionSchema, bound));
      if (separates) post(turn, { to: "nobody" });
    },
    conclude(_, succeeded) {
      if (!succeeded) actor.sockets?.forget(event.connection);
    },
    reply: toBinary(wire.OutboxSchema, start),
  };
}

/** Deals with a message, or a piece of one. */
function messageTask(actor: Actor, told: wire.SocketEvent, known: wire.Connection): Task | Outcome {
  const { kind, connection: id, number, oldest } = told;
  const { unsaved, large, early } = actor.withSockets();
  // An earlier generation may have handled some without saving that, and then only their gateway knows.
  const received = [known.received, unsaved.get(id) ?? 0n, oldest - 1n].reduce((a, b) => (a > b ? a : b));
  if (received >= number) return NO_REPLY;
  // With an empty reply, the gateway would tell a client that is closing that the message had been handled.
  if (known.closing || known.failure) {
    const skipped = { code: "out_of_order", detail: "the connection has been closed" };
    return toBinary(wire.ErrorSchema, create(wire.ErrorSchema, skipped));
  }
  if (received !== number - 1n) return new OutOfTurn(told);
  if (kind === wire.SocketEvent_Kind.UPLOAD) return large.upload(told);
  const event = kind === wire.SocketEvent_Kind.UPLOADED ? large.assemble(told) : told;
  if (!event) return new Failure("out_of_order", "a piece of the message is missing");
  return {
    job: { type: "socket", event, attachment: known.attachment },
    conclude(turn, succeeded) {
      large.drop(id);
      if (!succeeded) return;
      noteHandled(turn, event, known);
      early.resumeAfter(event);
    },
    recover: (turn, failure) => failConnection(turn, id, { ...known, received }, failure),
  };
}

/**
 * Records that the hook for a message has succeeded.
 *
 * That need not be saved if the hook wrote nothing and its messages were ephemeral, since a second run can only repeat those.
 * Nor need it be for a bound socket, whose messages no later generation handles.
 */
function noteHandled(turn: Turn, { connection: id, number, oldest }: wire.SocketEvent, known: wire.Connection): void {
  if (turn.wrote || (known.boundTo === 0n && (!turn.posts.ephemeral || oldest === 0n))) {
    const entry = { ...decode(turn.draft.get(keyOf(id)) as Bytes), received: number };
    turn.draft.set(keyOf(id), fromArray(toBinary(wire.ConnectionSchema, entry)));
  } else {
    turn.actor.withSockets().unsaved.set(id, number);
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
function sweepTask(actor: Actor, event: wire.SocketEvent): Task | undefined {
  const [first] = scan(actor.storage.entries, keyOf(event.connection));
  return first && closeTask(actor, { ...event, connection: first[0].slice(1) }, decode(first[1]));
}

/** Removes a connection, even if its hook fails. */
function closeTask(actor: Actor, told: wire.SocketEvent, saved: wire.Connection): Task {
  const { attachment, failure } = saved;
  // If a message failed or the instance has ended, the client may have left before it could be told.
  let event = told;
  if (failure) event = { ...told, code: CLOSE_FAILED, reason: failure };
  else if (isInherited(saved, actor) && !saved.closing) event = { ...told, code: CLOSE_LOST, reason: INHERITED_REASON };
  const { connection: id, code, reason } = event;
  const sweeps = event.kind === wire.SocketEvent_Kind.SWEEP;
  const reply = sweeps ? Buffer.from(id) : NO_REPLY;
  const remove = (turn: Turn) => {
    if (sweeps) post(turn, { to: id, code, reason }); // its gateway may only have been cut off
    turn.write(keyOf(id), null);
    return reply;
  };
  return {
    job: { type: "socket", event, attachment },
    prepare(turn) {
      actor.withSockets().partingOf(id).attachment = attachment;
      remove(turn);
    },
    conclude: () => actor.sockets?.forget(id),
    recover: remove,
    reply,
    limit: CLOSE_LIMIT,
  };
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
  loseFrom(turn.actor, recipients);
}

export function loseFrom(sender: Actor, recipients: Recipients): void {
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
    if (post.code === CLOSE_LOST && !post.size && post.reason !== INHERITED_REASON)
      actor.shard.lossReports.add(actor, post);
  }
}

// A bound socket ends with the generation that accepted it. Whatever that generation's host goes on to send is then
// after the socket's end, so it can leave no gap, even if the host dies before it has reported the send.

/**
 * Closes the sockets that were bound to earlier generations or instances, ahead of all that the next sends.
 * It rewrites no entry, since those of many connections would not fit in a Save. For the same reason
 * one close goes to all, unless a deploy has left some sockets unbound and the others are few.
 */
export function closeInherited(actor: Actor): void {
  const { storage } = actor;
  if (storage.lost || storage.garbled) return;
  const all = [...scan(storage.entries, CONNECTION)];
  const inherited = all.filter(([, value]) => isInherited(decode(value), actor)).map(([key]) => key.slice(1));
  if (inherited.length === 0) return;
  for (const to of inherited.length === all.length ? [""] : inherited) {
    storage.commitLateClose(create(wire.PostSchema, { to, code: CLOSE_LOST, reason: INHERITED_REASON }));
  }
}

/** The connections from before the kind bound its sockets. */
export const listUnbound = ({ storage }: Actor): string[] =>
  [...scan(storage.entries, CONNECTION)]
    .filter(([, value]) => decode(value).boundTo === 0n)
    .map(([key]) => key.slice(1));

/** Whether the actor has bound sockets, or a large message under way. */
export const sleepEndsSockets = ({ kind, storage, sockets }: Actor): boolean =>
  sockets?.large.empty === false ||
  Boolean(kind?.boundSockets && storage.entries.ceiling(keyOf(""))?.startsWith(CONNECTION));

// The rest is for handlers, from which a connection that is closing is hidden.

export function findConnection({ actor, draft }: Turn, id: string): wire.Connection | undefined {
  const connection = read(draft, id, actor);
  return connection?.closing ? undefined : connection;
}

/** Also finds that of a connection which is closing. */
export const findAttachment = ({ actor, draft }: Turn, id: string): Uint8Array | undefined =>
  read(draft, id, actor)?.attachment;

export function* listConnections({ actor, draft }: Turn): Generator<[id: string, connection: wire.Connection]> {
  for (const [key, value] of scan(draft, CONNECTION)) {
    const connection = decodeFor(actor, value);
    if (!connection.closing) yield [key.slice(1), connection];
  }
}

export function send(turn: Turn, to: string, data: Uint8Array, text: boolean): void {
  if (findConnection(turn, to)) post(turn, { to, data, text });
}

export function broadcast(turn: Turn, except: string[], data: Uint8Array, text: boolean): void {
  if (!listConnections(turn).next().done) post(turn, { except, data, text });
}

export function sendEphemeral(turn: Turn, to: string, data: Uint8Array, text: boolean): void {
  postEphemeral(turn, { to, data, text }, findConnection(turn, to) !== undefined);
}

export function broadcastEphemeral(turn: Turn, except: string[], data: Uint8Array, text: boolean): void {
  postEphemeral(turn, { except, data, text }, !listConnections(turn).next().done);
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
