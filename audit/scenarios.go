package main

import (
	"cmp"
	"slices"
	"syscall"
	"time"
)

// A scenario is one situation that the documents promise an outcome for, played on a cluster of its own.
// Its seed picks the datacenter, the nodes, their disks, how they stop, and for how long.
type scenario struct {
	name  string
	nodes int // in each datacenter
	play  func(s *stage)
}

// With four shards for each node, any one node leads some shards and follows in others, so each run covers both cases.
var scenarios = []scenario{
	{"past-in-a-cut", 3, func(s *stage) { s.allDisksGoBack(15 * time.Second) }},
	{"past", 3, func(s *stage) { s.allDisksGoBack(0) }},
	{"second-restart", 3, func(s *stage) { s.secondRestart(false) }},
	{"second-restart-in-a-cut", 3, func(s *stage) { s.secondRestart(true) }},
	{"clean-restart-beside-a-dark-node", 3, func(s *stage) { s.secondRestartBy(true, "pause", "stop") }},
	{"power-cut", 3, func(s *stage) { s.powerCut(0) }},
	{"power-cut-beside-a-cut", 3, func(s *stage) { s.powerCut(1) }},
	{"late-disk", 3, (*stage).lateDisk},
	{"returns-as-one-dies", 3, func(s *stage) { s.returnsAsAnotherGoes(pickOf(s, "kill", "stop")) }},
	{"returns-as-one-freezes", 3, func(s *stage) { s.returnsAsAnotherGoes("pause") }},
	{"one-bad-disk", 3, func(s *stage) { s.badDisks(1, 0) }},
	{"two-bad-disks", 3, func(s *stage) { s.badDisks(2, 0) }},
	{"three-bad-disks", 3, func(s *stage) { s.badDisks(3, 0) }},
	{"bad-disks-one-missing", 3, func(s *stage) { s.badDisks(pickOf(s, 1, 2), 1) }},
	{"bad-disks-twice", 3, func(s *stage) { s.badDisks(3, 0); s.badDisks(pickOf(s, 2, 3), 0) }},
	{"past-beside-a-cut", 3, (*stage).pastBesideACut},
	{"past-by-a-second", 3, (*stage).pastByASecond},
	{"past-within-a-cut", 3, func(s *stage) { s.pastWithinACut(false) }},
	{"past-after-a-vouch", 3, func(s *stage) { s.pastWithinACut(true) }},
	{"past-of-an-earlier-epoch", 3, (*stage).pastOfAnEarlierEpoch},
	{"past-in-two-datacenters", 3, (*stage).pastInTwoDatacenters},
	{"crashes-during-recovery", 3, (*stage).crashesDuringRecovery},
	{"nothing-vouches", 3, func(s *stage) { s.nothingVouches(false) }},
	{"operator-vouches", 3, func(s *stage) { s.nothingVouches(true) }},
	{"operator-vouches-twice", 3, func(s *stage) { s.restartsAfterAVouch(intact) }},
	{"empty-after-a-vouch", 3, func(s *stage) { s.restartsAfterAVouch(empty) }},
	{"two-others-cut-off", 3, func(s *stage) { s.powerCut(2) }},
	{"thaw-beside-an-old-disk", 3, (*stage).thawBesideAnOldDisk},
	{"deadlines", 3, (*stage).deadlines},
	{"declare-lost", 3, (*stage).declareLost},
	{"past-in-a-cut-of-1", 1, func(s *stage) { s.allDisksGoBack(15 * time.Second) }},
	{"second-restart-of-4", 4, func(s *stage) { s.secondRestart(true) }},
	{"power-cut-of-4", 4, func(s *stage) { s.powerCut(s.rng.IntN(2)) }},
	{"past-in-a-cut-of-4", 4, func(s *stage) { s.allDisksGoBack(15 * time.Second) }},
	{"returns-as-one-dies-of-5", 5, func(s *stage) { s.returnsAsAnotherGoes(pickOf(s, "kill", "pause")) }},
	{"bad-disks-of-5", 5, func(s *stage) { s.badDisks(2+s.rng.IntN(4), 0) }},
}

// The rows of the table under P7, by which recovery times are reported.
const (
	rowSecondRestart = "second restart"
	rowPowerCut      = "power cut"
	rowReturn        = "return"
	rowBadDisks      = "bad disks"
	rowHeal          = "heal"
	rowVouch         = "vouch"
	rowDeclared      = "declared loss"
)

const (
	longDead = 10 * time.Second
	lease    = 3 * time.Second // for so long, a node that runs on can vouch for one that restarts
)

