package home

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/recovery"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// A backup stops no actor, and writes only a date. Each actor's state is read aside through one cursor, which sees
// one moment of the store. A state of more than a page is sent in parts, and the cursor stays open between them. So the
// leader holds only a page of it, whatever its size.
//
// An actor can move from a datacenter whose backup has yet to begin to one whose backup is over. So a backup also covers
// the actors that have left during the round of backups or since their home's last, and those that may be arriving. The leader says
// where they are, and the command reads them from their homes. journal/moves-between-backups.md shows why that leaves no gap.
const (
	// Every datacenter's backup may be reading a large actor here at once.
	maxReadings = 8
	// A reading of which nobody asks for more is dropped after between one and two of these.
	readingLife = wire.MaxTimeout
	// An actor that saves all the time may hold up a backup for only so many tries at its cursor.
	maxOpenings = 16
)

// reading is one actor's state on its way out. Readings are touched only aside.
type reading struct {
	number uint64
	cursor kv.Cursor
	state  *wire.ActorState // the part that was read last, which a repeated request gets again
	note   wire.Restoration // of the same moment as the state
	next   []byte           // where the backup goes on after this actor
	beat   uint64           // no earlier than that moment
	idle   bool
	patch  *patch // or nil, if every entry is read
}

// Backup answers with a Bundle. It must follow a call of OnceDated that was made since the backup began.
func (h *Home) Backup(to wire.Addr, m *wire.Backup) {
	if !h.backedUp {
		h.backedUp = true
		h.t.Every(readingLife, func() { h.t.Aside(h.dropIdleReadings) })
	}
	if len(m.Wanted) > 0 {
		h.t.Note("read actors that had moved for a backup")
	}
	c := h.t.Cluster
	answer := &wire.BackedUp{Seq: m.Seq, Cluster: c.ID, Datacenter: c.Datacenters[h.t.DC()].Name, Shards: uint32(c.Shards), Term: h.t.Number()}
	reader := &bundleReader{
		h: h, request: m, number: h.t.Random() | 1, holds: h.dir.Holds(), inheritance: h.dir.Takeovers.Decided(), prospects: h.Recovery.Prospects(),
		losses: h.losses, life: h.t.Life(h.t.DC()), intactSince: h.t.Progress.IntactSince, now: wire.Millis(h.t.Wall()),
		roundStart: wire.Millis(h.t.Wall().Add(-time.Duration(m.RoundSeconds) * time.Second)), failoverLease: h.dir.Failover.Held(),
		obtainableLease: h.dir.Failover.Obtainable(), backups: h.dir.Bulletins.Backups(), holderWait: h.Replicated.holderWait(),
		answersFor: slices.Collect(quorum.Set(h.dir.Closure.Record().GetLeaving()).With(h.t.DC()).All()),
	}
	answer.Skipped, answer.ConfirmedAt = h.dir.UnreleasedSkips(h.losses.Losses), h.datedAt
	var written *patch
	if m.PatchSince != nil && m.Part == 1 && len(m.Wanted) > 0 {
		written = newPatch(h.states.Changes, m.Wanted[0].Key, m.PatchSince)
	}
	h.t.Aside(func() {
		charge := h.states.Changes.Meter.Start(m)
		bundle := &wire.Bundle{Shard: uint32(h.t.Shard)}
		r := h.resumeReading(m, written)
		if r == nil {
			answer.Next, r = reader.read(bundle), reader.large
			if r != nil && !h.keepReading(r) {
				r.cursor.Close()
				busy := wire.Errorf(wire.CodeOverloaded, "%d other backups are reading large actors of shard %d", maxReadings, h.t.Shard)
				h.t.SendFromAside(to, &wire.BackedUp{Seq: m.Seq, Error: busy})
				return
			}
		}
		answer.Beat = h.t.StoredBeat()
		beat := answer.Beat
		if r != nil {
			r.beat = cmp.Or(r.beat, beat)
			beat = r.beat
			bundle.Actors, answer.Next, answer.Patch = []*wire.ActorState{r.state}, r.next, r.patch != nil
			if r.state.More {
				answer.Reading = r.number
			}
		}
		if len(bundle.Actors)+len(bundle.Blank) > 0 {
			bundle.Home, bundle.Beat = answer.Datacenter, beat
		}
		answer.Data = wire.Marshal(bundle)
		charge(answer)
		h.t.SendFromAside(to, answer)
	})
}

