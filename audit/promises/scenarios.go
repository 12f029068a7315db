//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

type scenario struct {
	run   func(*run, T)
	lasts T
}

var scenarios = map[string]scenario{
	"calm": {calm, 15 * sec}, "faults": {faults, 100 * sec}, "cut": {longCut, 90 * sec}, "power": {powerCuts, 25 * sec},
	"chaos":  {func(r *run, d T) { chaos(r, d, 2*sec, 0, 13) }, 60 * sec},
	"freeze": {func(r *run, d T) { chaos(r, d, sec/2, 5, 11) }, 50 * sec}, // only single nodes and hosts, but often
	"lose1":  {func(r *run, d T) { lose(r, d, 1) }, 24 * sec}, "lose2": {func(r *run, d T) { lose(r, d, 2) }, 24 * sec},
	"rewind": {rewind, 8 * sec}, "ghost": {ghost, sec}, "second": {second, 24 * sec}, "cutrestart": {cutRestart, 24 * sec},
	"pauses": {pauses, 60 * sec}, "storms": {storms, 50 * sec}, "repeats": {repeats, 45 * sec}, "hostkills": {hostKills, 45 * sec},
	"twodisks": {twoDisks, 30 * sec}, "vouch": {vouch, 8 * sec}, "latedisk": {lateDisk, 14 * sec}, "backup": {backup, 5 * sec},
	"routine": {routine, sec}, "stalevoter": {staleVoter, 45 * sec}, "blinks": {blinks, 25 * sec},
	"corrupt": {corrupt, 45 * sec},
	"rebuild": {mayhem, 60 * sec}, // on four nodes
	"tenants": {tenants, sec}, "mayhem": {mayhem, 60 * sec}, "losses": {losses, 45 * sec},
	"zombie": {zombie, 10 * sec}, "isolated": {isolated, 50 * sec},
	"locks": {locks, sec}, "flushes": {flushes, 20 * sec}, "hangs": {hangs, 12 * sec}, "overload": {overload, 15 * sec}, "latewrites": {lateWrites, sec},
	"deposed": {deposed, 30 * sec}, "onedisk": {oneDisk, 9 * sec}, "twin": {twin, 15 * sec}, "oldepoch": {oldEpoch, 5 * sec}, "fulldisk": {fullDisk, 10 * sec},
	"refused3": {refused, 5 * sec}, "refused4": {refused, 5 * sec}, "unheld": {unheld, 5 * sec},
	"longkeys": {longKeys, 12 * sec}, "hostile": {hostile, sec},
	"fulllocks": {fullLocks, sec}, "revoked": {revoked, 6 * sec}, "afresh": {afresh, 30 * sec}, "failures": {failures, sec},
	"browser": {browser, 25 * sec}, "lostfences": {lostFences, sec}, "oldhosts": {oldHosts, sec}, "backups": {backupsAtOnce, sec},
	"poisonstream": {poisonStream, sec}, "fullwake": {fullWake, sec},
	"founders":  {unheld, 5 * sec}, // on nodes that have replaced the first
	"leftover":  {unheld, 5 * sec}, // beside a fourth node, which has the copies of former replicas
	"twolosses": {twoLosses, sec}, "slowhooks": {slowHooks, sec},
	"movedbackup": {movedBackup, sec}, "destroyhooks": {destroyHooks, sec}, "subjects": {subjects, sec},
	"thawed": {thawed, sec}, "newest": {newest, sec}, "arrivals": {arrivals, sec}, "orphans": {orphans, 30 * sec}, "breaks": {breaks, sec},
	"unsavedalarms": {unsavedAlarms, sec}, "skippedhooks": {skippedHooks, sec}, "encodings": {encodings, sec}, "minority": {minority, 6 * sec}, "keys": {keys, sec},
	"missedblocks": {missedBlocks, 7 * sec}, "cutrequests": {cutRequests, sec},
	"justarrived": {justArrived, sec}, "blackout": {blackout, sec}, "destroyed": {destroyed, sec}, "catchup": {catchUp, 15 * sec}, "seeding": {seeding, sec}, "again": {lostAgain, sec}, "takenback": {takenBack, 40 * sec},
	"upgrade": {upgrade, 25 * sec}, "resident": {resident, sec}, "rules": {rules, 15 * sec}, "restoredthere": {restoredThere, sec},
	"copiedmayhem": {copied(mayhem), 60 * sec}, "copiedfaults": {copied(faults), 100 * sec}, "copiedrewind": {copied(rewind), 8 * sec},
	"copiedtwodisks": {copied(twoDisks), 30 * sec}, "copiedlosses": {copied(losses), 45 * sec}, "copiedlatedisk": {copied(lateDisk), 14 * sec},
	"copiedstalevoter": {copied(staleVoter), 45 * sec}, "copiedvouch": {copied(vouch), 8 * sec}, "copiedfences": {copied(lostFences), sec},
	"cargo": {withCargo(copied(cargo)), 40 * sec}, "upgradecargo": {withCargo(upgrade), 25 * sec},
	"tasks":    {tasks, 35 * sec},
	"failover": {failover, 35 * sec}, "failovertasks": {failoverTasks, 35 * sec},
	"lazy": {lazy, 30 * sec}, "bulk": {bulk, 30 * sec}, "lazysql": {lazy, 30 * sec}, "lazybulk": {bulk, 30 * sec},
	"overwritten": {overwritten, 35 * sec}, "lazyoverwritten": {overwritten, 35 * sec}, "halfrecovered": {halfRecovered, sec}, "failoverhosts": {failoverHosts, sec}, "failoverdiscard": {failoverDiscard, 6 * sec},
	"failoverpair":   {failoverPair, 40 * sec},
	"lazysqlawaited": {lazy, 30 * sec},
	"lazytasks":      {tasks, 35 * sec}, "evacuated": {evacuated, sec}, "retired": {retired, sec}, "erased": {erased, sec}, "imported": {imported, 25 * sec},
	"short": {short, 12 * sec}, "shortuncopied": {short, 12 * sec}, "stories": {stories, 30 * sec}, "upgradeincut": {upgradeInCut, 10 * sec},
	"upgradespread": {upgradeSpread, 4 * sec}, "following": {following, 40 * sec}, "throttled": {throttled, 40 * sec}, "rush": {rush, 6 * sec}, "lazysqlrush": {rush, 6 * sec},
	"past": {past, 8 * sec}, "pastof1": {past, 8 * sec}, "pastof4": {past, 8 * sec}, "pastof5": {past, 8 * sec}, "secondof4": {secondOfFour, 5 * sec},
	"archivedloss": {backup, 5 * sec}, "archived": {archived, 40 * sec}, "lazysqlarchived": {archived, 40 * sec}, "failoverarchived": {archived, 40 * sec},
	"live": {live, 35 * sec}, "sized": {sized, 25 * sec}, "grown": {grown, sec}, "revoted": {revoted, 20 * sec},
}

