package limit

import (
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A namespace remembers at most subjectSets * subjectWays subjects. Each subject can be in only one set, chosen by its hash.
const subjectSets, subjectWays = 32, 8

// Counts is a number of requests, and how many of them were refused.
type Counts struct{ Requests, Refusals uint64 }

// Subject is who a request is charged to within a namespace.
type Subject struct {
	Name string
	// Narrowed and other tokens have different rates, so they are counted apart even under one name.
	Narrowed bool
}

// Subjects applies a rate to each subject of one namespace, and counts their requests. It is safe for concurrent use.
//
// Its memory is fixed, however many subjects there are. A new subject replaces the one in its set that has used the least
// of its rate, so a subject that floods is remembered. Forgetting a subject can only let it off: no subject is ever refused
// for another's requests.
type Subjects struct {
	sets [subjectSets]subjectSet
	used atomic.Bool // since the last Drain
}

type subjectSet struct {
	mu      sync.Mutex
	entries [subjectWays]subjectEntry
}

type subjectEntry struct {
	hash    uint64
	subject Subject
	paid    time.Duration // the time up to which its requests have used its rate
	counts  Counts
}

// The seed is secret, so that nobody can pick names that share a set with a given one.
var subjectSeed = maphash.MakeSeed()

// Allow counts a request, and reports whether its subject is within a rate. A rate of 0 allows all.
func (s *Subjects) Allow(now time.Duration, subject Subject, rate uint32) bool {
	set, entry := s.lock(now, subject)
	defer set.mu.Unlock()
	next := entry.paidAfter(now, rate)
	if rate != 0 && next > now+burst {
		entry.counts.Refusals++
		return false
	}
	entry.paid = next
	return true
}

// Reserve counts a request that can wait instead of being refused, and returns how long it must wait.
func (s *Subjects) Reserve(now time.Duration, subject Subject, rate uint32) time.Duration {
	set, entry := s.lock(now, subject)
	defer set.mu.Unlock()
	entry.paid = entry.paidAfter(now, rate)
	return max(0, entry.paid-now-burst)
}

// Refuse counts a request that was refused for another reason than its subject's rate.
func (s *Subjects) Refuse(now time.Duration, subject Subject) {
	set, entry := s.lock(now, subject)
	defer set.mu.Unlock()
	entry.paid = max(entry.paid, now)
	entry.counts.Refusals++
}

func (e *subjectEntry) paidAfter(now time.Duration, rate uint32) time.Duration {
	if rate == 0 {
		return now
	}
	return max(e.paid, now) + time.Second/time.Duration(rate)
}

// lock counts a request in its subject's entry. The caller must unlock the set.
func (s *Subjects) lock(now time.Duration, subject Subject) (*subjectSet, *subjectEntry) {
	hash := maphash.String(subjectSeed, subject.Name)
	set := &s.sets[hash%subjectSets]
	set.mu.Lock()
	if !s.used.Load() {
		s.used.Store(true)
	}
	least := &set.entries[0]
	for i := range set.entries {
		entry := &set.entries[i]
		if entry.hash == hash && entry.subject == subject {
			entry.counts.Requests++
			return set, entry
		}
		if entry.paid < least.paid {
			least = entry
		}
	}
	subject.Name = strings.Clone(subject.Name)
	*least = subjectEntry{hash: hash, subject: subject, paid: now, counts: Counts{Requests: 1}}
	return set, least
}

// Drain returns each remembered subject's counts since the last Drain, by name.
func (s *Subjects) Drain() map[string]Counts {
	if !s.used.Swap(false) {
		return nil
	}
	all := map[string]Counts{}
	for i := range s.sets {
		set := &s.sets[i]
		set.mu.Lock()
		for j := range set.entries {
			entry := &set.entries[j]
			if entry.counts.Requests > 0 {
				sum := all[entry.subject.Name]
				all[entry.subject.Name] = Counts{sum.Requests + entry.counts.Requests, sum.Refusals + entry.counts.Refusals}
				entry.counts = Counts{}
			}
		}
		set.mu.Unlock()
	}
	return all
}
