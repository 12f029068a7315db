// A property that an actor has never saved has its kind's initial value, which a deploy may change. So a handler that assigns
// that same value has made a change, though the state looks as it did, and it would be lost if it were not saved.

import { inspect } from "node:util";

/** Calls back at an assignment to one of the given properties, or to any property inside them. */
export function trapAssignments(object: object, keys: readonly string[], onAssign: () => void): void {
  const traps = keys.length > 0 && !Array.isArray(object);
  // A log would otherwise show accessors in place of the values.
  if (traps) Object.defineProperty(object, inspect.custom, { value: () => ({ ...object }) });
  for (const key of keys) {
    const initial = (object as Record<string, unknown>)[key];
    if (typeof initial === "object" && initial !== null) trapAssignments(initial, Object.keys(initial), onAssign);
    if (!traps) continue;
    Object.defineProperty(object, key, {
      get: () => initial,
      set(value) {
        // This throws once the object is frozen, as any late change does.
        Object.defineProperty(this, key, { value, writable: true, enumerable: true, configurable: true });
        onAssign();
      },
    });
  }
}
