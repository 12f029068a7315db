package admin

import (
	"cmp"
	"context"
	"sync"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// AddDatacenter has the voters decide on one more datacenter, and returns the roster that results. Repeating it does no harm.
func (a *Admin) AddDatacenter(ctx context.Context, m *wire.AddDatacenter) (*wire.Roster, *wire.Error) {
	if err := cmp.Or(needAddresses(m.Nodes...), a.NeedVersion(wire.Version2, "adding a datacenter")); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, err := askLeader[*wire.Amended](ctx, a, a.cfg.Self.DC(), 0, func(seq uint64) wire.Message {
		return &wire.AddDatacenter{Seq: seq, Name: m.Name, Nodes: m.Nodes}
	})
	if err != nil {
		err.Maybe = err.Retryable() // an earlier attempt may have proposed it
		return nil, err
	}
	if !a.spreadDatacenter(ctx, len(answer.Roster.Added)) {
		return nil, &wire.Error{Code: wire.CodeTimeout, Detail: "the datacenter is added, but some nodes may still deny it", Maybe: true}
	}
	return answer.Roster, nil
}

// spreadDatacenter waits until a majority has known of so many additions for long enough that no node can deny them any more.
// See wire.DenialLease.
func (a *Admin) spreadDatacenter(ctx context.Context, added int) bool {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	c := a.cluster()
	confirmations := make(chan wire.DC, len(c.Datacenters))
	for dc := range (c.Voters().Present | c.Voters().Next).All() {
		asking.Go(func() {
			census := func(seq uint64) wire.Message { return &wire.Census{Seq: seq} }
			for int(ask[*wire.Namespaces](ctx, a, wire.LeaderAddr(dc), wire.NamespaceShard, census).GetAddedDatacenters()) < added {
				if !pause(ctx, unsureCensusEvery) {
					return
				}
			}
			confirmations <- dc
		})
	}
	for confirmed := quorum.Set(0); !c.Voters().Quorum(confirmed); {
		select {
		case dc := <-confirmations:
			confirmed = confirmed.With(dc)
		case <-ctx.Done():
			return false
		}
	}
	return pause(ctx, clock.Outlast(wire.DenialLease))
}

func (a *Admin) addedDatacenters() int {
	c := a.cluster()
	return c.Those(func(dc wire.DC) bool { return c.Datacenters[dc].Added }).Len()
}

// cluster returns the cluster with the datacenters that it has now.
func (a *Admin) cluster() *cluster.Cluster { return a.cfg.View().Cluster() }