// resumeReading returns the reading that a request names, at the part that it asks for, or nil if that cannot be had.
func (h *Home) resumeReading(m *wire.Backup, written *patch) *reading {
	i := slices.IndexFunc(h.readings, func(r *reading) bool { return r.number == m.Reading })
	if i < 0 {
		return nil
	}
	r := h.readings[i]
	if r.state.More && m.Part == r.state.Part+1 {
		if written != nil && written.key == r.state.Key {
			r.patch = written.after(r.state.Entries[len(r.state.Entries)-1].Key)
		}
		if r.patch != nil {
			r.patch.readPart(r, m.Part)
		} else {
			r.readPart(m.Part)
		}
	}
	if m.Part != r.state.Part {
		return nil
	}
	r.idle = false
	return r
}

// readPart reads a page, or one entry that is larger. It reads nothing of an actor that is being restored.
// If the store has closed the cursor, it leaves the reading as it was.
func (r *reading) readPart(part uint32) {
	state := &wire.ActorState{Key: r.state.Key, Id: r.state.Id, HostVersion: r.state.HostVersion, Awake: r.state.Awake, Part: part}
	size := 0
	open := r.cursor.Each(func(key, value []byte) bool {
		if string(key) == wire.RestorationKey {
			lead.Decode(value, &r.note)
		}
		if !wire.BackedUpEntry(key) {
			return !r.note.Partial && !r.hasNothing()
		}
		entry := &wire.Entry{Key: key, Value: value}
		size += entry.RestoreSize()
		state.More = len(state.Entries) > 0 && size > wire.PageBytes
		if !state.More {
			state.Entries = append(state.Entries, entry.CloneVT())
		}
		return !state.More
	})
	if open {
		r.state = state
	}
	if !r.state.More {
		r.cursor.Close()
	}
}

// hasNothing reports whether the actor has started afresh, and has written nothing. What its host has saved must not pass for
// state that is newer than its last backup.
func (r *reading) hasNothing() bool { return r.note.Afresh && unchanged(&r.note) }

// keepReading reports whether there is room for a reading. It drops only one that is over. If it dropped any other, that backup
// would begin again and take a third's place, and so on until one gave up. Abandoned readings are left to dropIdleReadings.
func (h *Home) keepReading(r *reading) bool {
	if len(h.readings) == maxReadings {
		i := slices.IndexFunc(h.readings, func(r *reading) bool { return !r.state.More })
		if i < 0 {
			return false
		}
		h.readings = slices.Delete(h.readings, i, i+1)
	}
	h.readings = append(h.readings, r)
	return true
}

func (h *Home) dropIdleReadings() {
	h.readings = slices.DeleteFunc(h.readings, func(r *reading) bool {
		if r.idle {
			r.cursor.Close()
		}
		return r.idle
	})
	for _, r := range h.readings {
		r.idle = true
	}
}

// bundleReader reads the Bundle for one request. It runs aside, and so sees only what is durable.
type bundleReader struct {
	h          *Home
	request    *wire.Backup
	number     uint64
	roundStart uint64 // the earliest that the round can have begun, by the wall clock

	// As they were when the leader took the request.
	holds             directory.Holds
	inheritance       directory.Inheritance
	prospects         recovery.Prospects
	holderWait        holderWait
	losses            *wire.Losses
	life, intactSince uint32
	now               uint64
	failoverLease     uint64
	obtainableLease   uint64
	backups           []uint64  // see directory.Bulletins
	answersFor        []wire.DC // this datacenter, and those that may be retired before their turn in the round

	bundle *wire.Bundle
	size   int

	// An actor of several parts has its Bundles to itself, so that nothing else is written twice if it has to be begun again.
	large    *reading // that begins this Bundle
	leftOver string   // the key of one that must wait for the next
}