func except(out ...string) []string {
	return slices.DeleteFunc(slices.Clone(dcs), func(dc string) bool { return slices.Contains(out, dc) })
}

func (r *run) shuffled() []string {
	all := slices.Clone(dcs)
	r.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if !r.farApart {
		return all
	}
	if apart := all[0] == "us-west" && all[1][:2] == "eu" || all[1] == "us-west" && all[0][:2] == "eu"; !apart {
		return r.shuffled()
	}
	return all
}

func (r *run) between(least, most T) T { return least + T(r.rng.Int64N(int64(most-least))) }

// variant picks one by the seed, and says which.
func (r *run) variant(all ...string) string {
	how := all[r.rec.Seed%uint64(len(all))]
	fmt.Println("variant:", how)
	return how
}

// phase ends the last phase, makes a change, and lets the new phase run for d.
func (r *run) phase(p Phase, d T, change func()) {
	if n := len(r.rec.Phases); n > 0 {
		r.rec.Phases[n-1].End = now()
	}
	if change != nil {
		change()
	}
	p.Start, p.End = now(), never
	r.rec.Phases = append(r.rec.Phases, &p)
	time.Sleep(d)
}

func (r *run) heal(name, owed string, change func()) {
	r.phase(Phase{Name: "healed: " + name, Owed: owed, Grace: 11 * sec}, 13*sec, change)
}

// begin starts the load, with most of it on the first n of the datacenters that it returns.
func (r *run) begin(n int) []string {
	o := r.order0
	if o == nil {
		o = r.shuffled()
	}
	r.focus = o[:n]
	r.probes()
	if r.contend(); r.replicating {
		r.replicate()
	}
	if r.more != nil {
		r.more()
	}
	r.phase(Phase{Name: fmt.Sprint("warm-up ", r.focus)}, 3*sec, nil)
	return o
}

