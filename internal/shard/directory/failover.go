package directory

import (
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// An actor that fails over runs only while its home holds the *failover lease* whose number is in its binding.
//
// Each home has a key that no actor can have, and version N of that key ends its lease N. The lease itself is a majority's word
// that it has had no hand in that version, and will take none for a while. Every decision needs a majority too, so by the time
// that anyone learns of the end, the lease has run out. The actors under that number are then orphans.
//
// One rule keeps that word: a shard never has that version open while a grant of its own may be running. Votes that are forgotten,
// and voters that change, are left to the consensus. See journal/automatic-failover.md.
const (
	failoverKeys = "/failover/"
	// FailoverLease is under 3 s on the slowest clock.
	FailoverLease = 2800 * time.Millisecond
)

func failoverKey(dc wire.DC) string { return failoverKeys + strconv.Itoa(int(dc)) }

// Failover is one shard's part in every home's failover lease, its own included.
type Failover struct {
	// These must be set before the first event.
	Home FailoverHome
	// Behind lists the namespaces whose standbys may lack something that was saved up to a beat.
	Behind func(beat uint64) []string

	d      *Directory
	leases [quorum.MaxDatacenters]*failoverLease // read from the store when first needed

	heldUntil time.Duration // this home's present lease
	copied    copiedState
	naming    naming
	outlook   outlook
	suspects  quorum.Set // as last told to the others
	review    timer.Timer
	recount   *leaseRecount // nil unless one is under way
}

// FailoverHome is this datacenter's home, as Failover needs it.
type FailoverHome interface {
	// Wanted reports whether some host runs a kind that fails over, and FailsOver whether all the hosts of one kind say that it does.
	Wanted() bool
	FailsOver(kind string) bool
	// Extended is called when the home's lease has grown, with how much was left of it before.
	Extended(left time.Duration)
}

// failoverLease is the present lease of one home.
type failoverLease struct {
	key    string
	ending *wire.Binding // the last version of that, or nil
	saved  wire.FailoverHome
	partly *wire.PartlyCopied // that home's last word that it had all namespaces copied but some, or nil

	grantedUntil  time.Duration // by this shard
	withheldUntil time.Duration // it grants no more, so as to be free to vote
	proposesBy    time.Duration // the same for a proposal of its own, but only while it suspects the home
	backsUsUntil  time.Duration // that datacenter's grant of this home's lease

	watch leaseWatch
}

func (l *failoverLease) number() uint64 { return l.ending.GetVersion() + 1 }

// left reports whether an actor has failed over from the lease, which has therefore ended, though that decision has yet to come.
func (l *failoverLease) left() bool { return l.saved.LeftLease >= l.number() }

func newFailover(d *Directory) *Failover {
	f := &Failover{d: d}
	f.review.Fire = f.advance
	return f
}

// advance runs twice a second, and whenever it may find something new.
func (f *Failover) advance() {
	f.answerNames()
	f.reviewSuspects()
	f.watchDeletions()
}

func (f *Failover) of(dc wire.DC) *failoverLease {
	if f.leases[dc] == nil {
		l := &failoverLease{key: failoverKey(dc), grantedUntil: f.d.t.Inherited(FailoverLease)}
		l.ending, f.leases[dc] = f.d.Binding(l.key), l
		f.load(l)
	}
	return f.leases[dc]
}

// endedBy returns the lease that a key's next version ends, or nil if it is any other key.
func (f *Failover) endedBy(key string) *failoverLease {
	digits, ok := strings.CutPrefix(key, failoverKeys)
	if !ok {
		return nil
	}
	dc, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || dc >= quorum.MaxDatacenters {
		return nil
	}
	return f.of(wire.DC(dc))
}

// mayVote reports whether this shard may open a key's next version. If its own grant is in the way, it lets that run out,
// since whoever has voted grants nothing until the version is decided.
func (f *Failover) mayVote(key string) bool {
	l := f.endedBy(key)
	if l == nil || f.d.t.Now >= l.grantedUntil {
		return true
	}
	f.d.t.Note("let a failover lease run out before voting")
	l.withheldUntil = l.grantedUntil + FailoverLease // the proposer asks again before then
	return false
}

// grant returns for how long this shard promises to take no part in ending a lease.
func (f *Failover) grant(l *failoverLease) time.Duration {
	d := f.d
	if !d.founded() || d.InFlight(l.key) || l.left() || d.t.Now < max(l.withheldUntil, l.proposesBy) {
		return 0
	}
	length := d.t.Lease(FailoverLease)
	l.grantedUntil = max(l.grantedUntil, d.t.Now+clock.Outlast(length))
	return length
}

// asks reports whether this home has any use for a lease.
func (f *Failover) asks() bool { return f.Home.Wanted() || f.HasActors() }

// HasActors reports whether any of this home's actors fails over.
func (f *Failover) HasActors() bool { return len(f.of(f.d.t.DC()).saved.Actors) > 0 }

// hasMajority reports whether this home should get a lease, for all that it knows.
func (f *Failover) hasMajority() bool {
	_, unsurveyed := f.d.Unsurveyed()
	return !unsurveyed && f.d.consensus.Voters.Quorum(f.d.InReach())
}

// leaseless reports whether a datacenter is known to be unable to get a lease.
func (f *Failover) leaseless(dc wire.DC) bool {
	if dc == f.d.t.DC() {
		return !f.hasMajority()
	}
	w := &f.of(dc).watch
	return w.asks && !w.hasMajority
}

// fill adds to a Renew.
func (f *Failover) fill(m *wire.Renew) *wire.Renew {
	number := f.of(f.d.t.DC()).number()
	if uncopied, known := f.uncopied(); known && len(uncopied) == 0 {
		m.CopiedUnder = number
	} else if known && f.timeToName(len(uncopied)) {
		m.PartlyCopiedUnder, m.UncopiedNamespaces = number, uncopied
	}
	if asks := f.asks(); asks || f.suspects != 0 {
		m.Failover = &wire.FailoverNews{Held: f.d.t.Now < f.heldUntil, Suspects: uint32(f.suspects), SuspectedLeases: f.sumOfNumbers(f.suspects)}
		if asks {
			m.Failover.Lease, m.Failover.HasMajority = number, f.hasMajority()
			own := &f.of(f.d.t.DC()).saved
			m.Failover.Holders, m.Failover.HoldersApart = own.Holders, own.HoldersApart
			m.Failover.HoldersSince, m.Failover.HoldersLease = own.HoldersSince, own.HoldersLease
		}
	}
	return m
}

// onRenew adds to the Grant that answers a Renew.
func (f *Failover) onRenew(from *peer, m *wire.Renew, answer *wire.Grant) {
	t, l := f.d.t, f.of(from.dc)
	f.noteCopied(from.dc, m)
	f.hear(l, m.Failover)
	l.watch.noteKinds(from.newest.get())
	f.noteHolders(from.dc, m.Failover, answer)
	switch asked := m.Failover.GetLease(); {
	case asked == l.number():
		answer.FailoverGranted, answer.FailoverGrantedFor = asked, int64(f.grant(l))
	case asked != 0 && asked < l.number():
		t.Send(from.addr(), &wire.Decided{Binding: l.ending}) // the feed may have much else to bring first
	}
	if t.Now < f.heldUntil {
		answer.FailoverHeld, answer.FailoverHeldFor = f.of(t.DC()).number(), int64(f.heldUntil-t.Now)
	}
}

// onGrant extends this home's lease as far as a majority backs it.
func (f *Failover) onGrant(from *peer, m *wire.Grant) {
	d := f.d
	if m.FailoverGranted == 0 || m.HolderTerm != d.t.NumberInLife() || m.FailoverGranted != f.of(d.t.DC()).number() {
		return
	}
	f.noteKnownHolders(from.dc, m)
	// One that is yet to be surveyed may have proposed the end without knowing of this life, whose generations the next home
	// would then give out again.
	if _, unsurveyed := d.Unsurveyed(); unsurveyed {
		return
	}
	backer := f.of(from.dc)
	backer.backsUsUntil = max(backer.backsUsUntil, time.Duration(m.AskedAt+m.FailoverGrantedFor))
	var until time.Duration
	for _, p := range d.peers {
		end := f.of(p.dc).backsUsUntil
		backers := d.peersThat(func(other *peer) bool { return f.of(other.dc).backsUsUntil >= end })
		if d.consensus.Voters.Quorum(backers.With(d.t.DC())) {
			until = max(until, end)
		}
	}
	until = min(until, d.t.Now+f.grant(f.of(d.t.DC())))
	if left := f.heldUntil - d.t.Now; until > max(f.heldUntil, d.t.Now) {
		f.heldUntil = until
		f.Home.Extended(left)
	}
}

// onEnded is part of the batch that saves the end of a lease.
func (f *Failover) onEnded(b *wire.Binding) {
	l := f.of(b.Home)
	l.ending, l.withheldUntil, l.proposesBy, l.watch.heldAt = b.CloneVT(), 0, 0, f.d.t.Now
	f.suspects &^= quorum.Of(b.Home)
	f.countAsEnded(l)
	for _, p := range f.d.peers {
		other := f.of(p.dc)
		other.watch.suspects &^= quorum.Of(b.Home)
		if b.Home == f.d.t.DC() {
			other.backsUsUntil, f.heldUntil = 0, 0
		}
	}
}

// onAdopted is part of the batch that saves an adopted actor's binding, and so comes before any answer to a search for its state.
// A home that was declared lost is left out, since its replacement goes on under the same lease.
func (f *Failover) onAdopted(last *wire.Adoption) {
	for _, a := range FormerHomes(last) {
		if l := f.of(a.Home); a.Undeclared && a.FailoverLease > l.saved.LeftLease {
			l.saved.LeftLease = a.FailoverLease
			f.save(l)
		}
	}
	if f.of(f.d.t.DC()).left() { // if its clock has stood still, it would speak for all of that lease's actors without this one
		f.heldUntil = 0
	}
}

// Lease returns the number of this home's lease, and until when it holds that.
func (f *Failover) Lease() (number uint64, until time.Duration) {
	return f.of(f.d.t.DC()).number(), f.heldUntil
}

// Held returns that number, or 0 if this home does not hold the lease now.
func (f *Failover) Held() uint64 {
	if number, until := f.Lease(); f.d.t.Now < until {
		return number
	}
	return 0
}

// Obtainable returns that number, or 0 if this home knows of a reason why it would not get the lease within a round trip or two.
func (f *Failover) Obtainable() uint64 {
	if !f.hasMajority() {
		return 0
	}
	return f.of(f.d.t.DC()).number()
}

// Covers reports whether an actor needs no lease, or is this home's under the one that it holds.
func (f *Failover) Covers(b *wire.Binding) bool {
	t := f.d.t
	return b.GetFailoverLease() == 0 || b.Home == t.DC() && b.FailoverLease == f.of(b.Home).number() && t.Now < f.heldUntil
}

// NeedLease returns an error unless Covers is true.
func (f *Failover) NeedLease(b *wire.Binding) *wire.Error {
	if f.Covers(b) {
		return nil
	}
	err := wire.Errorf(wire.CodeUnavailable, "the actor fails over by itself, so it does not run in %s while that has no lease from a majority of the datacenters",
		f.d.name(f.d.t.DC()))
	err.CutOff = f.d.NeedMajority() != nil
	return err
}

// Ended reports whether b is a live actor whose lease has ended. Its home still keeps its state, until it has another binding.
func (f *Failover) Ended(b *wire.Binding) bool {
	return b.GetFailoverLease() != 0 && b.Live() && b.FailoverLease < f.of(b.Home).number()
}

// Endings returns a number that rises whenever a lease ends, and is 0 before the first.
func (f *Failover) Endings() uint64 {
	everyone := f.d.t.Cluster.Everyone()
	return f.sumOfNumbers(everyone) - uint64(everyone.Len())
}

func (f *Failover) sumOfNumbers(homes quorum.Set) (sum uint64) {
	for dc := range homes.All() {
		sum += f.of(dc).number()
	}
	return sum
}

// NeedVoters returns an error if there are too few voters for any to fail over.
func (f *Failover) NeedVoters() *wire.Error {
	if f.d.consensus.Voters.SurviveOne() {
		return nil
	}
	err := wire.Errorf(wire.CodeUnavailable, "the actor's kind asks for automatic failover, which needs three voting datacenters: add some with `berth dc add` and `berth dc voters`")
	err.CutOff = true // so that its caller hears at once
	return err
}

// leaseForNew returns the lease of an actor that is created in a home. If that is a wrong guess, the home mends it.
func (f *Failover) leaseForNew(home wire.DC, key string) uint64 {
	if !f.failsOverIn(home, wire.KindOf(key)) || f.NeedVoters() != nil {
		return 0
	}
	return f.of(home).number()
}

func (f *Failover) failsOverIn(home wire.DC, kind string) bool {
	if home == f.d.t.DC() {
		return f.Home.FailsOver(kind)
	}
	return f.of(home).watch.kinds[kind]
}

// LeaseAfter returns the lease of an actor that goes to another home.
func (f *Failover) LeaseAfter(b *wire.Binding, home wire.DC) uint64 {
	if b.FailoverLease == 0 {
		return 0
	}
	return f.of(home).number()
}

// firstLifeAfter returns a life of an orphan's home in which that has never run it, so that its next generations are all new.
func (f *Failover) firstLifeAfter(b *wire.Binding) uint32 {
	return max(f.of(b.Home).ending.Failover.FirstLife, f.d.t.Life(b.Home)+1, b.HomeLife+1)
}
