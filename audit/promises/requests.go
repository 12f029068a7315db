//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"
)

// spareKind is run only by hosts whose names end in -spare.
const spareKind = "d"

func upTo(n int) []int { return rand.Perm(n) }

// insist repeats a request until it is served, and reports a broken promise if it never is.
func (r *run) insist(promise string, limit T, a Attempt) (got *Attempt) {
	if limit = r.eventually(limit); !within(limit, func() bool { got = r.send(a); return got.ok() }) {
		r.saw(promise, "for %v this was not served: %v", limit, got)
	}
	return got
}

// locks makes calls that write only if a lock is free, while Berth has cause to make two attempts at each. A lock is freed as soon as one has found it taken.
func locks(r *run, _ T) {
	o := r.begin(1)
	dc := o[0]
	for round, how := range strings.Fields("slow cut pause cut pause pause") {
		keys := make([]string, 40)
		far, node := o[1+round%4], nodeName(dc, 1+round%nodesPerDC)
		each(upTo(len(keys)), func(i int) {
			keys[i] = fmt.Sprintf("a/lock-%d-%d", round, i)
			r.insist("R8", patience, Attempt{Kind: "take", Class: "lock", Key: keys[i], DC: dc})
			r.send(Attempt{Kind: "get", Class: "lock", Key: keys[i], DC: far})
		})
		r.phase(Phase{Name: "locks: " + how}, 0, nil)
		undo := func() {}
		switch how {
		case "cut":
			undo = r.cut([]string{far}, o[:1], false)
		case "pause":
			r.do("pause", node)
			undo = func() { r.do("resume", node) }
		}
		var wg sync.WaitGroup
		for i, key := range keys {
			take, release := Attempt{Kind: "take", Class: "lock", Key: key, DC: far, Keyed: chance(0.5)}, Attempt{Kind: "release", Class: "lock", Key: key, DC: dc}
			switch how {
			case "slow": // so that the reply crosses the repeat
				take.Work = 2250*ms + T(i)*7*ms
				wg.Go(func() { time.Sleep(sec); r.send(release) })
			case "pause":
				take.DC, take.Node = dc, "sdk"
			}
			wg.Go(func() {
				if r.send(take).ok() && how != "slow" {
					r.send(release)
				}
			})
		}
		time.Sleep(r.between(2500*ms, 3200*ms))
		undo()
		wg.Wait()
		time.Sleep(1500 * ms)
	}
	r.heal("locks", "R8", nil)
}

// flushes has alarms send batches to actors in another datacenter while their hosts die and pause. So a repeat of an alarm has a longer batch.
func flushes(r *run, d T) {
	const actors = 20
	o := r.begin(1)
	dc := o[0]
	each(upTo(actors), func(i int) {
		r.insist("R8", patience, Attempt{Kind: "add", Class: "flush", Key: fmt.Sprint("a/inner-batch-", i), DC: o[1]})
	})
	end := now() + d + 3*sec
	r.every(200, func() {
		if now() < end {
			r.send(Attempt{Kind: "push", Class: "flush", Key: fmt.Sprint("f/batch-", rand.N(actors)), DC: dc})
		}
	})
	r.phase(Phase{Name: "flushes"}, 2*sec, nil)
	for i := 0; now() < end-5*sec; i++ {
		h, how := hostName(dc, 1+i%hostsPerDC), [][2]string{{"pause", "resume"}, {"kill", "start"}}[min(i%4, 2)%2]
		r.do(how[0], h)
		time.Sleep(r.between(2*sec, 3*sec))
		r.do(how[1], h)
		time.Sleep(1500 * ms)
	}
	r.heal("flushes", "R7", nil)
}

