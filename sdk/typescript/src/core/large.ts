// A message of over 1 MiB is never saved. It stays in its host's memory, and passes to or from a gateway in pieces.
// Each piece is a call with no handler, so other calls go on between them. See journal/large-messages.md.

import { type SocketEvent, SocketEvent_Kind } from "../wire/messages.js";
import { Failure, NO_REPLY, type Outcome, tooLarge } from "./host.js";
import type { Shard } from "./shard.js";
import type { Turn } from "./turn.js";

export const MAX_MESSAGE = 32 << 20;
/** Bounds the bytes of the large messages that one turn sends. */
export const MAX_LARGE_SENDS = 128 << 20;
/** A connection's ID starts with its party: one gateway's sockets to one actor. */
export const PARTY_LENGTH = 20;
/** Bounds those that a shard keeps, in both directions together. */
const MAX_LARGE_BYTES = 256 << 20;
const PIECE_BYTES = 256 << 10;
/** A large message is given up once none of its pieces has moved for this long. Gateways give up sooner. */
const LIFE = 30_000;
const CLOSE_TRY_LATER = 1013;
const CROWDED = new Failure("overloaded", "the actor's host has too many large messages under way");

export const pieces = (size: number): number => Math.ceil(size / PIECE_BYTES);

export const pieceOf = (data: Uint8Array, piece: number): Uint8Array =>
  data.subarray(piece * PIECE_BYTES, (piece + 1) * PIECE_BYTES);

interface Large {
  readonly data: Uint8Array;
  movedAt: number;
  /** Of a post: those that may still want it. */
  parties?: Set<string>;
  /** Of an upload: the message's number, and the pieces that have arrived. */
  upload?: { number: bigint; arrived: Set<number> };
}

/** An actor's large messages. */
export class LargeMessages {
  /** An upload is known by its connection, and a post by its number. */
  readonly #kept = new Map<string | bigint, Large>();
  readonly #shard: Shard;

  constructor(shard: Shard) {
    this.#shard = shard;
  }

  get empty(): boolean {
    return this.#kept.size === 0;
  }

  /**
   * Keeps those of a turn whose posts have just been numbered.
   * One that has no room closes its recipients, so that those which are under way can still finish.
   */
  commit({ actor: { storage }, posts }: Turn): void {
    for (const { post, data } of posts.large?.list ?? []) {
      const kept = this.#keep(post.number, data.length, () => data);
      const parties = post.to
        ? [post.to.slice(0, PARTY_LENGTH)]
        : storage.numbering.outbox(storage.entries, []).parties;
      if (kept) kept.parties = new Set(parties);
      else Object.assign(post, { size: 0, code: CLOSE_TRY_LATER, reason: `${CROWDED.code}: ${CROWDED.detail}` });
    }
  }

  /** Answers DOWNLOAD and DOWNLOADED. */
  download({ kind, connection: party, number, piece }: SocketEvent): Uint8Array {
    const kept = this.#kept.get(number);
    if (kept && kind === SocketEvent_Kind.DOWNLOAD) {
      kept.movedAt = this.#shard.host.now();
      return pieceOf(kept.data, piece);
    }
    kept?.parties?.delete(party);
    if (kept?.parties?.size === 0) this.drop(number);
    return NO_REPLY;
  }

  /** Takes a piece of a connection's next message. */
  upload({ connection, number, size, piece, data }: SocketEvent): Outcome {
    const refusal = tooLarge("the bytes of a message", size, MAX_MESSAGE);
    if (refusal) return refusal;
    if (this.#kept.get(connection)?.upload?.number !== number) this.drop(connection);
    const kept = this.#kept.get(connection) ?? this.#keep(connection, size, () => new Uint8Array(size));
    if (!kept) return CROWDED;
    kept.upload ??= { number, arrived: new Set() };
    const place = pieceOf(kept.data, piece);
    if (place.length === 0 || place.length !== data.length) {
      return new Failure("bad_request", "that is no piece of the message");
    }
    place.set(data);
    kept.upload.arrived.add(piece);
    kept.movedAt = this.#shard.host.now();
    return NO_REPLY;
  }

  /** Turns UPLOADED into its MESSAGE, if all of that is here. */
  assemble(event: SocketEvent): SocketEvent | undefined {
    const kept = this.#kept.get(event.connection);
    if (kept?.upload?.number !== event.number || kept.upload.arrived.size < pieces(kept.data.length)) return undefined;
    return { ...event, kind: SocketEvent_Kind.MESSAGE, data: kept.data };
  }

  drop(id: string | bigint): void {
    this.#shard.sockets.largeBytes -= this.#kept.get(id)?.data.length ?? 0;
    this.#kept.delete(id);
  }

  clear(): void {
    for (const id of this.#kept.keys()) this.drop(id);
  }

  #keep(id: string | bigint, size: number, data: () => Uint8Array): Large | undefined {
    const { sockets, host } = this.#shard;
    if (sockets.largeBytes + size > MAX_LARGE_BYTES) return undefined;
    const kept = { data: data(), movedAt: host.now() };
    sockets.largeBytes += size;
    this.#kept.set(id, kept);
    this.#expire(id);
    return kept;
  }

  /** Its timer holds only the ID, since it cannot be cancelled. */
  #expire(id: string | bigint): void {
    const due = (this.#kept.get(id)?.movedAt ?? Number.NEGATIVE_INFINITY) + LIFE;
    if (this.#shard.host.now() < due) this.#shard.timers.set(due, () => this.#expire(id));
    else this.drop(id);
  }
}
