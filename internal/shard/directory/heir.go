package directory

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

// This file proposes the steps of a takeover. A lost home's last standby names itself as the heir, for the kinds that it can run.
const (
	// Nobody adopts the actors of a pending takeover, so it is called off after this long. It takes three round trips.
	pendingAtMost = 5 * time.Second
	// The pause between one datacenter's proposals doubles, since its reason to make none, or to call one off, may be for good.
	firstHeirPause, longestHeirPause = renewEvery, 10 * time.Minute

	// The record stays for good, and goes in single frames. Whatever these leave out is adopted.
	maxInheritedKinds, maxExceptions, maxTakeoversBytes = 256, 2048, 256 << 10
)

// heir is what a shard needs only to propose.
type heir struct {
	timer     timer.Timer
	proposeAt time.Duration
	pause     time.Duration
	censuses  map[wire.DC]heardCensus // of the pending takeover
}

type heardCensus struct {
	life     uint32 // of its sender
	inFlight []uint64
}

func (t *Takeovers) advanceSoon() {
	t.heir.timer.Fire = t.advance
	t.d.t.Timers.Set(&t.heir.timer, t.d.t.Now)
}

func (t *Takeovers) onDeclared() {
	t.onLifeEnded()
	t.heir.proposeAt, t.heir.pause = 0, 0
	t.advanceSoon()
}

// advance runs twice a second while the shard serves, and whenever it may find something new.
func (t *Takeovers) advance() {
	d, pending := t.d, t.record.GetPending()
	if !d.Serving() || d.Waiting() != nil {
		return
	}
	if pending != nil {
		if t.census == nil {
			t.census = newCensus(t)
		}
		t.census.advance()
	}
	hearsAll := d.peersThat(func(p *peer) bool { return !d.lost(p) && !d.hears(p) }) == 0
	switch {
	case d.InFlight(takeoversKey) || d.NeedMajority() != nil:
	case pending == nil:
		if hearsAll && d.Declarations() > 0 && d.t.Now >= t.heir.proposeAt && d.t.ClusterVersion() >= wire.Version4 {
			t.begin()
		}
	case !hearsAll || d.t.Now >= t.pendingSince+pendingAtMost || d.peersThat(d.lost).Has(pending.Heir):
		t.callOff()
	case pending.Heir == d.t.DC():
		t.conclude(pending)
	}
}

func (t *Takeovers) propose(decided []*wire.Takeover, pending *wire.Takeover) {
	t.d.Propose(&wire.Binding{Key: takeoversKey, Version: t.version + 1, Destroyed: true, Takeovers: &wire.Takeovers{Decided: decided, Pending: pending}})
}

func (t *Takeovers) callOff() {
	t.d.t.Note("called off a takeover")
	t.propose(t.record.Decided, nil)
}

// begin proposes to take over from a lost home, if there is one that this datacenter should, and has not.
func (t *Takeovers) begin() {
	d, h := t.d, &t.heir
	h.pause = min(max(firstHeirPause, 2*h.pause), longestHeirPause)
	h.proposeAt = d.t.Now + h.pause
	for _, p := range d.peers {
		next := &wire.Takeover{Home: p.dc, FirstLife: d.firstLife[p.dc], Heir: d.t.DC()}
		taken := slices.ContainsFunc(t.record.GetDecided(), func(was *wire.Takeover) bool {
			return was.Home == next.Home && was.FirstLife >= next.FirstLife && was.Heir == next.Heir
		})
		if taken || next.FirstLife == 0 || d.Closure.Retired(p.dc) {
			continue
		}
		if next.Kinds = t.kindsToInherit(next); len(next.Kinds) > 0 && t.record.SizeVT()+next.SizeVT() < maxTakeoversBytes {
			d.t.Note("proposed a takeover")
			h.proposeAt += 2 * pendingAtMost // so that adoptions get most of the time, if each is called off
			t.propose(t.record.GetDecided(), next)
			return
		}
	}
}

