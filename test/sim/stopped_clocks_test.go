package sim

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// A virtual machine that is paused with its clock stopped wakes up with leases that have long ended. That is outside the faults
// under which Berth keeps its other promises, so these runs have an actor and a check of their own: a kind that fails over
// loses no write that any host has answered.

// ledger is one actor, whose state lists the calls that it has run.
type ledger struct {
	w        *world
	key      *key
	calls    int
	answered []string // by a host, whether or not the caller was still waiting
	lastRun  []string // the state after the latest handler
}

// ledgerHost implements hosting.Driver.
type ledgerHost struct {
	*host
	ledger   *ledger
	requests map[question]string
}

func (h *ledgerHost) Run(c *hosting.Call) {
	stored, _ := c.Get(counterKey)
	if slices.Contains(strings.Fields(string(stored)), string(c.Request.Body)) {
		h.w.failf("took effect twice: call %s", c.Request.Body)
	}
	state := string(stored) + " " + string(c.Request.Body)
	c.Put(counterKey, []byte(state))
	h.ledger.lastRun = strings.Fields(state)
	h.after(h.w.spread(5*time.Millisecond), func() { h.shards[0].Finish(h.clock(), c, nil, nil) })
}

func (h *ledgerHost) Send(f wire.Frame) {
	reply, ok := f.Body.(*wire.Reply)
	if !ok || reply.Error != nil {
		h.host.Send(f)
		return
	}
	h.ledger.answered = append(h.ledger.answered, h.requests[question{from: f.To, seq: reply.Seq}])
	h.send(h.w.node(f.To).process, f)
}

func (h *ledgerHost) take(from *process, f wire.Frame) {
	switch m := f.Body.(type) {
	case *wire.Request:
		h.requests[question{from: from.addr, seq: m.Seq}] = string(m.Body)
	case *wire.State:
		h.w.failovers.needed[generationName{m.Id, m.Generation}] = m.FailoverLease
	}
	h.onFrame(from, f)
}

func newLedger(w *world) *ledger {
	w.plan = plan{
		datacenters: pick(w, 3, 5, 5, 5, 5), nodes: pick(w, 1, 1, 3), hosts: 1 + w.IntN(2), shards: 1, keys: 1, restores: true,
		commitTime: pick(w, time.Millisecond, 5*time.Millisecond), sleepAfter: time.Minute, callTimeout: wire.MaxTimeout,
		standby: standbyPlan{used: true, kindsWait: true, timeout: pick(w, 0, 2*time.Second)},
	}
	w.failovers.needed = map[generationName]uint64{}
	w.setStandby(true, 0)
	w.found()
	l := &ledger{w: w, key: w.keys[0]}
	for _, dc := range w.datacenters {
		for _, h := range dc.hosts {
			driver := &ledgerHost{h, l, map[question]string{}}
			h.config.Kinds[0].FailsOver = true
			h.shards[0], h.receive = hosting.NewShard(&h.config, 0, driver), driver.take
		}
	}
	return l
}

func (l *ledger) write(from *datacenter, done func(ok bool)) {
	l.calls++
	request := &wire.Request{Op: wire.Op_CALL, Key: l.key.name, Method: method, Body: fmt.Append(nil, l.calls)}
	from.client.submitOnce(0, request, wire.MaxTimeout, func(reply *wire.Reply) { done(reply.Error == nil) })
}

func (l *ledger) home() *datacenter { return l.w.datacenters[l.w.latest[l.key.name].Home] }

// requireAllAnswered comes when no other call is under way.
func (l *ledger) requireAllAnswered() {
	w := l.w
	w.require(func(e errands) {
		e.run("a write", func(report func(bool)) { l.write(pick(w, w.datacenters...), report) })
	})
	for _, call := range l.answered {
		if !slices.Contains(l.lastRun, call) {
			w.failf("answered write lost: %s goes on without call %s", l.home().name, call)
		}
	}
}

// stopWithClock pauses a process, and returns how to resume it with no time gone by on its clock.
func (p *process) stopWithClock() (resume func()) {
	stoppedAt := p.clock()
	p.pause()
	return func() {
		missed := p.clock() - stoppedAt
		p.origin -= missed
		leases := p.dc.groups[0].leases
		for i := range leases { // the home is still held to the time that it promised
			if leases[i].host.process == p {
				leases[i].until -= missed
			}
		}
		p.resume()
	}
}