func pickOf[T any](s *stage, from ...T) T { return pick(s.rng, from...) }

// absence is how long a node that restarts stays down: under or over each of the store's documented 3 s and 5 s.
func (s *stage) absence() time.Duration {
	return pickOf(s, 0, time.Second, 4*time.Second, 8*time.Second)
}

// allDisksGoBack puts every disk back by 8 s, in which actors were destroyed and moved, and starts them, perhaps during a cut.
func (s *stage) allDisksGoBack(cut time.Duration) {
	date := s.snapshot(s.members...)
	s.changeBindings(8 * time.Second)
	var heal func()
	if cut > 0 {
		heal = s.isolate(s.dc)
	}
	stopped := s.goBackTo(date)
	back := s.up(s.members...)
	if cut > 0 {
		why := "vouch"
		if len(s.members) == 1 { // it leads at once, so its hosts show it the loss during the cut
			why = "lost data"
		}
		s.expectRefusal(cut, why)
		heal()
		back = s.now()
	}
	if len(s.members) > 3 {
		s.expectHoldOnLoss(back, stopped)
	} else {
		s.expectService(rowBadDisks, back, stopped)
	}
}

// secondRestart restarts a second node, on any disk, once one has been dead for 10 s. In a cut, one that outstays the lease waits for the heal or for an operator.
// With a fourth node it must not wait, since that one renews the lease of the voter that runs on.
func (s *stage) secondRestart(cut bool) { s.secondRestartBy(cut, "", "") }

// secondRestartBy takes how the first node dies and how the second stops, or leaves those to the seed.
func (s *stage) secondRestartBy(cut bool, dies, stops string) {
	dead, second := s.members[0], s.members[1]
	s.snapshot(second)
	s.down(cmp.Or(dies, pickOf(s, "kill", "stop", "pause")), dead)
	s.changeBindings(longDead - 3*time.Second)
	heal := func() {}
	if cut {
		heal = s.isolate(s.dc)
	}
	s.wait(3*time.Second + pickOf(s, 0, 0, 8*time.Second))
	for _, n := range []node{second, s.members[2]}[:pickOf(s, 1, 2)] {
		stopped := s.stops(outage)
		s.down(cmp.Or(stops, pickOf(s, "kill", "stop")), n)
		disk, absence := intact, s.absence()
		if n == second {
			disk = pickOf(s, intact, old, empty)
		}
		s.damage(disk, n)
		s.wait(absence)
		if cut && absence < lease && s.now()-stopped.Start > lease/2 { // it might or might not be back in time, so make sure that it is not
			absence = lease
			s.wait(lease)
		}
		switch back := s.up(n); {
		case !cut || absence < lease || len(s.members) > 3:
			s.expectService(rowSecondRestart, back, stopped)
		case disk == intact:
			s.expectRefusal(9*time.Second, "")
			s.vouch(stopped, append(s.switchOff(dead), "--cut-off")...)
		default: // no operator can vouch for that disk
			s.expectRefusal(9*time.Second, "")
			heal()
			heal, cut = func() {}, false
			s.expectService(rowHeal, s.now(), stopped)
		}
		s.wait(7 * time.Second)
	}
	heal()
	s.up(dead)
}

// powerCut stops every node, and one stays away, so an operator must say that it is off. Meanwhile some other datacenters are cut off.
// With two of them it must wait for the heal: journal/rejoin-quorum.md shows why.
func (s *stage) powerCut(othersCutOff int) {
	s.changeBindings(3 * time.Second)
	heal := func() {}
	if othersCutOff > 0 {
		heal = s.isolate(s.others[:othersCutOff]...)
	}
	s.wait(pickOf(s, 0, 3*time.Second))
	stopped := s.stops(outage)
	s.down(pickOf(s, "kill", "kill", "stop"), s.members...)
	s.wait(s.absence())
	s.up(s.members[1:]...)
	if othersCutOff == 2 {
		s.expectRefusal(7*time.Second, s.members[0].Name)
		// The word that a node is off must not stand in for the other datacenters. So the command fails, and its shards wait on.
		_ = s.command("dc", "vouch", s.dc, "--yes", "--off", s.members[0].Name)
		s.expectRefusal(7*time.Second, "")
		heal()
		s.servesOrWaitsFor(s.members[0], rowHeal, stopped)
	} else {
		s.waitsFor(s.members[0], stopped)
		s.changeBindings(7 * time.Second)
		heal()
	}
	s.wait(pickOf(s, 0, 4*time.Second))
	s.up(s.members[0])
}

