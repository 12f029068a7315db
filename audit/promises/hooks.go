//go:build linux

package main

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
)

// unsavedAlarms has an alarm fall due while a slow call sets an earlier one. The nodes freeze before that call ends, and then the power fails.
// So the earlier alarm is never saved, and the rules of the record require that it never rings.
func unsavedAlarms(r *run, _ T) {
	r.probes()
	dc, all := r.shuffled()[0], upTo(12)
	for round := range 2 {
		of := func(kind string, i int, o Order) Attempt {
			return Attempt{Order: o, Kind: kind, Class: "alarm", Key: fmt.Sprint("a/unsaved-", round, "-", i), DC: dc}
		}
		each(all, func(i int) { r.insist("R8", patience, of("add", i, Order{})) })
		due := now() + 1500*ms
		each(all, func(i int) { r.insist("R8", patience, of("set", i, Order{Name: "saved", In: due - now()})) })
		r.phase(Phase{Name: "alarms fall due behind slow calls"}, due-now()-200*ms, nil)
		for _, i := range all {
			r.busy.Go(func() { r.send(of("set", i, Order{Name: "unsaved", In: -sec, Work: 600 * ms})) })
		}
		time.Sleep(due + 200*ms - now())
		r.do("pause", nodesOf(dc)...)
		time.Sleep(600 * ms)
		r.heal("the power", "R3", func() { r.power("kill", dc); r.power("start", dc) })
	}
}

// skippedHooks destroys actors when their hosts are alive, but seem not to be, or seem to overrun. Every hook must run.
func skippedHooks(r *run, _ T) {
	how := r.variant("the namespace is suspended", "the hosts restart while the nodes are paused", "the hosts pause many times")
	dc, all := r.shuffled()[0], upTo(12)
	key := func(i int) string {
		return fmt.Sprint(map[bool]string{true: "z", false: "h"}[strings.HasSuffix(how, "times")], "/apart-skipped-", i)
	}
	each(all, func(i int) {
		if status, text := r.callApart(dc, key(i), "add", Order{}); status != http.StatusOK {
			must(fmt.Errorf("%s: %d %s", key(i), status, text))
		}
	})
	var destroys sync.WaitGroup
	destroyAll := func() {
		for _, i := range all {
			destroys.Go(func() {
				var status int
				var text string
				if !within(90*sec, func() bool {
					status, text = r.ask(r.pickNode(dc, false), r.token, "DELETE", actorsPath+key(i), "", "Idempotency-Key", "the-destroy")
					return status == http.StatusOK || status == http.StatusNotFound // an earlier attempt may have taken effect
				}) {
					r.saw("R8", "the destroy of %s was last answered with %d %s", key(i), status, text)
				}
			})
		}
	}
	switch r.phase(Phase{Name: how}, 2*sec, nil); {
	case strings.HasSuffix(how, "suspended"):
		r.command("S5", "namespace", "suspend", "default", "--dc", dc)
		time.Sleep(6 * sec)
		destroyAll()
		time.Sleep(8 * sec)
		r.command("S5", "namespace", "resume", "default", "--dc", dc)
	case strings.HasSuffix(how, "paused"):
		r.do("stop", hostsOf(dc)...)
		destroyAll()
		time.Sleep(300 * ms)
		r.do("pause", nodesOf(dc)...)
		r.do("start", hostsOf(dc)...)
		time.Sleep(3600 * ms)
		r.do("resume", nodesOf(dc)...)
	default:
		destroyAll()
		for range 20 {
			time.Sleep(200 * ms)
			r.do("pause", hostsOf(dc)...)
			time.Sleep(900 * ms)
			r.do("resume", hostsOf(dc)...)
		}
	}
	destroys.Wait()
	for _, i := range all {
		if r.ran(key(i), "destroy") == nil {
			r.saw("H2", "%s was destroyed without its hook, though %s", key(i), how)
		}
	}
	time.Sleep(5 * sec)
	r.probes() // only now, since a suspension would refuse them for good
	r.heal(how, "R8", nil)
}

// encodings makes changes that a host could take for none, or that JSON would alter. Each must be saved as it is, or refused.
func encodings(r *run, _ T) {
	r.probes()
	r.phase(Phase{Name: "states that are hard to save", Owed: "R9"}, 0, nil)
	each(upTo(len(dcs)), func(i int) {
		dc, key := dcs[i], fmt.Sprint("e/apart-", i)
		if r.rec.TypeScript {
			for _, method := range []string{"subclass", "symbol", "arguments"} {
				if status, text := r.callApart(dc, key, method, Order{}); !strings.Contains(text, `"actor_error"`) && !strings.Contains(text, `"actor_panic"`) {
					r.saw("D12", "%s kept what JSON cannot (%s), and was answered with %d %s", key, method, status, text)
				}
			}
			return
		}
		for n := 1; n <= 3; n++ {
			for _, method := range []string{"turn", "join"} {
				key := key + "-" + method
				status, text := r.callApart(dc, key, method, Order{})
				if status != http.StatusOK {
					r.saw("E4", "%s of %s was answered with %d %s", method, key, status, text)
					return
				}
				r.answer(dc, "POST", key+"/reschedule", "", fmt.Sprint("apart-", r.ops.Add(1)))
				if _, shown := r.callApart(dc, key, "show", Order{}); shown != text {
					r.saw("D1", "%s answered %s with the state %s, and then had %s", key, method, text, shown)
				}
			}
		}
	})
	r.heal("states", "R8", nil)
}
