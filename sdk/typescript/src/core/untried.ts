// A suspect's work is untried while it runs outside the trial that it needed. It could still kill the host, so no trial of
// less likely work goes on beside it. Once it is itself the likeliest on its host, and nobody waits, it goes back on trial.
// So work that is slow to kill is blamed as soon as the harmless work beside it has finished.

import { create } from "@bufbuild/protobuf";
import { TrialSchema } from "../wire/messages.js";
import { TICK_EVERY } from "./host.js";
import type { Suspect } from "./trials.js";

/**
 * How many hosts a suspect must have lost to be blamed though other work has lost as many,
 * or for a stream that has run for so long that any death would have fallen in it.
 */
const SURE_CRASHES = 3;

/** Ranks work by the hosts that it has lost. Among equals a long stream is the less likely, and 0 is never blamed. */
function likelihood({ crashes, streamedEnough }: Suspect): number {
  if (!streamedEnough) return 2 * crashes + 1;
  return crashes >= SURE_CRASHES ? 2 * crashes : 0;
}

export class Untried {
  readonly #work = new Set<Suspect>();
  /** The highest likelihood among those. It may be too high until the next watch. */
  #highest = 0;
  #watchAt = 0;

  has(suspect: Suspect): boolean {
    return this.#work.has(suspect);
  }

  add(suspect: Suspect): void {
    this.#work.add(suspect);
    this.#highest = Math.max(this.#highest, likelihood(suspect));
  }

  /** Whether a death of the host may be blamed on a suspect that is not among these. */
  accuses(suspect: Suspect, others = this.#highest): boolean {
    const own = likelihood(suspect);
    return own > others || (own === others && suspect.crashes >= SURE_CRASHES);
  }

  /** Forgets the work that has finished. If there is room for a trial, it may give up the likeliest of the rest for that. */
  watch(now: () => number, room: boolean): Suspect | undefined {
    if (this.#work.size === 0 || now() < this.#watchAt) return undefined;
    this.#watchAt = now() + TICK_EVERY / 2;
    let likeliest: Suspect | undefined;
    let [first, second] = [0, 0];
    for (const suspect of this.#work) {
      const { finished, method, actor } = suspect;
      if (finished || (suspect.call?.request.stream && !suspect.reported)) {
        const { shard, key, id, generation } = actor;
        suspect.reported = true;
        shard.send(shard.leader, create(TrialSchema, { key, id, generation, method, ended: true, passed: finished }));
      }
      const rank = likelihood(suspect);
      if (finished) this.#work.delete(suspect);
      else if (rank > first) [likeliest, first, second] = [suspect, rank, first];
      else second = Math.max(second, rank);
    }
    this.#highest = first;
    if (!room || !likeliest || !this.accuses(likeliest, second)) return undefined;
    this.#work.delete(likeliest);
    this.#highest = second;
    return likeliest;
  }
}
