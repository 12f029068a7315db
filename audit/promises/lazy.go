//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// lazy has every kind load its keys on demand, into a cache that is far too small. The hosts check each read (host/shelf.go).
func lazy(r *run, d T) {
	r.more = func() {
		if r.stock(); !usesSQL(r.rec.Scenario) {
			r.every(0.7, r.outrun)
		}
	}
	switch r.variant("mayhem", "hosts pause", "power cuts", "a datacenter is destroyed", "disks go back") {
	case "mayhem":
		mayhem(r, d)
	case "hosts pause":
		pauses(r, d)
	case "power cuts":
		powerCuts(r, d)
	case "a datacenter is destroyed":
		r.destroyBusiest(r.beginCopied())
	default:
		r.farApart = true
		copied(losses)(r, d)
	}
}

func usesSQL(scenario string) bool { return strings.HasPrefix(scenario, "lazysql") }

// stock adds every sort of request to actors that have a shelf, or a database (host/ledger.go).
func (r *run) stock() {
	what := map[bool]string{true: "ledger", false: "shelf"}[usesSQL(r.rec.Scenario)]
	r.every(80, func() {
		i := rand.N(1 + rand.N(36))
		r.mixed(fmt.Sprintf("%c/%s-%d", "aqh"[i%3], what, i), i >= 30, 0.01)
	})
}

// outrun queues writes for one actor that are more than its cache holds, with reads of them that last until the writes before are saved.
func (r *run) outrun() {
	key, dc := fmt.Sprint("a/outrun-shelf-", rand.N(4)), r.somewhere()
	write, read := Order{Bulk: 3, Watch: 1}, Order{Watch: 60 * ms}
	for _, o := range []Order{write, write, read} {
		r.busy.Go(func() {
			r.send(Attempt{Order: o, Kind: map[bool]string{true: "add", false: "get"}[o.Bulk > 0], Class: "hot", Key: key, DC: dc})
		})
		time.Sleep(ms)
	}
}

// bulk has handlers write more than a frame holds, and reads, moves and exports their actors at once.
func bulk(r *run, d T) {
	how := r.variant("nodes and hosts die often", "power cuts", "a datacenter is destroyed")
	r.more = func() {
		r.interruptBulk()
		key := func() string { i := rand.N(6); return fmt.Sprintf("%c/bulk-shelf-%d", "ar"[i%2], i) }
		r.every(6, func() { r.mixed(key(), false, 0.02) })
		r.every(0.8, func() {
			values := map[bool]int{true: 240, false: 9 + rand.N(20)}[chance(0.03)]
			a := r.repeat(Attempt{Order: Order{Bulk: values}, Kind: pick([]string{"add", "add", "add", "fail"}), Class: "hot", Key: key(), DC: r.somewhere(), Keyed: true})
			if chance(0.3) {
				r.repeat(Attempt{Kind: pick([]string{"move", "reschedule"}), Class: "hot", Key: a.Key, DC: a.DC, To: r.somewhere()})
			} else if chance(0.3) && how != "a datacenter is destroyed" {
				r.duplicate(a.Key)
			}
		})
	}
	switch how {
	case "power cuts":
		powerCuts(r, d)
	case "a datacenter is destroyed":
		r.destroyBusiest(r.beginCopied())
	default:
		chaos(r, d, sec, 5, 11)
	}
}

// interruptBulk kills a host just before or just after it answers a large write, when only some of the values are in their places.
func (r *run) interruptBulk() {
	r.phase(Phase{Name: "hosts die amid large writes"}, 0, nil)
	for i, early := range []bool{false, true, false} {
		read := Attempt{Kind: "get", Class: "hot", Key: fmt.Sprintf("%c/torn-shelf-%d", "aar"[i], i), DC: dcs[i%len(dcs)]}
		write := read
		write.Kind, write.Bulk, write.Keyed = "add", 40, true
		first := r.send(write)
		if first.Reply == nil {
			continue
		}
		answered := make(chan bool)
		r.busy.Go(func() { r.send(write); close(answered) })
		if early {
			time.Sleep(rand.N(first.Done - first.Sent))
		} else {
			<-answered
		}
		r.do("kill", first.Reply.Host)
		r.do("start", first.Reply.Host)
		r.insist("M3", patience, read)
	}
}