func (r *run) power(verb, dc string) { r.do(verb, append(nodesOf(dc), hostsOf(dc)...)...) }

// burst writes to a datacenter's own actors for a while, a thousand times a second.
func (r *run) burst(dc string, lasts T, node string) {
	for j := range int(lasts / ms) {
		r.busy.Go(func() {
			time.Sleep(T(j) * ms)
			r.send(Attempt{Kind: "add", Class: "burst", Key: ownKey(dc, j%ownKeys), DC: dc, Node: node})
		})
	}
}

// calm has no faults: plain waits, then the whole load with churn, then 5,000 clients on one key.
func calm(r *run, d T) {
	r.probes()
	r.phase(Phase{Name: "calm", Owed: "R8"}, d, nil)
	r.contend()
	r.phase(Phase{Name: "churn", Owed: "R8"}, 0, nil)
	end := now() + d
	for kind, rate := range map[string]float64{"add": 200, "destroy": 5, "reschedule": 5, "move": 2} {
		r.every(rate, func() {
			if now() < end {
				r.send(Attempt{Kind: kind, Class: map[bool]string{true: "churn", false: "hot"}[kind == "add"], Key: fmt.Sprint("a/churn-", rand.N(500)), DC: pick(dcs), To: pick(dcs)})
			}
		})
	}
	time.Sleep(d + sec)
	r.stopped.Store(true)
	r.busy.Wait()
	for i := range 3 { // the first opens the connections
		r.phase(Phase{Name: "5,000 clients", Owed: "K3"}, 0, nil)
		var wg sync.WaitGroup
		key, from := r.freshKey(), r.shuffled()[:4]
		for j := range 5000 {
			wg.Go(func() {
				time.Sleep(100*ms + rand.N(200*ms))
				r.send(Attempt{Kind: []string{"create", "create", "add"}[i], Class: "5000", Key: key, DC: from[j%4]})
			})
		}
		wg.Wait()
		r.phase(Phase{Name: "pause"}, 2*sec, nil)
	}
}

type fault struct {
	Phase
	disk     bool
	do, undo func()
}

// menu lists the faults that may be done to o[0], or to its links with the others.
func (r *run) menu(o []string) []fault {
	dc, n, h := o[0], nodeName(o[0], 1+r.rng.IntN(nodesPerDC)), hostName(o[0], 1+r.rng.IntN(hostsPerDC))
	if len(o) == 1 { // it has no links, and its callers leave those faults out
		o = []string{dc, dc}
	}
	link := func(name string, minority, from, to []string, oneWay bool) fault {
		var uncut func()
		return fault{Phase: Phase{Name: name + " " + dc, Owed: "C1", Grace: 6 * sec, Minority: minority},
			do: func() { uncut = r.cut(from, to, oneWay) }, undo: func() { uncut() }}
	}
	process := func(verb, undo, owed string, names ...string) fault {
		f := fault{Phase: Phase{Name: verb + " " + names[0], Owed: owed, Grace: 5 * sec}, disk: verb == "wipe" || verb == "rollback",
			do: func() { r.do(verb, names...) }, undo: func() { r.do(undo, names...) }}
		if len(names) > 1 {
			f.Name, f.Off = verb+" all of "+dc, o[:1]
		}
		return f
	}
	all := append(nodesOf(dc), hostsOf(dc)...)
	return []fault{
		link("cut", o[:1], o[:1], nil, false),
		link("cut "+o[1]+" with", o[:2], o[:2], o[2:], false),
		link("mute", o[:1], o[:1], nil, true),
		link("deafen", o[:1], o[1:], o[:1], true),
		link("one link left to", nil, o[:1], o[2:], false),
		process("kill", "start", "R1", n), process("pause", "resume", "R1", n),
		process("kill", "start", "R7", h), process("pause", "resume", "R7", h),
		process("wipe", "start", "R1", n), process("rollback", "start", "R1", n),
		process("kill", "start", "C5", all...), process("pause", "resume", "C5", all...),
	}
}

func (r *run) snapshots() {
	for i := range nodesPerDC {
		each(dcs, func(dc string) { r.do("snapshot", nodeName(dc, i+1)) })
	}
}

