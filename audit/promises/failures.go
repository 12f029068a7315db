//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
)

const actorsPath = "namespaces/default/actors/"

// failures has handlers and hooks fail in ways that the load does not. Failing alarms and repeated destroys then meet a power cut.
func failures(r *run, _ T) {
	dc := r.begin(0)[0]
	r.phase(Phase{Name: "handlers and hooks fail", Owed: "R9"}, 0, nil)
	var wg sync.WaitGroup
	for i, from := range dcs {
		for _, try := range []func(int, string){r.failedHandlers, r.failedWake, r.failedMessage, r.cycle} {
			wg.Go(func() { try(i, from) })
		}
	}
	wg.Wait()

	r.phase(Phase{Name: "alarms fail, and destroys are repeated"}, 0, nil)
	var ready sync.WaitGroup
	upset := make(chan bool)
	meanwhile := func() { ready.Done(); <-upset }
	for i := range 12 {
		ready.Add(2)
		wg.Go(func() { r.failedAlarm(i, dc, meanwhile) })
		wg.Go(func() { r.repeatedDestroy(i, dc, meanwhile) })
	}
	ready.Wait()
	r.power("kill", dc)
	r.power("start", dc)
	close(upset)
	wg.Wait()
	r.heal("failures", "R8", nil)
}

// answer repeats a request under one idempotency key until its answer is final.
func (r *run) answer(dc, method, path, body, key string) (status int, text string) {
	within(30*sec, func() bool {
		status, text = r.ask(r.pickNode(dc, false), "", method, actorsPath+path, body, "Idempotency-Key", key)
		return status != 0 && !strings.Contains(text, `"retryable":true`)
	})
	return status, text
}

func (r *run) callApart(dc, key, method string, o Order) (status int, text string) {
	body, _ := json.Marshal(o)
	return r.answer(dc, "POST", key+"/call/"+method, string(body), fmt.Sprint("apart-", r.ops.Add(1)))
}

// writes returns how many an actor has saved, or -1.
func (r *run) writes(dc, key string) int64 {
	var reply Exec
	if status, text := r.callApart(dc, key, "get", Order{}); status != http.StatusOK || json.Unmarshal([]byte(text), &reply) != nil {
		return -1
	}
	return reply.N
}

func (r *run) ran(key, what string) (all []*Exec) {
	for _, e := range r.execs() {
		if e.Key == key && e.What == what {
			all = append(all, e)
		}
	}
	return all
}

// failedHandlers has one handler panic after a write, and one return too late.
func (r *run) failedHandlers(i int, dc string) {
	key := fmt.Sprint("a/apart-failed-", i)
	r.callApart(dc, key, "add", Order{})
	if _, text := r.callApart(dc, key, "panic", Order{}); !strings.Contains(text, `"actor_panic"`) && !strings.Contains(text, `"actor_error"`) {
		r.saw("D9", "a panic of %s was answered with %s", key, text)
	}
	if _, text := r.callApart(dc, key, "add", Order{Work: 7 * sec}); !strings.Contains(text, `"actor_timeout"`) {
		r.saw("D9", "an overrun of %s was answered with %s", key, text)
	}
	time.Sleep(3 * sec) // it returns meanwhile
	if n := r.writes(dc, key); n != 1 {
		r.saw("D9", "after a write, a panic and an overrun, %s has %d writes", key, n)
	}
}

func (r *run) failedWake(i int, dc string) {
	key := fmt.Sprint("w/apart-failed-", i)
	for range 2 {
		if _, text := r.callApart(dc, key, "add", Order{}); !strings.Contains(text, `"actor_error"`) {
			r.saw("H2", "the hook for waking %s fails, and a call was answered with %s", key, text)
		}
	}
	if ran := r.ran(key, "add"); ran != nil {
		r.saw("H2", "a handler ran after its hook for waking had failed: %v", ran[0])
	}
}

// failedMessage sends five messages at once, of which the second fails.
func (r *run) failedMessage(i int, dc string) {
	key := fmt.Sprint("s/apart-failed-", i)
	r.callApart(dcs[0], key, "get", Order{})
	s, err := r.listen(r.pickNode(dc, false), key, "")
	if err != nil {
		r.saw("W4", "%s: %v", key, err)
		return
	}
	for seq := 1; seq <= 5; seq++ {
		s.send(Order{Name: "apart", Seq: seq, Fails: seq == 2})
	}
	if code, heard := s.end(patience); code != 1011 || strings.Count(heard, `"message"`) != 1 {
		r.saw("W4", "after a failed message, the socket to %s got %q, and ended with %d", key, heard, code)
	}
	if !within(patience, func() bool { return r.writes(dc, key) == 3 }) {
		r.saw("W5", "%s should have the writes of a connect, one message and a close, and has %d", key, r.writes(dc, key))
	}
	for _, e := range r.ran(key, "message") {
		if e.Seq > 2 {
			r.saw("W4", "a message was handled after one had failed: %v", e)
		}
	}
}