// read fills a Bundle, unless that begins with a large actor, and returns the key to go on from.
func (r *bundleReader) read(bundle *wire.Bundle) (next []byte) {
	r.bundle = bundle
	if len(r.request.Wanted) > 0 {
		next = r.readWanted()
	} else {
		next = r.readRange()
	}
	if r.leftOver != "" {
		return []byte(r.leftOver)
	}
	if r.large != nil {
		r.large.next = next
	}
	return next
}

func (r *bundleReader) count() int {
	return len(r.bundle.Actors) + len(r.bundle.Elsewhere) + len(r.bundle.Omitted) + len(r.bundle.Blank)
}

func (r *bundleReader) full() bool {
	return r.large != nil || r.leftOver != "" || wire.BundleFull(r.count(), r.size)
}

// readRange reads the next actors that this datacenter's backup must cover, and returns the key to go on from.
func (r *bundleReader) readRange() (next []byte) {
	// Arrivals are read first. One is deleted in the same commit as its binding is written, so the other order could miss both.
	arriving := map[string]bool{}
	r.h.t.Scan(lead.Arrivals, "", r.request.From, func(key, _ []byte) bool {
		arriving[string(key)] = true
		return true
	})
	here := r.h.t.DC()
	return r.h.dir.ScanLive(r.request.From, func(b *wire.Binding) bool {
		// However long ago an actor left, the last file from here may be all that there is of it until it has been restored.
		awaited := leftSince(b, here, 0) && r.holds.Unreleased(b)
		left := slices.ContainsFunc(r.answersFor, func(dc wire.DC) bool { return leftSince(b, dc, r.coversSince(b)) })
		if b.Home == here || arriving[b.Key] || left || awaited {
			r.add(b)
		} else if r.holds.Orphan(b) && (r.inheritance.Latest(b).Home == here || r.holdsCopy(b)) {
			r.omit(b, wire.AwaitsRecovery)
		}
		return !r.full()
	})
}

// coversSince returns how long ago an actor may have left, and still be in this backup. The file that this replaces may be the only
// one with the actor, so there is no limit until its present home has been backed up since it came there.
func (r *bundleReader) coversSince(b *wire.Binding) uint64 {
	slack := min(clockSlack, r.now-r.roundStart)
	if len(b.LeftAt) > 0 && wire.OfDC(r.backups, b.Home) <= slices.Max(b.LeftAt)+slack {
		return 0
	}
	return r.roundStart
}

// readWanted reads actors that another datacenter has said are here, and returns the key of the first that did not fit.
func (r *bundleReader) readWanted() (next []byte) {
	for _, wanted := range r.request.Wanted {
		if r.full() {
			return []byte(wanted.Key)
		}
		b := r.storedBinding(wanted.Key)
		switch {
		case b.GetVersion() < wanted.Version: // this datacenter has yet to learn of the move, so the command must ask again
			r.bundle.Elsewhere = append(r.bundle.Elsewhere, wanted)
		case b.GetId() != wanted.Id:
		case r.request.Earlier != nil:
			r.check(b, wanted)
		default:
			r.add(b)
		}
	}
	return nil
}

