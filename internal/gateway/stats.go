package gateway

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// cause is which of a gateway's limits refused a request.
type cause uint8

const (
	tooManyRequests cause = iota
	tooManyStreams
	nodeBehind
	savesBehind
	createsBehind
	wayFull
	lineFull
	overRate
)

// Causes names the causes of refusals.
var Causes = [...]string{
	tooManyRequests: "requests", tooManyStreams: "streams", nodeBehind: "node", savesBehind: "saves", createsBehind: "creates",
	wayFull: "way", lineFull: "actor", overRate: "rate",
}

// Codes are those that errors are counted by. The first stands for any other, since a host can make codes up.
var Codes = [...]string{
	"other",
	wire.CodeBadRequest, wire.CodeTooLarge, wire.CodeUnknownNamespace, wire.CodeUnknownName, wire.CodeUnknownMethod, wire.CodeUnknownHome,
	wire.CodeNotFound, wire.CodeActorError, wire.CodeActorPanic, wire.CodeActorTimeout, wire.CodeStateLost, wire.CodeCallCycle,
	wire.CodeKeyReused, wire.CodeQuotaExceeded, wire.CodeDiskFull,
	wire.CodeStaleActor, wire.CodeUnavailable, wire.CodeNoMajority, wire.CodeNoHost, wire.CodeOverloaded, wire.CodeTimeout,
}

// Stats is what a gateway can tell an operator, besides its Tallies.
type Stats struct {
	Errors          [len(Codes)]uint64
	Refusals        [len(Causes)]uint64
	InLine, Streams int
	// The last error that said that there was no host, and when.
	NoHost   string
	noHostAt time.Duration
}

// RefusedForLag counts the refusals that were for this node's being behind, and not for one actor, host or link.
func (v *Stats) RefusedForLag() uint64 {
	return v.Refusals[nodeBehind] + v.Refusals[savesBehind]
}

func (v *Stats) countError(now time.Duration, m *wire.Request, err *wire.Error) {
	if err != nil && counted(m, err) {
		v.Errors[max(0, slices.Index(Codes[:], err.Code))]++
		if err.Code == wire.CodeNoHost {
			v.NoHost, v.noHostAt = err.Detail, now
		}
	}
}

// AddStats adds this gateway's to a sum.
func (g *Gateway) AddStats(sum *Stats) {
	for code, count := range g.stats.Errors {
		sum.Errors[code] += count
	}
	for c, count := range g.stats.Refusals {
		sum.Refusals[c] += count
	}
	if g.stats.noHostAt > sum.noHostAt {
		sum.NoHost, sum.noHostAt = g.stats.NoHost, g.stats.noHostAt
	}
	sum.InLine, sum.Streams = sum.InLine+g.inLine, sum.Streams+len(g.bySource)
}