// faults does five kinds, one at a time, and judges progress during and after each. Three seeds in a row do them all.
func faults(r *run, d T) {
	r.begin(0)
	r.snapshots()
	for i, end := int(r.rec.Seed%3), now()+d; now() < end; i += 3 {
		f := r.menu(r.shuffled())[i%13]
		r.phase(f.Phase, f.Grace+3*sec, f.do)
		r.heal(f.Name, map[bool]string{true: "C6", false: "R8"}[f.Owed == "C1"], f.undo)
	}
}

// overlap starts faults in the background until d is over, but never two on one thing.
func (r *run) overlap(d, gap T, next func() (what string, do func())) {
	var wg sync.WaitGroup
	var taken sync.Map
	for end := now() + d; now() < end; time.Sleep(r.between(0, gap)) {
		what, do := next()
		if _, busy := taken.LoadOrStore(what, true); !busy {
			wg.Go(func() { do(); taken.Delete(what) })
		}
	}
	wg.Wait()
}

func (f fault) lasting(d T) func() { return func() { f.do(); time.Sleep(d); f.undo() } }

// chaos overlaps short faults, from a part of the menu, in every datacenter. Only one disk of each is bad at a time.
func chaos(r *run, d, gap T, from, to int) {
	r.begin(0)
	r.snapshots()
	r.phase(Phase{Name: "chaos"}, 0, nil)
	r.disturb(d, gap, from, to)
	r.heal("chaos", "R8", nil)
}

func (r *run) disturb(d, gap T, from, to int) {
	r.overlap(d, gap, func() (string, func()) {
		o := r.shuffled()
		menu := r.menu(o)[from:to]
		f, lasts := menu[r.rng.IntN(len(menu))], r.between(0, 6*sec)
		return o[0] + map[bool]string{true: " links"}[f.Owed == "C1"], func() {
			if !f.disk || r.allReady(o[0]) {
				f.lasting(lasts)()
			}
		}
	})
}

// upset ends or freezes one node for a moment, so that its shards change their leaders.
func (r *run) upset(dc string) (string, func()) {
	n, how, lasts := nodeName(dc, 1+r.rng.IntN(nodesPerDC)), r.rng.IntN(4), r.between(200*ms, 2*sec)
	return dc, func() {
		r.do([]string{"kill", "kill", "stop", "pause"}[how], n)
		time.Sleep(lasts)
		r.do([]string{"start", "start", "start", "resume"}[how], n)
		time.Sleep(sec)
	}
}

// pauses freezes hosts for about as long as their leases while leaders die. Most actors sleep and wake all the time, so they have reservations.
func pauses(r *run, d T) {
	o := r.begin(2)
	r.phase(Phase{Name: "pauses"}, 0, nil)
	gap := map[string]T{"often": 1200 * ms, "seldom, so that hosts are not late": 2500 * ms}[r.variant("often", "seldom, so that hosts are not late")]
	r.overlap(d, gap, func() (string, func()) {
		dc := o[r.rng.IntN(2)]
		if r.rng.IntN(3) == 0 {
			return r.upset(dc)
		}
		h, lasts := hostName(dc, 1+r.rng.IntN(hostsPerDC)), r.between(800*ms, 3*sec)
		return h, func() { r.do("pause", h); time.Sleep(lasts); r.do("resume", h); time.Sleep(gap * gap / sec * 3 / 2) }
	})
	r.heal("pauses", "R8", nil)
}

// storms has all datacenters call new keys at once, so that calls go early to candidates, while links and leaders fail.
func storms(r *run, d T) {
	r.begin(0)
	r.every(5, func() { r.storm(20) })
	r.phase(Phase{Name: "storms"}, 0, nil)
	r.overlap(d, 1500*ms, func() (string, func()) {
		o := r.shuffled()
		if r.rng.IntN(3) == 0 {
			return r.upset(o[0])
		}
		return fmt.Sprint("links ", r.rng.IntN(2)), r.menu(o)[r.rng.IntN(5)].lasting(r.between(50*ms, []T{500 * ms, 4 * sec}[r.rng.IntN(2)]))
	})
	r.heal("storms", "C6", nil)
}

