// How a span crosses the wire, as in internal/wire/tracing. It uses only OpenTelemetry's API: the program chooses an SDK, or none.

import {
  type Attributes,
  context,
  createTraceState,
  isSpanContextValid,
  ROOT_CONTEXT,
  type SpanContext,
  SpanKind,
  SpanStatusCode,
  trace,
} from "@opentelemetry/api";

/** W3C Trace Context's two headers. */
export interface Trace {
  readonly parent: string;
  readonly state: string;
}

const PARENT = /^[\da-f]{2}-([\da-f]{32})-([\da-f]{16})-([\da-f]{2})/;

/** The active span's place in its trace, if there is one. */
export function activeTrace(): Trace | undefined {
  const span = trace.getSpanContext(context.active());
  return span && encode(span);
}

function encode(span: SpanContext): Trace | undefined {
  if (!isSpanContextValid(span)) return undefined;
  const flags = span.traceFlags.toString(16).padStart(2, "0");
  return { parent: `00-${span.traceId}-${span.spanId}-${flags}`, state: span.traceState?.serialize() ?? "" };
}

/** A malformed one gives a span that is not valid. */
function decode({ parent, state }: Trace): SpanContext {
  const [, traceId = "", spanId = "", flags = "0"] = PARENT.exec(parent) ?? [];
  return {
    traceId,
    spanId,
    traceFlags: Number.parseInt(flags, 16),
    traceState: createTraceState(state),
    isRemote: true,
  };
}

/**
 * Runs a handler at once, in a span under its caller's. `run` is told what its own calls should carry.
 * In a program with no SDK that is the caller's span, so the trace still goes on.
 */
export function handleInSpan<T>(
  caller: Trace,
  name: string,
  attributes: Attributes,
  run: (own: Trace | undefined) => Promise<T>,
  failure: (outcome: T) => { code: string; detail: string } | undefined,
): Promise<T> {
  const remote = decode(caller);
  if (!isSpanContextValid(remote)) return run(undefined);
  const parent = trace.setSpanContext(ROOT_CONTEXT, remote);
  const span = trace.getTracer("berth.dev/berth").startSpan(name, { kind: SpanKind.SERVER, attributes }, parent);
  return context.with(trace.setSpan(parent, span), async () => {
    const outcome = await run(encode(span.spanContext()));
    const failed = failure(outcome);
    if (failed)
      span.setAttribute("error.type", failed.code).setStatus({ code: SpanStatusCode.ERROR, message: failed.detail });
    span.end();
    return outcome;
  });
}

/** Runs a handler whose caller does not trace. The host starts one from wherever the last ended, which may be in a span. */
export function handleInNoSpan<T>(run: () => T): T {
  return trace.getSpanContext(context.active()) ? context.with(ROOT_CONTEXT, run) : run();
}
