package home

import (
	"errors"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Salvage reads a backup from a copy of a shard's data, with no leader and no cluster.
type Salvage struct {
	h *Home // only for the methods that may run aside
	// dc is the datacenter that the copy is from.
	dc       wire.DC
	progress wire.Progress
	doubtful func(from, to []byte) bool
}

// NewSalvage is given the copy, the ranges of keys in which that may be wrong, and the datacenter that it is from.
func NewSalvage(data kv.Reader, doubtful func(from, to []byte) bool, dc wire.DC, shard wire.Shard) *Salvage {
	t := &lead.Term{Config: lead.Config{Reader: data, Shard: shard}}
	s := &Salvage{h: &Home{t: t, states: states.Open(t)}, dc: dc, doubtful: doubtful}
	s.h.t.Stored(lead.Progress, "", &s.progress)
	return s
}

// WrittenUntil returns the last date on the copy, in milliseconds since 1970.
func (s *Salvage) WrittenUntil() uint64 { return s.progress.WrittenUntil }

// Each gives add a Bundle for each part of the state of each actor that the copy has as homed in its datacenter, or as arriving.
// Whether an actor still exists, and where, is for the restore to find out. So a binding that is out of date does no harm.
func (s *Salvage) Each(add func(*wire.Bundle) error) (err error) {
	if s.doubts(lead.Bindings) || s.doubts(lead.Arrivals) {
		if err := add(s.omission("", "a file that lists actors is missing, so others may be left out unnamed")); err != nil {
			return err
		}
	}
	s.h.t.Scan(lead.Bindings, "", nil, func(key, value []byte) bool {
		var r wire.Record
		lead.Decode(value, &r)
		if b := r.Binding; b.Live() && b.Home == s.dc {
			b.Key = string(key)
			err = s.readOwn(b, add)
		} else if b.Live() {
			b.Key = string(key)
			err = s.readArrival(b, add)
		}
		return err == nil
	})
	return err
}

// readOwn reads the state of one of the datacenter's actors. In the middle of a swap, only the staged one is whole.
func (s *Salvage) readOwn(b *wire.Binding, add func(*wire.Bundle) error) error {
	var swap wire.Swap
	if s.h.t.Stored(lead.Swaps, b.Key, &swap); swap.TrimmedPages > 0 {
		return add(s.omission(b.Key, "the disk filled while a recovery or a restore was putting its state in place"))
	}
	if swap.Committed && s.h.states.Stored(states.StagedFor(b), wire.RestorationKey, new(wire.Restoration)) {
		return s.read(states.StagedFor(b).Under(b), s.h.states.StoredLast(b.Id).Next(swap.Generation).Revision(b), nil, add)
	}
	return s.read(b, s.revision(b), nil, add)
}

// SetAside returns a function like Each for the copies of actors that the datacenter had set aside: the first for
// each actor's latest, the second for the one before, and so on. So no actor is in one file twice.
func (s *Salvage) SetAside() (each []func(add func(*wire.Bundle) error) error) {
	most := 0
	s.scanCopies(func(_ string, r *wire.CopyRecord) bool {
		most = max(most, len(r.SetAside))
		return true
	})
	for back := range most {
		each = append(each, func(add func(*wire.Bundle) error) (err error) {
			s.scanCopies(func(key string, r *wire.CopyRecord) bool {
				if back < len(r.SetAside) && !r.SetAside[len(r.SetAside)-1-back].Partial {
					err = s.readSetAside(key, r.Id, r.SetAside[len(r.SetAside)-1-back], add)
				}
				return err == nil
			})
			return err
		})
	}
	return each
}

func (s *Salvage) scanCopies(visit func(key string, r *wire.CopyRecord) bool) {
	s.h.t.Scan(lead.Copies, "", nil, func(key, value []byte) bool {
		r := new(wire.CopyRecord)
		lead.Decode(value, r)
		return visit(string(key), r)
	})
}

func (s *Salvage) readSetAside(key, id string, old *wire.CopySetAside, add func(*wire.Bundle) error) error {
	if s.doubts(lead.Copies) { // the record may name entries that have been erased since
		return add(s.omission(key, "a file that lists copies is missing"))
	}
	origin := &wire.CopyOrigin{BeganAt: max(1, old.CompleteUntil), HostVersion: old.Traits.GetHostVersion()}
	revision := old.Traits.AsOfLastWrite(old.Revision)
	if note := old.Traits.GetNote(); unchanged(note) {
		if note.Afresh { // as in reading.hasNothing
			return nil
		}
		revision = note.Revision
	}
	return s.read(&wire.Binding{Key: key, Id: id, Generation: old.Copy}, revision, origin, add)
}

// readArrival reads what a move has copied here, if that is whole. The others may have decided the move without this datacenter,
// and the old home has then erased its own. If the move was given up instead, the copy's date orders it among the actor's states.
func (s *Salvage) readArrival(b *wire.Binding, add func(*wire.Bundle) error) error {
	var arrival wire.Arrival
	if !s.h.t.Stored(lead.Arrivals, b.Key, &arrival) || !whole(&arrival) {
		return nil
	}
	if arrival.Origin == nil {
		return add(s.omission(b.Key, "it was arriving from a datacenter with an older build, which did not say how old the copy is"))
	}
	// It ranks as the old home's last state, since a move that is given up begins no new stay.
	revision := states.SaveNumber{Generation: arrival.Generation}.Revision(b)
	return s.read(&wire.Binding{Key: b.Key, Id: arrival.Id, Generation: arrival.Generation}, revision, arrival.Origin, add)
}

func (s *Salvage) doubts(table lead.Table) bool {
	return s.doubtful([]byte{byte(table)}, []byte{byte(table) + 1})
}

// revision returns nil if the record of the actor's last Save may be missing, or out of date.
func (s *Salvage) revision(b *wire.Binding) *wire.Revision {
	key := states.LastKey(b.Id)
	if s.doubtful(key, kv.PrefixEnd(key)) {
		return nil
	}
	_, written := s.h.states.StoredNumbers(b.Id)
	return written.Revision(b)
}

func (s *Salvage) omission(key, reason string) *wire.Bundle {
	return &wire.Bundle{Shard: uint32(s.h.t.Shard), Omitted: []*wire.Omission{{Key: key, Reason: reason}}}
}

// read is given an origin only for state that came from another home.
func (s *Salvage) read(b *wire.Binding, revision *wire.Revision, origin *wire.CopyOrigin, add func(*wire.Bundle) error) error {
	if s.doubtful(states.Of(b).Span()) { // what is left may be a state that no handler made
		return add(s.omission(b.Key, "some of its state may be in a file that is missing"))
	}
	r := &reading{state: &wire.ActorState{Key: b.Key, Id: b.Id}}
	r.state.HostVersion, r.state.Awake = s.h.writerOf(b)
	r.state.HostVersion = max(r.state.HostVersion, origin.GetHostVersion())
	r.cursor = s.h.states.Cursor(states.Of(b))
	defer r.cursor.Close()
	r.readPart(0)
	if r.state.Entries == nil {
		return nil
	}
	r.state.Revision = revision
	if origin != nil {
		r.setDate(origin.BeganAt, origin.BeganAt)
		r.state.Stays, r.state.SecondCopies = origin.Stays, origin.SecondCopies
	} else {
		s.date(b, r)
	}
	for {
		part := r.state
		if err := add(&wire.Bundle{Shard: uint32(s.h.t.Shard), Actors: []*wire.ActorState{part}}); err != nil || !part.More {
			return err
		}
		r.readPart(part.Part + 1)
		if r.state == part {
			return errors.New("writing the backup took so long that the store closed its cursor")
		}
	}
}

// date says how old an actor's state is. The copy may lack what was acknowledged after its last proof of leadership.
func (s *Salvage) date(b *wire.Binding, r *reading) {
	asOf := max(1, s.progress.CompleteUntil)
	r.state.WrittenUntil = s.progress.WrittenUntil
	if loss := s.h.storedUnmarkedLoss(b); loss != nil {
		asOf = markFor(loss, asOf)
		if loss.Datacenter == s.dc { // it has not run since
			r.state.WrittenUntil = loss.WrittenUntil
		}
	}
	// The others can finish a move without this datacenter, which goes on dating its disks while the actor writes in its next home.
	if move := s.h.storedMove(b); move != nil && leftSince(move, s.dc, 0) {
		asOf, r.state.WrittenUntil = min(asOf, move.LeftAt[s.dc]), min(r.state.WrittenUntil, move.LeftAt[s.dc])
	}
	if s.doubts(lead.Losses) { // the state may be older for a loss that no longer shows
		asOf = 1
	}
	r.setDate(asOf, r.state.WrittenUntil)
	r.state.Stays, r.state.SecondCopies = b.Stays, b.SecondCopies
}

// setDate marks salvaged state with the given times, unless its note says that it is older.
func (r *reading) setDate(asOf, writtenUntil uint64) {
	if unchanged(&r.note) {
		asOf, writtenUntil, r.state.Revision = min(asOf, r.note.AsOf), r.note.WrittenUntil, r.note.Revision
	}
	r.state.Entries, r.state.WrittenUntil = withMark(r.state.Entries, max(1, asOf)), writtenUntil
}
