import type { Local } from "../context.js";
import { PAGE_LATE } from "../core/keys.js";
import { Locals } from "../core/locals.js";
import { StateFreed } from "../core/table.js";
import type { Turn } from "../core/turn.js";
import type { Program } from "./context.js";

/** Returns the actor's value of a local, and builds it if there is none. */
export function localOf<T, C>(turn: Turn, { log }: Program, local: Local<T, C>, c: C): T {
  const { actor, failedReads } = turn;
  if (turn.over || turn.returned) throw new DOMException("the handler's turn is over", "AbortError");
  actor.locals ??= new Locals();
  const { locals } = actor;
  const kept = locals.get(local);
  if (kept) return kept.value as T;

  const made = local.build(c);
  const built = Promise.resolve(made);
  const dispose = () =>
    built.then(local.dispose, () => {}).catch((error) => log.error(`berth: ${actor.key}: ${error}`));
  // A build that has caught the error of a read lacks whatever that would have given.
  const ifWhole = <V>(value: V): V => {
    if (turn.failedReads > failedReads) throw new StateFreed(PAGE_LATE.detail);
    return value;
  };
  const value = built === made ? (built.then(ifWhole) as T) : made;
  locals.keep(local, value, dispose);
  Promise.resolve(built === made ? value : built).catch(() => locals.drop(local, value));
  if (turn.over) locals.endTurn(true);
  return ifWhole(value);
}
