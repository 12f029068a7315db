// JSON.stringify turns a Map into {}, a Date into a string and NaN into null, all without a word.
// So whatever is to be saved or sent is checked first, and refused unless it would read back as it is.

const MAX_DEPTH = 1000;

type Visit = (object: object) => void;

/**
 * Throws a TypeError unless JSON keeps the value. A property that is undefined passes, since it reads back so.
 * It also calls `visit` with each object and array in the value.
 */
export function checkStorable(value: unknown, name: string, visit?: Visit): void {
  const flaw = findFlaw(value, { visit, sent: false, negativeZero: false }, 0);
  if (flaw) throw new TypeError(`${name}${flaw}, which JSON cannot keep`);
}

interface Walk {
  readonly visit: Visit | undefined;
  /** The value is a call's, and not saved. */
  readonly sent: boolean;
  /** It has been found to hold -0. */
  negativeZero: boolean;
}

/** Returns a path and what is there, such as ".users[0] is an instance of Map". The path costs nothing until then. */
function findFlaw(value: unknown, walk: Walk, depth: number): string | undefined {
  if (typeof value === "string" || typeof value === "boolean" || value === null) return undefined;
  if (typeof value === "number") {
    if (Object.is(value, -0)) walk.negativeZero = true;
    return Number.isFinite(value) ? undefined : ` is ${value}`;
  }
  if (typeof value !== "object") return value === undefined ? " is undefined" : ` is a ${typeof value}`;
  return findFlawInside(value, walk, depth);
}

/** This is apart from findFlaw so that the compiler can inline that, and most values cost no call. */
function findFlawInside(value: object, walk: Walk, depth: number): string | undefined {
  if (depth === MAX_DEPTH)
    throw new TypeError(`a value is circular, or over ${MAX_DEPTH} levels deep, which JSON cannot keep`);

  const prototype = Object.getPrototypeOf(value);
  // It would come back with one, through which the key "__proto__" changes every object of the host.
  // The receiver of a call has no reason to count on there being none, since any caller may send it plain JSON.
  if (prototype === null && !walk.sent)
    return " has no prototype (copy it with { ...object }, or use c.kv for keys that callers choose)";
  if (hasSymbolKey(value)) return " has a property whose key is a symbol";
  // Array.prototype is itself an array in every realm, and a subclass's prototype is not.
  if (Array.isArray(value) && Array.isArray(prototype)) {
    if (Object.getOwnPropertyNames(value).length > value.length + 1) return " is an array with named properties";
    for (let i = 0; i < value.length; i++) {
      const flaw = findFlaw(value[i], walk, depth + 1);
      if (flaw) return `[${i}]${flaw}`;
    }
  } else if (isPlain(prototype)) {
    const iterable = Symbol.iterator in value; // far cheaper than the test that follows
    if (iterable && Object.prototype.toString.call(value) === "[object Arguments]") return " is an arguments object";
    const names = Object.getOwnPropertyNames(value);
    let enumerable = 0;
    for (const key in value) {
      enumerable++;
      const property = (value as Record<string, unknown>)[key];
      const flaw = property === undefined ? undefined : findFlaw(property, walk, depth + 1);
      if (flaw) return `.${key}${flaw}`;
    }
    if (enumerable < names.length)
      return ` has the property ${names.find((name) => !isEnumerable(value, name))} that is not enumerable`;
  } else {
    return ` is an instance of ${value.constructor?.name}`;
  }
  walk.visit?.(value);
  return undefined;
}

function hasSymbolKey(value: object): boolean {
  const keys = Object.getOwnPropertySymbols(value);
  return keys.length > 0 && keys.some((key) => isEnumerable(value, key));
}

const isEnumerable = (value: object, key: PropertyKey) => Object.prototype.propertyIsEnumerable.call(value, key);

/** It also knows the plain objects of another realm, in which some test runners put a program. */
function isPlain(prototype: object | null): boolean {
  if (prototype === Object.prototype || prototype === null) return true;
  // A dictionary may inherit from an empty one, to the same end as having no prototype.
  return Object.getPrototypeOf(prototype) === null && Object.hasOwn(prototype, "isPrototypeOf");
}

/** Like JSON.stringify, but it keeps the sign of -0. Refusing that would fail a call for as little as `Math.round(-0.2)`. */
export function stringifyStored(value: unknown): string | undefined {
  return mayHaveNegativeZero(value, 0) ? spellOut(value) : JSON.stringify(value);
}

export class Unsendable extends TypeError {}

/** Encodes what a call carries. It throws an Unsendable that says what to change, unless the value would arrive as it is. */
export function stringifySent(value: unknown, name: string): string {
  if (value === undefined) return "";
  const walk = { visit: undefined, sent: true, negativeZero: false };
  const flaw = findFlaw(value, walk, 0);
  if (!flaw) return walk.negativeZero ? spellOut(value) : JSON.stringify(value);
  throw new Unsendable(
    `${name}${flaw}, which JSON cannot keep: send plain objects and arrays, a time as a number, and bytes with a raw method`,
  );
}

// Each of the next two reports whether a value has such a number, or is too deep to tell. Every call does this, so they
// allocate nothing. One function that took the test as an argument was several times as slow for a list of numbers.

function mayHaveNegativeZero(value: unknown, depth: number): boolean {
  if (typeof value !== "object" || value === null) return Object.is(value, -0);
  if (depth > MAX_DEPTH) return true;
  if (Array.isArray(value)) {
    for (let i = 0; i < value.length; i++) if (mayHaveNegativeZero(value[i], depth + 1)) return true;
  } else {
    for (const key in value) if (mayHaveNegativeZero((value as Record<string, unknown>)[key], depth + 1)) return true;
  }
  return false;
}

function mayHaveLargeNumber(value: unknown, depth: number): boolean {
  return typeof value === "number"
    ? Math.abs(value) > Number.MAX_SAFE_INTEGER
    : typeof value === "object" && value !== null && (depth > MAX_DEPTH || partMayHaveLargeNumber(value, depth + 1));
}

function partMayHaveLargeNumber(value: object, depth: number): boolean {
  if (Array.isArray(value)) {
    for (let i = 0; i < value.length; i++) if (mayHaveLargeNumber(value[i], depth)) return true;
  } else {
    for (const key in value) if (mayHaveLargeNumber((value as Record<string, unknown>)[key], depth)) return true;
  }
  return false;
}

function spellOut(value: unknown): string {
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(spellOut).join()}]`;
  const defined = Object.entries(value).filter(([, property]) => property !== undefined);
  return `{${defined.map(([key, property]) => `${JSON.stringify(key)}:${spellOut(property)}`).join()}}`;
}

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Parses what was saved or sent. It throws at a number from another language that JavaScript would change. */
export function parseStored(text: string): unknown {
  const value = JSON.parse(text);
  if (!mayHaveLargeNumber(value, 0)) return value;
  for (const [token] of text.matchAll(STRING_OR_NUMBER)) {
    if (token[0] === '"') continue;
    const number = Number(token);
    if (Number.isFinite(number) && (!/^-?\d{16,}$/.test(token) || String(number) === token)) continue;
    throw new RangeError("the JSON holds an integer over 2^53, which JavaScript would round: make it a string");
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
