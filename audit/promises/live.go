//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	plainMessage = 1 << 20 // a larger one is fetched from its host
	maxMessage   = 32 << 20

	// closedWithin is the 6 s after which the next generation closes a bound socket, a late host's lease, and the 2 s that the audit adds to R7's bound too.
	closedWithin = 11200 * ms
)

func bound(key string) bool { return strings.HasPrefix(key, "i/") }

// live has sockets with ephemeral messages, sends from timers and large messages, and actors with schedules.
func live(r *run, d T) {
	r.more = r.enliven
	switch r.variant("one host dies at a time, also in a cut", "mayhem", "power cuts", "a datacenter is destroyed", "hosts pause") {
	case "mayhem":
		mayhem(r, d)
	case "power cuts":
		powerCuts(r, d)
	case "a datacenter is destroyed":
		r.destroyBusiest(r.beginCopied())
	case "hosts pause":
		pauses(r, d)
	default:
		r.cursorsTouchNoDisk()
		r.singleKills(d)
	}
}

func (r *run) enliven() {
	kinds := []string{"i/timed-", "s/cursors-", "r/cursors-"}
	r.every(0.5, func() { r.socket(fmt.Sprint("s/large-", rand.N(3)), r.somewhere(), rand.N(6*sec)) })
	rooms := func() string { return fmt.Sprint(pick(kinds), rand.N(4)) }
	r.every(2, func() { r.socket(rooms(), r.somewhere(), rand.N(10*sec)) })
	r.every(0.4, func() { r.socket(fmt.Sprint("i/listened-", r.ops.Add(1)), r.somewhere(), 25*sec) }) // nothing else would wake these
	r.every(10, func() {
		r.repeat(Attempt{Kind: pick([]string{"add", "get"}), Class: "hot", Key: rooms(), DC: r.somewhere()})
	})
	r.every(2, func() {
		r.send(Attempt{Kind: "fail", Class: "hot", Key: fmt.Sprint("s/cursors-", rand.N(4)), DC: r.somewhere()})
	})
	each(upTo(40), func(i int) { // nothing calls these again
		r.insist("R8", patience, Attempt{Kind: "get", Class: "setup", Key: fmt.Sprint("c/scheduled-", i), DC: r.somewhere()})
	})
	r.every(1.5, func() {
		key := pick([]string{rooms(), rooms(), fmt.Sprint("s/large-", rand.N(3)), fmt.Sprint("c/scheduled-", rand.N(20))})
		r.repeat(Attempt{Kind: pick([]string{"move", "reschedule"}), Class: "hot", Key: key, DC: pick(dcs), To: r.somewhere()})
	})
	r.every(0.1, func() {
		r.send(Attempt{Kind: "destroy", Class: "hot", Key: fmt.Sprint("c/scheduled-", rand.N(10)), DC: pick(dcs)})
	})
}

// nextMessages returns what a socket sends next. Its key says which sorts it has.
func (s *Socket) nextMessages() (all []Order) {
	if strings.Contains(s.Key, "listened") {
		return nil
	}
	for range map[bool]int{true: rand.N(4)}[strings.Contains(s.Key, "cursors")] {
		all = append(all, Order{Name: s.Name, Cursor: true})
	}
	s.Sent++
	o := Order{Name: s.Name, Seq: s.Sent, Attaches: strings.Contains(s.Key, "story") && chance(0.2), Work: map[bool]T{true: 20 * ms}[strings.Contains(s.Key, "blink")]}
	if strings.Contains(s.Key, "large") && chance(0.12) {
		size := pick([]int{plainMessage - rand.N(600), plainMessage + rand.N(3<<20)})
		if chance(0.06) {
			size = maxMessage - 1000
		}
		*pick([]*int{&o.Cargo, &o.Pad}) = size
	}
	return append(all, o)
}

// written returns how many bytes a datacenter's nodes have sent to their disks.
func (r *run) written(dc string) (total int) {
	for _, name := range nodesOf(dc) {
		io, err := os.ReadFile(fmt.Sprint("/proc/", r.nodes[name].Pid, "/io"))
		must(err)
		_, rest, _ := strings.Cut(string(io), "\nwrite_bytes:")
		var n int
		_, err = fmt.Sscan(rest, &n)
		must(err)
		total += n
	}
	return total
}

// cursorsTouchNoDisk compares what an otherwise idle home writes for no messages, for ephemeral ones and for ordinary ones.
func (r *run) cursorsTouchNoDisk() {
	const messages, rounds = 400, 5
	s, err := r.listen(r.pickNode(dcs[0], false), "s/apart-cursors", "")
	must(err)
	cost := func(send func(i int)) int {
		time.Sleep(sec)
		var costs []int // the median leaves out what a store writes now and then, such as a blank segment
		for round := range rounds {
			before, start := r.written(dcs[0]), now()
			for i := range messages / rounds {
				send(round*messages/rounds + i)
				time.Sleep(start + T(i+1)*5*ms - now())
			}
			costs = append(costs, r.written(dcs[0])-before)
		}
		return rounds * slices.Sorted(slices.Values(costs))[rounds/2]
	}
	idle := cost(func(int) {})
	cursors := cost(func(int) { s.send(Order{Name: "apart", Cursor: true}) })
	ordinary := cost(func(i int) { s.send(Order{Name: "apart", Seq: i + 1}) })
	_, heard := s.end(ms)
	fmt.Println("the home wrote", idle, "bytes when idle,", cursors, "with cursors and", ordinary, "with ordinary messages")
	if got := strings.Count(heard, `"cursor"`); got < messages/2 || cursors-idle > (ordinary-idle)/5 {
		r.saw("W11", "%d of %d cursors arrived. They wrote %d bytes, ordinary messages %d, and none %d", got, messages, cursors, ordinary, idle)
	}
}