// repeats repeats calls with large replies, by HTTP and the Go client in turn, while their actors sleep, move and lose hosts and leaders.
func repeats(r *run, d T) {
	o := r.begin(2)
	key := func() string { return fmt.Sprintf("%c/big-%d", "qh"[rand.N(2)], rand.N(8)) }
	r.every(40, func() {
		a := Attempt{Order: Order{Pad: pick([]int{600, 1_500, 3_000, 9_000, 9_000, 33_000, 70_000, 400_000})}, Kind: "add", Class: "hot", Key: key(),
			DC: r.somewhere(), Keyed: chance(0.7), Node: viaSDK(0.6)}
		if chance(0.5) {
			a.Pin = r.idOf(a.Key)
		}
		r.repeat(a)
	})
	r.every(2, func() {
		r.repeat(Attempt{Kind: pick([]string{"move", "move", "reschedule", "destroy"}), Class: "hot", Key: key(), DC: pick(dcs), To: r.somewhere(), Keyed: true})
	})
	r.phase(Phase{Name: "repeats"}, 0, nil)
	r.overlap(d, 2*sec, func() (string, func()) {
		o := append([]string{o[r.rng.IntN(2)]}, o[2:]...)
		switch kind := r.rng.IntN(4); kind {
		case 0:
			return o[0] + " links", r.menu(o)[2].lasting(r.between(100*ms, 2*sec))
		case 1:
			return o[0] + " hosts", r.menu(o)[7+r.rng.IntN(2)].lasting(r.between(100*ms, 4*sec))
		}
		return r.upset(o[0])
	})
	r.heal("repeats", "R8", nil)
}

// hostKills kills one datacenter's hosts in turn, and starts each again at once, as a supervisor would. Some handlers take a while.
func hostKills(r *run, d T) {
	dc := r.begin(1)[0]
	r.every(25, func() {
		r.send(Attempt{Order: Order{Work: rand.N(300 * ms)}, Kind: "add", Class: "slow", Key: fmt.Sprint("a/slow-", rand.N(20)), DC: dc, Node: viaSDK(0.5)})
	})
	r.phase(Phase{Name: "hosts killed"}, 0, nil)
	for end := now() + d; now() < end; time.Sleep(r.between(sec, 3*sec)) {
		h := hostName(dc, 1+r.rng.IntN(hostsPerDC))
		r.do("kill", h)
		r.do("start", h)
	}
	r.heal("hosts", "R7", nil)
}

// powerCuts stops one datacenter after another dead, amid a burst of writes. The last cut is of them all.
func powerCuts(r *run, d T) {
	r.begin(0)
	r.phase(Phase{Name: "power cuts"}, 0, nil)
	for i, end := 0, now()+d; now() < end; i++ {
		r.burst(dcs[i%5], 300*ms, "")
		time.Sleep(r.between(150*ms, 250*ms))
		r.power("kill", dcs[i%5])
		r.power("start", dcs[i%5])
		time.Sleep(3 * sec)
	}
	r.heal("the power of all", "R3", func() {
		each(dcs, func(dc string) { r.power("kill", dc) })
		each(dcs, func(dc string) { r.power("start", dc) })
	})
}

// longCut cuts a datacenter off for d, and halfway takes a host and a node from it.
func longCut(r *run, d T) {
	o := r.begin(1)
	f := r.menu(o)[0]
	r.phase(f.Phase, d*2/3, f.do)
	r.phase(Phase{Name: "a host and a node die", Owed: "C2", Grace: 5 * sec, Minority: o[:1]}, d/3, func() { r.do("kill", hostName(o[0], 1), nodeName(o[0], 1)) })
	r.heal(f.Name, "C6", func() { f.undo(); r.do("start", hostName(o[0], 1), nodeName(o[0], 1)) })
}

func (r *run) destroyAll(gone []string) {
	each(gone, func(dc string) {
		r.lost(dc)
		r.note("lose", dc, 0)
		r.power("kill", dc)
		must(r.order("lose", dc))
	})
}

func (r *run) declare(gone, left []string) {
	r.locked(func() { r.rec.Declared = true })
	for _, dc := range gone {
		var err error
		if !within(r.eventually(60*sec), func() bool {
			_, err = r.cli("dc", "declare-lost", dc, "--yes", "--url", r.nodes[r.pickNode(left[0], false)].URL)
			return err == nil
		}) {
			r.saw("L1", "%s could not be declared lost: %v", dc, err)
		}
	}
}

func (r *run) replace(gone []string) {
	each(gone, func(dc string) {
		oldest := nodeName(dc, nodesPerDC) // its release must be able to open what is formatted here
		must(r.releases.as(oldest, "start", func() error { return r.order("replace", dc) }))
		r.power("start", dc)
	})
}

