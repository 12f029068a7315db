package backup

import (
	"fmt"
	"io"
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// maxLookups bounds how often a backup asks for one actor that is always said to be elsewhere.
const maxLookups = 16

// maxRestarts bounds how often in a row a shard may lose the reading of a large actor. Each leaves useless parts in the file.
const maxRestarts = 8

// Options are the choices for a backup.
type Options struct {
	// Round is at least how long it takes to back up all datacenters. The backup also has the actors that left so recently.
	Round time.Duration
	// ByLeadersClock dates the file by the first leader to answer, unless that has an older build. A restore compares the date
	// with those of losses and overwrites, so an operator's clock that is ahead would have the file replace newer state.
	ByLeadersClock bool
	// Only, unless it is nil, has the key and ID of the one actor to read, wherever that is.
	Only *wire.Location
}

// Taker writes one datacenter's backup. Each shard has at most one question under way. They take turns,
// so that each is asked seldom, and so that a restore that reads the file in order keeps them all busy.
//
// A shard is first read in the datacenter itself. Then the actors that were said to be elsewhere are read from their homes.
type Taker struct {
	Tally
	Header  wire.BackupHeader
	Omitted []*wire.Omission

	histories map[source]history

	options Options
	out     io.Writer
	file    *Writer                   // nil until the first answer has said which cluster this is
	due     []*wire.Backup            // yet to be asked
	shards  map[uint32]*shardProgress // those that are not finished
}

// source is a shard of the datacenter, or of the home of an actor that has moved.
type source struct {
	datacenter string
	shard      uint32
}

// history says which of a shard's beats the backup has the writes of: those up to beat, less the ones that were skipped.
type history struct {
	beat    uint64
	skipped []*wire.SkippedBeats
}

func (h history) lacks(beat uint64) bool {
	return beat > h.beat || slices.ContainsFunc(h.skipped, func(s *wire.SkippedBeats) bool { return s.From < beat && beat < s.To })
}

// with keeps the skips of earlier answers, since the disks may change during a backup.
func (h history) with(beat uint64, skipped []*wire.SkippedBeats) history {
	h.beat = max(h.beat, beat)
	for _, s := range skipped {
		if !slices.ContainsFunc(h.skipped, func(known *wire.SkippedBeats) bool { return known.From == s.From && known.To == s.To }) {
			h.skipped = append(h.skipped, s)
		}
	}
	return h
}

type shardProgress struct {
	restarts  int
	elsewhere []*wire.Location // actors that are yet to be asked for at their homes
	lookups   map[string]int   // by key: how often an actor has been said to be elsewhere
}

// Tally says how much a backup holds, and how many actors it fails to hold.
type Tally struct {
	Actors int `json:"actors"`
	Bytes  int `json:"bytes"`
	Failed int `json:"failed"`
	// Blank counts the other actors, which have saved nothing.
	Blank int `json:"blank,omitempty"`
}

// Count adds a Bundle. A large actor counts with its last part.
func (t *Tally) Count(b *wire.Bundle) {
	t.Bytes, t.Failed, t.Blank = t.Bytes+Size(b), t.Failed+len(b.Omitted), t.Blank+len(b.Blank)
	if !unfinished(b) {
		t.Actors += len(b.Actors)
	}
}

// NewTaker is given the time, in milliseconds since 1970, before it asks anything.
func NewTaker(out io.Writer, now uint64, options Options) *Taker {
	t := &Taker{Header: wire.BackupHeader{Taken: now, Export: options.Only != nil}, options: options, out: out, shards: map[uint32]*shardProgress{}}
	t.histories = map[source]history{}
	t.startShard(0)
	return t
}

func (t *Taker) startShard(shard uint32) {
	question := &wire.Backup{Datacenter: t.Header.Datacenter, Shard: shard}
	if only := t.options.Only; only != nil {
		if shard > 0 && shard != uint32(wire.ShardOf(only.Key, int(t.Header.Shards))) { // the first says how many there are
			return
		}
		question.Wanted = []*wire.Location{only}
	}
	t.shards[shard] = &shardProgress{lookups: map[string]int{}}
	t.due = append(t.due, question)
}

// Next returns a question to ask until it is answered, or nil. If none is under way either, the file has been ended.
func (t *Taker) Next() (question *wire.Backup) {
	if len(t.due) > 0 {
		question, t.due = t.due[0], t.due[1:]
		question.RoundSeconds = uint32(t.options.Round / time.Second)
	}
	return question
}

// Take is given a question's answer which is no error.
func (t *Taker) Take(question *wire.Backup, m *wire.BackedUp) error {
	if t.file == nil {
		if err := t.begin(m); err != nil {
			return err
		}
	}
	s := t.shards[question.Shard]
	next := &wire.Backup{Datacenter: m.Datacenter, Shard: question.Shard, Term: m.Term}
	bundle := new(wire.Bundle)
	if err := bundle.UnmarshalVT(m.Data); err != nil {
		return err
	}
	from := source{m.Datacenter, question.Shard}
	t.histories[from] = t.histories[from].with(m.Beat, m.Skipped)
	resumed := len(bundle.Actors) == 1 && bundle.Actors[0].Part > 0
	if question.Reading != 0 && !resumed {
		s.restarts++
	}
	if s.restarts > maxRestarts {
		return fmt.Errorf("shard %d keeps losing its place in a large actor: its leader keeps changing, or the rate is too low", question.Shard)
	}
	if err := t.takeBundle(s, bundle, m.Data); err != nil {
		return err
	}
	if unfinished(bundle) {
		next.From, next.Wanted, next.Reading, next.Part = question.From, question.Wanted, m.Reading, bundle.Actors[0].Part+1
		t.due = slices.Insert(t.due, 0, next) // first, since the leader keeps a cursor open meanwhile
		return nil
	}
	s.restarts = 0
	unread := slices.IndexFunc(question.Wanted, func(l *wire.Location) bool { return l.Key == string(m.Next) })
	switch {
	case len(m.Next) == 0:
		return t.askElsewhere(question.Shard)
	case unread >= 0:
		next.Wanted = question.Wanted[unread:]
	default:
		next.From = m.Next
	}
	t.due = append(t.due, next)
	return nil
}

// MayLackWritesOf reports whether a Bundle of an earlier backup may have writes that this one lacks, and that no operator has given up.
// That needs no witness: the earlier backup is one.
func (t *Taker) MayLackWritesOf(earlier *wire.Bundle) bool {
	h, read := t.histories[source{earlier.Home, earlier.Shard}]
	return read && len(earlier.Actors) > 0 && h.lacks(earlier.Beat)
}

// Fail is given a question that could not be answered. If that was for actors in another home, the file records them as
// missing, and the backup goes on. Otherwise nobody can say which actors are missing, so Fail returns the error.
func (t *Taker) Fail(question *wire.Backup, why error) error {
	if len(question.Wanted) == 0 {
		return why
	}
	bundle := &wire.Bundle{Shard: question.Shard}
	for _, l := range question.Wanted {
		bundle.Omitted = append(bundle.Omitted, &wire.Omission{Key: l.Key, Reason: "it could not be read from " + l.Home + ": " + why.Error()})
	}
	if err := t.write(bundle, nil); err != nil {
		return err
	}
	return t.askElsewhere(question.Shard)
}

func (t *Taker) begin(m *wire.BackedUp) (err error) {
	t.Header.Cluster, t.Header.Datacenter, t.Header.Shards = m.Cluster, m.Datacenter, m.Shards
	if t.options.ByLeadersClock && m.ConfirmedAt != 0 { // every actor is read after that moment
		t.Header.Taken = m.ConfirmedAt
	}
	for shard := uint32(1); shard < m.Shards; shard++ {
		t.startShard(shard)
	}
	t.file, err = NewWriter(t.out, &t.Header)
	return err
}

// takeBundle writes a Bundle, and keeps what that says of actors that are elsewhere.
func (t *Taker) takeBundle(s *shardProgress, bundle *wire.Bundle, encoded []byte) error {
	if len(bundle.Elsewhere) == 0 {
		return t.write(bundle, encoded)
	}
	for _, l := range bundle.Elsewhere {
		s.lookups[l.Key]++
		if s.lookups[l.Key] <= maxLookups {
			s.elsewhere = append(s.elsewhere, l)
		} else {
			bundle.Omitted = append(bundle.Omitted, &wire.Omission{Key: l.Key, Reason: "it keeps moving, or " + l.Home + " has yet to learn that it is the home"})
		}
	}
	bundle.Elsewhere = nil
	return t.write(bundle, nil)
}

// write adds a bundle to the file. It is given the bundle's encoding if that is at hand.
func (t *Taker) write(bundle *wire.Bundle, encoded []byte) error {
	if len(bundle.Actors)+len(bundle.Omitted)+len(bundle.Blank) == 0 {
		return nil
	}
	if encoded == nil {
		encoded = wire.Marshal(bundle)
	}
	t.Count(bundle)
	t.Omitted = append(t.Omitted, bundle.Omitted...)
	return t.file.Add(encoded)
}

// askElsewhere asks one home for some of a shard's actors that are there. If there are none, the shard is finished.
func (t *Taker) askElsewhere(shard uint32) error {
	s := t.shards[shard]
	if len(s.elsewhere) == 0 {
		delete(t.shards, shard)
		if len(t.shards) == 0 {
			return t.file.End()
		}
		return nil
	}
	question := &wire.Backup{Datacenter: s.elsewhere[0].Home, Shard: shard}
	s.elsewhere = slices.DeleteFunc(s.elsewhere, func(l *wire.Location) bool {
		if l.Home != question.Datacenter || len(question.Wanted) == wire.MaxBundle {
			return false
		}
		question.Wanted = append(question.Wanted, l)
		return true
	})
	t.due = append(t.due, question)
	return nil
}
