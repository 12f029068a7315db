package admin

import (
	"cmp"
	"context"
	"sync"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

// AddDatacenter has the voters decide on one more datacenter, and returns the roster that results. Repeating it does no harm.
func (a *Admin) AddDatacenter(ctx context.Context, m *wire.AddDatacenter) (*wire.Roster, *wire.Error) {
	if err := a.NeedVersion(wire.Version2, "adding a datacenter"); err != nil {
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

// ChangeVoters has every shard take a step toward some voters, and says how far they have come. With no names it only asks.
// A shard that has begun goes on by itself.
func (a *Admin) ChangeVoters(ctx context.Context, names []string) (*status.VotersProgress, *wire.Error) {
	c, wanted := a.cluster(), quorum.Set(0)
	if names != nil {
		if err := a.NeedVersion(wire.Version2, "a change of voters"); err != nil {
			return nil, err
		}
		var err error
		if wanted, err = c.ChooseVoters(names); err != nil {
			return nil, wire.Errorf(wire.CodeBadRequest, "%v", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	answers, errs := make([]*wire.VotersChanged, c.Shards), make([]*wire.Error, c.Shards)
	var asking sync.WaitGroup
	for shard := range answers {
		asking.Go(func() { answers[shard], errs[shard] = a.changeVotersOf(ctx, wire.Shard(shard), wanted) })
	}
	asking.Wait()
	if err := cmp.Or(errs...); err != nil {
		err.Maybe = wanted != 0 && err.Retryable() // other shards may have begun
		return nil, err
	}
	first := cluster.VotersIn(answers[0].Voting)
	wanted = cmp.Or(wanted, first.Next, first.Present)
	progress := &status.VotersProgress{Voters: c.NamesOf(wanted), Shards: c.Shards}
	var awaited quorum.Set
	for _, m := range answers {
		if awaited |= quorum.Set(m.Awaited); m.Awaited == 0 && cluster.VotersIn(m.Voting) == (quorum.Voters{Present: wanted}) {
			progress.ShardsDone++
		}
	}
	progress.WaitingFor = c.NamesOf(awaited)
	return progress, nil
}

func (a *Admin) changeVotersOf(ctx context.Context, shard wire.Shard, wanted quorum.Set) (*wire.VotersChanged, *wire.Error) {
	step := func(voters quorum.Set, version uint64) (*wire.VotersChanged, *wire.Error) {
		return askLeader[*wire.VotersChanged](ctx, a, a.cfg.Self.DC(), shard, func(seq uint64) wire.Message {
			return &wire.ChangeVoters{Seq: seq, Voters: uint32(voters), Version: version}
		})
	}
	now, err := step(0, 0)
	if err != nil || wanted == 0 {
		return now, err
	}
	return step(wanted, now.Voting.Version)
}

// cluster returns the cluster with the datacenters that it has now.
func (a *Admin) cluster() *cluster.Cluster { return a.cfg.View().Cluster() }