// lose destroys n datacenters under load, declares them lost after d/2, and replaces them.
func lose(r *run, d T, n int) {
	o := r.begin(n)
	gone := o[:n]
	if _, err := r.cli("dc", "declare-lost", o[0], "--yes", "--url", r.nodes[nodeName(o[4], 1)].URL); err == nil {
		r.saw("L1", "%s was declared lost while it ran", o[0])
	}
	time.Sleep(r.between(3*sec, 6*sec))
	for i := range 400 { // so that some are acknowledged at the last instant, and some of those in a race
		r.busy.Go(func() {
			time.Sleep(T(i) * 3 * ms)
			a := Attempt{Kind: "create", Class: "last", Key: r.freshKey(), DC: pick(gone)}
			if rival := a; i%3 == 0 {
				rival.DC = pick(dcs)
				r.busy.Go(func() { r.send(rival) })
			}
			if got := r.send(a); got.ok() && i%2 == 0 {
				a.Kind, a.Pin, a.To = pick([]string{"destroy", "move"}), got.ID, pick(dcs)
				r.send(a)
			}
		})
	}
	time.Sleep(sec)
	r.phase(Phase{Name: fmt.Sprint("lost ", gone), Owed: "C5", Grace: 6 * sec, Off: gone}, d/2, func() { r.destroyAll(gone) })
	r.phase(Phase{Name: "declared lost", Owed: "L2", Grace: 6 * sec, Off: gone}, 0, func() { r.declare(gone, o[n:]) })
	r.release(o[n], gone...)
	time.Sleep(d / 2)
	r.phase(Phase{Name: "replaced"}, 5*sec, func() { r.replace(gone) })
	r.heal("replaced", "L3", nil)
}

// second has one node dead while another restarts, then while the power fails, and has it return as a third dies. The last two need an operator's word, and may lose nothing.
func second(r *run, d T) {
	dc := r.begin(1)[0]
	n := nodesOf(dc)
	step := func(name, owed string, grace T, change func()) {
		r.phase(Phase{Name: name, Owed: owed, Grace: grace}, grace+d/6, change)
	}
	step("node 1 dead in "+dc, "R1", 7*sec, func() { r.do("kill", n[0]) })
	step("node 2 restarted too", "R2", 5*sec, func() { r.do([]string{"kill", "stop"}[r.rng.IntN(2)], n[1]); r.do("start", n[1]) })
	wait := func(name, off string, change func()) {
		r.waitForWord(Phase{Name: name, Owed: "R3", Grace: 11 * sec}, dc, off, 11*sec+d/6, change)
	}
	wait("node 1 returns as node 3 dies", n[2], func() { r.do("kill", n[2]); r.do("start", n[0]) })
	r.heal("node 3 back", "R8", func() { r.do("start", n[2]) })
	wait("power is back, but for node 1", n[0], func() { r.power("kill", dc); r.do("start", append(n[1:], hostsOf(dc)...)...) })
	r.heal("node 1 back", "R8", func() { r.do("start", n[0]) })
}

// cutRestart restarts the nodes of a datacenter that is cut off: by turns, on an empty disk, and with one left dead.
func cutRestart(r *run, d T) {
	o := r.begin(1)
	dc, n := o[0], nodesOf(o[0])
	step := func(name, owed string, grace T, change func()) {
		r.phase(Phase{Name: name, Owed: owed, Grace: grace, Minority: o[:1]}, grace+d/6, change)
	}
	var uncut func()
	step("cut "+dc, "C1", 6*sec, func() { uncut = r.cut(o[:1], nil, false) })
	step("restarted by turns", "C2", 3*sec, func() { r.roll(dc) })
	step("one disk wiped", "R1", 5*sec, func() { r.do("wipe", n[1]); r.do("start", n[1]) })
	step("one node dead", "C2", 7*sec, func() { within(20*sec, func() bool { return r.allReady(dc) }); r.do("kill", n[0]) })
	step("a second restarted", "R2", 5*sec, func() { r.do("kill", n[2]); r.do("start", n[2]) })
	r.waitForWord(Phase{Name: "a second is down for longer than the lease", Owed: "R2", Grace: 5 * sec, Minority: o[:1]}, dc, n[0], 5*sec+d/6, func() {
		r.do("kill", n[2])
		time.Sleep(5 * sec)
		r.do("start", n[2])
	})
	r.heal("cut", "C6", func() { r.do("start", n[0]); uncut() })
}

