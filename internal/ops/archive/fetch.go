package archive

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// maxRounds bounds how often a pass asks for an actor that is always said to be elsewhere.
	maxRounds = 16
	// maxRestarts bounds how often a leader may lose its place in a large actor.
	maxRestarts = 8
	// roundRest gives a move time to end.
	roundRest = 100 * time.Millisecond
)

// wanted is a key whose record is being made.
type wanted struct {
	*wire.ArchiveRecord
	done bool
	// silent says that its home was asked, and had nothing to say of it.
	silent bool
}

func (w *wanted) standsAs(c *wire.Change) {
	w.Id, w.Version, w.Home, w.Generation, w.Seq = c.Id, c.Version, c.Home, c.Generation, c.Seq
}

func (s *shardPass) finish(w *wanted, kind wire.ArchiveRecord_Kind, reason string) {
	w.Kind, w.Reason, w.At, w.done = kind, reason, s.now(), true
}

// fetch returns a record for each key. It follows an actor that has left to its new home, whose own pass may have come just before
// it did. Otherwise neither datacenter's last pass would have what it wrote here.
func (s *shardPass) fetch(changes []*wire.Change) ([]*wire.ArchiveRecord, error) {
	var (
		records []*wire.ArchiveRecord
		left    []*wanted
	)
	for _, c := range changes {
		w := &wanted{ArchiveRecord: &wire.ArchiveRecord{Shard: s.shard, Key: c.Key, Began: s.began, RestoredBy: c.RestoredBy}}
		if w.standsAs(c); c.Destroyed {
			s.finish(w, wire.ArchiveRecord_DESTROYED, "")
		}
		records, left = append(records, w.ArchiveRecord), append(left, w)
	}
	for round := 0; ; round++ {
		if left = slices.DeleteFunc(left, func(w *wanted) bool { return w.done }); len(left) == 0 {
			return records, nil
		}
		if round == maxRounds {
			for _, w := range left {
				s.finish(w, wire.ArchiveRecord_UNREAD, "it keeps moving, or "+w.Home+" has yet to learn that it is the home")
			}
			return records, nil
		}
		if round > 1 {
			if err := s.rest(roundRest); err != nil {
				return nil, err
			}
		}
		if err := s.readFromHomes(left); err != nil {
			return nil, err
		}
		if err := s.explainSilence(left); err != nil {
			return nil, err
		}
	}
}

func (s *shardPass) readFromHomes(all []*wanted) error {
	byHome := map[string][]*wanted{}
	for _, w := range all {
		byHome[w.Home] = append(byHome[w.Home], w)
	}
	for home, some := range byHome {
		err := s.read(home, some)
		failure, unanswered := errors.AsType[unanswered](err)
		if err != nil && (!unanswered || home == s.series.datacenter() || s.ctx.Err() != nil) {
			return err
		}
		for _, w := range some {
			if unanswered && !w.done {
				s.finish(w, wire.ArchiveRecord_UNREAD, "it could not be read from "+home+": "+failure.Error())
			}
		}
	}
	return nil
}

// unanswered is a failure of the cluster, and not of the archive.
type unanswered struct{ error }

func (u unanswered) Unwrap() error { return u.error }

// explainSilence finds out whether the actors that their homes passed over have been destroyed just now, or have no state.
func (s *shardPass) explainSilence(all []*wanted) error {
	for _, w := range all {
		if !w.silent || w.done {
			continue
		}
		some := slices.DeleteFunc(slices.Clone(all), func(other *wanted) bool { return !other.silent || other.done || other.Home != w.Home })
		list := &wire.ListChanges{OnlyKeys: true}
		for _, w := range some {
			list.Keys, w.silent = append(list.Keys, w.Key), false
		}
		answer, err := s.ask(&wire.Backup{Datacenter: w.Home, List: list})
		if err != nil {
			return s.ctx.Err() // they are asked for again
		}
		for _, c := range answer.Changes.GetChanges() {
			i := slices.IndexFunc(some, func(w *wanted) bool { return w.Key == c.Key })
			if i < 0 {
				continue
			}
			same := c.Version == some[i].Version && c.Generation == some[i].Generation && c.Seq == some[i].Seq
			if some[i].standsAs(c); c.Destroyed {
				s.finish(some[i], wire.ArchiveRecord_DESTROYED, "")
			} else if same {
				s.finish(some[i], wire.ArchiveRecord_LOST, "")
			}
		}
	}
	return nil
}

