package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Backup passes a question on to a shard's leader. It does not wait for a moved actor's home that is known to be out of reach.
func (a *Admin) Backup(ctx context.Context, m *wire.Backup) (*wire.BackedUp, *wire.Error) {
	if m.Terms || m.List != nil || m.Archived != nil {
		if err := a.NeedVersion(wire.Version4, "an archive"); err != nil {
			return nil, err
		}
	}
	if m.Terms {
		return a.archiveTerms()
	}
	dc, known := a.cluster().DC(m.Datacenter)
	if known && len(m.Wanted) > 0 && a.cfg.View().CutOff(dc) {
		return &wire.BackedUp{Error: wire.Errorf(wire.CodeUnavailable, "%s is cut off", m.Datacenter)}, nil
	}
	return relay[*wire.BackedUp](ctx, a, m.Datacenter, m.Shard, func(seq uint64) wire.Message {
		question := m.CloneVT()
		question.Seq = seq
		return question
	})
}

// archiveTerms says which cluster this is, and which namespaces an archive may not keep.
func (a *Admin) archiveTerms() (*wire.BackedUp, *wire.Error) {
	if !a.cfg.Namespaces.Complete() {
		return nil, wire.Errorf(wire.CodeUnavailable, "the node has yet to hear which namespaces there are")
	}
	terms := &wire.ArchiveTerms{Now: wire.Millis(time.Now())}
	for _, n := range a.cfg.Namespaces.All() {
		if n.Deleted {
			terms.DeletedNamespaces = append(terms.DeletedNamespaces, n.Name)
		} else if n.Datacenters != 0 {
			confined := &wire.Confined{Namespace: n.Name}
			for dc, d := range a.cluster().Datacenters {
				if wire.Within(n.Datacenters).Allows(wire.DC(dc)) {
					confined.Datacenters = append(confined.Datacenters, d.Name)
				}
			}
			terms.Confined = append(terms.Confined, confined)
		}
	}
	return &wire.BackedUp{Cluster: a.cfg.Cluster.ID, Datacenter: a.name(a.cfg.Self.DC()), Shards: uint32(a.cfg.Cluster.Shards), Terms: terms}, nil
}

// Restore passes a question on to a shard's leader. If that is known to be out of reach, no piece is worth repeating.
func (a *Admin) Restore(ctx context.Context, m *wire.Restore) (*wire.Restored, *wire.Error) {
	if m.Identify {
		return &wire.Restored{Cluster: a.cfg.Cluster.ID, Shards: uint32(a.cfg.Cluster.Shards), Claims: a.cfg.Versions().Active >= wire.Version3}, nil
	}
	if m.Import {
		return a.importPieces(ctx, m)
	}
	return a.restorePieces(ctx, m, m.Pieces)
}

func (a *Admin) restorePieces(ctx context.Context, m *wire.Restore, pieces []*wire.Piece) (*wire.Restored, *wire.Error) {
	if dc, known := a.cluster().DC(m.Datacenter); known && a.cfg.View().CutOff(dc) {
		err := wire.Errorf(wire.CodeUnknownHome, "its home, %s, cannot be reached; if that is lost, declare it so", m.Datacenter)
		return &wire.Restored{Verdicts: slices.Repeat([]*wire.Verdict{{Error: err}}, len(pieces))}, nil
	}
	restored, err := relay[*wire.Restored](ctx, a, m.Datacenter, m.Shard, func(seq uint64) wire.Message {
		return &wire.Restore{Seq: seq, Backup: m.Backup, Token: m.Token, Pieces: pieces, Overwrite: m.Overwrite, Import: m.Import, Again: m.Again, Claim: m.Claim}
	})
	// A full disk may have refused only a repeat.
	if code := err.GetCode(); code == wire.CodeUnavailable || code == wire.CodeDiskFull {
		err.Maybe = true // the question may have arrived, and only its answer been lost
	}
	return restored, err
}

// importPieces passes on those whose namespaces exist, and refuses the others.
func (a *Admin) importPieces(ctx context.Context, m *wire.Restore) (*wire.Restored, *wire.Error) {
	if !m.Inherits {
		return nil, wire.Errorf(wire.CodeBadRequest, "an import by this `berth` command could lose state and repeat calls: use the command of the cluster's release")
	}
	if !a.cfg.Namespaces.Complete() {
		return nil, wire.Errorf(wire.CodeUnavailable, "the node has yet to hear which namespaces there are")
	}
	if err := a.NeedVersion(wire.Version2, "an import"); err != nil {
		return nil, err
	}
	verdicts := make([]*wire.Verdict, len(m.Pieces))
	var passed []*wire.Piece
	var places []int
	for i, p := range m.Pieces {
		verdicts[i] = &wire.Verdict{Error: a.cfg.Namespaces.Need(wire.NamespaceOf(p.Key))}
		if verdicts[i].Error == nil {
			passed, places = append(passed, p), append(places, i)
		}
	}
	if len(passed) > 0 {
		restored, err := a.restorePieces(ctx, m, passed)
		if err != nil || len(restored.Verdicts) != len(passed) {
			return restored, err
		}
		for i, v := range restored.Verdicts {
			verdicts[places[i]] = v
		}
	}
	return &wire.Restored{Verdicts: verdicts}, nil
}

type refusable interface {
	comparable
	answer
	GetError() *wire.Error
}

