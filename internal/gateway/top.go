package gateway

import (
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// A Ranking keeps about this many bytes of actors. When it is full, it forgets the less busy half.
	maxRankingBytes  = 32 << 10
	rankingEntrySize = 128 // beside its key
)

// Ranking counts the calls to one namespace's actors for a few seconds, while an operator asks which are busiest.
//
// A call counts at the gateway that hands it to its host, or that refuses it. An actor that is forgotten starts again from nothing,
// so its figures are never too high. One that is busy enough to be listed is seldom forgotten after its first few calls.
type Ranking struct {
	prefix  string
	byCalls bool
	actors  map[string]*wire.BusyActor
	bytes   int
}

// BeginRanking starts one. Its caller must end it.
func (g *Gateway) BeginRanking(m *wire.Top) *Ranking {
	k := &Ranking{prefix: m.Namespace + "/", byCalls: m.ByCalls, actors: map[string]*wire.BusyActor{}}
	g.rankings = append(g.rankings, k)
	return k
}

// EndRanking returns what one has counted, with the busiest actor first.
func (g *Gateway) EndRanking(k *Ranking) []*wire.BusyActor {
	g.rankings = slices.DeleteFunc(g.rankings, func(other *Ranking) bool { return other == k })
	return k.busiest()
}

// count takes a request's reply, while that is still as its host sent it.
func (k *Ranking) count(r *request, reply *wire.Reply, took time.Duration) {
	ran := r.host != 0 && reply.Host != "" && reply.Error.GetCode() != wire.CodeOverloaded
	refused := reply.Error.GetCode() == wire.CodeOverloaded && !r.forwarded()
	if r.Op != wire.Op_CALL || !ran && !refused || !strings.HasPrefix(r.Key, k.prefix) {
		return
	}
	a := k.actors[r.Key]
	if a == nil {
		if k.bytes >= maxRankingBytes {
			k.forgetHalf()
		}
		a = &wire.BusyActor{Key: r.Key}
		k.actors[r.Key], k.bytes = a, k.bytes+rankingEntrySize+len(r.Key)
	}
	if refused {
		a.Refused++
		return
	}
	whole := wire.Microseconds(took)
	handler := min(reply.HandlerUs, whole)
	a.Calls, a.HandlerUs, a.WaitUs = a.Calls+1, a.HandlerUs+uint64(handler), a.WaitUs+uint64(whole-handler)
	if len(reply.Host) <= wire.MaxHostName { // nothing else bounds what a host calls itself in a reply
		a.Home, a.Host = reply.Home, reply.Host
	}
}

func (k *Ranking) forgetHalf() {
	all := k.busiest()
	for _, a := range all[len(all)/2:] {
		delete(k.actors, a.Key)
		k.bytes -= rankingEntrySize + len(a.Key)
	}
}

func (k *Ranking) busiest() []*wire.BusyActor {
	return wire.Busiest(slices.Collect(maps.Values(k.actors)), k.byCalls, len(k.actors))
}