// add puts an actor's state in the bundle, or says where else it is. An actor that is destroyed, or an orphan, has no state.
func (r *bundleReader) add(b *wire.Binding) {
	if !b.Live() {
		return
	}
	if r.holds.Orphan(b) {
		r.omitIf(r.holds.Cover(b), b)
		return
	}
	b = r.afterProposedMove(b)
	if b.Home != r.h.t.DC() {
		r.addElsewhere(b, nil)
		return
	}
	if b.FailoverLease != 0 && b.FailoverLease != r.failoverLease {
		if b.FailoverLease == r.obtainableLease && len(r.request.Wanted) == 0 { // a question that names the actor waits for the lease
			r.addElsewhere(b, nil)
			return
		}
		r.omit(b, "the actor fails over by itself, and may be running elsewhere, since this home has no lease for it; back up again once `berth status` shows no failover")
		return
	}
	if holder, waits := r.holderWait.of(b); waits {
		r.omit(b, "its home has restarted, and waits to hear whether "+r.h.t.NameOf(holder)+" has a newer copy of its state; back up again once that is back, or is declared lost")
		return
	}
	if r.request.ForArchive && (Unsettled{r.h, r.losses, r.prospects, r.holderWait}).Has(b) {
		r.omit(b, wire.AwaitsRecovery)
		return
	}
	loss := r.h.storedUnmarkedLoss(b)
	read := &reading{number: r.number, state: &wire.ActorState{Key: b.Key, Id: b.Id}}
	revision := r.open(read, b)
	read.readPart(0)
	state := read.state
	state.Revision = revision
	switch {
	case state.Entries != nil && r.holds.CoverOlder(b) && (loss != nil || untoldOfLoss(state, &read.note)):
		read.cursor.Close()
		r.omitIf(true, b)
	case state.More && r.count() > 0:
		read.cursor.Close()
		r.leftOver = b.Key
	case state.Entries != nil:
		r.date(state, &read.note, loss)
		state.Stays, state.SecondCopies = staysAfterLeaving(b, r.life, r.losses), secondCopiesAfterLeaving(b, r.losses)
		state.HostVersion, state.Awake = r.h.writerOf(b)
		r.bundle.Actors, r.size = append(r.bundle.Actors, state), r.size+state.SizeVT()
		if state.More {
			r.large = read
		}
	default: // it may have moved since its binding was read, which erased its state here
		now := r.storedBinding(b.Key)
		if now.GetVersion() > b.Version && now.Id == b.Id {
			r.add(now)
			return
		}
		if r.awaitsRecovery(b) {
			r.omit(b, wire.AwaitsRecovery)
			return
		}
		lost := everLostState(b, r.intactSince, r.losses)
		held := lost && awaitsRelease(r.holds, r.losses, b) && !read.hasNothing()
		if held || read.note.Replacing {
			r.omit(b, wire.AwaitsRestore)
		} else if !lost && b.Import == nil || read.hasNothing() { // any other lacks state that it should have
			r.addBlank(b)
		}
	}
}

func (r *bundleReader) addBlank(b *wire.Binding) {
	state := &wire.ActorState{Key: b.Key, Id: b.Id}
	r.bundle.Blank, r.size = append(r.bundle.Blank, state), r.size+state.SizeVT()
}

// open gives a reading its cursor, and returns the revision of what that sees. The number of the last Save is outside the
// cursor's range, so it begins again if a Save has committed meanwhile. The state could otherwise pass for the one before it.
func (r *bundleReader) open(read *reading, b *wire.Binding) *wire.Revision {
	for tries := 1; ; tries++ {
		last, written := r.h.states.StoredNumbers(b.Id)
		read.cursor = r.h.states.Cursor(states.Of(b))
		if tries == maxOpenings || r.h.states.StoredLast(b.Id) == last {
			return written.Revision(b) // at worst, it leaves out only Saves that came after the backup began
		}
		read.cursor.Close()
	}
}

func (r *bundleReader) addElsewhere(b *wire.Binding, stays []*wire.Stay) {
	home := r.h.t.NameOf(b.Home)
	r.bundle.Elsewhere = append(r.bundle.Elsewhere, &wire.Location{Key: b.Key, Id: b.Id, Version: b.Version, Home: home, Stays: stays})
}

// omitIf records that the backup lacks an actor which waits for a restore. Otherwise it would pass for whole, and replace the very
// file that the actor is waiting for.
func (r *bundleReader) omitIf(held bool, b *wire.Binding) {
	if held {
		r.omit(b, wire.AwaitsRestore)
	}
}

