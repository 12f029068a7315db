import type { Actor } from "./actor.js";
import { EarlyMessages } from "./early.js";
import { EphemeralQueue } from "./ephemeral.js";
import { Instance } from "./instance.js";
import { LargeMessages } from "./large.js";
import { Locals } from "./locals.js";
import { closeInherited } from "./sockets.js";

/** Gets a connection's last attachment as its entry goes, for whoever has kept the connection. */
export interface Parting {
  attachment?: Uint8Array;
}

/** What a generation knows of its sockets and never saves. */
export class LiveSockets {
  /** By connection: the last message whose handling was not saved. */
  readonly unsaved = new Map<string, bigint>();
  readonly ephemeral = new EphemeralQueue();
  readonly large: LargeMessages;
  readonly early: EarlyMessages;
  /** How many instances have ended. */
  instances = 0;

  readonly #actor: Actor;
  /** By open connection. */
  readonly #partings = new Map<string, Parting>();
  #instance: Instance | undefined;

  constructor(actor: Actor) {
    this.#actor = actor;
    this.early = new EarlyMessages(actor.calls.queued);
    this.large = new LargeMessages(actor.shard);
  }

  partingOf(id: string): Parting {
    const parting = this.#partings.get(id) ?? {};
    this.#partings.set(id, parting);
    return parting;
  }

  /** Hears that a connection has gone, or was not accepted. */
  forget(id: string): void {
    this.#partings.delete(id);
    this.unsaved.delete(id);
    this.large.drop(id);
  }

  /** The one in which the next handler runs. */
  get instance(): Instance {
    if (!this.#instance) {
      const instance = new Instance(this.#actor);
      this.#instance = instance;
      this.#actor.locals ??= new Locals();
      this.#actor.locals.onClear = () => instance.end();
    }
    return this.#instance;
  }

  /**
   * Must come before the actor's next Save is made, and before its next handler starts.
   * The sockets of an instance that has ended wait for a running handler, which may be accepting one more.
   */
  advance({ running, idle }: { running: boolean; idle: boolean }, destroying: boolean): void {
    const actor = this.#actor;
    if (actor.phase === "stopping" && idle && !destroying) this.#instance?.end();
    if (this.#instance?.ended && !running && actor.phase !== "stopped") {
      this.#instance = undefined;
      this.instances++;
      actor.locals?.clear();
      if (!destroying) closeInherited(actor); // a destroy has its own close. If it fails, the next generation closes them
    }
    this.ephemeral.release(actor);
  }
}
