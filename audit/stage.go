package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// What a node's disk is like when it starts.
const (
	intact = "intact"
	old    = "rollback"
	empty  = "wipe"
)

const (
	replicaLag = time.Second // how far the disk of a running replica is taken to be behind, at most
	probes     = 64          // residents that must take a write, enough to meet nearly every shard
	probeEvery = 250 * time.Millisecond
	hostLease  = 3 * time.Second // the longest, which a late host gets; none ends later than this after its shard's last commit

	operatorDelay = 3 * time.Second // for which a hold must last by itself
)

// A stage is the cluster of one scenario, and the datacenter that it strikes.
type stage struct {
	*saboteur
	ctx     context.Context
	dc      string
	members []node   // of dc, shuffled
	others  []string // the other datacenters, shuffled
	broken  bool     // the cluster did not settle

	leasesEnd moment // see stopCommits

	background sync.WaitGroup
	batches    int

	stageMu  sync.Mutex
	absent   map[string][]*fault // the open faults of each node that is down or frozen
	watched  []*op               // actors whose bindings changed, as they were created
	sleepers []*op               // the only write to each
}

// perform plays a scenario, and reports whether the cluster settled afterwards.
func (sc scenario) perform(sab *saboteur, ctx context.Context, _ options) bool {
	dcs := sab.shuffled()
	s := &stage{saboteur: sab, ctx: ctx, dc: dcs[0], others: dcs[1:], members: slices.Clone(sab.nodes[dcs[0]]), absent: map[string][]*fault{}}
	s.rng.Shuffle(len(s.members), func(i, j int) { s.members[i], s.members[j] = s.members[j], s.members[i] })
	s.prepare()
	stories, stop := context.WithCancel(ctx)
	s.startStories(stories)
	s.wait(3 * time.Second)
	sc.play(s)
	s.wait(2 * time.Second)
	stop()
	s.background.Wait()
	if !s.settled() {
		return false
	}
	s.inspectSleepers()
	for _, dc := range []string{s.dc, s.alive[len(s.alive)-1]} {
		s.askStatus(dc).Final = true
	}
	return true
}

func (s *stage) wait(d time.Duration) { sleep(s.ctx, d) }

func (s *stage) settled() bool {
	s.broken = s.broken || s.err != nil || !s.settle(s.ctx)
	return !s.broken
}

func inParallel[T any](all []T, do func(T)) {
	var running sync.WaitGroup
	for _, one := range all {
		running.Go(func() { do(one) })
	}
	running.Wait()
}

// snapshot copies disks, which freezes their nodes for a moment. It returns a time that is no later than their date.
func (s *stage) snapshot(nodes ...node) moment {
	date := s.now()
	inParallel(nodes, func(n node) {
		frozen := s.note(nodeFroze, s.dc, n.Name)
		s.fault("snapshot", n.Name)
		frozen.End = s.now()
	})
	return date
}

// down kills, stops or pauses nodes, all at once.
func (s *stage) down(verb string, nodes ...node) {
	inParallel(nodes, func(n node) {
		faults := []*fault{s.note(nodeDown, s.dc, n.Name)}
		if verb == "pause" {
			faults = append(faults, s.note(nodeFroze, s.dc, n.Name))
		}
		s.stageMu.Lock()
		s.absent[n.Name] = faults
		s.stageMu.Unlock()
		s.fault(verb, n.Name)
	})
}

// stopCommits takes down nodes without which nothing commits, beside one that keeps its routes to the hosts.
// The hosts may answer reads through that one until their leases end, since no other copy of an actor can run before then.
func (s *stage) stopCommits(verb string, nodes ...node) {
	s.down(verb, nodes...)
	s.leasesEnd = s.now() + hostLease
}

func (s *stage) damage(disk string, nodes ...node) {
	if disk != intact {
		inParallel(nodes, func(n node) { s.fault(disk, n.Name) })
	}
}

// up starts or thaws nodes, all at once, and returns when the last had been.
func (s *stage) up(nodes ...node) moment {
	inParallel(nodes, func(n node) {
		s.stageMu.Lock()
		faults := s.absent[n.Name]
		s.stageMu.Unlock()
		if last := faults[len(faults)-1]; last.Kind == nodeFroze {
			s.fault("resume", n.Name)
			last.End = s.now()
		} else {
			s.fault("start", n.Name)
		}
		s.stageMu.Lock()
		delete(s.absent, n.Name)
		s.stageMu.Unlock()
	})
	return s.now()
}

// running returns the nodes of the struck datacenter that are neither down nor frozen.
func (s *stage) running() []node {
	s.stageMu.Lock()
	defer s.stageMu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.members), func(n node) bool { return s.absent[n.Name] != nil })
}