func (r *bundleReader) omit(b *wire.Binding, reason string) {
	omission := &wire.Omission{Key: b.Key, Reason: reason}
	r.bundle.Omitted, r.size = append(r.bundle.Omitted, omission), r.size+omission.SizeVT()
}

// awaitsRecovery reports whether an actor with no state here may yet get some from a copy. No release ends that wait.
func (r *bundleReader) awaitsRecovery(b *wire.Binding) bool {
	floor, mayRecover := recoveryFloor(b, r.losses, r.prospects)
	if !mayRecover {
		return false
	}
	var p wire.Placement
	r.h.t.Stored(lead.Placements, b.Key, &p)
	return p.Generation <= floor && !r.h.states.StoredLast(b.Id).After(states.SaveNumber{Generation: floor})
}

// holdsCopy reports whether this datacenter has a copy of an orphan, which it will therefore adopt.
func (r *bundleReader) holdsCopy(b *wire.Binding) bool {
	var record wire.CopyRecord
	return r.h.t.Stored(lead.Copies, b.Key, &record) && record.HasState()
}

// date says how old an actor's state is, if that is not as new as the backup. The loss is one for which it is not yet marked, or nil.
func (r *bundleReader) date(state *wire.ActorState, note *wire.Restoration, loss *wire.Loss) {
	asOf := note.AsOf
	if loss != nil {
		asOf, state.WrittenUntil = markFor(loss, asOf), loss.WrittenUntil
		if loss.Datacenter != r.h.t.DC() { // it has gone on writing since it left that home
			state.WrittenUntil = r.now
		}
	}
	if unchanged(note) {
		state.WrittenUntil, state.Revision = note.WrittenUntil, note.Revision
	}
	state.Entries = withMark(state.Entries, asOf)
}

// untoldOfLoss is leftByLoss for the first part of a reading.
func untoldOfLoss(state *wire.ActorState, note *wire.Restoration) bool {
	return note.Token == 0 && slices.ContainsFunc(state.Entries, func(e *wire.Entry) bool { return string(e.Key) == wire.OlderKey })
}

// afterProposedMove returns the binding of a move that this datacenter has proposed for one of its actors, or else b.
// The others can finish that move without it, and the actor can then save more. The state that is still here would lack those writes.
func (r *bundleReader) afterProposedMove(b *wire.Binding) *wire.Binding {
	if b.Home != r.h.t.DC() {
		return b
	}
	return cmp.Or(r.h.storedMove(b), b)
}

// storedMove returns the claim of a move that has been proposed for one of this datacenter's actors, or nil.
func (h *Home) storedMove(b *wire.Binding) *wire.Binding {
	var vote wire.Vote
	if !h.t.Stored(lead.Votes, b.Key, &vote) || vote.Intended {
		return nil
	}
	claim := vote.Claim
	if !claim.Live() || claim.Id != b.Id || claim.Version <= b.Version || claim.Home == b.Home {
		return nil
	}
	return claim
}

func (r *bundleReader) storedBinding(key string) *wire.Binding {
	var record wire.Record
	if r.h.t.Stored(lead.Bindings, key, &record) {
		record.Binding.Key = key
	}
	return record.Binding
}

func leftSince(b *wire.Binding, dc wire.DC, since uint64) bool {
	return int(dc) < len(b.LeftAt) && b.LeftAt[dc] >= max(1, since)
}

// writerOf returns the highest version of host that can have written what a cursor that was just opened sees, and whether a host still runs it.
func (h *Home) writerOf(b *wire.Binding) (hostVersion uint64, awake bool) {
	var (
		p    wire.Placement
		left wire.Record
	)
	if !h.t.Stored(lead.Placements, b.Key, &p) { // it may have moved away this moment, and taken that along
		h.t.Stored(lead.Bindings, b.Key, &left)
	}
	return max(b.HostVersion, p.HostVersion, left.Binding.GetHostVersion()), p.Session != 0 && p.ReservedIn == 0
}
