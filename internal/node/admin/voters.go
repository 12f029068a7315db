package admin

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/wire"
)

const (
	// votersTimeout is for each of a request's four rounds of questions.
	votersTimeout = timeout / 4
	// noVersion is that of no record, so a shard that is given it proposes nothing.
	noVersion = math.MaxUint64
)

// ChangeVoters has every shard take a step toward some voters, and says how far they have come. With no names it only asks.
// A shard that has begun goes on by itself. With begun, it is refused if another command has named other voters since.
func (a *Admin) ChangeVoters(ctx context.Context, names []string, begun bool) (*status.VotersProgress, *wire.Error) {
	c := a.cluster()
	v := &votersChange{a: a, shards: make([]*wire.VotersChanged, c.Shards)}
	if names != nil {
		if err := a.NeedVersion(wire.Version2, "a change of voters"); err != nil {
			return nil, err
		}
		var err error
		if v.wanted, err = c.ChooseVoters(names); err != nil {
			return nil, wire.Errorf(wire.CodeBadRequest, "%v", err)
		}
	}
	err := inShards(0, c.Shards, func(shard wire.Shard) (err *wire.Error) {
		v.shards[shard], err = v.ask(ctx, a.cfg.Self.DC(), shard, 0, noVersion)
		return err
	})
	if err == nil && v.wanted != 0 {
		if err = v.advance(ctx, begun); err != nil {
			err.Maybe = err.Maybe || err.Retryable() // some shards may have begun
		}
	}
	if err != nil {
		return nil, err
	}
	return v.progress(ctx), nil
}

// votersChange is one request's step toward some voters.
type votersChange struct {
	a      *Admin
	wanted quorum.Set            // none if it only asks
	shards []*wire.VotersChanged // the last answer of each
}

func (v *votersChange) ask(ctx context.Context, dc wire.DC, shard wire.Shard, voters quorum.Set, version uint64) (*wire.VotersChanged, *wire.Error) {
	ctx, cancel := context.WithTimeout(ctx, votersTimeout)
	defer cancel()
	return askLeader[*wire.VotersChanged](ctx, v.a, dc, shard, func(seq uint64) wire.Message {
		return &wire.ChangeVoters{Seq: seq, Voters: uint32(voters), Version: version}
	})
}

// goal returns the voters that the first shard has, or is changing to. Those are the last command's.
func (v *votersChange) goal() quorum.Set {
	first := cluster.VotersIn(v.shards[0].Voting)
	return cmp.Or(first.Next, first.Present)
}

func (v *votersChange) advance(ctx context.Context, begun bool) *wire.Error {
	step := func(shard wire.Shard, version uint64) (err *wire.Error) {
		v.shards[shard], err = v.ask(ctx, v.a.cfg.Self.DC(), shard, v.wanted, version)
		return err
	}
	err := inShards(0, len(v.shards), func(shard wire.Shard) *wire.Error {
		// Calling a change off does not wait for the first shard. That may have ended it, and so need every datacenter to go back.
		now := v.shards[shard].Voting
		switch callsOff := now.Next != 0 && quorum.Set(now.Voters) == v.wanted; {
		case begun && shard == 0:
			return step(shard, noVersion)
		case shard == 0 || callsOff && !begun:
			return step(shard, now.Version)
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case v.goal() == v.wanted:
		return inShards(1, len(v.shards), func(shard wire.Shard) *wire.Error { return step(shard, v.shards[shard].Voting.Version) })
	case begun:
		return &wire.Error{Code: wire.CodeConflict, Maybe: true, Detail: "another command has since named other voters: " + v.a.cluster().List(wire.Within(v.goal()))}
	}
	return nil
}

func (v *votersChange) progress(ctx context.Context) *status.VotersProgress {
	c, voters := v.a.cluster(), cmp.Or(v.wanted, v.goal())
	progress := &status.VotersProgress{Voters: c.NamesOf(voters), Shards: c.Shards, Begun: v.wanted == v.goal()}
	var awaited, done atomic.Uint32
	_ = inShards(0, c.Shards, func(shard wire.Shard) *wire.Error {
		behind, there := v.shards[shard].Awaited, cluster.VotersIn(v.shards[shard].Voting) == quorum.Voters{Present: voters}
		if there && behind == 0 && progress.Begun {
			behind = v.unconfirmed(ctx, shard)
		}
		if awaited.Or(behind); there && behind == 0 {
			done.Add(1)
		}
		return nil
	})
	progress.ShardsDone, progress.WaitingFor = int(done.Load()), c.NamesOf(quorum.Set(awaited.Load()))
	return progress
}

// unconfirmed returns a bit for each other datacenter that does not say that it has a shard's record, and no claim on the next.
// A majority would not do: one that is cut off may hold an earlier command's claim, which would be decided at the heal.
func (v *votersChange) unconfirmed(ctx context.Context, shard wire.Shard) uint32 {
	var (
		those  atomic.Uint32
		asking sync.WaitGroup
	)
	for dc := range quorum.Set(v.shards[shard].Peers).All() {
		asking.Go(func() {
			if m, err := v.ask(ctx, dc, shard, 0, noVersion); err != nil || m.Awaited != 0 || m.Voting.Version != v.shards[shard].Voting.Version {
				those.Or(1 << dc)
			}
		})
	}
	asking.Wait()
	return those.Load()
}