func (r *run) roll(dc string) {
	for _, n := range nodesOf(dc) {
		if !within(40*sec, func() bool { return r.allReady(dc) }) {
			r.saw("R10", "%s did not become ready for the next restart: %q", dc, r.problems(dc))
		}
		r.do("stop", n)
		r.do("start", n)
	}
}

// routine restarts nodes by turns, deploys hosts, and adds and removes a node. The Go client must notice nothing.
func routine(r *run, _ T) {
	o := r.begin(2)
	r.phase(Phase{Name: "routine work", Owed: "R10"}, 0, nil)
	var wg sync.WaitGroup
	wg.Go(func() { r.roll(o[0]) })
	wg.Go(func() {
		for _, args := range [][]string{{"fault", "add", o[1]}, {"fault", "remove", nodeName(o[1], 4)}} {
			if _, err := r.cli(args...); err != nil {
				r.saw("R10", "%v", err)
			}
		}
	})
	for range 3 {
		r.version.Add(1)
		for i := range hostsPerDC {
			each(dcs, func(dc string) {
				old, _ := r.hosts.Load(hostName(dc, i+1))
				r.doHost("start", hostName(dc, i+1))
				r.awaitHost(hostName(dc, i+1))
				r.note("deploy", hostName(dc, i+1), 0)
				old.(*host).end(15)
			})
		}
	}
	wg.Wait()
	r.phase(Phase{Name: "after", Owed: "R10"}, 5*sec, nil)
}

// ghost has a create fail, its user try again elsewhere and later destroy the actor, and the fault end.
// The sweep then shows which of those keys have come back.
func ghost(r *run, _ T) {
	for _, kind := range strings.Fields("none cut mute deafen pause kill power") {
		o := r.shuffled()
		menu, n := r.menu(o), nodeName(o[0], 1)
		f := map[string]fault{"none": {do: func() {}, undo: func() {}}, "cut": menu[0], "mute": menu[2], "deafen": menu[3], "power": menu[11],
			"pause": {do: func() { r.do("pause", n) }, undo: func() { r.do("resume", n) }},
			"kill":  {do: func() { r.do("kill", n) }, undo: func() { r.do("start", n) }}}[kind]
		r.phase(Phase{Name: kind}, 0, nil)
		var wg sync.WaitGroup
		for i := range 200 { // from 0.5 s before the fault to 1.5 s after
			wg.Go(func() {
				time.Sleep(T(i) * 10 * ms)
				a, wait := Attempt{Kind: pick([]string{"create", "add"}), Class: "ghost", Key: r.freshKey(), DC: o[0], Node: n, Timeout: 700 * ms}, 2*sec
				if kind == "none" {
					wait = 20 * ms
				}
				if r.sendFor(a, wait).ok() {
					return
				}
				a.Class, a.Node, a.DC, a.Timeout = "user", "", o[1], 0
				if got := r.send(a); got.ok() {
					r.send(Attempt{Kind: "destroy", Class: "user", Key: a.Key, Pin: got.ID, DC: o[1]})
				}
			})
		}
		time.Sleep(sec / 2)
		f.do()
		wg.Wait()
		r.phase(Phase{Name: "after " + kind}, 5*sec, f.undo)
	}
}

// blinks pauses hosts for less than their lease, which should cost their actors only the pause. The kinds limit their handlers to 700 ms.
func blinks(r *run, d T) {
	dc := r.begin(1)[0]
	r.every(8, func() { r.socket(fmt.Sprint("s/blink-", rand.N(30)), dc, rand.N(sec)) })
	r.every(30, func() {
		r.send(Attempt{Order: Order{Work: 40 * ms}, Kind: "add", Class: "slow", Key: fmt.Sprint("a/slow-", rand.N(30)), DC: dc, Node: viaSDK(0.5)})
	})
	r.phase(Phase{Name: "short pauses"}, 0, nil)
	for end := now() + d; now() < end; time.Sleep(r.between(sec/2, 2*sec)) {
		h := hostName(dc, 1+r.rng.IntN(hostsPerDC))
		r.do("pause", h)
		time.Sleep(r.between(800*ms, sec))
		r.do("resume", h)
	}
	r.heal("short pauses", "R7", nil)
}
