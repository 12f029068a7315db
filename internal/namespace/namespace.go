// Package namespace is what one node knows of the cluster's namespaces.
//
// The directory decides each version of a namespace's record, and keeps it in every datacenter's shard 0.
// This is a copy in memory, which only ever goes forward, and which a call reads without a lock.
package namespace

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"berth.dev/berth/internal/wire"
)

// Set is safe for concurrent use. Nobody may change a record that is in it.
type Set struct {
	mu       sync.Mutex // orders writers
	records  atomic.Pointer[map[string]*wire.Namespace]
	complete atomic.Bool
	founding []string
	learned  chan struct{}
}

// NewSet returns a Set of the namespaces that the cluster was founded with.
func NewSet(founding []string) *Set {
	s, records := &Set{founding: founding, learned: make(chan struct{}, 1)}, map[string]*wire.Namespace{}
	for _, name := range founding {
		records[name] = &wire.Namespace{Name: name}
	}
	s.records.Store(&records)
	return s
}

// Get returns a namespace's record, or nil. A record that changes is replaced, so its address tells whether it has.
func (s *Set) Get(name string) *wire.Namespace { return (*s.records.Load())[name] }

// Need returns an error if there is known to be no such namespace. A node that has just started gives
// any name the benefit of the doubt, so that no other shard's actors wait for shard 0.
func (s *Set) Need(name string) *wire.Error {
	if s.Get(name) == nil && s.complete.Load() {
		return wire.Errorf(wire.CodeUnknownNamespace, "there is no namespace named %.64q", name)
	}
	return nil
}

// All returns every record, by name.
func (s *Set) All() []*wire.Namespace {
	return slices.SortedFunc(maps.Values(*s.records.Load()), func(a, b *wire.Namespace) int { return cmp.Compare(a.Name, b.Name) })
}

// Learn takes in decided records, and ignores old ones.
func (s *Set) Learn(decided ...*wire.Namespace) {
	if len(decided) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	records := maps.Clone(*s.records.Load())
	for _, r := range decided {
		if r.Version > records[r.Name].GetVersion() {
			records[r.Name] = r
		}
	}
	s.records.Store(&records)
	select {
	case s.learned <- struct{}{}:
	default:
	}
}

// Learned signals to a single receiver that records may have changed.
func (s *Set) Learned() <-chan struct{} { return s.learned }

// MarkComplete notes that the Set has had all that its datacenter knows.
func (s *Set) MarkComplete() { s.complete.Store(true) }

// Complete reports whether MarkComplete has been called.
func (s *Set) Complete() bool { return s.complete.Load() }