func relay[A refusable](ctx context.Context, a *Admin, datacenter string, shard uint32, question func(seq uint64) wire.Message) (none A, _ *wire.Error) {
	dc, known := a.cluster().DC(cmp.Or(datacenter, a.name(a.cfg.Self.DC())))
	switch {
	case !known:
		return none, wire.Errorf(wire.CodeBadRequest, "this cluster has no datacenter %.64q", datacenter)
	case int(shard) >= a.cfg.Cluster.Shards:
		return none, wire.Errorf(wire.CodeBadRequest, "this cluster has no shard %d", shard)
	}
	leave, err := a.admit("")
	if err != nil {
		return none, err
	}
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return askLeader[A](ctx, a, dc, wire.Shard(shard), question)
}

func askLeader[A refusable](ctx context.Context, a *Admin, dc wire.DC, shard wire.Shard, question func(seq uint64) wire.Message) (none A, _ *wire.Error) {
	found := ask[A](ctx, a, wire.LeaderAddr(dc), shard, question)
	if found == none {
		return none, wire.Errorf(wire.CodeUnavailable, "shard %d in %s cannot be reached", shard, a.name(dc))
	}
	return found, found.GetError()
}

// Hold has every shard decide on a hold, or on the release of that and of the losses so far: those of one datacenter, if only names it.
// A release may also start their actors afresh. It returns once every datacenter that is not cut off knows.
func (a *Admin) Hold(ctx context.Context, on, afresh bool, only string) *wire.Error {
	dc, known := a.cluster().DC(only)
	if only != "" && !known {
		return wire.Errorf(wire.CodeBadRequest, "this cluster has no datacenter %.64q", only)
	}
	follow := func(m *wire.Hold, held *wire.Held) *wire.Hold {
		if known && int(dc) < len(held.Lives) { // another's loss may be one that the operator has not seen, or has a backup for
			held.Lives = wire.WithLife(nil, dc, held.Lives[dc])
		}
		return m.Follow(held)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := inShards(0, a.cfg.Cluster.Shards, func(shard wire.Shard) *wire.Error {
		return a.holdShard(ctx, shard, &wire.Hold{On: on, Afresh: afresh}, follow)
	})
	if err == nil { // a rival may have come later in some shards, and earlier in others
		err = inShards(0, a.cfg.Cluster.Shards, func(shard wire.Shard) *wire.Error { return a.needHold(ctx, shard, on) })
	}
	if err != nil {
		return &wire.Error{Code: err.Code, Detail: err.Detail, Maybe: true}
	}
	return nil
}

func (a *Admin) needHold(ctx context.Context, shard wire.Shard, on bool) *wire.Error {
	held, err := askLeader[*wire.Held](ctx, a, a.cfg.Self.DC(), shard, func(seq uint64) wire.Message {
		return &wire.Hold{Seq: seq, On: on, Version: noVersion}
	})
	if err == nil && held.Decided.GetHolds() != on {
		return wire.Errorf(wire.CodeConflict, "another command has undone this one")
	}
	return err
}

// holdShard decides a new version even if the last is as wanted, so that no earlier command's claim can follow.
func (a *Admin) holdShard(ctx context.Context, shard wire.Shard, m *wire.Hold, follow func(*wire.Hold, *wire.Held) *wire.Hold) *wire.Error {
	for found := uint64(noVersion); m != nil; {
		held, err := askLeader[*wire.Held](ctx, a, a.cfg.Self.DC(), shard, func(seq uint64) wire.Message {
			return &wire.Hold{Seq: seq, On: m.On, Afresh: m.Afresh, Version: m.Version, Lives: m.Lives, Renew: m.Version == found}
		})
		// A survivor that was rejoining has waited for the lost datacenter, and votes only a moment after the declaration.
		if err.GetCode() == wire.CodeNoMajority && !a.cfg.View().CutOffFromMajority() {
			select {
			case <-time.After(backoff):
				continue
			case <-ctx.Done():
			}
		}
		if err != nil {
			return err
		}
		found = min(found, held.Decided.GetVersion())
		if follow(m, held) == nil {
			if held.Renews && held.Decided.GetVersion() == found {
				m.Version = found
				continue
			}
			if err := a.tellHold(ctx, shard, held); err != nil {
				return err
			}
		}
		m = follow(m, held)
	}
	return nil
}

// tellHold tells each datacenter of a decision, and adds to held the losses that they know of, since this one may be behind.
// It goes on only while a datacenter seems to be there. One that is not learns by its feeds, or in rejoining.
func (a *Admin) tellHold(ctx context.Context, shard wire.Shard, held *wire.Held) *wire.Error {
	decided := cmp.Or(held.Decided, new(wire.Binding)) // with none to tell, a datacenter may still be alone in knowing of its loss
	for dc := range wire.DC(len(a.cluster().Datacenters)) {
		for !a.cfg.View().CutOff(dc) {
			try, cancel := context.WithTimeout(ctx, time.Second)
			theirs, err := askLeader[*wire.Held](try, a, dc, shard, func(seq uint64) wire.Message { return &wire.Hold{Seq: seq, Decided: decided} })
			cancel()
			if err == nil {
				held.Lives = wire.MergeLives(held.Lives, theirs.Lives)
				break
			}
			if ctx.Err() != nil {
				return err
			}
		}
	}
	return nil
}
