// An ephemeral message is never saved. It leaves under the same two rules as a reply: once every write before it is saved, and
// under a lease. Whatever cannot be sent then is dropped. See journal/ephemeral-messages.md.

import { newEphemeral } from "../wire/generated/codec.js";
import type { Outbox, Post } from "../wire/messages.js";
import type { Actor } from "./actor.js";
import { Queue } from "./queue.js";
import type { Turn } from "./turn.js";

/** Bounds the bytes of an actor's ephemeral messages that wait for a Save. */
export const MAX_EPHEMERAL_WAITING = 4 << 20;

/** An actor's ephemeral messages that have yet to leave. */
export class EphemeralQueue {
  /** Of the last that was queued. */
  lastNumber: bigint | undefined;
  /** Those of each turn, and the Save that must be acknowledged first. */
  readonly #waiting = new Queue<{ posts: Post[]; bytes: number; after: number }>();
  #bytes = 0;

  /** Queues those of a turn that has succeeded. Its writes must not have been committed yet. */
  commit({ actor: { storage }, posts: { ephemeral }, wrote }: Turn): void {
    if (!ephemeral?.list.length || storage.unsaved || this.#bytes >= MAX_EPHEMERAL_WAITING) return;
    for (const post of ephemeral.list) post.number += storage.numbering.next;
    const after = wrote ? storage.next : storage.latest;
    this.#waiting.push({ posts: ephemeral.list, bytes: ephemeral.bytes, after });
    this.#bytes += ephemeral.bytes;
    this.lastNumber = ephemeral.list.at(-1)?.number;
  }

  /**
   * Moves into a new Save the messages that come before one of its posts, and returns their bytes.
   * The leader may publish those posts before the host has heard of their commit, and a message that is overtaken is dropped.
   */
  addTo(outbox: Outbox, room: number): number {
    let bytes = 0;
    for (let batch = this.#waiting.first; batch && bytes + batch.bytes <= room; batch = this.#waiting.first) {
      if ((batch.posts[0] as Post).number >= outbox.next) break;
      this.#waiting.shift();
      for (const post of batch.posts) outbox.ephemeral.push(post);
      bytes += batch.bytes;
    }
    this.#bytes -= bytes;
    return bytes;
  }

  release(actor: Actor): void {
    const { shard, storage, key, id, generation } = actor;
    for (let batch = this.#waiting.first; batch && batch.after <= storage.saved; batch = this.#waiting.first) {
      this.#waiting.shift();
      this.#bytes -= batch.bytes;
      if (actor.leased && shard.sockets.ephemeralTerm === shard.term) {
        shard.send(shard.leader, Object.assign(newEphemeral(), { key, id, generation, posts: batch.posts }));
      }
    }
  }
}
