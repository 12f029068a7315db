package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// warmUp lets a new cluster elect its leaders and register its hosts.
const warmUp = 1500 * time.Millisecond

// world is one run. Its time is the true time, which no process can read.
type world struct {
	*rand.Rand
	plan   plan
	now    time.Duration
	events timer.Queue

	cluster     *cluster.Cluster
	datacenters []*datacenter
	network     network
	hosts       map[wire.Addr]*host // every one that ever ran

	turmoil   bool      // callers and faults are at work
	outcasts  check.DCs // that healQuorum has left cut off
	drilling  bool      // but only the faults of a drill
	keys      []*key
	ops       []*operation
	faults    []*fault
	ambushes  []ambush
	visitors  []*visitor
	deeds     []*deed
	unsaved   unsaved
	instances *instances
	alarms    alarms
	deploys   deploys
	agents    *agents  // nil unless the seed has agentSeeds
	workers   *workers // nil unless it has taskSeeds
	schedules schedules
	lazy      *lazyHosts
	surge     *surge    // nil unless it has surgeSeeds
	operator  *operator // nil unless it has restoreSeeds
	imports   *imports  // nil unless it has importSeeds
	costs     *costs    // nil unless a test counts them
	admin     admin

	standbySetting standbySetting
	residency      residency
	evacuation     evacuation
	crowd          crowd
	growth         growth
	turnover       turnover
	retirement     retirement
	receiptsExpire map[string]time.Duration // by ID: see waitsForReceipts
	receiptsSaved  map[string]time.Duration // see noteReceipts
	replicated     replicated
	failovers      failovers
	uneven         uneven
	revisions      map[revised]contents // every state that a home has committed, if the seed has standbySeeds | replicatedKindSeeds | residencySeeds

	copiedReceiptBytes int // 0 unless the seed has receiptSeeds

	shortOfMemory   bool // the seed has memorySeeds
	nodesShort      bool // the seed has nodeMemorySeeds
	deposesAtWakes  bool // it has wakeSeeds
	diskWillWitness bool // a drill has kept a disk that will show a loss

	quarantines map[string]quarantine // by key
	faultsEnded time.Duration         // when the last one did

	history        *check.History
	executions     []check.Execution
	saved          map[uint32]bool // by execution: its receipt has committed
	firstSaves     []*string       // each call's savedBy, in the order in which they were set
	declined       map[uint32]bool // the executions that might have written, and did not
	inspections    []*wire.Reply   // by number: what each must show at least
	outcomeQueries map[string]bool // the idempotency keys that an outcome query has looked for
	calmPosts      map[string]int  // by actor: the bytes of large posts since no socket may be closed
	decided        map[version]*wire.Binding
	latest         map[string]*wire.Binding
	notes          map[string]int
	digest         uint64
	trace          io.Writer
}

// datacenter holds the latest process on each of its machines, running or not.
type datacenter struct {
	index    wire.DC
	name     string
	servedAt time.Duration // when one that was added was seen to serve
	added    bool          // to a cluster that was serving
	nodes    []*node
	hosts    []*host
	client   *client
	groups   []*group    // by shard
	space    *wire.Space // nil while its disks have room

	machines []*machine // of its nodes; nil unless they run the real store

	damaged bool  // it has lost data, and has yet to make up for that
	loss    *loss // not nil while its seat is empty
	losses  []*loss
}