// lateDisk loses writes that only the disk of a missing node has witnessed, and then brings that back.
func (s *stage) lateDisk() {
	s.changeBindings(3 * time.Second)
	heal := s.isolate(s.dc)
	s.wait(2 * time.Second)
	date := s.snapshot(s.members[1:]...)
	s.wait(4 * time.Second)
	stopped := s.stops(dataLoss)
	stopped.Kept, stopped.Unwitnessed = date-replicaLag, date-replicaLag
	s.down("kill", s.members...)
	stopped.Down = s.now()
	s.restartHosts()
	s.damage(old, s.members[1:]...)
	heal()
	s.up(s.members[1:]...)
	s.waitsFor(s.members[0], stopped)
	s.wait(4 * time.Second)
	s.bringBackWitness(stopped, s.members[0]).Witnessed = true
}

// returnsAsAnotherGoes brings back a node that was away for over 10 s, on any disk, just as another dies or freezes.
func (s *stage) returnsAsAnotherGoes(verb string) {
	away, goes := s.members[0], s.members[1]
	s.snapshot(away)
	how := pickOf(s, "kill", "stop", "pause")
	s.down(how, away)
	if how != "pause" {
		s.damage(pickOf(s, intact, intact, old, empty), away)
	}
	s.changeBindings(longDead + pickOf(s, time.Second, 8*time.Second))
	stopped := s.stops(outage)
	if gap := s.between(0, 600*time.Millisecond); s.rng.IntN(2) == 0 {
		s.up(away)
		s.wait(gap)
		s.down(verb, goes)
		s.servesOrWaitsFor(goes, rowReturn, stopped) // the other may have become a voter in time
	} else {
		s.stopCommits(verb, goes)
		s.wait(gap)
		s.up(away)
		s.waitsFor(goes, stopped)
	}
	s.changeBindings(7 * time.Second)
	s.up(goes)
}

// badDisks makes some disks old, each of its own age, or empty. Either every node restarts, or only theirs do.
// If a node is to be missing, it is one with an intact disk.
func (s *stage) badDisks(bad, missing int) {
	disks, dates := make([]string, len(s.members)), make([]moment, len(s.members))
	empties := 0
	for i := range disks {
		disks[i], dates[i] = intact, never
		if i >= bad {
			continue
		}
		// Empty disks beside a missing node wait for it, if a shard has no other.
		if s.rng.IntN(3) == 0 && (missing == 0 || empties == 0) {
			disks[i] = empty
			empties++
			continue
		}
		disks[i], dates[i] = old, s.snapshot(s.members[i])
		s.wait(pickOf(s, 0, time.Second))
	}
	s.changeBindings(pickOf(s, 2*time.Second, 8*time.Second))

	victims := s.members
	if missing == 0 && s.rng.IntN(2) == 0 {
		victims = s.members[:bad]
	}
	stopped := s.stops(outage)
	if bad+missing > 1 {
		stopped.Kind, stopped.Witnessed = dataLoss, bad+missing == len(s.members)
		stopped.Unwitnessed = stopped.Start
		stopped.Kept = keptUntil(disks[:len(disks)-missing], dates, stopped.Start, len(s.members))
	}
	s.down(pickOf(s, "kill", "kill", "stop"), victims...)
	stopped.Down = s.now()
	for i, disk := range disks {
		s.damage(disk, s.members[i])
	}
	s.wait(s.absence())
	if back := s.up(victims[:len(victims)-missing]...); missing > 0 {
		s.waitsFor(s.members[len(s.members)-1], stopped)
	} else if len(s.members) > 3 {
		s.expectHoldOnLoss(back, stopped)
	} else {
		if empties == len(s.members) {
			s.expectHold(s.ctx, s.dc, s.dc)
		}
		s.expectService(rowBadDisks, back, stopped)
	}
	s.wait(6 * time.Second)
	if missing > 0 {
		s.bringBackWitness(stopped, s.members[len(s.members)-1])
	}
	s.settled()
}

// keptUntil returns a moment before which every shard has all acknowledged writes on one of these disks, or 0.
func keptUntil(disks []string, dates []moment, now moment, nodes int) moment {
	var left []moment
	for i, disk := range disks {
		if disk != empty {
			left = append(left, min(dates[i], now))
		}
	}
	slices.Sort(left)
	// In the worst case, a shard's three replicas are on the three worst disks.
	third := 2 - (nodes - len(left))
	if third < 0 {
		return 0
	}
	return left[third] - replicaLag
}