// deposed cuts a leader off from its peers while one host cannot reach a successor. Actors take a write, their host shuts down,
// and they are called through the old leader's node and through the third.
func deposed(r *run, d T) {
	r.order0, r.nodesOnly = r.shuffled(), true
	r.rewire(r.order0[0])
	dc := r.order0[0]
	r.probes() // with the whole load on one shard, the old leader would have stepped down too soon
	spare := func(i int) string { return fmt.Sprintf("%s-audit-%d-spare", dc, i) }
	r.do("start", spare(0))
	r.awaitHost(spare(0))
	for try, end := 0, now()+d; now() < end; try++ {
		n, keys := nodesOf(dc), upTo(4)
		request := func(kind, node string, i int) Attempt {
			return Attempt{Kind: kind, Class: "deposed", Key: fmt.Sprintf("%s/deposed-%d-%d", spareKind, try, i), DC: dc, Node: node}
		}
		call := func(kind, node string, i int) { r.insist("R1", patience, request(kind, node, i)) }
		r.phase(Phase{Name: fmt.Sprint(n[0], " is cut off, and a host cannot reach ", n[1])}, 0, nil)
		each(keys, func(i int) { call("add", n[1], i) })
		avoid := r.dir + "/" + spare(try+1) + ".execs.avoid"
		must(os.WriteFile(avoid, []byte(n[1]), 0o644))
		r.do("start", spare(try+1))
		r.awaitHost(spare(try + 1))
		mend := r.isolate(n[0], n[1:], true, true)
		each(keys, func(i int) { call("add", n[1], i) })
		r.busy.Go(func() { r.do("stop", spare(try)) }) // it says that it has gone well before it ends
		time.Sleep(100 * ms)
		time.AfterFunc(320*ms, func() { os.Remove(avoid) })
		each(keys, func(i int) {
			r.busy.Go(func() { r.send(request("get", n[0], i)) })
			time.Sleep(20 * ms)
			call("get", n[2], i)
			call("add", n[2], i)
		})
		mend()
		within(20*sec, func() bool { return r.allReady(dc) })
		time.Sleep(4 * sec) // for the node to get its shards back
	}
	r.heal("deposed leaders", "R8", nil)
}

// hangs calls a method that never returns, 4,000 times, and then while hosts pause for less than their lease. That may cost those calls, and nothing else.
func hangs(r *run, d T) {
	dc := r.begin(1)[0]
	call := func(i int) {
		a := Attempt{Kind: "add", Class: "hung", Key: fmt.Sprint("a/hung-", i), DC: dc}
		hang := a
		hang.Kind, hang.Timeout = "hang", 150*ms
		r.insist("R8", patience, a)
		for range 20 {
			r.send(hang)
		}
		r.insist("R9", d, a)
	}
	r.phase(Phase{Name: "handlers hang", Owed: "R9"}, 0, nil)
	each(upTo(200), call)
	r.phase(Phase{Name: "handlers hang, and hosts pause"}, 0, nil)
	var wg sync.WaitGroup
	wg.Go(func() { each(upTo(30), call) })
	for _, h := range hostsOf(dc) {
		time.Sleep(r.between(100*ms, 500*ms))
		r.do("pause", h)
		time.Sleep(r.between(200*ms, sec))
		r.do("resume", h)
	}
	wg.Wait()
	r.heal("hangs", "R9", nil)
}

// overload gives one actor a burst that takes it 1.5 s, and then three times what it can do, for d.
func overload(r *run, d T) {
	dc := r.begin(1)[0]
	slow := Attempt{Order: Order{Work: 10 * ms}, Kind: "add", Class: "overload", Key: "a/overloaded", DC: dc}
	r.insist("R8", patience, slow)
	burst := func() {
		each(upTo(140), func(int) {
			if a := r.send(slow); !a.ok() {
				r.saw("E12", "a burst was not served: %v", a)
			}
		})
	}
	r.phase(Phase{Name: "a burst", Owed: "E12"}, 0, burst)
	r.phase(Phase{Name: "overload", Owed: "E12"}, 0, nil)
	var wg sync.WaitGroup
	for start := now(); now() < start+d; time.Sleep(3 * ms) {
		wg.Go(func() {
			if a := r.send(slow); !a.ok() && (a.Code != "overloaded" || a.Outcome != "no") {
				r.saw("E12", "the excess was not refused as overloaded: %v", a)
			}
		})
	}
	wg.Wait()
	r.phase(Phase{Name: "the overload is over", Owed: "E12"}, 2*sec, nil)
	burst()
}