// kindsToInherit returns the kinds of the largest namespaces, if there are too many.
func (t *Takeovers) kindsToInherit(of *wire.Takeover) (kinds []*wire.InheritedKind) {
	d, last := t.d, ""
	for _, method := range d.methods {
		if kind := wire.KindOf(method); kind != last {
			if last = kind; t.mayInherit(of, kind) {
				kinds = append(kinds, &wire.InheritedKind{Kind: kind, CopiedSince: d.t.StandbyOf(wire.NamespaceOf(kind)).CopiedSince()})
			}
		}
	}
	actors := func(k *wire.InheritedKind) int64 { return d.t.Usage(wire.NamespaceOf(k.Kind)).GetActors() }
	slices.SortStableFunc(kinds, func(a, b *wire.InheritedKind) int { return cmp.Compare(actors(b), actors(a)) })
	kinds = kinds[:min(len(kinds), maxInheritedKinds)]
	slices.SortFunc(kinds, func(a, b *wire.InheritedKind) int { return strings.Compare(a.Kind, b.Kind) })
	return kinds
}

// mayInherit reports whether this datacenter has the copies of a kind, and is as fit as any for every one of its actors.
// It reads none of them, so its hosts must be as new as any that may have run one, and as any that could run it now.
func (t *Takeovers) mayInherit(of *wire.Takeover, kind string) bool {
	d, namespace, key := t.d, wire.NamespaceOf(kind), kind+"/"
	if !d.t.StandbyOf(namespace).On || !d.Copies.LastStandby(of.Home, of.FirstLife-1, namespace) || d.Failover.Home.FailsOver(kind) {
		return false
	}
	version := max(d.lastHosts(&wire.Binding{Key: key, Home: of.Home}).HostVersion, d.newestWithinReach(key))
	return !d.t.DiskSpace().RefusesGrowth() && d.NeedFit(d.t.DC(), Needs{Key: key, HostVersion: version, Host: Always}) == nil
}

// onRenew takes a peer's census, after the lives that the peer has met.
//
// A shard may have gone back to before its census, and have rejoined by way of peers that had yet to end theirs. Then their word
// brings news of its next life, and only that life's census counts. It is the same with a datacenter that has just been added.
func (t *Takeovers) onRenew(from *peer, m *wire.Renew) {
	if m.Census == nil || m.Census.Version != t.version || len(m.Seats) != len(t.d.firstLife) {
		return
	}
	if t.heir.censuses == nil {
		t.heir.censuses = map[wire.DC]heardCensus{}
	}
	t.heir.censuses[from.dc] = heardCensus{from.seat.Life, m.Census.InFlight}
	t.advanceSoon()
}

// conclude proposes to decide this datacenter's pending takeover, once it has every census.
func (t *Takeovers) conclude(pending *wire.Takeover) {
	d := t.d
	if t.census.result == nil {
		return
	}
	exceptions := slices.Clone(t.census.result.InFlight)
	for _, p := range d.peers {
		heard, ok := t.heir.censuses[p.dc]
		if !d.lost(p) && (!ok || heard.life != p.seat.Life) {
			return
		}
		exceptions = append(exceptions, heard.inFlight...)
	}
	slices.Sort(exceptions)
	next := pending.CloneVT()
	// An evacuation or a list of datacenters waits only for the claims that were made before this shard knew of it.
	next.Kinds = slices.DeleteFunc(next.Kinds, func(k *wire.InheritedKind) bool { return !t.mayInherit(pending, k.Kind) })
	if next.Exceptions = slices.Compact(exceptions); len(next.Kinds) == 0 || len(next.Exceptions) > maxExceptions {
		t.callOff()
		return
	}
	d.t.Note("proposed to decide a takeover")
	next.HeirLife, next.At = d.own().Life, wire.Millis(d.t.Wall())
	next.LostLives, next.ReleasedLives = d.Closure.lostLives(), d.hold.GetReleasedLives()
	t.heir.proposeAt, t.heir.pause = 0, 0 // it may be the heir of another home too
	t.propose(append(slices.Clone(t.record.Decided), next), nil)
}
