// What is said of an error that the program has thrown.

import { Failure } from "../core/host.js";
import { FINAL } from "../errors.js";

const MAX_DETAIL = 1000;
/** What the language and its built-in functions throw. */
const BUGS = [TypeError, ReferenceError, RangeError, SyntaxError, URIError, EvalError, AggregateError, DOMException];
const NODE_CODE = /^(ERR_|HPE_|UND_ERR_|(ABORT_ERR|ECONNRESET|MODULE_NOT_FOUND)$)/;
/** All that a caller hears of an unexpected exception. Nobody chose its text for callers, so that may hold secrets. */
const PANIC_DETAIL = "the handler failed unexpectedly: see its host's log";

const isFinal = (error: unknown): boolean => error instanceof Error && FINAL in error;

export function failureOf(error: unknown): Failure {
  if (isUnexpected(error)) return new Failure("actor_panic", PANIC_DETAIL);
  const detail = String(error instanceof Error ? error.message : error);
  return new Failure(isFinal(error) ? "bad_request" : "actor_error", detail.slice(0, MAX_DETAIL));
}

/** A string, or an Error that is not the language's or Node's own, is the handler's way of saying no. */
export function isUnexpected(error: unknown): boolean {
  if (!(error instanceof Error)) return typeof error !== "string";
  if (isFinal(error)) return false;
  const { code, errno, syscall } = error as NodeJS.ErrnoException;
  // That of a child process has its command line and its output.
  const fromChild = "signal" in error && ("cmd" in error || "pid" in error);
  const fromNode =
    errno !== undefined || syscall !== undefined || fromChild || (typeof code === "string" && NODE_CODE.test(code));
  return fromNode || BUGS.some((type) => error instanceof type);
}
