// JSON.stringify turns a Map into {}, a Date into a string and NaN into null, all without a word.
// So whatever is to be saved is checked first, and refused unless it would read back as it is.

const MAX_DEPTH = 1000;

type Visit = (object: object) => void;

/**
 * Throws a TypeError unless JSON keeps the value. A property that is undefined passes, since it reads back so.
 * It also calls `visit` with each object and array in the value.
 */
export function checkStorable(value: unknown, name: string, visit?: Visit): void {
  const flaw = findFlaw(value, visit, 0);
  if (flaw) throw new TypeError(`${name}${flaw}, which JSON cannot keep`);
}

/** Returns a path and what is there, such as ".users[0] is an instance of Map". The path costs nothing until then. */
function findFlaw(value: unknown, visit: Visit | undefined, depth: number): string | undefined {
  if (typeof value === "string" || typeof value === "boolean" || value === null) return undefined;
  if (typeof value === "number") return Number.isFinite(value) ? undefined : ` is ${value}`;
  if (typeof value !== "object") return value === undefined ? " is undefined" : ` is a ${typeof value}`;
  if (depth === MAX_DEPTH) throw new TypeError(`a value to be saved is circular, or over ${MAX_DEPTH} levels deep`);

  // It would come back with one, through which the key "__proto__" changes every object of the host.
  if (Object.getPrototypeOf(value) === null) return " has no prototype (use c.kv for keys that callers choose)";
  if (hasSymbolKey(value)) return " has a property whose key is a symbol";
  // Array.prototype is itself an array in every realm, and a subclass's prototype is not.
  if (Array.isArray(value) && Array.isArray(Object.getPrototypeOf(value))) {
    if (Object.keys(value).length > value.length) return " is an array with named properties";
    for (let i = 0; i < value.length; i++) {
      const flaw = findFlaw(value[i], visit, depth + 1);
      if (flaw) return `[${i}]${flaw}`;
    }
  } else if (isPlain(value)) {
    if (Object.prototype.toString.call(value) === "[object Arguments]") return " is an arguments object";
    for (const key in value) {
      const property = value[key];
      const flaw = property === undefined ? undefined : findFlaw(property, visit, depth + 1);
      if (flaw) return `.${key}${flaw}`;
    }
  } else {
    return ` is an instance of ${value.constructor?.name}`;
  }
  visit?.(value);
  return undefined;
}

const hasSymbolKey = (value: object) =>
  Object.getOwnPropertySymbols(value).some((key) => Object.prototype.propertyIsEnumerable.call(value, key));

/** It also knows the plain objects of another realm, in which some test runners put a program. */
function isPlain(value: object): value is Record<string, unknown> {
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype) return true;
  // A dictionary may inherit from an empty one, to the same end as having no prototype.
  return Object.getPrototypeOf(prototype) === null && Object.hasOwn(prototype, "isPrototypeOf");
}

/** Like JSON.stringify, but it keeps the sign of -0. Refusing that would fail a call for as little as `Math.round(-0.2)`. */
export function stringifyStored(value: unknown): string | undefined {
  return hasNegativeZero(value) ? spellOut(value) : JSON.stringify(value);
}

function hasNegativeZero(value: unknown): boolean {
  if (typeof value !== "object" || value === null) return Object.is(value, -0);
  return (Array.isArray(value) ? value : Object.values(value)).some(hasNegativeZero);
}

function spellOut(value: unknown): string {
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(spellOut).join()}]`;
  const defined = Object.entries(value).filter(([, property]) => property !== undefined);
  return `{${defined.map(([key, property]) => `${JSON.stringify(key)}:${spellOut(property)}`).join()}}`;
}

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Parses what was saved. It throws at an integer that a host in another language saved, and that JavaScript would round. */
export function parseStored(text: string): unknown {
  const value = JSON.parse(text);
  if (!/\d{16}/.test(text)) return value;
  for (const [token] of text.matchAll(STRING_OR_NUMBER)) {
    if (!/^-?\d{16,}$/.test(token) || String(Number(token)) === token) continue;
    throw new RangeError("a saved value holds an integer over 2^53, which JavaScript would round: save it as a string");
  }
  return value;
}

/** Returns every object and array in a value that JSON.parse has made. */
export function objectsIn(value: unknown): Set<object> {
  const found = new Set<object>();
  if (typeof value === "object" && value !== null) found.add(value);
  // A Set's iterator also visits what is added on the way, so no depth can overflow the stack.
  for (const object of found) {
    for (const child of Array.isArray(object) ? object : Object.values(object)) {
      if (typeof child === "object" && child !== null) found.add(child);
    }
  }
  return found;
}