// sleepThroughAFailover cuts the actor's home off, mostly together with the datacenter to which it then sends its copies.
// Some of its machines stop before their lease ends. They go on after the failover, while the links come back one by one.
func (l *ledger) sleepThroughAFailover() {
	const ms = time.Millisecond
	w, home := l.w, l.home()
	w.turmoil = true
	w.whileTurmoil(300*ms, func() { l.write(pick(w, home, home, pick(w, w.datacenters...)), func(bool) {}) })
	w.runFor(time.Second + w.upTo(time.Second))

	byDistance := slices.SortedFunc(slices.Values(w.datacenters), func(a, b *datacenter) int {
		return cmp.Compare(w.network.delay[home.index][a.index], w.network.delay[home.index][b.index])
	})
	apart := home.set()
	if len(w.datacenters) > 3 {
		apart |= pick(w, byDistance[2], byDistance[2], pick(w, byDistance...)).set()
	}
	healsIn := 6*time.Second + w.upTo(3*time.Second)
	for _, dc := range w.datacenters {
		if apart&dc.set() == 0 {
			w.endAfter(healsIn+w.spread(2*time.Second), w.inflict(w.cut(check.Cut, apart, dc.set())))
		}
	}

	stopsIn := pick(w, w.upTo(2500*ms), time.Second+w.upTo(time.Second))
	w.runFor(stopsIn)
	stoppedFor := healsIn - stopsIn + w.upTo(time.Second)
	for _, p := range home.processes()[pick(w, 0, len(home.nodes)):] { // all of them, or only the hosts
		w.after(stoppedFor+w.spread(100*ms), p.stopWithClock())
	}
	for range w.IntN(3) {
		kind := pick(w, named("depose", "kill", "noise", "cut some links")...)
		w.after(w.upTo(stoppedFor), func() { kind.strike(w, pick(w, w.nodesOf(w.everyone())...)) })
	}
	w.runFor(stoppedFor + 3*time.Second)
	w.turmoil = false
	w.undoFaults()
	w.runFor(wire.MaxTimeout)
}

// changeVoters asks for some others until they vote. It begins about when the home is cut off, so the change may be at any step.
func (l *ledger) changeVoters() {
	w := l.w
	var wanted quorum.Set
	for _, dc := range w.Perm(len(w.datacenters))[:3+w.IntN(len(w.datacenters)-2)] {
		wanted = wanted.With(wire.DC(dc))
	}
	if others := wanted &^ quorum.Of(l.home().index); others.Len() == 3 { // a cut of two of four voters allows no failover
		wanted = others
	}
	w.after(w.upTo(2*time.Second), func() {
		w.growth.wanted = wanted
		w.askForGrowth()
		w.whileTurmoil(time.Second, w.askForGrowth)
	})
}

func sleepThroughFailovers(w *world, rounds int, meanwhile func(*ledger)) (failovers int, err error) {
	defer w.catch(&err)
	l := newLedger(w)
	w.runFor(warmUp)
	l.requireAllAnswered()
	for round := range rounds {
		before := l.home()
		if round == rounds-1 { // only one datacenter may lose data
			kind := pick(w, named("wipe", "roll back", "roll back")...)
			w.after(w.upTo(8*time.Second), func() { kind.strike(w, pick(w, w.nodesOf(w.everyone()&^before.set())...)) })
		}
		meanwhile(l)
		l.sleepThroughAFailover()
		if l.requireAllAnswered(); l.home() != before {
			failovers++
		}
	}
	return failovers, nil
}

func TestAFailoverLosesNoWriteThoughClocksStandStill(t *testing.T) { stopClocks(t, func(*ledger) {}) }

func TestAFailoverLosesNoWriteThoughClocksStandStillAndTheVotersChange(t *testing.T) {
	stopClocks(t, (*ledger).changeVoters)
}

// With -seeds 1 stopClocks prints the trace.
func stopClocks(t *testing.T, meanwhile func(*ledger)) {
	t.Parallel()
	var trace io.Writer
	if *count == 1 {
		trace = os.Stdout
	}
	const roundsEach = 3
	rounds, failovers := 0, 0
	for seed := *first; seed < *first+cmp.Or(*count, seedsToRun(15)); seed++ {
		n, err := sleepThroughFailovers(newWorld(seed, trace), roundsEach, meanwhile)
		if rounds, failovers = rounds+roundsEach, failovers+n; err != nil {
			t.Errorf("with -first %d -seeds 1: %v", seed, err)
		}
	}
	if t.Logf("%d failovers in %d rounds", failovers, rounds); failovers < rounds/2 {
		t.Error("too few rounds had a failover")
	}
}
