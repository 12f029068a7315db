package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// pollTimeout is spent only on a node that has just gone: there is no way to one that has been gone for a second.
const pollTimeout = 1500 * time.Millisecond

// Status gathers a report from every node that answers in time. Callers who overlap share one result, which none may change.
func (a *Admin) Status() *status.Status {
	gathered, _, _ := a.gathering.Do("", func() (any, error) {
		now := time.Now()
		c := a.cfg.View().Cluster()
		reports, timedOut := a.poll(c.Nodes())
		if timedOut { // the others answered too soon to have noticed whatever happened
			now = time.Now()
			reports, _ = a.poll(slices.Collect(maps.Keys(reports)))
		}
		s := status.Assemble(c, a.cfg.Self, now, reports)
		for _, record := range a.cfg.Namespaces.Live() {
			if !slices.Contains(a.cfg.Cluster.Namespaces, record.Name) {
				s.Namespaces = append(s.Namespaces, record.Name)
			}
			if record.Suspended {
				s.NoteSuspended(record.Name)
			}
		}
		s.Namespaces = slices.DeleteFunc(s.Namespaces, func(name string) bool { return a.cfg.Namespaces.Get(name).GetDeleted() })
		s.NoteResidency(c, a.cfg.Namespaces.StandbySettings(), reports)
		s.NoteUnchosenStandby(a.unchosenStandby())
		s.DropRetired(c)
		return s, nil
	})
	return gathered.(*status.Status)
}

func (a *Admin) poll(nodes []wire.Addr) (_ map[wire.Addr]*wire.Report, timedOut bool) {
	ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
	defer cancel()
	var (
		reports = map[wire.Addr]*wire.Report{a.cfg.Self: a.cfg.Report()}
		mu      sync.Mutex
		asking  sync.WaitGroup
	)
	for _, node := range nodes {
		if node == a.cfg.Self || a.cfg.View().Via(node) == 0 {
			continue
		}
		asking.Go(func() {
			if report := ask[*wire.Report](ctx, a, node, 0, func(seq uint64) wire.Message { return &wire.Poll{Seq: seq} }); report != nil {
				mu.Lock()
				defer mu.Unlock()
				reports[node] = report
			}
		})
	}
	asking.Wait()
	return reports, ctx.Err() != nil
}

// NeedSilence returns an error if any node of a datacenter is in reach, of this node or of one that answers it. A shard hears only
// its like, so it takes a datacenter for silent whose nodes run but do not lead that shard. An unknown name is left to the gateway.
func (a *Admin) NeedSilence(datacenter string) *wire.Error {
	view := a.cfg.View()
	c := view.Cluster()
	dc, known := c.DC(datacenter)
	if !known {
		return nil
	}
	heard := func(by, node wire.Addr) *wire.Error {
		return wire.Errorf(wire.CodeStillHeard, "%s still hears %s, whose node %s is running", a.name(by.DC()), datacenter, c.Node(node).Name)
	}
	for _, node := range c.NodesOf(dc) {
		if node == a.cfg.Self || view.Via(node) != 0 {
			return heard(a.cfg.Self, node)
		}
	}
	reports, _ := a.poll(c.Nodes())
	for _, by := range slices.Sorted(maps.Keys(reports)) {
		for _, link := range reports[by].Links {
			if node := wire.Addr(link.Node); node.DC() == dc && c.Has(node) {
				return heard(by, node)
			}
		}
	}
	return nil
}

// Run answers other nodes' polls until ctx ends.
func (a *Admin) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case f := <-a.polls:
			report := a.cfg.Report()
			report.Seq = f.Body.(answer).GetSeq()
			a.cfg.Transmit(wire.Frame{From: a.cfg.Self, To: f.From, Via: f.Via, Body: report})
		}
	}
}