// cycle has three actors, in three datacenters, call each other in a ring.
func (r *run) cycle(i int, dc string) {
	var ring []string
	for j := range 3 {
		ring = append(ring, fmt.Sprintf("a/apart-ring-%d-%d", i, j))
		r.callApart(dcs[(i+j)%len(dcs)], ring[j], "get", Order{})
	}
	sent := now()
	_, text := r.callApart(dc, ring[0], "chain", Order{Relation: ring[1] + " " + ring[2] + " " + ring[0]})
	if took := now() - sent; !strings.Contains(text, "call_cycle") || took > atOnce {
		r.saw("H1", "after %v, a cycle through %s was answered with %s", took, ring, text)
	}
	for _, key := range ring {
		if n := r.writes(dc, key); n != 0 {
			r.saw("D9", "every handler of a cycle failed, and %s has %d writes", key, n)
		}
	}
}

// failedAlarm sets an alarm whose hook fails while a lock is taken. It must be tried again with no call, and take effect once.
func (r *run) failedAlarm(i int, dc string, meanwhile func()) {
	key := fmt.Sprintf("%c/apart-alarm-%d", "aq"[i%2], i)
	tried := func(times int) {
		if !within(40*sec, func() bool { time.Sleep(sec); return len(r.ran(key, "ring")) >= times }) {
			r.saw("T4", "the failing alarm of %s was not tried %d times", key, times)
		}
	}
	r.callApart(dc, key, "take", Order{})
	r.callApart(dc, key, "set", Order{Name: "failing"})
	tried(2)
	meanwhile()
	tried(len(r.ran(key, "ring")) + 1)
	r.callApart(dc, key, "release", Order{})
	within(60*sec, func() bool { return r.writes(dc, key) > 3 })
	if time.Sleep(2 * sec); r.writes(dc, key) != 4 {
		r.saw("T3", "%s should have the writes of three calls and one alarm, and has %d", key, r.writes(dc, key))
	}
}

// repeatedDestroy repeats a destroy with no pin, from everywhere, once its key has another actor.
func (r *run) repeatedDestroy(i int, dc string, meanwhile func()) {
	key, next := fmt.Sprintf("%c/apart-destroyed-%d", "ah"[i%2], i), dcs[i%len(dcs)]
	r.callApart(dc, key, "add", Order{})
	if status, text := r.answer(dc, "DELETE", key, "", "the-destroy"); status/100 != 2 {
		r.saw("R8", "a destroy of %s was answered with %d %s", key, status, text)
	}
	id := func(from, method string) string {
		var reply Exec
		_, text := r.callApart(from, key, method, Order{})
		_ = json.Unmarshal([]byte(text), &reply)
		return reply.ID
	}
	before := id(next, "add")
	meanwhile()
	for _, from := range dcs {
		if status, text := r.answer(from, "DELETE", key, "", "the-destroy"); status/100 != 2 {
			r.saw("E8", "a repeated destroy of %s was answered in %s with %d %s", key, from, status, text)
		}
	}
	if after := id(dc, "get"); after == "" || after != before {
		r.saw("E8", "%s had the actor %q before a destroy of its last was repeated, and then %q", key, before, after)
	}
}

// oldHosts takes a deploy back, so that every host is too old for the actors that it had woken. Those may not run, nor be destroyed without their hook.
func oldHosts(r *run, _ T) {
	o := r.shuffled()
	dc, all := o[0], upTo(20)
	of := func(kind string, i int) Attempt {
		return Attempt{Kind: kind, Class: "deploy", Key: fmt.Sprint("h/deployed-", i), DC: dc}
	}
	deploy := func(version int64) {
		r.phase(Phase{Name: fmt.Sprint("hosts of version ", version)}, 2*sec, func() {
			r.version.Store(version)
			r.do("kill", hostsOf(dc)...)
			r.do("start", hostsOf(dc)...)
			each(hostsOf(dc), r.awaitHost)
		})
	}
	deploy(2)
	each(all, func(i int) { r.insist("R8", patience, of("add", i)) })
	time.Sleep(2 * sec) // they fall asleep
	deploy(1)
	first := make([]*Attempt, len(all))
	each(all, func(i int) {
		if i%2 == 0 {
			r.send(of("add", i))
		}
		a := of("destroy", i)
		a.DC, a.Pin, a.Node = o[i%len(o)], r.idOf(a.Key), viaSDK(0.5)
		first[i] = r.send(a)
	})
	deploy(2)
	each(all, func(i int) {
		got := first[i] // one that was left in doubt may take effect once a new host is there, and the key then has no actor
		if !got.ok() && !within(patience, func() bool {
			got = r.send(of("destroy", i))
			return got.ok() || got.Code == "not_found" && first[i].Outcome == "maybe"
		}) {
			r.saw("R8", "for %v this was not served: %v", patience, got)
		}
		if key := of("", i).Key; r.ran(key, "destroy") == nil {
			r.saw("H2", "%s was destroyed without its hook, though hosts were alive", key)
		}
	})
}

