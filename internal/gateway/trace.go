package gateway

import (
	"strings"

	"berth.dev/berth/internal/wire"
)

// W3C Trace Context has a parent of 55 bytes, which later versions may lengthen, and asks that 512 of state be passed on.
const maxTraceParent, maxTraceState = 128, 512

// Span hears what becomes of one traced request. It has the clock that the gateway lacks.
type Span interface {
	// Asked says that a datacenter's shard has been sent a question, and Answered what it said.
	Asked(datacenter string)
	Answered(*wire.Answer)
	Retried(why *wire.Error)
	End(*wire.Reply)
}

// trace returns a request's span, if it has one here. A bad trace is dropped, since it is no reason to fail the request.
func (g *Gateway) trace(m *wire.Request) Span {
	if m.Trace == nil {
		return nil
	}
	if !passable(m.Trace.Parent, maxTraceParent) {
		m.Trace = nil
		return nil
	}
	kept := &wire.Trace{Parent: m.Trace.Parent}
	if passable(m.Trace.State, maxTraceState) {
		kept.State = m.Trace.State
	}
	if m.Trace = kept; g.Trace == nil {
		return nil
	}
	return g.Trace(m)
}

// passable refuses, among other things, what a strict host could not decode.
func passable(header string, limit int) bool {
	return len(header) <= limit && !strings.ContainsFunc(header, func(c rune) bool { return c < ' ' || c > '~' })
}

func (r *request) traceRetry() {
	if r.span != nil {
		r.span.Retried(r.lastErr)
	}
}

// account records how a request ended.
func (g *Gateway) account(m *wire.Request, span Span, reply *wire.Reply) {
	g.tallies.count(m, reply)
	g.stats.countError(g.now, m, errorOf(m, reply))
	g.countRefusal(m, reply.Error)
	if span != nil {
		span.End(reply)
	}
}
