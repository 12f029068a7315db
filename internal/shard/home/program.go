package home

import (
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Every host has a session with every shard, and one node may lead a hundred shards. So whatever follows from a host's
// methods is worked out and stored once for all the hosts that have the same, and a session costs the same whatever they are.

// A program whose methods did not all fit the catalog has them tried again this often.
const relistEvery = 5 * time.Second

// program is a set of methods that some hosts have.
type program struct {
	digest string // see wire.ProgramOf
	hosts  hosts
	stored bool // lead.Programs has its methods

	hooked     []string // the kinds that have a hook for being destroyed
	lazy       []string // the kinds whose keys are loaded on demand
	replicated []string // the kinds that always wait for a second datacenter

	listed     []string      // those of its methods that the catalog has
	namespaces []string      // of those
	relistAt   time.Duration // when the others are tried again, or 0 if there are none

	runs      membership // in Home.byKind
	failsOver membership // in FailoverKinds.byKind
}

// programs has each program that has a session.
type programs struct {
	h        *Home
	byDigest map[string]*program
	changes  uint64 // counts the times that one has been listed or unlisted
}

// digestOf returns the digest of a host's methods. A node supplies that, so that its shards need not each work it out.
func digestOf(m *wire.Heartbeat) string {
	if len(m.Program) > 0 {
		return string(m.Program)
	}
	return string(wire.ProgramOf(m.Methods))
}

// load returns the program of a session that an earlier leader stored.
func (all *programs) load(stored *wire.Session) *program {
	if len(stored.Program) == 0 {
		return all.open(string(wire.ProgramOf(stored.Methods)), stored.Methods)
	}
	digest := string(stored.Program)
	p := all.byDigest[digest]
	if p == nil {
		p = all.open(digest, all.read(digest))
	}
	p.stored = true
	return p
}

// sweep follows the loading of sessions. It deletes the programs of those that were suspended, and so had no record.
func (all *programs) sweep() {
	all.h.t.Scan(lead.Programs, "", nil, func(digest, _ []byte) bool {
		if p := all.byDigest[string(digest)]; p == nil || !p.stored {
			all.h.t.Delete(lead.Programs, string(digest))
		}
		return true
	})
}

// storesApart reports whether sessions may leave their methods to lead.Programs, where release 0.1.0 would not look.
func (all *programs) storesApart() bool { return all.h.t.ClusterVersion() >= wire.Version2 }

// store puts a new session's methods where the next leader will find them.
func (all *programs) store(p *program, methods []string, record *wire.Session) {
	if !all.storesApart() {
		record.Methods = methods
		return
	}
	if record.Program = []byte(p.digest); !p.stored {
		all.h.t.Put(lead.Programs, p.digest, &wire.Program{Methods: methods})
		p.stored = true
	}
}

// methodsOf reads the methods of a session that is not suspended.
func (all *programs) methodsOf(s *session) []string {
	var stored wire.Session
	all.h.t.Get(lead.Sessions, lead.Number(s.number), &stored)
	if len(stored.Program) == 0 {
		return stored.Methods
	}
	return all.read(s.digest)
}

func (all *programs) read(digest string) []string {
	var record wire.Program
	all.h.t.Get(lead.Programs, digest, &record)
	return record.Methods
}

// open returns the program that has some methods. The caller adds a session to it.
func (all *programs) open(digest string, methods []string) *program {
	p := all.byDigest[digest]
	if p == nil {
		p = &program{
			digest: digest, hooked: kindsWith(methods, wire.MethodDestroy),
			lazy: kindsWith(methods, wire.MethodLazy), replicated: kindsWith(methods, wire.MethodReplicated),
		}
		all.byDigest[digest] = p
		all.h.Replicated.count(p, 1)
		all.list(p, methods)
	}
	return p
}

// kindsWith returns the kinds that have a method, each once.
func kindsWith(methods []string, name string) (kinds []string) {
	suffix := "/" + name
	for _, method := range methods {
		if kind, ok := strings.CutSuffix(method, suffix); ok {
			kinds = append(kinds, strings.Clone(kind)) // the host's own copy need not stay in memory
		}
	}
	return distinct(kinds)
}

func distinct(names []string) []string {
	slices.Sort(names)
	return slices.Clip(slices.Compact(names))
}

// list has a program keep its methods in the catalog, and run their kinds.
// It leaves out the kinds that the catalog had no room for, since each kind's version goes to the other datacenters.
func (all *programs) list(p *program, methods []string) {
	h := all.h
	if p.listed, p.relistAt = h.dir.Use(methods), 0; len(p.listed) < len(methods) {
		p.relistAt = h.t.Now + relistEvery
	}
	h.schedules.count(p.listed, 1)
	var kinds, namespaces []string
	for _, method := range p.listed {
		kinds, namespaces = append(kinds, wire.KindOf(method)), append(namespaces, wire.NamespaceOf(method))
	}
	p.namespaces = slices.Clone(distinct(namespaces))
	kinds = distinct(kinds)
	h.byKind.enter(&p.runs, kinds)
	h.Failover.byKind.enter(&p.failsOver, slices.DeleteFunc(kindsWith(methods, wire.MethodFailover), func(kind string) bool {
		_, listed := slices.BinarySearch(kinds, kind)
		return !listed
	}))
	all.changes++
}

func (all *programs) unlist(p *program) {
	h := all.h
	h.byKind.leave(&p.runs)
	h.Failover.byKind.leave(&p.failsOver)
	h.schedules.count(p.listed, -1)
	h.dir.Release(p.listed)
	p.listed = nil
	all.changes++
}

// relist has a program take up those of its methods that the catalog has gained.
func (all *programs) relist(p *program, methods []string) {
	sessions := slices.Clone(p.hosts)
	for _, s := range slices.Backward(sessions) {
		p.remove(s)
	}
	all.unlist(p)
	all.list(p, methods)
	for _, s := range sessions {
		p.add(s)
	}
}

func (p *program) add(s *session) {
	p.hosts = p.hosts.with(s)
	p.runs.add(s)
	p.failsOver.add(s)
}

func (p *program) remove(s *session) {
	p.hosts = p.hosts.without(s)
	p.runs.remove(s)
	p.failsOver.remove(s)
}

// end takes a session from its program, and forgets the program with its last.
func (all *programs) end(s *session) {
	h, p := all.h, s.program
	if p.remove(s); len(p.hosts) > 0 {
		return
	}
	maps.DeleteFunc(h.mayReturn, func(_ string, until time.Duration) bool { return until <= h.t.Now })
	for _, kind := range p.runs.kinds {
		h.Replicated.forgetIfDropped(kind)
		h.mayReturn[kind] = h.t.Now + sessionLength
	}
	h.Stranded.noteEnd(p.runs.kinds)
	all.unlist(p)
	h.Replicated.count(p, -1)
	delete(all.byDigest, p.digest)
	if p.stored {
		h.t.Delete(lead.Programs, p.digest)
	}
}
