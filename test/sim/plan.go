package sim

import (
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// plan is the character of one run. Each run leaves out many of the operations and faults,
// since a rare order of events needs a few kinds often more than it needs every kind once.
type plan struct {
	datacenters, nodes, hosts, shards int // nodes and hosts are of each datacenter
	nonVoters                         quorum.Set
	length                            time.Duration
	commitTime                        time.Duration // at most, on a healthy disk

	keys          int
	ops           []wire.Op // to draw from
	opGap         time.Duration
	sleepAfter    time.Duration
	callTimeout   time.Duration
	restores      bool // the actor has a hook for lost state
	bigState      bool // some actors outgrow one page
	quickHandlers bool // none takes long enough to delay another call
	bigSurvey     bool // so do the bindings
	busyHosts     bool // see busyFor
	longKeys      bool // all are as long as a key may be
	largeReplies  bool
	coldDisks     bool // leaders read beside their turns, as a node's do: see leader.readers
	impatient     bool // some callers give up early, or lose their connections
	probing       bool // see probeHolders, whose questions also help versions along

	sockets        bool
	writeBytes     int           // that each write has beside the counter
	postBytes      int           // of some broadcasts
	closeHookDelay time.Duration // added to each close hook; only tests set it

	faults       []faultKind // to draw from
	faultGap     time.Duration
	quorumFirst  bool
	hostsWitness bool // no fault touches a host

	singleLinks    bool // see linkSeeds
	comparesHosts  bool // see node.misses
	keepsDeadlines bool // frames carry them, as on a real connection
	oneHome        bool // callers and faults keep to the first datacenter
	conditions     bool // see conditionSeeds
	grows          bool // see growthSeeds
	afresh         bool // see afreshSeeds

	standby standbyPlan // see standbySeeds

	realStore    bool          // see storeSeeds
	logWrites    uint32        // see store.StepperConfig
	rebuildAfter time.Duration // how long a node is silent before its replicas move
	storm        bool          // every fault strikes a node of the first datacenter
	drill        *drill        // nil if there is none
}

func (w *world) drawPlan() plan {
	const ms = time.Millisecond
	p := plan{
		datacenters: pick(w, 3, 5), nodes: pick(w, 1, 3), hosts: 1 + w.IntN(3), shards: pick(w, 1, 1, 2),
		length: 4*time.Second + w.upTo(14*time.Second), commitTime: pick(w, 1*ms, 5*ms, 30*ms),
		keys: 1 + w.IntN(4), opGap: pick(w, 60*ms, 150*ms, 400*ms),
		sleepAfter: pick(w, 50*ms, 600*ms, 20*time.Second), callTimeout: pick(w, slowestHandler/2, wire.MaxTimeout),
		restores: !w.oneIn(4), bigState: w.oneIn(40), bigSurvey: w.oneIn(40),
		faultGap: pick(w, 1000*ms, 2500*ms, 6000*ms), quorumFirst: w.oneIn(2), probing: w.oneIn(2),
	}
	if p.datacenters == 5 && w.oneIn(2) {
		p.nodes = 1 // fifteen nodes cost the most, and add little to nine
	}
	p.ops = []wire.Op{wire.Op_CALL, wire.Op_CALL}
	for op := wire.Op_CALL; op <= wire.Op_MOVE; op++ {
		p.ops = append(p.ops, slices.Repeat([]wire.Op{op}, pick(w, 0, 1, 1, 3))...)
	}
	for range 1 + w.IntN(5) {
		p.faults = append(p.faults, pick(w, faultKinds...))
	}
	p.impatient = w.oneIn(2)
	if w.oneIn(4) {
		p.opGap, p.faultGap = 60*ms, 1000*ms
		pick(w, themes...)(&p)
	}
	// P5 is judged on callers who wait.
	p.impatient = p.impatient && !p.quorumFirst && !slices.ContainsFunc(p.faults, func(k faultKind) bool { return k.cuts })
	return p
}

// themes are mixtures that chance alone draws too seldom. Most were added because a mutant nearly got away.
var themes = []func(*plan){
	func(p *plan) { // calls that are repeated while their actors are replaced
		p.keys, p.ops = 6, append(slices.Repeat([]wire.Op{wire.Op_CALL}, 6), wire.Op_DESTROY)
		p.faults, p.impatient, p.quorumFirst = named("kill", "noise"), true, false
	},
	func(p *plan) { // moves that are repeated among other moves
		p.keys, p.ops = 2, []wire.Op{wire.Op_MOVE, wire.Op_CALL, wire.Op_GET_OR_CREATE}
		p.faults, p.impatient, p.quorumFirst = named("depose", "noise"), true, false
	},
	func(p *plan) { // changes under new leaders
		p.ops = []wire.Op{wire.Op_MOVE, wire.Op_DESTROY, wire.Op_GET_OR_CREATE}
		p.faults, p.probing = named("depose", "depose", "cut off"), true
	},
	func(p *plan) { // rollbacks that only the hosts can tell of
		p.hostsWitness, p.faults = true, named("roll back", "roll back", "cut off")
	},
	func(p *plan) { // one loss after another
		p.datacenters, p.nodes, p.opGap = 5, 1, 5*p.opGap
		p.faults = named("lose", "lose", "wipe", "roll back", "kill", "cut some links")
	},
	func(p *plan) { // rejoins that some datacenter does not answer
		p.datacenters, p.nodes, p.opGap = 5, 1, 2*p.opGap
		p.faults = named("kill", "kill", "power cut", "cut off", "cut off", "roll back")
	},
}

// longSeeds is the bit of a seed that has three to six small datacenters, and time for one loss or rejoin to follow another.
const longSeeds = 1 << 55

func (w *world) planLongRun() {
	const ms = time.Millisecond
	p := &w.plan
	if p.hostsWitness {
		return
	}
	p.datacenters, p.nodes, p.shards, p.hosts = pick(w, 3, 4, 5, 5, 6), 1, 1, 1
	p.length, p.opGap, p.faultGap = 15*time.Second+w.upTo(30*time.Second), pick(w, 150*ms, 400*ms), pick(w, 1500*ms, 3000*ms, 6000*ms)
	p.keys, p.quickHandlers, p.bigState, p.bigSurvey = 2+w.IntN(4), true, false, false
	p.ops = []wire.Op{wire.Op_CALL, wire.Op_CALL, wire.Op_MOVE, wire.Op_MOVE, wire.Op_DESTROY, wire.Op_GET_OR_CREATE, wire.Op_LOOKUP_AUTHORITATIVE}
	p.faults = nil
	for range 2 + w.IntN(4) {
		p.faults = append(p.faults, pick(w, slices.Concat(faultKinds, named("roll back", "kill", "cut off"))...))
	}
	p.impatient = p.impatient && !slices.ContainsFunc(p.faults, func(k faultKind) bool { return k.cuts })
}

func named(names ...string) (kinds []faultKind) {
	for _, name := range names {
		kinds = append(kinds, faultKinds[slices.IndexFunc(faultKinds, func(k faultKind) bool { return k.name == name })])
	}
	return kinds
}

func (p plan) String() string {
	var faults []string
	for _, k := range p.faults {
		faults = append(faults, k.name)
	}
	return fmt.Sprintf("%d datacenters of %d nodes and %d hosts, %d shards, %d keys, %v of %q",
		p.datacenters, p.nodes, p.hosts, p.shards, p.keys, p.length, faults)
}

// tolerance is how many datacenters may be without their data at once.
func (p plan) tolerance() int {
	if p.hostsWitness {
		return 1 // the old home is the only witness of a move's copy, so two rollbacks could hide each other
	}
	if p.grows && p.datacenters == 1 {
		return 1 // once there is a second
	}
	return survivable(quorum.First(p.datacenters)&^p.nonVoters) + min(2, p.nonVoters.Len())
}