// lateWrites has handlers write after they have returned, and leave a state that JSON cannot keep. Later handlers look for those writes.
func lateWrites(r *run, _ T) {
	dc := r.begin(0)[0]
	r.phase(Phase{Name: "late writes", Owed: "D12"}, 0, nil)
	each(upTo(20), func(i int) {
		a := Attempt{Class: "late", Key: fmt.Sprintf("%c/late-%d.", "aq"[i%2], i), DC: dc} // one kind is asleep by then
		for _, a.Kind = range strings.Fields("add late add unsavable add reschedule get") {
			if got := r.send(a); got.ok() == (a.Kind == "unsavable") {
				r.saw("D12", "%v", got)
			}
			time.Sleep(300 * ms)
		}
		log, _ := os.ReadFile(r.dir + "/hosts.log")
		for line := range bytes.Lines(log) {
			if bytes.Contains(line, []byte(a.Key)) && bytes.Contains(line, []byte("handler had returned")) {
				return
			}
		}
		r.saw("D12", "no host logged the late write of %s", a.Key)
	})
	r.lateSends(dc)
}

// lateSends has handlers send on a socket 2 s after they have returned. By then the actor sleeps, has been rescheduled or has moved.
// The message must not arrive, and the socket must close and say so.
func (r *run) lateSends(dc string) {
	r.phase(Phase{Name: "late sends", Owed: "W2"}, 0, nil)
	each(upTo(24), func(i int) {
		key, meanwhile := fmt.Sprint("s/apart-late-", i), []string{"call/get", "reschedule", "move"}[i%3]
		path := "namespaces/default/actors/" + key
		r.ask(r.pickNode(dc, false), "", "PUT", path, "")
		s, err := r.listen(r.pickNode(dcs[i%5], false), key, "")
		if err != nil {
			r.saw("W2", "%s: %v", key, err)
			return
		}
		defer s.Close()
		s.send(Order{Name: "apart", Seq: 1, In: 2 * sec})
		time.Sleep(sec)
		r.ask(r.pickNode(dc, false), "", "POST", path+"/"+meanwhile, map[bool]string{true: `{"home":"` + pick(except(dc)) + `"}`, false: "{}"}[meanwhile == "move"])
		if code, heard := s.end(patience); code != 1012 || strings.Contains(heard, "too late") {
			r.saw("W2", "after %s and a late send, the socket to %s got %q, and ended with %d", meanwhile, key, heard, code)
		}
	})
}

// browser has the TypeScript client run as in a browser, which sends some requests twice. Its callers race for locks, and with destroys, while nodes are upset.
func browser(r *run, d T) {
	how := r.variant("calls and changes", "streams too")
	if !r.rec.TypeScript {
		must(errors.New("only the TypeScript client runs in a browser"))
	}
	o := r.begin(2)
	page := func(kind, key string) Attempt {
		return Attempt{Kind: kind, Class: "browser", Key: key, DC: r.somewhere(), Node: "sdk"}
	}
	r.every(60, func() { r.send(page(pick([]string{"take", "take", "release"}), fmt.Sprint("a/lock-", rand.N(8)))) })
	r.every(50, func() {
		a := page(pick([]string{"add", "add", "add", "add", "add", "create", "destroy", "move", "reschedule"}), fmt.Sprint("b/page-", rand.N(12)))
		a.To = pick(o[:2])
		r.send(a)
	})
	if strings.HasPrefix(how, "streams") {
		r.every(5, func() {
			a := page("stream", fmt.Sprint("a/stream-", rand.N(8)))
			a.Seq = 2
			r.send(a)
		})
	}
	r.phase(Phase{Name: "a browser sends " + how + " twice"}, 0, nil)
	r.overlap(d, 4*sec, func() (string, func()) { return r.upset(o[r.rng.IntN(2)]) })
	r.heal("browser", "R8", nil)
}

