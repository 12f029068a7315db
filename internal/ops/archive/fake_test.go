package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// clock moves a little whenever it is read.
type clock struct{ millis atomic.Int64 }

func (c *clock) now() time.Time       { return time.UnixMilli(c.millis.Add(1)) }
func (c *clock) pass(d time.Duration) { c.millis.Add(d.Milliseconds()) }
func (c *clock) mark() (at uint64)    { return uint64(c.millis.Add(3) - 1) }

var errKilled = errors.New("killed")

// memory is a Place.
type memory struct {
	clock *clock

	mu       sync.Mutex
	objects  map[string][]byte
	modified map[string]time.Time
	read     int
}

func (m *memory) String() string { return "memory" }

func (m *memory) write(do func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return do()
}

func (m *memory) Create(_ context.Context, name string, content []byte) error {
	return m.write(func() error {
		if m.objects[name] != nil {
			return fs.ErrExist
		}
		m.objects[name], m.modified[name] = content, m.clock.now()
		return nil
	})
}

func (m *memory) Remove(_ context.Context, name string) error {
	return m.write(func() error { delete(m.objects, name); return nil })
}

func (m *memory) Read(_ context.Context, name string, offset, length int64) ([]byte, int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	content, found := m.objects[name]
	if !found {
		return nil, 0, fs.ErrNotExist
	}
	part := content[min(int(offset), len(content)):min(int(offset+length), len(content))]
	m.read += len(part)
	return part, int64(len(content)), nil
}

func (m *memory) List(_ context.Context, folder string) ([]Object, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	found := map[string]Object{}
	for name := range m.objects {
		if rest, in := strings.CutPrefix(name, folder); in {
			first := strings.SplitAfter(rest, "/")[0]
			found[first] = Object{first, m.modified[name]}
		}
	}
	return slices.Collect(maps.Values(found)), nil
}

func (m *memory) bytes(containing string) (sum int) {
	for name, content := range m.objects {
		if strings.Contains(name, containing) {
			sum += len(content)
		}
	}
	return sum
}

const fakeShards = 3

type fakeActor struct {
	id, home     string
	version, seq uint64
	destroyed    bool
	unreadable   bool
	leftAt       map[string]uint64
	entries      map[string]string
	changedAt    map[string]uint64 // by datacenter: the cut after which it last changed there
	writtenAt    map[string]uint64 // the same, by entry
}

// world is a cluster that answers as leaders do, with a place to archive it in.
type world struct {
	testing.TB
	Archive
	clock *clock
	place *memory

	mu        sync.Mutex
	actors    map[string]*fakeActor
	log, cuts uint64
	terms     wire.ArchiveTerms
	readings  map[string][]*wire.Entry
	sent      int // bytes of entries
}

func newKey(t testing.TB) *Key {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		t.Fatal(err)
	}
	return &Key{identity.Recipient(), []age.Identity{identity}}
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, clock: new(clock), actors: map[string]*fakeActor{}, log: 1, readings: map[string][]*wire.Entry{}}
	w.clock.millis.Store(1_800_000_000_000)
	w.place = &memory{clock: w.clock, objects: map[string][]byte{}, modified: map[string]time.Time{}}
	w.Archive = Archive{w.place, newKey(t)}
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// write makes an actor in "a" if the key has none. An empty value deletes an entry.
func (w *world) write(key, entry, value string) {
	a := w.actors[key]
	if a == nil || a.destroyed {
		next := &fakeActor{home: "a", version: 1, leftAt: map[string]uint64{}, entries: map[string]string{}, writtenAt: map[string]uint64{}}
		if next.changedAt = map[string]uint64{}; a != nil {
			next.version, next.changedAt = a.version+1, a.changedAt
		}
		next.id = fmt.Sprintf("%020d", w.clock.mark())
		a, w.actors[key] = next, next
	}
	if a.entries[entry] = value; value == "" {
		delete(a.entries, entry)
	}
	a.seq, a.changedAt[a.home], a.writtenAt[entry] = a.seq+1, w.cuts, w.cuts
}

