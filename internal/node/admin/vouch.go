package admin

import (
	"context"
	"sync"
	"time"

	"berth.dev/berth/internal/wire"
)

// vouchTimeout is long enough for a node that has only just started to link up with this one.
const vouchTimeout = 2 * time.Second

// Vouch gives an operator's word to this node and to every other of its datacenter. It returns the names of those that did not answer.
func (a *Admin) Vouch(ctx context.Context, v *wire.Vouch) (missing []string) {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	a.cfg.Vouch(v)

	c := a.cfg.View().Cluster()
	nodes := c.NodesOf(a.cfg.Self.DC())
	answered := make([]bool, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			question := func(seq uint64) wire.Message { return &wire.Vouch{Seq: seq, Off: v.Off, CutOff: v.CutOff} }
			answered[i] = node == a.cfg.Self || ask[*wire.Report](ctx, a, node, 0, question) != nil
		})
	}
	asking.Wait()
	for i, node := range nodes {
		if !answered[i] {
			missing = append(missing, c.Node(node).Name)
		}
	}
	return missing
}

// onVouch takes the word that another node passes on. No other datacenter is trusted to speak for this one's disks.
func (a *Admin) onVouch(f wire.Frame, v *wire.Vouch) {
	if f.From.DC() != a.cfg.Self.DC() {
		return
	}
	a.cfg.Vouch(v)
	offer(a.polls, f)
}