// pastBesideACut puts every disk back while another datacenter is cut off. A shard with a loss waits for all of them.
func (s *stage) pastBesideACut() {
	date := s.snapshot(s.members...)
	s.changeBindings(6 * time.Second)
	heal := s.isolate(s.others[0])
	stopped := s.goBackTo(date)
	s.up(s.members...)
	s.expectRefusal(12*time.Second, s.others[0])
	heal()
	s.expectService(rowBadDisks, s.now(), stopped)
}

// pastByASecond puts every disk back by little more than the half second that other datacenters may miss.
func (s *stage) pastByASecond() {
	s.changeBindings(2 * time.Second)
	date := s.snapshot(s.members...)
	s.changeBindings(time.Second)
	stopped := s.goBackTo(date)
	s.expectService(rowBadDisks, s.up(s.members...), stopped)
	s.wait(6 * time.Second)
}

// pastWithinACut loses only writes that were made during a cut, perhaps on an operator's word. Only hosts have witnessed them.
func (s *stage) pastWithinACut(vouched bool) {
	s.changeBindings(3 * time.Second)
	s.wait(briefly)
	heal := s.isolate(s.dc)
	s.wait(2 * time.Second)
	date := s.snapshot(s.members...)
	if vouched {
		s.restartAndVouch()
	}
	s.wait(6 * time.Second)
	stopped := s.goBackTo(date)
	s.up(s.members...)
	s.expectRefusal(10*time.Second, "vouch")
	heal()
	s.expectService(rowBadDisks, s.now(), stopped)
	s.wait(6 * time.Second)
}

// pastOfAnEarlierEpoch recovers from a power cut or a rollback, and then puts every disk back to before that.
func (s *stage) pastOfAnEarlierEpoch() {
	date := s.snapshot(s.members...)
	s.changeBindings(3 * time.Second)
	if s.rng.IntN(2) == 0 {
		stopped := s.goBackTo(date)
		s.expectService(rowBadDisks, s.up(s.members...), stopped)
	} else {
		stopped := s.stops(outage)
		s.down("kill", s.members...)
		s.expectService(rowPowerCut, s.up(s.members...), stopped)
	}
	s.changeBindings(6 * time.Second)
	stopped := s.goBackTo(date)
	s.expectService(rowBadDisks, s.up(s.members...), stopped)
	s.wait(6 * time.Second)
}

// pastInTwoDatacenters puts back every disk of two datacenters at once, which is the most that Berth assumes.
func (s *stage) pastInTwoDatacenters() {
	second := &stage{saboteur: s.saboteur, ctx: s.ctx, dc: s.others[0], members: s.nodes[s.others[0]], absent: map[string][]*fault{}}
	defer second.background.Wait()
	second.createProbes()
	s.wait(2 * replicaLag)
	dates := map[*stage]moment{s: s.snapshot(s.members...), second: second.snapshot(second.members...)}
	s.changeBindings(8 * time.Second)
	inParallel([]*stage{s, second}, func(each *stage) {
		stopped := each.goBackTo(dates[each])
		each.expectService(rowBadDisks, each.up(each.members...), stopped)
	})
	s.wait(6 * time.Second)
}

// crashesDuringRecovery crashes nodes again and again while they recover from a power cut, or from one rollback of every disk.
func (s *stage) crashesDuringRecovery() {
	date := s.snapshot(s.members...)
	s.changeBindings(4 * time.Second)
	var stopped *fault
	row := pickOf(s, rowBadDisks, rowPowerCut)
	if row == rowBadDisks {
		stopped = s.goBackTo(date)
	} else {
		stopped = s.stops(outage)
		s.down("kill", s.members...)
	}
	back := s.up(s.members...)
	for range 5 {
		s.wait(s.between(0, 6*time.Second))
		victims := pickOf(s, s.members, s.members[:1], s.members[1:], s.members[2:])
		s.down("kill", victims...)
		back = s.up(victims...)
	}
	s.expectService(row, back, stopped)
	s.wait(6 * time.Second)
}

// restartsAfterAVouch serves on an operator's word during a cut, and then has a second power cut. An operator vouches again, unless the disks are empty.
func (s *stage) restartsAfterAVouch(disks string) {
	s.changeBindings(3 * time.Second)
	s.wait(briefly)
	heal := s.isolate(s.dc)
	s.restartAndVouch()
	s.wait(6 * time.Second)
	if disks == intact {
		s.restartAndVouch()
		s.wait(7 * time.Second)
		heal()
	} else {
		stopped := s.stops(dataLoss)
		stopped.Witnessed = true
		s.down("kill", s.members...)
		s.damage(empty, s.members...)
		s.up(s.members...)
		s.expectRefusal(10*time.Second, "")
		heal()
		healed := s.now()
		s.expectHold(s.ctx, s.dc, s.dc)
		s.expectService(rowBadDisks, healed, stopped)
	}
	s.wait(6 * time.Second)
}