func (w *world) destroy(key string) {
	if a := w.actors[key]; a != nil && !a.destroyed {
		a.destroyed, a.version, a.changedAt[a.home] = true, a.version+1, w.cuts
	}
}

func (w *world) move(key, to string) {
	if a := w.actors[key]; a != nil && !a.destroyed && a.home != to {
		a.changedAt[a.home], a.changedAt[to], a.leftAt[a.home] = w.cuts, w.cuts, w.clock.mark()
		a.home, a.version = to, a.version+1
	}
}

func (w *world) archiver(dc string, keep time.Duration) *Archiver {
	return &Archiver{Archive: w.Archive, Now: w.clock.now, Every: time.Minute, Keep: keep, Ask: func(_ context.Context, m *wire.Backup) (*wire.BackedUp, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		switch {
		case m.Terms:
			w.terms.Now = w.clock.mark()
			return &wire.BackedUp{Cluster: "c", Datacenter: dc, Shards: fakeShards, Terms: w.terms.CloneVT()}, nil
		case m.List != nil:
			return &wire.BackedUp{Changes: w.list(m)}, nil
		}
		return w.read(m), nil
	}}
}

func (w *world) list(m *wire.Backup) *wire.Changes {
	const pageLength = 300
	list := m.List
	page := &wire.Changes{Until: list.Until, Unfiltered: !list.OnlyKeys && list.Since.GetLog() != w.log}
	if list.Until == nil {
		w.cuts++
		page.Until = &wire.ChangeMark{Log: w.log, Cut: w.cuts}
	}
	for _, key := range slices.Sorted(maps.Keys(w.actors)) {
		a := w.actors[key]
		at, ever := a.changedAt[m.Datacenter]
		changed := !list.OnlyKeys && ever && at >= list.Since.GetCut()
		if key < list.From || uint32(wire.ShardOf(key, fakeShards)) != m.Shard || !page.Unfiltered && !changed && !slices.Contains(list.Keys, key) {
			continue
		}
		if len(page.Changes) == pageLength {
			page.Next = key
			break
		}
		c := &wire.Change{Key: key, Id: a.id, Version: a.version, Home: a.home, Destroyed: a.destroyed, LeftAt: a.leftAt[m.Datacenter]}
		if page.Changes = append(page.Changes, c); a.home == m.Datacenter && !a.destroyed {
			c.Generation, c.Seq = 1, a.seq
		}
	}
	return page
}

func (w *world) read(m *wire.Backup) *wire.BackedUp {
	answer, bundle := &wire.BackedUp{Term: 1}, new(wire.Bundle)
	for _, wanted := range m.Wanted {
		a := w.actors[wanted.Key]
		if len(a.entries) > 4 && bundle.SizeVT() > 0 || len(bundle.Actors) > 0 && bundle.Actors[0].More {
			answer.Next = []byte(wanted.Key)
			break
		}
		state := &wire.ActorState{Key: wanted.Key, Id: a.id, Part: m.Part, Revision: &wire.Revision{Arrival: a.version, Generation: 1, Seq: a.seq}}
		switch {
		case a.unreadable:
			bundle.Omitted = append(bundle.Omitted, &wire.Omission{Key: wanted.Key, Reason: "unreadable"})
		case len(a.entries) == 0:
			bundle.Blank = append(bundle.Blank, &wire.ActorState{Key: wanted.Key, Id: a.id})
		default:
			answer.Patch, bundle.Actors = w.readPart(m, a, state), append(bundle.Actors, state)
		}
	}
	answer.Data = wire.Marshal(bundle)
	return answer
}