// features has every bit of a seed that adds something to its run. Any of them go together.
const features = turnoverSeeds | lazySeeds | sqlSeeds | taskSeeds | scheduleSeeds | unsavedSeeds | boundSeeds |
	alarmSeeds | agentSeeds | deploySeeds | restoreSeeds | storeSeeds | memorySeeds | nodeMemorySeeds | spaceSeeds | evacuationSeeds |
	surgeSeeds | wakeSeeds | linkSeeds | conditionSeeds | longSeeds | handoverSeeds | afreshSeeds | standbySeeds | replicatedKindSeeds |
	failoverSeeds | shapeSeeds | growthSeeds | retirementSeeds | receiptSeeds

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0xbe57)), trace: trace,
		hosts: map[wire.Addr]*host{}, decided: map[version]*wire.Binding{}, notes: map[string]int{},
		saved: map[uint32]bool{}, outcomeQueries: map[string]bool{}, quarantines: map[string]quarantine{},
		latest: map[string]*wire.Binding{}, declined: map[uint32]bool{}, revisions: map[revised]contents{},
		receiptsExpire: map[string]time.Duration{},
	}
	w.plan, w.alarms.on = w.drawPlan(), seed&alarmSeeds != 0
	if seed&longSeeds != 0 {
		w.planLongRun()
	}
	if seed&wakeSeeds != 0 {
		w.planWakes()
	}
	if seed&linkSeeds != 0 {
		w.planLinks()
	}
	if seed&handoverSeeds != 0 {
		w.planHandovers()
	}
	if seed&lazySeeds != 0 {
		w.planLazy()
		if seed&sqlSeeds != 0 {
			w.planSQL()
		}
	}
	if seed&agentSeeds != 0 {
		w.hireAgents()
	}
	if w.schedules.on = seed&scheduleSeeds != 0; w.schedules.on || seed&taskSeeds != 0 {
		w.hireWorkers()
	}
	w.shortOfMemory, w.nodesShort = seed&memorySeeds != 0, seed&nodeMemorySeeds != 0
	w.plan.largeReplies, w.plan.longKeys, w.plan.conditions = seed%3 == 2, seed%7 == 6, seed&conditionSeeds != 0
	w.plan.busyHosts, w.plan.coldDisks = seed%5 == 4, hasColdDisks(seed)
	if seed&restoreSeeds != 0 {
		w.hireOperator()
	}
	if seed&importSeeds != 0 && w.operator == nil {
		w.planImports()
		w.imports.deletes = seed&deletionSeeds != 0
	}
	if seed&afreshSeeds != 0 {
		w.planAfresh()
	}
	if seed&standbySeeds != 0 {
		w.planStandby()
	}
	if seed&standbySeeds != 0 && seed&unevenSeeds == takeoverSeeds {
		w.planTakeovers()
	}
	if seed&deploySeeds != 0 {
		w.planDeploys()
	}
	if seed&surgeSeeds != 0 {
		w.planSurge()
		w.plan.standby.queueBytes = 0 // a queue of a few bytes carries one actor in a round trip, and a surge has over a hundred
	}
	if seed&spaceSeeds != 0 {
		w.planFullDisks()
	}
	if seed&storeSeeds != 0 {
		w.planStores()
	}
	if seed&shapeSeeds != 0 {
		w.planShape()
	}
	if seed&growthSeeds != 0 {
		w.planGrowth()
		w.retirement.used = seed&retirementSeeds != 0
	}
	if seed&turnoverSeeds != 0 {
		w.planTurnover()
	}
	if seed&standbySeeds != 0 && seed&replicatedKindSeeds != 0 && w.plan.datacenters > 1 {
		w.planReplicatedKinds()
	}
	if seed&switchSeeds != 0 && w.plan.standby.used {
		w.plan.standby.switched = true
	}
	if seed&failoverSeeds != 0 && w.plan.standby.kindsWait {
		w.planFailover()
	}
	if seed&unevenSeeds == unevenSeeds && w.failovers.used {
		w.planUneven()
	}
	if seed&standbySeeds != 0 && seed&residencySeeds != 0 && w.plan.datacenters > 2 {
		w.planResidency()
	}
	if seed&evacuationSeeds != 0 {
		w.evacuation.precopyBytes = int(seed / 8 % 2)
		if p := &w.plan.standby; seed&lazySeeds != 0 && p.kindsWait && p.queueBytes > 0 {
			p.queueBytes = leastRealQueue // a smaller one carries 4 KiB in a round trip, so a new standby would take longer than a call may
		}
	}
	if seed&(evacuationSeeds|retirementSeeds) != 0 {
		w.plan.drill = nil // its limits on time are for an actor that stays in its home
	}
	w.evacuation.used = seed&evacuationSeeds != 0 && w.plan.datacenters > 1
	if seed&receiptSeeds != 0 {
		w.planReceipts()
	}
	if seed&followSeeds == followSeeds {
		w.planFollowing()
	}
	number := seed &^ features
	if w.plan.standby.used { // in any other seed that bit is part of the number
		number &^= switchSeeds
	}
	if w.plan.sockets = number >= SocketSeeds; w.plan.sockets {
		w.plan.postBytes = pick(w, 0, 0, 0, 0, 0, 0, 30<<10, 30<<10, 30<<10, 900<<10)
	}
	if seed&unsavedSeeds != 0 {
		w.unsaved = unsaved{on: true, largeLeft: 12}
	}
	if seed&boundSeeds != 0 {
		w.planInstances()
	}
	if w.plan.singleLinks {
		w.plan.postBytes = min(w.plan.postBytes, 30<<10) // it has so many visitors that larger posts would take minutes to simulate
	}
	w.logf("%v", w.plan)
	return w
}

