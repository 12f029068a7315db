package lead

import (
	"maps"
	"slices"
	"time"

	"berth.dev/berth/internal/base/kv"
)

// A leader has one thread, and a read of the store may wait for the disk. So work first says which records it will need (Want).
// They are read beside the leader, which goes on serving, and the work is then done with them at hand (Fetch).
//
// That changes when work is done and what it costs, and nothing else. A record that was not wanted, or that may have been
// written since, is read in the turn. See journal/reads-beside-the-leader.md.

const (
	// recordsPerRead lets several threads share a large fetch.
	recordsPerRead = 16
	// maxRounds is for records that are named by others, as an actor's state is by its binding.
	maxRounds = 3
)

// Read is work for a thread beside the leader. Config.Beside calls Run on any thread, and then has the leader's call Term.Finish.
type Read struct {
	// Patient lets other work go first, among the readers and then in the leader's turns.
	Patient bool
	// Follows says that it goes on from earlier reads, which would be wasted if it waited long.
	Follows bool

	term       *Term
	until      time.Duration
	late       bool
	read, then func()
}

// Run reads the store, unless it is too late for that.
func (r *Read) Run(now time.Duration) {
	if r.late = r.until != 0 && now > r.until; !r.late {
		r.read()
	}
}

// Beside calls read on another thread, and then calls then in a later turn, unless the term has ended.
// Read may use what Config.Aside allows. The caller bounds how many it has under way.
func (t *Term) Beside(read, then func()) {
	if t.Config.Beside == nil {
		read()
		then()
		return
	}
	t.Config.Beside(&Read{term: t, read: read, then: then})
}

// Finish goes on from a read that has run. It ignores one of an earlier term.
func (t *Term) Finish(r *Read) {
	if r.term == t {
		r.then()
	}
}

// Fetch is the records that one piece of work needs. Its owner sets the exported fields, and calls Term.Fetch.
type Fetch struct {
	// Wants calls Term.Want. It is called again with those records at hand, until it wants no more.
	Wants func()
	// Done is called once, with the records at hand, and perhaps before Term.Fetch returns.
	Done func()
	// Patient is as in Read.
	Patient bool
	// Until is optional. A read that could not begin by then is not made, and Late is set.
	Until time.Duration
	Late  bool

	records         map[string]*record
	rounds, reading int
}

// record is the result of one read.
type record struct {
	key   string
	since uint32 // how many batches had committed when it was wanted
	fetched
	// These are for WantOfState.
	read   func() any
	result any
}

type fetched struct {
	value []byte
	ok    bool
}

// fetcher is a term's part in that.
type fetcher struct {
	wanted []*record
	atHand *Fetch
	writes *writeTimes // nil if nothing is ever fetched
}

// Want says that a record is about to be read. It reports whether that is at hand already. Call Fetch or Unwant next.
func (t *Term) Want(table Table, key string) (atHand bool) {
	full := t.key(table, key)
	if _, dirty := t.dirty[string(full)]; dirty || t.writes == nil || t.atHand.find(full) != nil || t.memo.has(t.Now, full) || kv.InMemory(t.Reader, full) {
		return true
	}
	t.wanted = append(t.wanted, &record{key: string(full), since: t.writes.committed})
	return false
}

// WantOfState is Want for any reading of one actor's durable state, by a function that may be called aside. The name is the
// actor's ID, and then whatever tells that reading from others.
func (t *Term) WantOfState(name string, read func() any) {
	if full := t.key(States, name); t.writes != nil && t.atHand.find(full) == nil {
		t.wanted = append(t.wanted, &record{key: string(full), since: t.writes.committed, read: read})
	}
}

// OfState returns what a function that was given to WantOfState would return now, or nil if that is not at hand.
func (t *Term) OfState(name string) any {
	if r := t.current(t.key(States, name)); r != nil {
		return r.result
	}
	return nil
}

// Unwant forgets what has been wanted, and reports whether there was any. It lets work that needs nothing do without a Fetch.
func (t *Term) Unwant() (wanted bool) {
	wanted = len(t.wanted) > 0
	t.wanted = nil
	return wanted
}

// Fetch has what f wants read beside the leader.
func (t *Term) Fetch(f *Fetch) {
	if f.rounds < maxRounds && !f.Late && t.writes != nil {
		t.With(f, f.Wants)
	}
	wanted := t.wanted
	wants := t.Unwant()
	if f.Late = f.Late || wants && f.rounds == 0 && f.Until != 0 && t.Now > f.Until; f.Late || !wants {
		t.With(f, f.Done)
		return
	}
	if f.records == nil {
		f.records = make(map[string]*record, len(wanted))
	}
	wanted = slices.DeleteFunc(wanted, func(r *record) bool {
		if f.records[r.key] != nil {
			return true
		}
		f.records[r.key] = r
		return false
	})
	for some := range slices.Chunk(wanted, recordsPerRead) {
		r := &Read{Patient: f.Patient, Follows: f.rounds > 0, term: t, read: func() { t.readRecords(some) }}
		if !r.Follows {
			r.until = f.Until
		}
		r.then = func() {
			f.Late = f.Late || r.late
			if f.reading--; f.reading == 0 {
				f.rounds++
				t.Fetch(f)
			}
		}
		f.reading++
		t.Config.Beside(r)
	}
}

func (t *Term) readRecords(records []*record) {
	for _, r := range records {
		if r.read != nil {
			r.result = r.read()
		} else {
			r.value, r.ok = t.Reader.Get([]byte(r.key))
		}
	}
}

// Inherit gives a fetch that has yet to begin the records of another, if that is done.
func (f *Fetch) Inherit(done *Fetch) {
	if done.reading == 0 && !done.Late {
		f.records = maps.Clone(done.records)
	}
}

// AtHand returns the fetch whose work is being done, or nil.
func (t *Term) AtHand() *Fetch { return t.atHand }

// With does work with a fetch's records at hand, however old those are. The fetch may be nil, or still under way.
func (t *Term) With(f *Fetch, work func()) {
	was := t.atHand
	t.atHand = f
	work()
	t.atHand = was
}

// find returns a record that has been read. While any are being read, other threads own them.
func (f *Fetch) find(key []byte) *record {
	if f == nil || f.reading > 0 || f.Late {
		return nil
	}
	return f.records[string(key)]
}

// current returns a record that is at hand, if it is still what the store has.
func (t *Term) current(key []byte) *record {
	if r := t.atHand.find(key); r != nil && !t.writes.since(r.since, Table(r.key[0]), r.key[1:]) {
		return r
	}
	return nil
}