// readPart has four entries in a first part, and up to a hundred in the others.
func (w *world) readPart(m *wire.Backup, a *fakeActor, state *wire.ActorState) (patch bool) {
	left, length := w.readings[state.Key], 100
	patch = m.Part > 0 && m.PatchSince.GetLog() == w.log
	if m.Part == 0 {
		left, length = nil, 4
		for _, key := range slices.Sorted(maps.Keys(a.entries)) {
			left = append(left, &wire.Entry{Key: []byte(key), Value: []byte(a.entries[key])})
		}
	} else if patch && m.Part == 1 {
		last := slices.Sorted(maps.Keys(a.entries))[3]
		left = nil
		for _, key := range slices.Sorted(maps.Keys(a.writtenAt)) {
			if value, has := a.entries[key]; key > last && a.writtenAt[key] >= m.PatchSince.Cut {
				left = append(left, &wire.Entry{Key: []byte(key), Value: []byte(value), Deleted: !has})
			}
		}
	}
	length = min(length, len(left))
	state.Entries, state.More, w.readings[state.Key] = left[:length], length < len(left), left[length:]
	w.sent += state.SizeVT()
	return patch
}

func (w *world) pass(dc string, keep time.Duration) *Summary {
	w.Helper()
	a := w.archiver(dc, keep)
	summary, err := a.Pass(w.Context())
	w.must(err)
	w.must(a.Tidy(w.Context()))
	return summary
}

// snapshot is the entries of each key that has an actor.
type snapshot map[string]map[string]string

func (w *world) snapshot() snapshot {
	s := snapshot{}
	for key, a := range w.actors {
		if !a.destroyed {
			s[key] = maps.Clone(a.entries)
		}
	}
	return s
}

// entriesOf goes by way of a backup's file, as a restore does.
func entriesOf(m *Moment, state *State) (map[string]string, error) {
	var out bytes.Buffer
	file, err := NewFile(&out, m.Header(state))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Add(state, state.Id), file.End()); err != nil {
		return nil, err
	}
	r, err := backup.NewReader(&out)
	if err != nil {
		return nil, err
	}
	bundle, err := r.Next()
	if err != nil {
		return nil, err
	}
	entries, last := map[string]string{}, ""
	for _, e := range bundle.Actors[0].Entries {
		if string(e.Key) <= last {
			return nil, fmt.Errorf("the entry %q follows %q", e.Key, last)
		}
		entries[string(e.Key)], last = string(e.Value), string(e.Key)
	}
	return entries, nil
}

// asOf reads all that the archive has as of a time. It finds each key in both ways.
func (w *world) asOf(at uint64) (snapshot, error) {
	r, err := Open(w.Context(), w.Archive)
	if err != nil {
		return nil, err
	}
	m, err := r.At(at)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	s := snapshot{}
	return s, r.Each(w.Context(), nil, func(key string, h History) error {
		state := m.Choose(h)
		found, err := m.Find(key)
		switch {
		case err != nil:
			return err
		case (found == nil) != (state == nil) || found != nil && found.At != state.At:
			return fmt.Errorf("%s is found as %v, and chosen as %v", key, found, state)
		case state != nil && state.Gap != "":
			return fmt.Errorf("%s: %s", key, state.Gap)
		case !state.Exists():
			return nil
		}
		entries, err := entriesOf(m, state)
		mu.Lock()
		defer mu.Unlock()
		s[key] = entries
		return err
	})
}

func (w *world) want(at uint64, want snapshot) {
	w.Helper()
	got, err := w.asOf(at)
	w.must(err)
	for key := range w.actors {
		if _, had := want[key]; !maps.Equal(got[key], want[key]) || had != (got[key] != nil) {
			w.Fatalf("as of %s, %s has %d entries: %.200v; want %d: %.200v", text(at), key, len(got[key]), fmt.Sprint(got[key]), len(want[key]), fmt.Sprint(want[key]))
		}
	}
}

func (w *world) wantError(at uint64, says string) {
	w.Helper()
	if _, err := w.asOf(at); err == nil || !strings.Contains(err.Error(), says) {
		w.Fatalf("reading gives the error %v; want %q", err, says)
	}
}
