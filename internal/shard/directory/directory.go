package directory

import (
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/consensus"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Directory is one shard's bindings, as one datacenter knows them.
type Directory struct {
	// Changed is called in the same batch as every write of a binding. The old record's may be nil.
	Changed func(old *wire.Record, next *wire.Binding)
	// Rejoined is called in the batch in which a rejoining shard begins to serve as a home, with whether data was in fact lost.
	Rejoined func(lostData bool)
	// Newest says which versions of hosts there are here, for the other datacenters to know.
	Newest func() []*wire.Newest
	newest ownList[*wire.Newest]
	// HasHost reports whether a kind has one here.
	HasHost func(kind string) bool
	// HostsOf describes those of one kind that may be given actors, or returns nil if there are none.
	HostsOf func(kind string) *wire.Newest
	// Copies are those that this datacenter holds of other homes' actors.
	Copies Copies
	// LateLosses lists the losses that every datacenter must hear of, and HeardOfLosses is given another's list.
	LateLosses    func() []*wire.Loss
	HeardOfLosses func([]*wire.Loss)
	// Declared is called in the batch that saves a declaration of loss, which makes orphans with no change to their bindings.
	Declared func()

	Voters    *Voters
	Deletions *Deletions
	Closure   *Closure
	Failover  *Failover
	Takeovers *Takeovers
	Promises  *Promises
	Bulletins *Bulletins
	RollCall  *RollCall

	t              *lead.Term
	consensus      consensus.Config
	peers          []*peer       // the other datacenters
	listeningSince time.Duration // when the term began, or its rejoin ended

	pulled lead.Job // learns the pages of their feeds

	cache     kv.Cache
	filter    filter
	open      map[string]*version // those in flight, by key
	undecided undecided           // their bytes
	deadVotes bool                // some have been deleted since the last sweep
	reads     map[uint64]*read
	readSeq   uint64
	fences    *createFences

	marks      []*mark
	remind     timer.Timer // sends them to the holders of leases again
	remindedAt time.Duration
	grantSeq   uint64

	firstLife  []uint32      // Progress.FirstLives. By datacenter: the lives before it were declared lost
	rejoining  timer.Timer   // repeats the surveys
	finishing  timer.Timer   // ends the rejoin as soon as nothing is in its way
	mustReopen bool          // see Outdated
	reopenAt   time.Duration // if actors are still in doubt by then

	methods     []string // the catalog: what hosts of this datacenter have announced, sorted
	methodsSum  uint64
	catalogSize catalogSize
	namespaces  namespaces
	hold        *wire.Binding // under holdKey, or nil; replaced and never changed
}

// Copies is this datacenter's holder of copies, as the choice of an orphan's next home needs it.
type Copies interface {
	// HostVersion returns the version of the host that wrote an actor's copy here, if there is one.
	HostVersion(*wire.Binding) (version uint64, found bool)
	// SeededUntil gives the field of that name for the Adoption of an orphan.
	SeededUntil(orphan *wire.Binding) uint64
	// LastStandby reports whether this datacenter was the last to have all of a namespace's state from a home, up to one of its lives.
	LastStandby(home wire.DC, life uint32, namespace string) bool
}

// Open takes up the work of the shard's last leader.
func Open(t *lead.Term) *Directory {
	d := &Directory{t: t, listeningSince: t.Now, open: map[string]*version{}, reads: map[uint64]*read{}}
	d.undecided.byNamespace = map[string]int{}
	d.cache = kv.NewCache(t.CacheBytes)
	d.Deletions = newDeletions(d)
	d.consensus.Self = t.DC()
	d.seatPeers()
	d.remind.Fire = d.remindOfMarks
	d.loadCatalog()
	d.loadFeed()
	d.loadChangeLog()
	d.RollCall = &RollCall{d: d}
	d.Closure = &Closure{d: d, record: d.Binding(closedKey).GetClosure()}
	d.loadLosses()
	d.hold, d.Voters = d.Binding(holdKey), newVoters(d)
	d.Failover, d.Takeovers = newFailover(d), newTakeovers(d)
	d.Promises, d.Bulletins = newPromises(d), newBulletins(t)
	d.loadNamespaces()
	d.fences = loadCreateFences(d)
	if t.Suspect || t.Progress.Rejoining {
		d.startRejoin()
	} else {
		d.serve(d.storedVotesAndIntents())
	}
	d.shareLives()
	return d
}

// serve begins to vote and to answer, with the versions that were in flight.
func (d *Directory) serve(inFlight []*wire.Vote) {
	d.updateFastPath()
	d.finishFounding() // a lone datacenter has nobody to wait for
	for _, vote := range inFlight {
		d.resume(vote)
		d.t.FlushIfFull()
	}
	d.t.Every(renewEvery, d.renewAll)
	d.t.Every(rejoinEvery, d.surveyLatecomers)
	d.t.Every(trimEvery, d.trimChangeLog)
	d.t.Every(renewEvery, d.followLogs)
	d.t.Every(renewEvery, d.surveyAfterLosses)
	d.t.Every(renewEvery, d.Deletions.watch)
	d.t.Every(trimEvery, d.trimFeed)
	d.t.Every(trimEvery, d.sweepVotes)
}

// Serving reports whether the shard may vote. If not, it is rejoining.
func (d *Directory) Serving() bool { return !d.t.Progress.Rejoining }

// ServingAsHome reports whether the shard may run its own actors. One that is rejoining may, on an operator's word.
func (d *Directory) ServingAsHome() bool { return d.Serving() || d.t.Progress.ServesAsHome }

// Pending counts the versions in flight, the reads and the marks.
func (d *Directory) Pending() int { return len(d.open) + len(d.reads) + len(d.marks) }

// Admits reports whether a frame from another datacenter is between the present lives of two serving shards.
// A peer that has yet to answer this shard's survey is not admitted: it may know of things that this shard has forgotten.
func (d *Directory) Admits(f wire.Frame) bool {
	p := d.peer(f.From.DC())
	if !d.founded() && !exchangesBeats(f.Body) {
		return false
	}
	return p != nil && d.Serving() && !d.lost(p) && !p.unsurveyed() && f.FromLife == p.seat.Life && f.ToLife == d.own().Life
}

func (d *Directory) own() *wire.Seat { return d.t.Progress.Seats[d.t.DC()] }

// Receive handles a frame from another datacenter.
func (d *Directory) Receive(f wire.Frame) {
	p := d.peer(f.From.DC())
	if p == nil || d.Closure.Retired(p.dc) {
		return
	}
	d.Voters.lineage.checkSender(p, f)
	if !d.fromLostLife(f) {
		d.learnLosses(declarationsIn(f.Body))
	}
	if d.gone() {
		return
	}
	if !d.fromLostLife(f) {
		p.spokeAt = d.t.Now
	}
	switch m := f.Body.(type) {
	case *wire.Survey:
		d.onSurvey(p, f.FromLife, m)
	case *wire.Surveyed:
		d.onSurveyed(p, m)
	case *wire.LossPoll:
		d.onLossPoll(p, m)
	case *wire.LossReport:
		d.onLossReport(p, f.FromLife, m)
	default:
		switch {
		case d.Admits(f):
			d.receive(p, m)
		case d.Serving() && !d.lost(p) && f.ToLife > d.own().Life:
			d.Witness(uint64(f.ToLife) << lifeShift) // a life that has come back after a later one gets no Grant to say so
		case d.Serving() && !d.founded() && f.FromLife > p.seat.Life && exchangesBeats(m):
			d.WitnessLoss() // a peer sends those only once this shard has answered its survey, and so has met its life
		case !d.Serving() && f.FromLife == p.seat.Life:
			d.onPeerServing(p)
		}
	}
}

func (d *Directory) receive(p *peer, body wire.Message) {
	p.heardAt = d.t.Now
	if d.lacksRoomFor(body) {
		d.t.Note("dropped a new key for lack of disk space, or of time")
		return
	}
	switch m := body.(type) {
	case *wire.Consensus:
		d.onConsensus(p, m)
	case *wire.Decided:
		d.Learn(m.Binding)
	case *wire.Read:
		d.onRead(p, m)
	case *wire.ReadResult:
		d.onReadResult(p, m)
	case *wire.Feed:
		d.onFeed(p, m)
	case *wire.Pull:
		d.onPull(p, m)
	case *wire.Renew:
		d.onRenew(p, m)
	case *wire.Grant:
		d.onGrant(p, m)
	}
}
