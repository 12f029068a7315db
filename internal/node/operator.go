package node

import (
	"context"
	"fmt"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// Vouch implements httpapi.Backend.
func (n *node) Vouch(ctx context.Context, v httpapi.Vouch) (missing []string, _ *wire.Error) {
	own := n.cluster.Datacenters[n.self.DC()].Name
	if v.Name != own {
		return nil, wire.Errorf(wire.CodeBadRequest, "this node is in %s: ask a node of %.64q", own, v.Name)
	}
	if !v.CutOff && len(v.Off) == 0 {
		return nil, wire.Errorf(wire.CodeBadRequest, `say what you vouch for, with "off" or "cut_off"`)
	}
	word := &wire.Vouch{CutOff: v.CutOff}
	for _, name := range v.Off {
		node, known := n.nodes().Find(name)
		switch {
		case !known || node.DC() != n.self.DC():
			return nil, wire.Errorf(wire.CodeBadRequest, "%s has no node named %.64q", own, name)
		case node == n.self || n.view.Load().Via(node) != 0:
			return nil, wire.Errorf(wire.CodeBadRequest, "%s is not off: it still answers", name)
		}
		word.Off = append(word.Off, uint32(node))
	}
	return n.admin.Vouch(ctx, word), nil
}

// takeVouch passes an operator's word to the store. Only the word that no disk is old lets leaders serve before they have rejoined.
func (n *node) takeVouch(v *wire.Vouch) {
	var off []string
	for _, node := range v.Off {
		off = append(off, n.name(wire.Addr(node)))
	}
	n.log.Warn("an operator has vouched for this datacenter", "off", off, "cut_off", v.CutOff)
	n.store.Vouch(v)
	if v.CutOff {
		go n.stamp.accept(n.nodes())
		n.vouchedUntil.Store(int64(clock.Now() + store.VouchLasts))
		for _, l := range n.leaders {
			l.task.Wake()
		}
	}
}

func (n *node) vouched(now time.Duration) bool { return now < time.Duration(n.vouchedUntil.Load()) }

// Advice implements httpapi.Backend. It goes by what this node knows at first hand, since a probe must not poll the cluster.
func (n *node) Advice() string {
	view, stuck := n.view.Load(), false
	for _, l := range n.leaders {
		stuck = stuck || view.Leaderless(n.self.DC(), l.shard) || l.waiting.Load() != nil
	}
	if own := n.cluster.Datacenters[n.self.DC()].Name; stuck && view.CutOffFromMajority() {
		return fmt.Sprintf("%s is cut off. Start any of its nodes that are down, and restore its links. If that cannot be done, "+
			"`berth status` says whether `berth dc vouch %s` can help, and with which flags.", own, own)
	}
	return "If this lasts, `berth status` says what to do."
}
