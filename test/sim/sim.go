// Package sim runs a whole cluster in one goroutine, on a simulated network, disks and clocks,
// to find the orders of events that break a promise. It runs Berth's own shard leaders, gateways,
// meshes, hosts and client retries. Their drivers are stand-ins, and so is the Raft store in most seeds.
// A seed with the bit storeSeeds runs the real store instead, on a disk for each node (realstore.go). It adds faults of
// single nodes and disks (storefaults.go), checks of each shard's history (history.go), and time limits on recovery (drills.go).
//
// A seed decides everything: the cluster's shape, the workload, the faults, and every delay.
// The same seed on the same code replays exactly:
//
//	go test ./test/sim -run TestReplay -seed 42
//
// A run has three acts. Callers work while faults strike (workload.go, faults.go, loss.go).
// Then a quorum heals and must make progress, and then everything does (recovery.go).
// Throughout, invariants.go and leases.go compare what is said and run with what is on the disks,
// and at the end package check judges the record against P1 to P7 and P9. From SocketSeeds on there are WebSockets too (visitors.go), and deeds.go checks P8.
// A seed with the bit alarmSeeds adds alarms, which alarm.go checks; one with agentSeeds adds streams, hooks and calls
// between actors (agent.go, quests.go); one with deploySeeds gives hosts versions (deploy.go);
// one with linkSeeds cuts and stalls single links and holds leaders up while they change (links.go, stall.go), and asks
// again about calls that have succeeded (hindsight.go); one with conditionSeeds has calls that write only in some states;
// one with longSeeds has time for many losses (plan.go);
// one with afreshSeeds has releases that start actors afresh (afresh.go);
// one with standbySeeds copies state to a second datacenter (standby.go), which copies.go checks, and has calls wait for that (replicated.go),
// or with replicatedKindSeeds too has every kind wait (replicated_kinds.go), and with failoverSeeds also fail over (failover.go),
// or with switchSeeds too has that turned off and on, which must lose nothing (switched.go),
// or with residencySeeds too has a list of the datacenters that may hold state (residency.go);
// one with failoverSeeds and unevenSeeds has idle namespaces, and a datacenter with no host or outdated ones (uneven.go);
// one with shapeSeeds has one or two datacenters, or some that do not vote (shapes.go);
// one with scheduleSeeds has actors that only their schedules wake (schedules.go);
// one with growthSeeds adds datacenters and changes the voters (growth.go), and with retirementSeeds too retires one (retirement.go);
// one with lazySeeds loads keys on demand, into a tiny cache (lazy.go), and with sqlSeeds too runs SQLite on those (sql.go);
// one with evacuationSeeds empties a datacenter (evacuation.go);
// one with followSeeds has actors that follow their callers (follow.go);
// one with importSeeds imports actors of another cluster (imports.go), and with deletionSeeds too deletes their namespace (deletion.go);
// one with turnoverSeeds and storeSeeds adds and removes nodes (turnover.go);
// one with surgeSeeds overloads a datacenter (surge.go);
// and one with restoreSeeds adds backups and restores (operator.go), which backups.go checks.
package sim

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"berth.dev/berth/internal/ops/check"
)

// Outcome is what one seed came to.
type Outcome struct {
	// Err says what went wrong, or is nil if every promise and invariant held.
	Err error
	// Digest covers every frame and commit, and when it happened.
	Digest uint64
	// Notes counts the branches that were reached, in Berth and in the simulator.
	Notes map[string]int
	Ops   int
}

// Run simulates one seed. If trace is not nil, it gets a line for each event.
func Run(seed uint64, trace io.Writer) Outcome { return newWorld(seed, trace).run() }

func (w *world) run() Outcome {
	defer w.closeStores()
	defer w.closeDatabases()
	err := w.play()
	if errors.Is(err, errUnwitnessed) {
		w.note("sim: store: ended at a loss that nobody witnessed")
		err = nil
	} else if err == nil {
		w.history.Run.Lists = w.residency.lists
		if result := check.Check(w.history); !result.OK() {
			err = historyError{result}
		}
	}
	return Outcome{Err: err, Digest: w.digest, Notes: w.notes, Ops: len(w.ops)}
}

// historyError is the checker's verdict on a run that kept every invariant to its end.
type historyError struct{ check.Result }

func (e historyError) Error() string { return e.String() }

var errUnwitnessed = errors.New("a loss had no witness")

// violation unwinds a run from wherever an invariant was found broken.
type violation string

func (w *world) failf(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// catch is deferred, and gives what has ended a run early.
func (w *world) catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case unwitnessedLoss:
		*err = errUnwitnessed
	case violation:
		*err = fmt.Errorf("at %v: %s", w.now, cause)
	default:
		*err = fmt.Errorf("at %v: panic: %v\n%s", w.now, cause, debug.Stack())
	}
}

func (w *world) play() (err error) {
	defer w.catch(&err)
	w.found()
	w.runFor(warmUp)

	if w.surge != nil {
		w.runSurge()
		w.surgeAmidFaults()
	}
	w.turmoil = true
	w.moveCrowd()
	w.offerWork()
	if w.agents != nil {
		w.offerQuests()
	}
	if w.workers != nil {
		w.offerTasks()
	}
	if w.schedules.on {
		w.offerSentries()
	}
	w.scheduleFaults()
	if w.plan.singleLinks {
		w.scheduleAmbushes()
	}
	w.troubleStandby()
	w.troubleTakeovers()
	w.troubleFailover()
	w.troubleResidency()
	w.troubleIdleNamespaces()
	w.troubleEvacuation()
	w.grow()
	w.turnNodesOver()
	w.troubleRetirement()
	w.offerAlarms()
	w.operate()
	w.offerImports()
	w.watchHolds()
	if w.plan.sockets {
		w.offerSockets()
	}
	w.runFor(w.plan.length)
	if w.plan.drill != nil {
		w.runDrill()
	}
	w.turmoil = false

	w.undoFaults()
	w.turnStandbyOnForKinds()
	w.finishDeploy()
	w.mendClocks()
	if w.plan.quorumFirst && !w.evacuation.used && w.retiring() == 0 { // which may be moving any actor to a datacenter that is then cut off: see cut-off-home-stops
		w.healQuorum()
	}
	w.healAll()
	return nil
}