// stops notes that the datacenter need not serve from now on. Only the kind dataLoss allows it to lose anything.
func (s *stage) stops(kind string) *fault { return s.note(kind, s.dc, "its shards") }

// goBackTo crashes every node and puts back its snapshot, of that date. The nodes stay down.
func (s *stage) goBackTo(date moment) *fault {
	stopped := s.stops(dataLoss)
	stopped.Kept, stopped.Witnessed = date-replicaLag, true
	s.down("kill", s.members...)
	s.damage(old, s.members...)
	return stopped
}

// isolate cuts some datacenters off from the rest, and returns what heals that.
func (s *stage) isolate(dcs ...string) (heal func()) {
	whole := s.note(links, "", "")
	rest := slices.DeleteFunc(slices.Clone(s.dcs), func(dc string) bool { return slices.Contains(dcs, dc) })
	s.fault(slices.Concat([]string{"cut"}, dcs, []string{"--to", strings.Join(rest, ",")})...)
	exact := &fault{}
	if len(dcs) == 1 {
		exact = s.note(isolate, dcs[0], "")
	}
	return func() {
		exact.End = s.now()
		s.fault("heal")
		whole.End = s.now()
	}
}

// restartHosts removes the hosts as witnesses of what they saved.
func (s *stage) restartHosts() {
	for i := range hostsPerDC {
		s.note(hostDown, s.dc, hostName(s.dc, i))
		s.keep(s.endHost(hostName(s.dc, i), syscall.SIGKILL))
		s.keep(s.startHost(s.dc, hostName(s.dc, i)))
	}
}

func (s *stage) lose(dc string) {
	s.alive = slices.DeleteFunc(slices.Clone(s.alive), func(other string) bool { return other == dc })
	s.note(lost, dc, "")
	s.fault("lose", dc)
	for i := range hostsPerDC {
		s.keep(s.endHost(hostName(dc, i), syscall.SIGKILL))
	}
}

// bringBackWitness starts a node whose disk may show an earlier loss, which its shards may then stop for and report.
func (s *stage) bringBackWitness(earlier *fault, n node) *fault {
	late := s.stops(dataLoss)
	late.Kept, late.LateWitness = earlier.Kept, true
	s.up(n)
	s.wait(10 * time.Second)
	s.settled()
	return late
}

// operate runs an operator's command once, and complains if it fails.
func (s *stage) operate(rule string, args ...string) {
	log.Printf("%.1f berth %s", s.now().Seconds(), strings.Join(args, " "))
	if err := s.command(args...); err != nil {
		s.complain(rule, err)
	}
}

// expectService writes to each probed resident, again and again, until one write succeeds. That ends the fault which stopped the datacenter.
func (s *stage) expectService(row string, from moment, stopped *fault) *expectation {
	e := &expectation{Row: row, DC: s.dc, From: from, Load: loadAverage()}
	for i := range probes {
		e.Keys = append(e.Keys, residentKey(s.dc, i))
	}
	nodes := s.running()
	inParallel(e.Keys, func(key string) {
		ctx, served := context.WithTimeout(s.ctx, 40*time.Second)
		defer served()
		for i := 0; ctx.Err() == nil; i++ {
			s.background.Go(func() {
				o := s.send(op{Kind: add, Key: key, DC: s.dc, Node: nodes[i%len(nodes)].Name, Timeout: 2 * time.Second})
				if s.releaseIfHeld(o); o.ok() {
					served()
				}
			})
			sleep(ctx, probeEvery)
		}
	})
	e.Until = s.now()
	stopped.End = e.Until
	s.mu.Lock()
	s.Expectations = append(s.Expectations, e)
	s.mu.Unlock()
	log.Printf("%.1f serves after %.1f s", e.Until.Seconds(), (e.Until - from).Seconds())
	return e
}

// expectHoldOnLoss is for bad disks among more than three nodes, where a shard that reports a loss holds its actors.
// They must stay held until one release, and then serve. The usual time covers the recovery and the release together, less only the operator's delay.
func (s *stage) expectHoldOnLoss(from moment, stopped *fault) {
	stopped.MustHold = true
	first := s.probeForHolds()
	answered := s.now()
	s.wait(operatorDelay)
	anyHeld := false
	for i, o := range s.probeForHolds() {
		wasHeld := first[i].Code == held
		anyHeld = anyHeld || wasHeld
		if wasHeld != (o.Code == held) || stopped.Witnessed && !wasHeld {
			s.complain(heldUntilReleased, fmt.Errorf("%v, and then %v", first[i], o))
		}
	}
	// The probes may miss the only shard that has a loss.
	reported := slices.ContainsFunc(s.askStatus(s.dc).Problems, func(p problem) bool { return p.DC == s.dc && p.reportsLoss() })
	if !reported {
		if anyHeld {
			s.complain(heldUntilReleased, errors.New("actors are held, and the status reports no loss"))
		}
		s.expectService(rowBadDisks, from, stopped)
		stopped.End = answered
		return
	}
	delay := s.now() - answered
	if err := s.acceptLosses(s.dc, s.dc); err != nil {
		s.complain(heals, err)
	}
	s.mu.Lock()
	stopped.Released = s.now()
	s.mu.Unlock()
	if e := s.expectService(rowBadDisks, from, stopped); anyHeld {
		e.Waited = delay
	}
}

