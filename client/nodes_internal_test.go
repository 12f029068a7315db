package client

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestASilentNodeIsGivenUpSoonerOnceItHasBeenReplaced(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		name         string
		own, another []uint64 // the terms in which each has said that it leads the shards
		silence      time.Duration
		want         bool
	}{
		{"replaced, and has missed a ping", []uint64{3, 3}, []uint64{0, 4}, 351 * ms, true},
		{"replaced, as in a handover, but still heard", []uint64{3, 3}, []uint64{0, 4}, 350 * ms, false},
		{"not replaced", []uint64{3, 0}, []uint64{0, 4}, 750 * ms, false},
		{"not replaced, and has missed three pings", []uint64{3, 0}, []uint64{0, 4}, 751 * ms, true},
		{"the other's claim is older", []uint64{3, 3}, []uint64{0, 2}, 750 * ms, false},
		{"it has not said what it leads", nil, []uint64{4, 4}, 750 * ms, false},
		{"the other has not", []uint64{3, 3}, nil, 750 * ms, false},
	} {
		own := linkLeading(test.own)
		nodes := []*node{nodeWith(own), nodeWith(nil), nodeWith(linkLeading(test.another))}
		c := new(Client)
		c.roster.Store(&nodes)
		if got := c.frozen(own, test.silence); got != test.want {
			t.Errorf("%s: frozen after %v is %v", test.name, test.silence, got)
		}
	}
}

func linkLeading(terms []uint64) *link {
	l := new(link)
	if terms != nil {
		l.leads.Store(&wire.Status{Leads: terms})
	}
	return l
}

func nodeWith(l *link) *node {
	n := new(node)
	n.link.Store(l)
	return n
}
