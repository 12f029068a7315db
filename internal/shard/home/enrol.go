package home

import (
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// To *enrol* an actor is to give it a binding with a failover lease. That is a move to its own home: the actor is stopped first,
// since its host knows of no lease, and its state is copied, since a failover takes the copy to have every answered write.
// The same change takes the lease away again.
//
// An actor is enrolled before it wakes. A pass over each kind's bindings finds the rest, whose alarms must ring after a failover too.
// Such a pass also takes leases away, since that needs a majority, and a home that is cut off must be able to wake a local kind.
const (
	enrolEvery = 250 * time.Millisecond
	// A step reads so many bindings, and at most so many changes are under way for a pass.
	enrolPage, maxEnrolling = 512, 128
	// enrolledKeys begins the key, in the table Progress, which says that all of a kind's actors here are enrolled.
	enrolledKeys = "enrolled/"
)

type enroller struct {
	k   *FailoverKinds
	job lead.Job
	// done has the kinds that are saved as enrolled.
	done map[string]bool
	// dropped has the kinds that no longer fail over, and may still have actors with leases. It follows from hosts and catalogs.
	dropped      map[string]bool
	droppedBasis [2]uint64

	kind     string // of the pass, or empty between two
	lastKind string
	next     string
	enrols   bool // the pass gives leases, and otherwise takes them away
	missed   bool // the pass has met an actor that it had to change, so another must follow
	underWay int
}

func (e *enroller) open(k *FailoverKinds) {
	e.k, e.done, e.dropped = k, map[string]bool{}, map[string]bool{}
	k.h.t.Scan(lead.Progress, enrolledKeys, nil, func(kind, _ []byte) bool {
		e.done[string(kind)] = true
		return true
	})
	e.job.Step = e.step
	k.h.t.Every(enrolEvery, func() { k.h.t.Background(&e.job, 0) })
}

// onBinding sees that a pass will find an actor which has come without a lease, or with one that its kind does not want here.
func (e *enroller) onBinding(b *wire.Binding) {
	leased := b.FailoverLease != 0
	if len(e.done) == 0 && e.kind == "" && !leased || !e.k.h.dir.Owns(b) {
		return
	}
	kind := wire.KindOf(b.Key)
	e.missed = e.missed || kind == e.kind && leased != e.enrols
	if leased && e.unwanted(kind, 0) {
		e.dropped[kind] = true
	} else if !leased && e.done[kind] {
		delete(e.done, kind)
		e.k.h.t.Delete(lead.Progress, enrolledKeys+kind)
	}
}

// unwanted reports whether a kind has hosts of some version or higher, and none of those says that it fails over.
func (e *enroller) unwanted(kind string, version uint64) bool {
	return len(e.k.byKind.of(kind).from(version)) == 0 && len(e.k.h.byKind.of(kind).from(version)) > 0
}

// mustChange reports whether an actor should get a lease now, or lose the one that it has.
func (e *enroller) mustChange(b *wire.Binding) bool {
	h, kind := e.k.h, wire.KindOf(b.Key)
	if h.changes[b.Key] != nil || h.Recovery.Awaits(b) {
		return false
	}
	if b.FailoverLease == 0 {
		return e.k.FailsOver(kind)
	}
	_, last := h.placement(b)
	return e.unwanted(kind, last.hostVersion)
}

// beforeWake returns an error if a sleeping actor must get another binding first, and begins that change if it can.
func (e *enroller) beforeWake(b *wire.Binding) *wire.Error {
	if !e.mustChange(b) {
		return nil
	}
	if err := e.begin(b, func() {}); err != nil {
		return err
	}
	return errBetweenHosts()
}

// begin starts the change that gives an actor a lease, or takes it away. It calls ended when that has been proposed, or has failed.
func (e *enroller) begin(b *wire.Binding, ended func()) *wire.Error {
	h := e.k.h
	request := Change{Op: wire.Op_MOVE, Binding: b, Target: h.t.DC(), Token: h.t.Random() | 1, Failed: func(*wire.Error) { ended() }, Retry: ended}
	if b.FailoverLease == 0 {
		if err := e.mayEnrol(b.Key); err != nil {
			return err
		}
	}
	if h.dir.InFlight(b.Key) {
		return errBetweenHosts()
	}
	if err := h.refuse(request); err != nil {
		return err
	}
	c := &change{Change: request, togglesLease: true}
	h.begin(c)
	h.enter(c, marking)
	h.dir.Mark(b.Key, func() {
		if h.changes[b.Key] == c { // or else it was rolled back
			h.stop(c)
		}
	})
	return nil
}

func (e *enroller) mayEnrol(key string) *wire.Error {
	if err := e.k.h.dir.Failover.NeedVoters(); err != nil {
		return err
	}
	return e.k.h.Replicated.mayRun(key)
}

// propose follows the stop of the actor.
func (e *enroller) propose(c *change) {
	h, next := e.k.h, directory.Successor(c.Binding)
	if next.FailoverLease != 0 {
		next.FailoverLease = 0
		h.propose(c, next)
		return
	}
	e.k.recopyConnections(c.Binding)
	e.k.onceCopied(c, func() {
		h.t.Note("enrolled an actor for failover")
		next.FailoverLease, _ = h.dir.Failover.Lease()
		h.propose(c, next)
	})
}

func (e *enroller) step() {
	h := e.k.h
	switch {
	case len(e.k.byKind) == 0 && !h.dir.Failover.HasActors() || !h.dir.Serving():
	case e.kind == "":
		e.beginPass()
	case e.enrols && !e.k.FailsOver(e.kind), !e.enrols && !e.unwanted(e.kind, 0):
		e.kind = ""
	case e.next != "":
		e.readPage()
	}
}

// findDropped spares the kinds that have never failed over, in any datacenter, a pass over their actors.
func (e *enroller) findDropped() {
	h := e.k.h
	basis := [...]uint64{h.programs.changes, h.dir.CatalogsSum()}
	if basis == e.droppedBasis {
		return
	}
	e.droppedBasis = basis
	clear(e.dropped)
	for kind := range h.byKind {
		if e.unwanted(kind, 0) && h.dir.InAnyCatalog(kind+"/"+wire.MethodFailover) {
			e.dropped[kind] = true
		}
	}
}

// beginPass takes the kinds in turn.
func (e *enroller) beginPass() {
	e.findDropped()
	kinds := slices.AppendSeq(slices.Collect(maps.Keys(e.k.byKind)), maps.Keys(e.dropped))
	slices.Sort(kinds)
	after, _ := slices.BinarySearch(kinds, e.lastKind+"\x00")
	for _, kind := range slices.Concat(kinds[after:], kinds[:after]) {
		if e.enrols = !e.dropped[kind]; !e.enrols || !e.done[kind] && e.k.FailsOver(kind) && e.mayEnrol(kind+"/") == nil {
			e.kind, e.lastKind, e.next, e.missed = kind, kind, "", false
			e.k.h.t.Then(func() { e.next = e.kind + "/" }) // a pass sees only what is durable
			return
		}
	}
}

func (e *enroller) readPage() {
	h := e.k.h
	var keys []string
	read, over := 0, false
	next := h.dir.ScanLive([]byte(e.next), func(b *wire.Binding) bool {
		over, read = !strings.HasPrefix(b.Key, e.kind+"/"), read+1
		if !over && (b.FailoverLease == 0) == e.enrols && h.dir.Owns(b) {
			keys = append(keys, b.Key)
		}
		return !over && read < enrolPage
	})
	for _, key := range keys {
		if e.underWay >= maxEnrolling {
			e.next = key
			return
		}
		e.missed = true
		b := h.dir.Binding(key)
		if h.dir.Owns(b) && h.dir.Failover.Covers(b) && e.mustChange(b) && e.begin(b, func() { e.underWay-- }) == nil {
			e.underWay++
		}
	}
	if e.next = string(next); over || next == nil {
		if !e.missed && !e.enrols {
			delete(e.dropped, e.kind)
		} else if !e.missed {
			e.done[e.kind] = true
			h.t.PutValue(lead.Progress, enrolledKeys+e.kind, []byte{})
		}
		e.kind = ""
	}
}