// read asks one home for some actors.
func (s *shardPass) read(home string, left []*wanted) error {
	// The leader proves its lead anew. A deposed one could send states that are older than the numbers which its successor has listed.
	term := uint64(0)
	for restarts := 0; len(left) > 0; {
		question := &wire.Backup{Datacenter: home, Term: term}
		byKey := map[string]*wanted{}
		for _, w := range left {
			question.Wanted, byKey[w.Key] = append(question.Wanted, &wire.Location{Key: w.Key, Id: w.Id, Version: w.Version, Home: home}), w
		}
		answer, bundle, err := s.askForStates(question)
		if err != nil {
			return err
		}
		term = answer.Term
		if err := s.take(question, answer, bundle, byKey); errors.Is(err, errLostPlace) && restarts < maxRestarts {
			restarts++
			continue
		} else if err != nil {
			return err
		}
		for len(left) > 0 && left[0].Key != string(answer.Next) {
			left[0].silent, left = byKey[left[0].Key] != nil, left[1:]
		}
	}
	return nil
}

func (s *shardPass) askForStates(question *wire.Backup) (*wire.BackedUp, *wire.Bundle, error) {
	answer, err := s.ask(question)
	if err != nil {
		return nil, nil, unanswered{err}
	}
	bundle := new(wire.Bundle)
	return answer, bundle, bundle.UnmarshalVT(answer.Data)
}

// take deletes from byKey each actor that an answer speaks of.
func (s *shardPass) take(question *wire.Backup, answer *wire.BackedUp, bundle *wire.Bundle, byKey map[string]*wanted) error {
	unasked := func(key string) error {
		return fmt.Errorf("%s answered for %q, and was not asked to", question.Datacenter, key)
	}
	for _, l := range bundle.Elsewhere {
		w := byKey[l.Key]
		if delete(byKey, l.Key); w == nil {
			return unasked(l.Key)
		}
		if w.Home != l.Home {
			w.Generation, w.Seq = 0, 0
		}
		w.Home, w.Version = l.Home, l.Version
	}
	for _, o := range bundle.Omitted {
		w := byKey[o.Key]
		if delete(byKey, o.Key); w == nil {
			return unasked(o.Key)
		}
		s.finish(w, wire.ArchiveRecord_UNREAD, o.Reason)
	}
	for _, state := range slices.Concat(bundle.Blank, bundle.Actors) {
		w := byKey[state.Key]
		if delete(byKey, state.Key); w == nil {
			return unasked(state.Key)
		}
		var err error
		if state.More {
			err = s.takeLarge(w, state, question, answer)
		} else if len(state.Entries) > 0 {
			w.Content, err = s.packer.putState(s.series.shelf(wire.NamespaceOf(w.Key)), chunkOf(state.Entries))
			for _, e := range state.Entries {
				w.Bytes += uint64(len(e.Key) + len(e.Value))
			}
		}
		if err != nil {
			return err
		}
		w.About, state.Key, state.Id, state.Entries, state.More = state, "", "", nil, false
		s.finish(w, wire.ArchiveRecord_STATE, "")
	}
	return nil
}

var errLostPlace = unanswered{errors.New("its leader keeps losing its place in a large actor")}

// takeLarge is given the first part of a state, and reads the others.
func (s *shardPass) takeLarge(w *wanted, first *wire.ActorState, asked *wire.Backup, answer *wire.BackedUp) error {
	was, err := s.previous(w.Key)
	if err != nil {
		return err
	}
	var earlier *wire.ArchiveRef
	if was.GetLarge() {
		earlier = was.Content
	}
	c, err := newChunker(s.series.shelf(wire.NamespaceOf(w.Key)), s.packer, earlier)
	if err == nil {
		err = c.add(first.Entries...)
	}
	next := &wire.Backup{
		Datacenter: asked.Datacenter, Term: answer.Term, Reading: answer.Reading,
		Wanted: []*wire.Location{{Key: w.Key, Id: w.Id, Version: w.Version, Home: w.Home}},
	}
	if here := s.series.datacenter(); earlier != nil && was.Id == w.Id && was.Home == here && w.Home == here {
		next.PatchSince = s.since
	}
	patched := false
	for more := true; more && err == nil; {
		next.Part++
		answer, bundle, failure := s.askForStates(next)
		if failure != nil {
			return failure
		}
		if len(bundle.Actors) != 1 || bundle.Actors[0].Part != next.Part {
			return errLostPlace
		}
		if more, patched = bundle.Actors[0].More, answer.Patch; patched {
			err = c.patch(bundle.Actors[0].Entries)
		} else {
			err = c.add(bundle.Actors[0].Entries...)
		}
	}
	if err != nil {
		return err
	}
	w.Content, err = c.end(patched)
	w.Large, w.Bytes = true, uint64(c.bytes)
	return err
}