// asides checks the messages that are no writes against the ordinary ones around them.
func (v *verdict) asides(s *Socket) {
	tick := 0
	for _, m := range s.Asides {
		v.counts["sockets' "+m.What+" messages"]++
		fail := func(item, why string) { v.failAt(item, m.At, fmt.Sprintf("%s: %+v: %v", why, m, s)) }
		switch {
		case m.What == "garbled":
			fail("W13", "a message did not arrive whole")
		case m.After == 0:
			fail(map[bool]string{true: "W12", false: "W10"}[m.What == "timer"], "a message came before the socket's greeting")
		case m.What != "timer":
			if last := s.Got[m.After-1]; m.Head != last.Head {
				fail("W10", fmt.Sprintf("an ephemeral message shows another state than the ordinary one before it, %+v", last))
			}
		case tick != 0 && m.Seq != tick+1:
			fail("W12", fmt.Sprint("a timer's send follows its send ", tick))
		case (tick != 0 || m.Tick != 0) && m.Tick != m.Seq:
			fail("W12", "a timer's send is out of order with its transactions")
		}
		if m.What == "timer" {
			tick = m.Seq
		}
	}
	if !bound(s.Key) || len(s.Got) == 0 {
		return
	}
	last := s.Got[len(s.Got)-1]
	if first, e := v.writeOf(s, s.Got[0]), v.writeOf(s, last); first.Gen != e.Gen {
		v.failAt("W9", last.At, fmt.Sprintf("a bound socket heard two generations: %v\n      %v\n      %v", s, first, e))
	}
	if p := v.phaseOf(&Attempt{Sent: last.At}); p.Resumes && p.Minority == nil && min(s.Closed, p.End) > last.At+closedWithin {
		v.failAt(v.timely("W12", last.At, s.Closed), last.At, fmt.Sprintf("a bound socket stayed open, though its timer stopped at %.3f: %v", last.At.Seconds(), s))
	}
}

func (v *verdict) writeOf(s *Socket, m Heard) *Exec {
	if i := slices.IndexFunc(v.runs[s.Key], func(e *Exec) bool { return e.Head == m.Head }); i >= 0 {
		return v.runs[s.Key][i]
	}
	return &Exec{} // K5 reports it
}

// endedWithGeneration says whether a socket could not outlast the last generation that it heard: it is bound, or had yet to get a large message of that one.
func (v *verdict) endedWithGeneration(s *Socket) bool {
	return slices.ContainsFunc(v.runs[s.Key], func(e *Exec) bool {
		ties := bound(s.Key) && e.What == "connect" && e.Name == s.Name ||
			e.Pad > plainMessage-1000 && s.Opened-sec < e.At && e.At < s.Closed && !slices.ContainsFunc(s.Got, func(m Heard) bool { return m.Head == e.Head })
		return ties && (v.during(e.At, s.Closed, named(e.Host)) != nil || slices.ContainsFunc(v.runs[s.Key], func(closing *Exec) bool {
			return (closing.What == "close" && closing.Name == s.Name || closing.At < s.Closed) && closing.Gen > e.Gen
		}))
	})
}

// schedule checks the runs of a schedule of one second that the actor's last state has.
func (h *history) schedule() {
	if h.final == nil || len(h.all) == 0 || !strings.HasPrefix(h.all[0].Key, "c/") {
		return
	}
	var next *Exec
	lately := false
	for e := h.final.at; e.up != nil; e = e.up {
		if e.What != "beat" {
			continue
		}
		switch h.counts["runs of schedules"]++; {
		case e.At < e.Due-100*ms:
			h.failAt("T5", e.At, "a schedule ran early: "+e.String())
		case next != nil && next.Wall <= e.Wall:
			h.failAt("T5", e.At, fmt.Sprintf("a schedule's run took effect twice\n      %v\n      %v", e, next))
		case next != nil && next.Due < e.At-100*ms:
			h.failAt("T5", e.At, fmt.Sprintf("a schedule made up for a run that it had missed\n      %v\n      %v", e, next))
		}
		next, lately = e, lately || h.Quiet-5*sec < e.At && e.At < h.Quiet
	}
	if h.swept && !lately {
		h.failAt("T5", 0, fmt.Sprintf("the schedule of %s (%s) had stopped", h.all[0].Key, h.id))
	}
}