// found creates the cluster and starts every process.
func (w *world) found() {
	p := &w.plan
	w.cluster = &cluster.Cluster{ID: "sim", Shards: p.shards, Namespaces: []string{namespace}}
	run := check.Run{NodesPerDC: p.nodes}
	for i, rank := range w.Perm(p.datacenters) {
		dc := &datacenter{index: wire.DC(i), name: fmt.Sprint("dc", i)}
		w.datacenters, run.Datacenters = append(w.datacenters, dc), append(run.Datacenters, dc.name)
		w.cluster.Datacenters = append(w.cluster.Datacenters,
			cluster.Datacenter{Name: dc.name, Rank: rank, NonVoting: p.nonVoters.Has(dc.index), Nodes: w.nameNodes(dc.name)})
	}
	run.Voters = check.Always(check.DCs(w.cluster.FoundingVoters().Present))
	w.growth.files = []*cluster.Cluster{w.cluster}
	w.history = check.NewHistory(run)
	w.layCables()
	for _, dc := range w.datacenters {
		w.build(dc)
	}
	w.drawKeys()
}

func (w *world) nameNodes(dc string) (nodes []cluster.Node) {
	for i := range w.plan.nodes {
		name := fmt.Sprint(dc, ".", i)
		nodes = append(nodes, cluster.Node{Name: name, Address: name})
	}
	return nodes
}

// build gives a datacenter its machines, and starts them. Those of one that is added have empty disks.
func (w *world) build(dc *datacenter) {
	p := &w.plan
	dc.nodes, dc.hosts = make([]*node, p.nodes), make([]*host, p.hosts)
	if p.realStore {
		w.installMachines(dc)
	}
	if dc.added {
		dc.wipeMachines(w.now)
	}
	w.startAll(dc)
	dc.client = w.newClient(dc)
	for shard := len(dc.groups); shard < p.shards; shard++ {
		dc.groups = append(dc.groups, w.newGroup(dc, wire.Shard(shard)))
	}
	for _, g := range dc.groups {
		g.suspect = g.suspect || dc.added
	}
}

// startAll starts whichever of a datacenter's nodes and hosts are not there.
func (w *world) startAll(dc *datacenter) {
	for i := range dc.nodes {
		w.startNode(dc, i)
	}
	for i := range dc.hosts {
		w.startHost(dc, i)
	}
}

// processes lists a datacenter's nodes, and then its hosts.
func (dc *datacenter) processes() []*process {
	var all []*process
	for _, n := range dc.nodes {
		all = append(all, n.process)
	}
	for _, h := range dc.hosts {
		all = append(all, h.process)
	}
	return all
}

func (dc *datacenter) set() check.DCs { return check.SetOf(check.DC(dc.index)) }

// after calls fn once d has passed.
func (w *world) after(d time.Duration, fn func()) { w.events.Set(&timer.Timer{Fire: fn}, w.now+d) }

// every calls fn at the given period, for ever.
func (w *world) every(period time.Duration, fn func()) {
	t := new(timer.Timer)
	t.Fire = func() {
		w.events.Set(t, w.now+period)
		fn()
	}
	w.events.Set(t, w.now+w.upTo(period))
}

// runFor jumps from each event to the next.
func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for due, ok := w.events.Next(); ok && due <= end; due, ok = w.events.Next() {
		w.now = due
		w.events.Run(due)
	}
	w.now = end
}

func (w *world) oneIn(n int) bool { return w.IntN(n) == 0 }

func (w *world) upTo(limit time.Duration) time.Duration {
	return 1 + time.Duration(w.Int64N(int64(limit)))
}

// spread draws a time up to limit, with short ones far more likely than under upTo.
func (w *world) spread(limit time.Duration) time.Duration { return w.upTo(1 + limit>>w.IntN(6)) }

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

func (w *world) note(event string) { w.notes[event]++ }

// witness folds an event into the run's digest.
func (w *world) witness(hash uint64) {
	w.digest = (w.digest ^ hash ^ uint64(w.now)) * 0x9e3779b97f4a7c15
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %.600s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}