// lostFences has first attempts held up, while their repeats are answered. The disks then go back to before those answers.
// The first attempts arrive as the shards begin to serve again.
func lostFences(r *run, _ T) {
	how := r.variant("calls", "creates on full disks")
	r.probes()
	if o := r.shuffled(); how == "calls" {
		for round := range 4 {
			r.lostCallFences(round, o[0], o[1+round])
		}
	} else {
		r.lostCreateFences(o[0])
	}
	r.heal("lost fences", "R4", nil)
}

// lostCallFences has calls from afar find their locks taken. The disks go back to when those were free.
// The first tries are held up on their way to a node, since one that had been frozen for so long would refuse them as it thawed.
func (r *run) lostCallFences(round int, dc, far string) {
	n, locks := nodesOf(dc), upTo(60)
	lock := func(kind string, i int) Attempt {
		return Attempt{Kind: kind, Class: "lock", Key: fmt.Sprintf("a/lock-%d-%d", round, i), DC: dc}
	}
	all := func(kind string) { each(locks, func(i int) { r.insist("R8", 2*patience, lock(kind, i)) }) }
	within(30*sec, func() bool { return r.allReady(dc) })
	r.phase(Phase{Name: "attempts from " + far + " are held up, and " + dc + " goes back"}, 0, nil)
	all("add")
	r.together(n...)
	r.do("resume", n...)
	all("take")
	time.Sleep(3 * sec) // so that the other datacenters are witnesses
	sent, tries := now(), make([]Attempt, len(locks))
	each(locks, func(i int) {
		a := lock("take", i)
		a.Op, a.Pin, a.Keyed, a.DC, a.Try = r.ops.Add(1), r.idOf(a.Key), true, far, "repeat"
		r.send(a)
		a.Try = "first"
		tries[i] = a
	})
	r.lost(dc)
	r.do("kill", n...)
	r.do("rollback", n...)
	r.do("start", n...)
	within(sent+8*sec-now(), func() bool { return r.allReady(dc) })
	fmt.Printf("the first attempts were let go after %v\n", (now() - sent).Round(ms))
	each(tries, func(a Attempt) { r.send(a) })
	all("get")
}

// lostCreateFences has two full disks refuse creates while the third node is frozen. Those two go back, and have room.
func (r *run) lostCreateFences(dc string) {
	n := r.nodesAtRandom(dc)
	roomy := func(node string) { r.configure(node, map[string]any{"disk_mb": 8192}) }
	r.fill(dc, "a")
	roomy(n[2])
	r.do("stop", n[2])
	r.do("start", n[2])
	within(30*sec, func() bool { return r.allReady(dc) })
	time.Sleep(5 * sec) // for the client to use that node again
	r.phase(Phase{Name: fmt.Sprint("attempts wait in ", n[2], ", and ", n[:2], " go back")}, 0, nil)
	r.together(n[:2]...)
	r.do("pause", n[2])
	r.do("resume", n[:2]...)
	sent := now()
	each(upTo(60), func(i int) {
		r.send(Attempt{Kind: "create", Class: "lock", Key: fmt.Sprint("b/refused-", i), DC: dc, Node: "sdk"})
	})
	r.lost(dc)
	r.do("kill", n[:2]...)
	r.do("rollback", n[:2]...)
	each(n[:2], roomy)
	r.do("start", n[:2]...)
	r.do("resume", n[2])
	fmt.Printf("the first attempts were let go after %v\n", (now() - sent).Round(ms))
}