func (s *stage) restartAndVouch() {
	stopped := s.stops(outage)
	s.down("kill", s.members...)
	s.up(s.members...)
	s.wait(noLeader)
	s.vouch(stopped, "--cut-off")
}

func (s *stage) vouch(stopped *fault, word ...string) {
	asked := s.now()
	s.operate(operatorVouches, append([]string{"dc", "vouch", s.dc, "--yes"}, word...)...)
	s.expectService(rowVouch, asked, stopped)
}

// nothingVouches restarts every node on its own disk during a cut. Then either the cut heals, or an operator vouches.
func (s *stage) nothingVouches(operator bool) {
	s.changeBindings(3 * time.Second)
	s.wait(briefly) // so that no destroy or move of those is under way
	heal := s.isolate(s.dc)
	s.wait(pickOf(s, 0, 4*time.Second))
	stopped := s.stops(outage)
	s.down(pickOf(s, "kill", "stop"), s.members...)
	s.wait(s.absence())
	missing := s.rng.IntN(2)
	s.up(s.members[missing:]...)
	why, word := "vouch", []string{"--cut-off"}
	if missing > 0 {
		why, word = s.members[0].Name, append(word, s.switchOff(s.members[0])...)
	}
	s.expectRefusal(12*time.Second, why)
	switch {
	case operator:
		s.vouch(stopped, word...)
		s.wait(pickOf(s, 7*time.Second, 18*time.Second)) // the operator's word holds for 15 s
		heal()
	case missing > 0:
		heal()
		s.waitsFor(s.members[0], stopped)
	default:
		heal()
		s.expectService(rowHeal, s.now(), stopped)
	}
	s.wait(3 * time.Second)
	s.up(s.members[:missing]...)
}

// thawBesideAnOldDisk freezes a node while the others go on. Then, in a cut, those die, one restarts on a disk from before the freeze,
// and the frozen one thaws. The two agree with each other, and both are behind.
func (s *stage) thawBesideAnOldDisk() {
	frozen, restarts, dies := s.members[0], s.members[1], s.members[2]
	date := s.snapshot(restarts)
	s.down("pause", frozen)
	s.changeBindings(pickOf(s, 4*time.Second, 12*time.Second))
	heal := s.isolate(s.dc)
	stopped := s.stops(dataLoss)
	stopped.Kept, stopped.Witnessed = date-replicaLag, true
	s.down("kill", restarts, dies)
	s.damage(old, restarts)
	for _, n := range pickOf(s, []node{frozen, restarts}, []node{restarts, frozen}) {
		s.up(n)
		s.wait(pickOf(s, 0, time.Second))
	}
	s.expectRefusal(12*time.Second, dies.Name)
	heal()
	s.waitsFor(dies, stopped)
	s.wait(4 * time.Second)
	s.bringBackWitness(stopped, dies)
}

// deadlines freezes a node and then a host, while callers give up on them and go on elsewhere.
func (s *stage) deadlines() {
	for _, n := range s.members[:2] {
		s.down("pause", n)
		s.abandon(n)
		s.wait(pickOf(s, time.Second, 3*time.Second, 12*time.Second))
		s.up(n)
		s.wait(4 * time.Second)
	}
	host := hostName(s.dc, s.rng.IntN(hostsPerDC))
	frozen := s.note(hostFroze, s.dc, host)
	s.keep(s.signalHost(host, syscall.SIGSTOP))
	s.wait(pickOf(s, 2*time.Second, 6*time.Second))
	s.keep(s.signalHost(host, syscall.SIGCONT))
	frozen.End = s.now()
	s.wait(3 * time.Second)
}

// declareLost loses a datacenter for good while a survivor's disks go back, so that the survivor waits for it.
func (s *stage) declareLost() {
	gone := pickOf(s, slices.DeleteFunc(slices.Clone(s.others), func(dc string) bool { return !runsRegional(dc) })...)
	orphans := s.makeOrphans(gone)
	date := s.snapshot(s.members...)
	s.changeBindings(4 * time.Second)
	emigrating := s.emigrate(gone)
	s.lose(gone)
	stopped := s.goBackTo(date)
	s.up(s.members...)
	s.expectRefusal(10*time.Second, gone)
	emigrating()
	s.operate(lossIsDeclared, "dc", "declare-lost", gone, "--yes")
	s.expectService(rowDeclared, s.now(), stopped)
	s.release(s.ctx, gone)
	s.adopt(orphans)
	s.wait(8 * time.Second)
}
