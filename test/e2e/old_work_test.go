package e2e

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/test/releases"
)

// workUnderWay is storedByActors for what needs a kind of its own, or is unfinished when a release ends. A row begins it on
// that release's host, which is then killed, and returns a check that this release's host goes on from there.
var workUnderWay = []struct {
	name  string
	env   []string
	begin func(s *story) (check func(s *story))
}{
	{"task", []string{"PROBE_TASKS=1", "PROBE_FAILOVER=1"}, func(s *story) func(*story) { // with finished steps, output, and a step in mid-answer
		id := s.startTask("work", s.first.name)
		seen := s.reads(s.output(s.dc, id, ""), "1", "2")
		return func(s *story) {
			reader := s.output(s.dc, id, seen[1])
			s.reads(reader, "-2", "1", "2")
			s.call("k", "approve", strconv.Quote(id), "true")
			s.reads(reader)
			if result, err := reader.Result(); string(result) != `"yes!"` {
				s.Fatalf("the task returned %s, %v", result, err)
			}
			s.until("the hook has run", func() bool { return s.try("k", "get", "").Body == `["kept","completed"]` })
			if s.first.said("planned") > 0 {
				s.Error("a finished step ran again")
			}
		}
	}},
	{"sql", []string{"PROBE_SQL=1", "PROBE_FAILOVER=1"}, func(s *story) func(*story) {
		l := newLedger(s, 2)
		l.write()
		return func(s *story) {
			l.story = s
			l.check()
			l.write()
			l.check()
		}
	}},
	{"lazy", []string{"PROBE_LAZY=1", "PROBE_REPLICATED=1"}, func(s *story) func(*story) {
		s.fillLazily()
		return func(s *story) { s.call("k", "sum", "{}", `"3000 6000 00002999"`) }
	}},
	{"inner-call", []string{"PROBE_FAILOVER=1"}, interruptedAfterAnInnerCall(false)},
	{"named-call", []string{"PROBE_FAILOVER=1"}, interruptedAfterAnInnerCall(true)},
}

// interruptedAfterAnInnerCall requires that a handler's second run finds the receipt that its first run's call has left.
func interruptedAfterAnInnerCall(named bool) func(*story) func(*story) {
	return func(s *story) func(*story) {
		order := fmt.Sprintf(`{"holdOn": %q, "named": %t, "first": ["x"], "second": ["x", "y"]}`, s.first.name, named)
		s.call("k", "add", "", "1")
		go func() {
			for s.try("k", "tell", order, "Idempotency-Key", "order").Code == "overloaded" {
				time.Sleep(50 * time.Millisecond)
			}
		}()
		s.first.await("holding")
		return func(s *story) { s.expect(s.ask("POST", "k/call/tell", order, "order"), `["x","xy"]`) }
	}
}

func TestWorkUnderWayGoesOnAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, r := range releases.All[1:] { // the first had none of this
		t.Run(r.Number+" in its home", func(t *testing.T) { resumeWork(t, r, usEast, func(*oldWorld) {}) })
		t.Run(r.Number+" from its copy", func(t *testing.T) {
			resumeWork(t, r, usWest, func(w *oldWorld) {
				w.awaitCopied(usEast) // no actor has run meanwhile, so the standby keeps the copies that the release made
				w.lose(usEast)
			})
		})
	}
}

// resumeWork begins each row in us-east, in each language, and has it go on in some datacenter after the nodes' upgrade.
func resumeWork(t *testing.T, r releases.Release, dc string, beforeFinish func(*oldWorld)) {
	w, probes := startOld(t, r, 1), buildProbes(t)
	checks := make([]func(*story), len(workUnderWay)*len(probes))
	// Each story is a subtest, whose end kills its host.
	tellAll := func(stage, dc string, probes []language, tell func(s *story, n int)) {
		var all sync.WaitGroup
		for n := range checks {
			row, l := workUnderWay[n/len(probes)], probes[n%len(probes)]
			all.Go(func() {
				kind := row.name + "-" + l.name
				t.Run(stage+" "+kind, func(t *testing.T) {
					own := *w.world
					own.T = t
					s := &story{world: &own, kind: kind, dc: dc, env: row.env}
					s.first = s.host(l, dc)
					s.serves(s.first, dc, "k", "child", "sink")
					tell(s, n)
				})
			})
		}
		if all.Wait(); t.Failed() {
			t.FailNow()
		}
	}
	tellAll("before", usEast, w.oldProbes(), func(s *story, n int) { checks[n] = workUnderWay[n/len(probes)].begin(s) })
	w.upgradeNodes(everywhere...)
	beforeFinish(w)
	w.finishUpgrade()
	tellAll("after", dc, probes, func(s *story, n int) { checks[n](s) })
}
