package shard

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// leaseWait allows for two rounds of Renews, and a round trip.
const leaseWait = 1500 * time.Millisecond

// onBackup proves its lead once for each backup, since a later leader may have acknowledged writes that this one lacks.
// By then the store is also rid of whatever a rejoin found to be out of date.
func (l *Leader) onBackup(from wire.Addr, m *wire.Backup) {
	switch err := l.unavailable(); {
	case err != nil:
		l.t.SendNow(from, &wire.BackedUp{Seq: m.Seq, Error: err})
	case max(len(m.Wanted), len(m.List.GetKeys())) > wire.MaxBundle:
		l.t.SendNow(from, &wire.BackedUp{Seq: m.Seq, Error: wire.Errorf(wire.CodeBadRequest, "at most %d actors may be asked for at once", wire.MaxBundle)})
	case m.List != nil:
		l.listChanges(from, m)
	case m.Archived != nil:
		l.noteArchived(from, m)
	case m.Saved != 0:
		l.dir.Bulletins.NoteBackup(l.t.DC(), m.Saved)
		l.t.Send(from, &wire.BackedUp{Seq: m.Seq})
	case m.Term == l.t.Number():
		l.home.Backup(from, m)
	default:
		l.catchUp(m.Wanted, func() {
			l.onceLeased(m, l.t.Now+leaseWait, func() {
				l.home.OnceDated(func() { l.home.Backup(from, m) })
			})
		})
	}
}

// onceLeased waits a little for the failover lease of the actors that a backup names. A home asks for none until it has a use
// for one, so it may lack it with no fault, just after such an actor has moved in.
func (l *Leader) onceLeased(m *wire.Backup, giveUp time.Duration, done func()) {
	f := l.dir.Failover
	awaits := func(w *wire.Location) bool {
		b := l.dir.Binding(w.Key)
		return l.dir.Owns(b) && !f.Covers(b) && b.FailoverLease == f.Obtainable()
	}
	if m.Earlier != nil || l.t.Now >= giveUp || !slices.ContainsFunc(m.Wanted, awaits) {
		done()
		return
	}
	l.t.Timers.Set(&timer.Timer{Fire: func() { l.onceLeased(m, giveUp, done) }}, l.t.Now+lead.ConfirmEvery)
}

// catchUp tries to learn the moves that another datacenter has told a backup of, and then calls done.
func (l *Leader) catchUp(wanted []*wire.Location, done func()) {
	finished := l.awaitAll(len(wanted), done)
	for _, w := range wanted {
		if l.dir.Binding(w.Key).GetVersion() >= w.Version {
			finished()
			continue
		}
		l.dir.Resolve(&directory.Query{ // a query that is Authoritative adopts no orphan
			Key: w.Key, Need: directory.Authoritative, Expires: l.t.Now + askLife, Done: func(directory.Result) { finished() },
		})
	}
}

// awaitAll calls done once: when the returned function has been called n times, or else after askLife.
// The time limit keeps one actor that is stuck from withholding the answer for all the others in its request.
func (l *Leader) awaitAll(n int, done func()) (finished func()) {
	limit := new(timer.Timer)
	limit.Fire = func() {
		n = 0
		l.t.Timers.Stop(limit)
		done()
	}
	if n == 0 {
		done()
	} else {
		l.t.Timers.Set(limit, l.t.Now+askLife)
	}
	return func() {
		n--
		if n == 0 {
			limit.Fire()
		}
	}
}

func (l *Leader) onHold(from wire.Addr, m *wire.Hold) {
	l.dir.Hold(m, l.t.Now+askLife, func(answer *wire.Held) {
		answer.Seq = m.Seq
		l.t.Send(from, answer)
	})
}

// onRestore answers once every piece has its verdict, or has had its time. The asker repeats those that have none.
func (l *Leader) onRestore(from wire.Addr, m *wire.Restore) {
	answer := &wire.Restored{Seq: m.Seq, Error: l.refuseRestore(m)}
	if answer.Error != nil {
		l.t.SendNow(from, answer)
		return
	}
	verdicts := make([]*wire.Verdict, len(m.Pieces))
	finished := l.awaitAll(len(m.Pieces), func() {
		for i, v := range verdicts { // copied, since a verdict that comes later is not covered by this proof of the lead
			answer.Verdicts = append(answer.Verdicts, cmp.Or(v, &wire.Verdict{SwappedPages: l.home.SwappedPages(m.Pieces[i].Key)}))
		}
		l.t.Confirm(func() { l.t.SendNow(from, answer) })
	})
	restore := l.restore
	if m.Import {
		restore = l.importPiece
	}
	for i, piece := range m.Pieces {
		restore(m, piece, func(v *wire.Verdict) {
			verdicts[i] = v
			finished()
		})
	}
}

// refuseRestore says what is wrong with a part of a restore, if anything. It came from a file, so nothing in it is trusted.
func (l *Leader) refuseRestore(m *wire.Restore) *wire.Error {
	malformed := func(p *wire.Piece) bool {
		return wire.CheckRestorable(p.Key, p.Id, p.Entries, uint32(l.t.Shard), l.t.Cluster.Shards) != nil
	}
	written := 0
	for _, p := range m.Pieces {
		written += p.RestoreSize()
	}
	switch {
	case m.Backup.GetCluster() != l.t.Cluster.ID && !m.Import:
		return wire.Errorf(wire.CodeBadRequest, "the backup is of cluster %.64q, and this is %q", m.Backup.GetCluster(), l.t.Cluster.ID)
	case m.Backup == nil || m.Token == 0 || len(m.Pieces) == 0 || len(m.Pieces) > wire.MaxBundle || written > wire.MaxRestore || slices.ContainsFunc(m.Pieces, malformed):
		return wire.Errorf(wire.CodeBadRequest, "that is no part of a backup of shard %d", l.t.Shard)
	case l.t.DiskSpace().RefusesGrowth():
		return l.t.DiskSpace().Refusal()
	}
	return l.unavailable()
}

// restore finds an actor as a call that is pinned to it would. That never creates, and does adopt an orphan.
// But the orphan comes only to this datacenter, since the operator chose it, perhaps as the only place where the data may be.
func (l *Leader) restore(m *wire.Restore, p *wire.Piece, done func(*wire.Verdict)) {
	found := func(r directory.Result) {
		switch b := r.Binding; {
		case r.Err != nil && r.Err.Code != wire.CodeUnknownNamespace: // which a shard says only of a deleted one
			done(&wire.Verdict{Error: r.Err})
		case r.Err != nil || !b.Live() || b.Id != p.Id:
			l.t.Note("did not restore a destroyed actor")
			done(&wire.Verdict{Kind: wire.Verdict_DESTROYED})
		case !l.dir.Owns(b):
			l.t.Note("sent a restore to the actor's home")
			done(&wire.Verdict{Kind: wire.Verdict_ELSEWHERE, Home: l.t.Cluster.Datacenters[b.Home].Name, Version: b.Version})
		default:
			l.home.Restore(home.Restore{
				Piece: p, Binding: b, Token: m.Token, Taken: m.Backup.Taken, Overwrite: m.Overwrite, Claim: m.Claim,
				Done: func(kind wire.Verdict_Kind) {
					done(&wire.Verdict{Kind: kind, SwappedPages: l.home.SwappedPages(p.Key)})
				},
			})
		}
	}
	l.dir.Resolve(&directory.Query{
		Key: p.Key, Need: directory.Routable, ID: p.Id, Version: p.Version, AdoptHere: true, Done: found, Expires: l.t.Now + askLife,
	})
}
