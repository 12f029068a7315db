package node

import (
	"context"
	"fmt"
	"time"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// Vouch implements httpapi.Backend.
func (n *node) Vouch(ctx context.Context, dc string) (missing []string, _ *wire.Error) {
	own := n.cluster.Datacenters[n.self.DC()].Name
	if dc != own {
		return nil, wire.Errorf(wire.CodeBadRequest, "this node is in %s: ask a node of %.64q", own, dc)
	}
	return n.admin.Vouch(ctx), nil
}

// takeVouch lets the store start its shards on the disks that are here, and lets their leaders serve before they have rejoined.
func (n *node) takeVouch() {
	n.log.Warn("an operator has vouched for this datacenter's disks")
	n.vouchedUntil.Store(int64(clock.Now() + store.VouchLasts))
	n.store.Vouch()
	for _, l := range n.leaders {
		l.task.Wake()
	}
}

func (n *node) vouched(now time.Duration) bool { return now < time.Duration(n.vouchedUntil.Load()) }

// Advice implements httpapi.Backend. It goes by what this node knows at first hand, since a probe must not poll the cluster.
func (n *node) Advice() string {
	view, reached := n.view.Load(), 0
	for dc := range wire.DC(len(n.cluster.Datacenters)) {
		if !view.CutOff(dc) {
			reached++
		}
	}
	stuck := false
	for _, l := range n.leaders {
		stuck = stuck || view.Leaderless(n.self.DC(), l.shard) || l.waiting.Load() != nil
	}
	if own := n.cluster.Datacenters[n.self.DC()].Name; stuck && reached < n.cluster.Majority() {
		return fmt.Sprintf("%s is cut off. Start any of its nodes that are down, and restore its links. If that cannot be done and no disk is an old copy, "+
			"run `berth dc vouch %s`.", own, own)
	}
	return "If this lasts, `berth status` says what to do."
}