// probeForHolds writes to each probed resident until it is served or held, and returns those answers.
// It uses HTTP, since the Go client would retry a held call for seconds.
func (s *stage) probeForHolds() []*op {
	answers, nodes := make([]*op, probes), s.running()
	inParallel(upTo(probes), func(i int) {
		_ = eventually(s.ctx, func() error {
			o := s.send(op{Kind: add, Key: residentKey(s.dc, i), DC: s.dc, Node: nodes[i%len(nodes)].Name, Timeout: 2 * time.Second})
			if answers[i] = o; !o.ok() && o.Code != held {
				return errors.New(o.Code)
			}
			return nil
		})
	})
	return answers
}

// expectRefusal waits while the datacenter must refuse everything, and asks it why. The load makes the requests.
func (s *stage) expectRefusal(length time.Duration, why string) {
	e := &expectation{Refuses: true, DC: s.dc, From: s.now(), Why: why, LeasesEnd: s.leasesEnd, Load: loadAverage()}
	for _, n := range s.running() {
		e.Nodes = append(e.Nodes, n.Name)
	}
	s.wait(length - 3*time.Second)
	s.askStatus(s.dc)
	s.wait(e.From + length - s.now())
	e.Until = s.now()
	s.Expectations = append(s.Expectations, e)
}

// waitsFor requires that the datacenter refuse everything while a voter is missing, and serve once an operator has said that it is off.
// With more than three nodes, only the shards that it votes in must wait.
func (s *stage) waitsFor(missing node, stopped *fault) {
	if len(s.members) > 3 {
		s.servesOrWaitsFor(missing, rowVouch, stopped)
		return
	}
	s.expectRefusal(9*time.Second, missing.Name)
	s.vouch(stopped, s.switchOff(missing)...)
}

// servesOrWaitsFor is for when the missing node may not have been a voter. The datacenter must serve, or else ask for an operator's word, within the usual time.
func (s *stage) servesOrWaitsFor(missing node, row string, stopped *fault) {
	from := s.now()
	ctx, served := context.WithTimeout(s.ctx, recoveryBound)
	var operator sync.WaitGroup
	asked := from
	operator.Go(func() {
		for sleep(ctx, time.Second) {
			if slices.ContainsFunc(s.askStatus(s.dc).Problems, func(p problem) bool { return strings.Contains(p.Advice, "--off "+missing.Name) }) {
				off := s.switchOff(missing)
				asked = s.now()
				s.operate(operatorVouches, append([]string{"dc", "vouch", s.dc, "--yes"}, off...)...)
				return
			}
		}
	})
	e := s.expectService(row, from, stopped)
	served()
	if operator.Wait(); asked != from {
		e.Row, e.Waited = rowVouch, asked-from
	}
}

// switchOff kills a missing node that is only frozen, so that the operator's word is true. It returns that word.
func (s *stage) switchOff(n node) []string {
	s.stageMu.Lock()
	faults := s.absent[n.Name]
	s.stageMu.Unlock()
	if last := faults[len(faults)-1]; last.Kind == nodeFroze {
		s.down("kill", n)
		last.End = s.now()
	}
	return []string{"--off", n.Name}
}

// askStatus records what 'berth status' says at a datacenter.
func (s *stage) askStatus(dc string) *status {
	st := &status{Asked: dc, At: s.now()}
	out, err := exec.Command(s.berth, "status", "--json", "--dc", dc, "--dir", s.devDir()).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		st.Exit, err = exit.ExitCode(), nil
	}
	var body struct{ Problems []problem }
	s.keep(errors.Join(err, json.Unmarshal(out, &body)))
	st.Problems = body.Problems
	s.Statuses = append(s.Statuses, st)
	log.Print(st)
	return st
}

// loadAverage is that of the last minute, where the system tells it. It explains a timed miss, and never excuses one.
func loadAverage() string {
	data, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return "unknown"
	}
	return strings.Fields(string(data))[0]
}

func (s *stage) batchKey(name, family string, i int) string {
	return fmt.Sprintf("%s/%s %d-%d", name, family, s.batches, i)
}
