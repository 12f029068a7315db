// A property that an actor has never saved has its kind's initial value, which a deploy may change. So a handler that assigns
// that same value has made a change, though the state looks as it did, and it would be lost if it were not saved.

import { inspect } from "node:util";

/** Calls back at an assignment to one of the given properties, or to any property inside them. */
export function trapAssignments(object: object, keys: readonly string[], onAssign: () => void): void {
  const traps = keys.length > 0 && !Array.isArray(object);
  // A log would otherwise show accessors in place of the values.
  // It is writable because an object with nothing but accessors would count as frozen once it was sealed.
  if (traps) Object.defineProperty(object, inspect.custom, { value: () => ({ ...object }), writable: true });
  for (const key of keys) {
    let current = (object as Record<string, unknown>)[key];
    if (typeof current === "object" && current !== null) trapAssignments(current, Object.keys(current), onAssign);
    if (!traps) continue;
    Object.defineProperty(object, key, {
      get: () => current,
      set(value) {
        // A sealed object's property can be assigned, but not redefined. A frozen one throws, as at any late change.
        if (Object.isSealed(this) && !Object.isFrozen(this)) current = value;
        else Object.defineProperty(this, key, { value, writable: true, enumerable: true, configurable: true });
        onAssign();
      },
    });
  }
}