// destroyHooks destroys actors while their home's nodes are paused for longer than a host's lease. The hosts live, so every hook must run.
func destroyHooks(r *run, _ T) {
	r.probes()
	dc, all := r.shuffled()[0], upTo(300)
	for round := range 5 {
		of := func(kind string, i int) Attempt {
			return Attempt{Kind: kind, Class: "hooks", Key: fmt.Sprint("h/paused-", round, "-", i), DC: dc}
		}
		each(all, func(i int) { r.insist("R8", patience, of("add", i)) })
		r.phase(Phase{Name: "destroys in a pause"}, sec, nil)
		var destroys sync.WaitGroup
		for _, i := range all {
			destroys.Go(func() {
				time.Sleep(T(i) * 2 * ms)
				a := of("destroy", i)
				a.Keyed, a.Op, a.Pin = true, r.ops.Add(1), r.idOf(a.Key) // a repeat with no pin may be not_found
				r.insist("R8", 2*patience, a)
			})
		}
		time.Sleep(300 * ms)
		r.do("pause", nodesOf(dc)...)
		time.Sleep(3600 * ms)
		r.do("resume", nodesOf(dc)...)
		destroys.Wait()
		hooks := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Key, e.What == "destroy" })
		for _, i := range all {
			if key := of("", i).Key; hooks[key] == nil {
				r.saw("H2", "%s was destroyed without its hook, though hosts were alive", key)
			}
		}
	}
	r.heal("pauses", "R8", nil)
}

// slowHooks has work that needs most of its limit of 10 s: calls between actors that only read, and hooks for waking before a destroy.
// The second round of destroys meets pauses of the hosts, which take the hooks past 10 s and must be given back.
func slowHooks(r *run, _ T) {
	r.probes()
	dc, all := r.shuffled()[0], upTo(12)
	r.phase(Phase{Name: "slow calls between actors"}, 0, nil)
	each(all, func(i int) {
		inner := Attempt{Kind: "add", Class: "slow", Key: fmt.Sprint("a/inner-", i), DC: dc}
		outer := Attempt{Kind: "add", Class: "slow", Key: fmt.Sprint("a/outer-", i), DC: dc}
		r.insist("R8", patience, inner)
		r.insist("R8", patience, outer)
		outer.Kind, outer.Relation, outer.In = "relay", inner.Key, 8500*ms
		if a := r.send(outer); !a.ok() {
			r.saw("R8", "with no fault, a call between actors failed though it had the time: %v", a)
		}
	})
	for _, pauses := range []int{0, 6} {
		of := func(kind string, i int) Attempt {
			return Attempt{Kind: kind, Class: "hooks", Key: fmt.Sprint("z/slow-", pauses, "-", i), DC: dc}
		}
		each(all, func(i int) { r.insist("R8", patience, of("add", i)) })
		r.phase(Phase{Name: fmt.Sprint("destroys of actors that wake slowly, in ", pauses, " pauses")}, 2*sec, nil)
		var destroys sync.WaitGroup
		for _, i := range all {
			destroys.Go(func() {
				a := of("destroy", i)
				a.Keyed, a.Op, a.Pin = true, r.ops.Add(1), r.idOf(a.Key)
				r.insist("R8", 4*patience, a)
			})
		}
		for range pauses {
			time.Sleep(700 * ms)
			r.do("pause", hostsOf(dc)...)
			time.Sleep(800 * ms)
			r.do("resume", hostsOf(dc)...)
		}
		destroys.Wait()
		hooks := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Key, e.What == "destroy" })
		for _, i := range all {
			if key := of("", i).Key; hooks[key] == nil {
				r.saw("H2", "%s was destroyed without its hook, though its hook for waking kept to its limit", key)
			}
		}
	}
	r.heal("pauses", "R8", nil)
}

// poisonStream opens a stream that kills its host after a part, again and again. A supervisor starts each host again.
func poisonStream(r *run, _ T) {
	dc, dead := r.begin(1)[0], 0
	r.phase(Phase{Name: "a stream kills its hosts"}, 0, nil)
	for range 5 {
		for _, name := range hostsOf(dc) {
			h, _ := r.hosts.Load(name)
			h.(*host).doomed.Store(true)
		}
		r.ask(r.pickNode(dc, false), "", "POST", actorsPath+"a/apart-poison/call/stream", `{"Seq":2,"Fails":true}`, "Accept", "text/event-stream")
		time.Sleep(200 * ms)
		for _, name := range hostsOf(dc) {
			h, _ := r.hosts.Load(name)
			select {
			case <-h.(*host).ended:
				dead++
				r.note("poison", name, 0)
				r.do("start", name)
			default:
			}
		}
		time.Sleep(3 * sec)
	}
	if dead > 2 {
		r.saw("H4", "a stream that was opened five times killed %d hosts", dead)
	}
	r.heal("poison", "R8", nil)
}
