// A queued transaction is a turn that the host's own program asks for, from outside a handler.
//
// It is queued, run, charged, saved and released as a call is. It has no receipt or fence, since it cannot outlive its
// generation. It never runs out of time while it waits, or a later one could take effect without it.

import type { Actor } from "./actor.js";
import type { Outcome } from "./host.js";
import { asHost } from "./origin.js";
import type { Task } from "./turn.js";

export interface Transaction {
  readonly task: Task;
  /** Is asked when its turn comes, and may give its outcome in place of the task. */
  readonly answer?: () => Outcome | undefined;
  /** Is asked when it ends. If it says so, the actor's sleep is not put off. */
  readonly wasIdle?: () => boolean;
  /** Counts towards the limits on waiting calls. */
  readonly body?: Uint8Array;
  /**
   * Is called once: when the outcome may leave, or with `stale_route` if the generation ends first.
   * `maybe` says that the writes may have been saved all the same. It must not call back into the core.
   */
  readonly done: (outcome: Outcome, maybe: boolean) => void;
}

/** Queues a transaction behind the actor's calls. It may start, or be refused, before this returns. */
export function submit(actor: Actor, transaction: Transaction): void {
  asHost(() => {
    actor.calls.admitTransaction(transaction);
    actor.advance();
    actor.shard.host.trials?.advance();
  });
}
