import type { Instance } from "../context.js";
import { Failure } from "../core/host.js";
import type { Instance as Core } from "../core/instance.js";
import { asHandler } from "../core/origin.js";
import type { Turn } from "../core/turn.js";
import { BerthError } from "../errors.js";
import { broadcastOf } from "./sockets.js";

const instances = new WeakMap<Core, Instance<unknown, unknown>>();

/** Returns the instance in which a turn runs. If that turn then fails, the instance ends. */
export function instanceOf(turn: Turn): Instance<unknown, unknown> {
  const core = turn.instance;
  if (!core) throw new TypeError(`${turn.actor.kind?.name} uses c.instance, and has no boundSockets`);
  if (!turn.over) turn.actor.locals?.use();
  const instance = instances.get(core) ?? expose(core, turn);
  instances.set(core, instance);
  return instance;
}

function expose(core: Core, turn: Turn): Instance<unknown, unknown> {
  const controller = new AbortController();
  // The signal's listeners are the user's code, which must not run in the middle of the host's.
  core.onEnd = () => queueMicrotask(() => asHandler(turn, () => controller.abort()));
  if (core.ended) controller.abort();
  return {
    signal: controller.signal,
    broadcast: (message, options) => core.send(broadcastOf(message, options)),
    transact<T>(run: (c: never) => T) {
      let value: T;
      const handler = (c: never) => (value = run(c));
      const result = new Promise<Awaited<T>>((resolve, reject) =>
        core.submit({
          task: { job: { type: "transaction", name: "a queued transaction", handler } },
          done(outcome, maybe) {
            if (!(outcome instanceof Failure)) return resolve(value as Awaited<T>);
            const code = outcome.code === "stale_route" ? "unavailable" : outcome.code;
            reject(new BerthError(code, outcome.detail, { executed: maybe ? "maybe" : "no" }));
          },
        }),
      );
      result.catch(() => {}); // nobody need wait for it, since its failure is logged and closes the sockets
      return result;
    },
  };
}
