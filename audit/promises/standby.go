//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// uncopied names the scenarios that hold a namespace with no standby to its promises about holds, backups and lost state, or that begin with none.
	uncopied = withLosses + " archivedloss movedbackup restoredthere seeding shortuncopied"

	copyLag      = sec      // a local write is copied within this,
	catchUpTime  = 30 * sec // or within this of a heal, an election or the loss of its standby
	receiptWait  = 30 * sec // a recovered actor waits so long after its last write
	recoveryTime = receiptWait + 5*sec
)

func (r *run) setStandby(to string) {
	var err error
	within(r.eventually(ms), func() bool { _, err = r.cli("namespace", "set", "default", "--standby", to); return err == nil })
	must(err)
}

// nearest returns the datacenter that has dc's copies, unless it is out of reach.
func (r *run) nearest(dc string) string {
	return slices.MinFunc(except(dc), func(a, b string) int { return r.rec.RTT[dc][a] - r.rec.RTT[dc][b] })
}

// copied runs a scenario with the standby on, and with calls that ask for it. Where two datacenters lose disks, a third always has the copies of both.
func copied(play func(*run, T)) func(*run, T) {
	return func(r *run, d T) {
		r.setStandby("on")
		r.replicating, r.farApart = true, r.farApart || slices.Contains([]string{"copiedtwodisks", "copiedlosses", "copiedstalevoter"}, r.rec.Scenario)
		r.rec.Copied = true
		if play(r, d); len(r.rec.Lost) > 0 {
			r.phase(Phase{Name: "the wait for receipts", Owed: "R4"}, max(0, r.rec.lastLoss("", never)+recoveryTime-now()), nil)
			r.phase(Phase{Name: "recovered", Owed: "Y6"}, 5*sec, nil)
		}
	}
}

// replicate adds calls that ask for a second datacenter: probes, and others on the keys that move, sleep, call other actors and are destroyed.
// It also adds every sort of request to a kind that always waits.
func (r *run) replicate() {
	r.every(25, func() {
		home := r.somewhere()
		a := Attempt{Kind: pick([]string{"add", "add", "add", "get"}), Class: "copied", Key: ownKey(home, rand.N(ownKeys)), DC: home, To: home, Node: viaSDK(0.3), Replicated: true}
		if chance(0.2) {
			a.DC = pick(dcs)
		}
		r.send(a)
	})
	r.every(35, func() {
		a := Attempt{Kind: pick([]string{"add", "add", "add", "get", "relay"}), Class: "hot", DC: r.somewhere(), Node: viaSDK(0.3), Replicated: true}
		i := rand.N(120)
		a.Key = pick([]string{hotKey(i % hotKeys), fmt.Sprintf("%c/warm-%d", "qqh"[i%3], i), fmt.Sprintf("%c/shuttle-%d", "aqh"[i%3], i%20), r.freshKey()})
		if a.Keyed = a.Kind != "get" && chance(0.5); a.Kind == "relay" {
			a.Relation = fmt.Sprint("q/inner-", i%20)
		}
		r.repeat(a)
	})
	r.every(25, func() { i := rand.N(40); r.mixed(fmt.Sprint("r/waits-", i), i >= 30, 0.02) })
	r.every(1, func() { r.socket(fmt.Sprint("r/waits-", rand.N(40)), r.somewhere(), rand.N(8*sec)) })
	r.every(2, func() {
		r.send(Attempt{Order: Order{Name: "alarm", In: rand.N(7 * sec)}, Kind: "set", Class: "alarm", Key: fmt.Sprint("r/alarm-", r.ops.Add(1)), DC: r.somewhere()})
	})
}

// beginCopied starts the whole load with the standby on.
func (r *run) beginCopied() []string {
	r.setStandby("on")
	r.replicating = true
	return r.begin(1)
}

// A keepsake is what a datacenter is given well before its loss, and nobody calls until that is over.
type keepsake struct {
	name   string
	writes []Attempt // under their callers' own keys
}

const keepsakes = 20

func (k *keepsake) key(kind string, i int) string { return fmt.Sprint(kind, "/apart-", k.name, "-", i) }

// entrust gives a datacenter actors with no hook for lost state, actors with an alarm that is due after a while, and writes that will be repeated.
func (r *run) entrust(dc string, due T) *keepsake {
	k := &keepsake{name: fmt.Sprint(r.ops.Add(1)), writes: make([]Attempt, keepsakes)}
	each(upTo(keepsakes), func(i int) {
		if !within(patience, func() bool {
			status, _ := r.ask(r.pickNode(dc, false), "", "POST", "namespaces/default/actors/"+k.key("n", i)+"/call/add", "{}", "Idempotency-Key", "once")
			return status == 200
		}) {
			r.saw("R8", "%s was not served", k.key("n", i))
		}
		r.insist("R8", patience, Attempt{Order: Order{Name: "kept", In: due}, Kind: "set", Class: "kept", Key: k.key("q", i), DC: dc})
		k.writes[i] = Attempt{Order: Order{Op: r.ops.Add(1), Pad: i % 3 * 3000}, Kind: "add", Class: "kept", Key: k.key("a", i), DC: dc, Keyed: true}
		k.writes[i].Pin = r.insist("R8", patience, k.writes[i]).ID
	})
	return k
}

func (r *run) readUnhooked(k *keepsake, i int, from string) (n int64, text string) {
	var reply Exec
	status, text := r.ask(r.pickNode(from, false), "", "POST", "namespaces/default/actors/"+k.key("n", i)+"/call/get", "{}")
	if status != 200 || json.Unmarshal([]byte(text), &reply) != nil {
		return -1, text
	}
	return reply.N, text
}

// reclaim requires all of a keepsake by a time.
func (r *run) reclaim(k *keepsake, promise, from string, by T) {
	var silent []int
	if !within(max(by-now(), ms), func() bool {
		time.Sleep(sec)
		rung := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Key, e.What == "ring" })
		silent = slices.DeleteFunc(upTo(keepsakes), func(i int) bool { return rung[k.key("q", i)] != nil })
		return len(silent) == 0
	}) {
		r.saw("Y5", "%d alarms did not ring without a call, such as that of %s", len(silent), k.key("q", silent[0]))
	}
	each(upTo(keepsakes), func(i int) {
		n, text := int64(0), ""
		if within(max(by-now(), patience), func() bool { n, text = r.readUnhooked(k, i, from); return n >= 0 }); n != 1 {
			r.saw(promise, "%s has no hook, and should serve its one write: %s", k.key("n", i), text)
		}
		again := k.writes[i]
		again.DC = from
		first := func(e *Exec) bool { return e.What == "add" && e.Parent == "" }
		if got := r.insist(promise, max(by-now(), patience), again); got.ok() && !first(got.Reply) {
			r.saw("Y5", "a repeat did not get its first reply: %v", got)
		}
	})
}

// lastWords has a datacenter take writes, creates, moves in and out, and destroys, up to the instant at which the caller ends it.
func (r *run) lastWords(dc string, others []string) {
	var here, there []*Attempt
	each(upTo(80), func(i int) {
		a := Attempt{Kind: "add", Class: "last", Key: r.freshKey(), DC: map[bool]string{true: dc, false: pick(others)}[i%2 == 0], Replicated: i%4 < 2}
		if i%10 >= 8 { // it has no state
			a.Kind, a.Replicated = "create", false
		}
		if got := r.send(a); got.ok() {
			r.locked(func() { list := map[bool]*[]*Attempt{true: &here, false: &there}[i%2 == 0]; *list = append(*list, got) })
		}
	})
	const lasts = 1200 * ms
	for _, a := range append(here, there...) {
		r.busy.Go(func() {
			time.Sleep(rand.N(lasts))
			change := Attempt{Kind: "move", Class: "last", Key: a.Key, Pin: a.ID, Keyed: true, DC: pick(others), To: dc}
			if a.DC == dc {
				change.Kind, change.To = pick([]string{"move", "move", "destroy"}), pick(others)
			}
			if r.send(change).ok() && change.Kind == "move" && chance(0.5) {
				r.send(Attempt{Kind: "add", Class: "last", Key: a.Key, Pin: a.ID, DC: change.To, Replicated: chance(0.5)})
			}
		})
	}
	for i := range 300 {
		r.busy.Go(func() {
			time.Sleep(T(i) * lasts / 250)
			r.send(Attempt{Kind: "add", Class: "last", Key: pick([]string{ownKey(dc, i%ownKeys), ownKey(dc, i%5), r.freshKey()}), DC: dc, Replicated: i%2 == 0, Keyed: chance(0.3)})
		})
	}
	time.Sleep(lasts)
}

// expose records that a datacenter is about to lose its state. Local writes may be lost from a second before that, or before an earlier time from which they could not be copied.
func (r *run) expose(dc string, from T) *Loss {
	l := &Loss{DC: dc, Since: min(from, now()) - copyLag, At: now()}
	r.locked(func() { r.rec.Losses = append(r.rec.Losses, l) })
	return l
}

// demolish destroys a datacenter under load.
func (r *run) demolish(dc string, from T) (l *Loss) {
	r.phase(Phase{Name: "lost " + dc}, 0, func() { l = r.expose(dc, from); r.destroyAll([]string{dc}) })
	return l
}

type datacenterStatus struct {
	Name, State string
	Voter       bool
	CopiedUntil time.Time            `json:"copied_until"`
	SetAside    struct{ Copies int } `json:"set_aside"`
	Standby     *struct {
		Lag     float64 `json:"lag_seconds"`
		Seeded  *int    `json:"seeded_percent"`
		Unknown int     `json:"unknown_shards"`
	}
}

func (r *run) datacenters(from string) []datacenterStatus {
	var status struct{ Datacenters []datacenterStatus }
	_ = r.fetch(from, "/v1/admin/status", &status)
	return status.Datacenters
}

// awaitNoLag returns the moment that the status shows every datacenter, but those that are gone, as copied. An operator may rely on that at once.
func (r *run) awaitNoLag(limit T, from string, gone ...string) {
	start, behind := now(), ""
	if !within(limit, func() bool {
		all := r.datacenters(from)
		i := slices.IndexFunc(all, func(dc datacenterStatus) bool {
			return !slices.Contains(gone, dc.Name) && (dc.Standby == nil || dc.Standby.Lag >= copyLag.Seconds() || dc.Standby.Seeded != nil)
		})
		if i >= 0 {
			shown, _ := json.Marshal(all[i])
			behind = string(shown)
		}
		return all != nil && i < 0
	}) {
		r.saw("Y13", "after %v the status still shows %s", limit, behind)
	}
	fmt.Println("all of the lag was gone after", (now() - start).Round(ms))
}

// declareCopied declares a datacenter lost, and records how far the status said that its state was copied.
func (r *run) declareCopied(l *Loss, left []string) {
	within(max(l.At+5*sec-now(), sec), func() bool {
		all := r.datacenters(left[0])
		i := slices.IndexFunc(all, func(dc datacenterStatus) bool { return dc.Name == l.DC && dc.State == "unreachable" })
		if i >= 0 && !all[i].CopiedUntil.IsZero() {
			l.Shown = now() - time.Since(all[i].CopiedUntil)
		}
		return l.Shown != 0
	})
	r.declare([]string{l.DC}, left)
}

// recovered requires that a lost datacenter's actors are served elsewhere: within 2 s of the declaration, or soon after the wait for receipts.
func (r *run) recovered(l *Loss, home, from string) (by T) {
	limit := 2 * sec
	if now() < l.At+receiptWait {
		limit = l.At + recoveryTime - now()
	}
	start := now()
	each(upTo(ownKeys), func(i int) {
		if a := r.insist("Y4", limit+patience, Attempt{Kind: "get", Class: "recovered", Key: ownKey(home, i), DC: from}); a.ok() && a.Done > start+limit {
			r.saw("Y12", "an actor was served %v after the declaration, and %v after the loss: %v", (a.Done - start).Round(ms), (a.Done - l.At).Round(ms), a)
		}
	})
	fmt.Println("all of", home, "was served", (now() - start).Round(ms), "after the declaration, and", (now() - l.At).Round(ms), "after the loss")
	return start + limit + 15*sec
}

func (r *run) replaceAll(gone ...string) {
	r.phase(Phase{Name: "replaced"}, 5*sec, func() { r.replace(gone) })
	r.heal("replaced", "L3", nil)
}

// destroyed ends a datacenter amid writes, moves and destroys. The declaration must be all that its actors need.
func destroyed(r *run, _ T) {
	how := r.variant("declared at once", "declared after 30 s", "declared at once, as the standby's nodes are upset", "replaced at once, and the standby's power fails", "its old nodes run again")
	o := r.beginCopied()
	dc, left, standby := o[0], o[1:], r.nearest(o[0])
	r.shuttle(10)
	k := r.entrust(dc, 10*sec)
	time.Sleep(r.between(2*sec, 5*sec))
	r.lastWords(dc, left)
	var l *Loss
	if strings.HasSuffix(how, "again") {
		r.phase(Phase{Name: "off: " + dc}, 0, func() { l = r.expose(dc, never); r.lost(dc); r.note("lose", dc, 0); r.power("kill", dc) })
	} else {
		l = r.demolish(dc, never)
	}
	r.phase(Phase{Name: "without " + dc, Owed: "C5", Grace: 6 * sec, Off: o[:1]}, map[bool]T{true: receiptWait, false: 4 * sec}[strings.HasSuffix(how, "30 s")], nil)
	r.phase(Phase{Name: "declared lost", Owed: "R12", Grace: 2 * sec, Off: o[:1]}, 0, func() { r.declareCopied(l, left) })
	switch {
	case strings.HasSuffix(how, "upset"):
		r.phase(Phase{Name: "upsets in " + standby}, 0, nil)
		r.overlap(receiptWait-8*sec, 3*sec, func() (string, func()) { return r.upset(standby) })
	case strings.HasSuffix(how, "fails"):
		r.phase(Phase{Name: "replaced, and a power cut in " + standby}, r.between(0, 3*sec), func() { r.replace(o[:1]) })
		r.power("kill", standby)
		r.power("start", standby)
	case strings.HasSuffix(how, "again"):
		r.phase(Phase{Name: "its old nodes run"}, 0, func() { r.power("start", dc) })
	}
	r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
	switch {
	case strings.HasSuffix(how, "fails"):
		r.heal("replaced", "L3", nil)
	case strings.HasSuffix(how, "again"):
		r.phase(Phase{Name: "replaced"}, 5*sec, func() { r.do("wipe", nodesOf(dc)...); r.do("start", nodesOf(dc)...) })
		r.heal("replaced", "L3", nil)
	default:
		r.replaceAll(dc)
	}
}

// blackout cuts the power everywhere, and one datacenter never returns. The operator must still learn how far it is copied.
func blackout(r *run, _ T) {
	o := r.beginCopied()
	dc, left := o[0], o[1:]
	k := r.entrust(dc, 10*sec)
	r.awaitNoLag(catchUpTime, left[0])
	r.lastWords(dc, left)
	l := r.demolish(dc, never)
	each(left, func(dc string) { r.power("kill", dc) })
	each(left, func(dc string) { r.power("start", dc) })
	time.Sleep(regainsWithin)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	if l.Shown == 0 {
		r.saw("Y20", "the status did not say how far %s was copied", dc)
	}
	r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
	r.replaceAll(dc)
}

// fatten has a datacenter's large actors written to until the load stops, so that copying them takes a while.
func (r *run) fatten(dc string, perSecond float64) {
	r.every(perSecond, func() {
		r.send(Attempt{Order: Order{Fat: 200_000}, Kind: "add", Class: "large", Key: fmt.Sprint("a/large-", rand.N(8)), DC: dc, Replicated: r.replicating && chance(0.2)})
	})
}

// catchUp destroys a datacenter whose copies have fallen behind, or should have caught up. It must serve throughout its cut.
func catchUp(r *run, d T) {
	how := r.variant("in the cut", "just after the heal", "once it shows no lag", "once it shows no lag, though its hosts and leaders died in the cut", "while its standby is cut off")
	o := r.beginCopied()
	dc, left := o[0], o[1:]
	r.shuttle(6)
	r.fatten(dc, 10)
	k := r.entrust(dc, d+10*sec)
	write := func(class string) { // nothing else calls these, so only a scan can find that their copies are behind
		each(upTo(ownKeys), func(i int) { r.send(Attempt{Kind: "add", Class: class, Key: k.key("b", i), DC: dc}) })
	}
	write("setup")
	time.Sleep(4 * sec)
	off, from, uncut := o[:1], now(), func() {}
	if strings.HasPrefix(how, "while") {
		off = []string{r.nearest(dc)}
	}
	r.phase(Phase{Name: "cut " + off[0], Owed: "C1", Grace: 6 * sec, Minority: off}, d, func() { uncut = r.cut(off, nil, false) })
	if strings.Contains(how, "died") {
		r.phase(Phase{Name: "hosts and leaders die", Minority: off}, 0, nil)
		write("last")
		r.do("kill", hostsOf(dc)...)
		r.roll(dc)
		r.do("start", hostsOf(dc)...)
	}
	switch {
	case strings.HasPrefix(how, "just"):
		r.phase(Phase{Name: "healed"}, r.between(300*ms, 2500*ms), uncut)
	case strings.HasPrefix(how, "once"):
		r.phase(Phase{Name: "healed", Owed: "C6", Grace: 11 * sec}, 0, uncut)
		r.awaitNoLag(catchUpTime, left[0])
		from = never
	case strings.HasPrefix(how, "while"):
		r.lastWords(dc, except(dc, off[0]))
	}
	l := r.demolish(dc, from)
	if time.Sleep(2 * sec); strings.HasPrefix(how, "in") || strings.HasPrefix(how, "while") {
		uncut()
	}
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
	r.replaceAll(dc)
}

// seeding destroys a datacenter soon after its namespace's standby was turned on. An actor with no copy must wait for an operator, and never start empty by itself.
func seeding(r *run, _ T) {
	how := r.variant("at once", "at once, and it had been on, and off for a while", "after the status shows no lag")
	if strings.HasSuffix(how, "while") {
		r.setStandby("on")
	}
	o := r.begin(1)
	dc, left := o[0], o[1:]
	r.fatten(dc, 20)
	each(upTo(1500), func(i int) {
		r.send(Attempt{Order: Order{Noise: 20_000}, Kind: "add", Class: "seed", Key: fmt.Sprint("q/seed-", i), DC: dc})
	})
	if strings.HasSuffix(how, "while") {
		r.setStandby("off")
		each(upTo(1500), func(i int) { r.send(Attempt{Kind: "add", Class: "seed", Key: fmt.Sprint("q/seed-", i), DC: dc}) })
	}
	k := r.entrust(dc, catchUpTime+8*sec)
	time.Sleep(2 * sec)
	from := now()
	r.phase(Phase{Name: "seeding", Owed: "Y7"}, 0, nil)
	r.setStandby("on")
	var answered atomic.Int64
	r.every(100, func() {
		if r.send(Attempt{Kind: "add", Class: "seed", Key: fmt.Sprint("q/seed-", rand.N(300)), DC: dc, Replicated: true}).ok() {
			answered.Add(1)
		}
	})
	if strings.HasPrefix(how, "after") {
		r.awaitNoLag(catchUpTime, left[0])
		l := r.demolish(dc, never)
		r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
		r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
		r.replaceAll(dc)
		return
	}
	if !within(patience, func() bool { return answered.Load() >= 10 }) {
		r.saw("Y8", "only %d replicated calls were served in the first %v of seeding", answered.Load(), patience)
	}
	l := r.demolish(dc, from)
	l.Released = never
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	time.Sleep(l.At + receiptWait + 3*sec - now())
	r.sweep("before the release", left)
	l.Released = now()
	r.command("B6", "restore", "release", dc, "--dc", left[0])
	r.replaceAll(dc)
}

// lostAgain destroys a second datacenter as soon as the status shows that the first's loss is repaired: the first's standby, or the one whose standby it was.
func lostAgain(r *run, _ T) {
	how := r.variant("the first's standby", "the one that the first was the standby of", "the first's standby, after the first was replaced", "the first's replacement")
	r.order0 = r.shuffled()
	if strings.HasSuffix(how, "standby of") {
		r.order0 = append([]string{"us-west"}, except("us-west")...)
	}
	first := r.beginCopied()[0]
	second := map[bool]string{true: "ap-northeast", false: r.nearest(first)}[strings.HasSuffix(how, "standby of")]
	r.shuttle(6)
	kept := []*keepsake{r.entrust(first, 10*sec), r.entrust(second, 10*sec)}
	time.Sleep(2 * sec)
	left, gone := except(first, second), []string{first}
	r.lastWords(first, except(first))
	l := r.demolish(first, never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	if strings.Contains(how, "replace") {
		r.replace(gone)
		gone = nil
	}
	if strings.HasSuffix(how, "replacement") {
		second = first
	}
	r.phase(Phase{Name: "new copies are made", Owed: "R12", Grace: 6 * sec, Off: []string{first}}, 0, nil)
	r.awaitNoLag(receiptWait+catchUpTime, left[0], gone...)
	r.lastWords(second, left)
	l = r.demolish(second, never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	by := r.recovered(l, second, left[1])
	r.recovered(l, first, left[0])
	for _, k := range kept {
		r.reclaim(k, "Y4", left[0], by)
	}
	r.replaceAll(append(gone, second)...)
}

// takenBack empties a home's disks, or puts them back. It must get its state from the standby with no operator, but for kinds with no hook.
func takenBack(r *run, d T) {
	how := r.variant("emptied", "8 s old", "8 s old, beside running hosts", "emptied, and again as it recovers", "the standby's are emptied, and its own once it shows no lag")
	o := r.beginCopied()
	dc, n := o[0], nodesOf(o[0])
	r.shuttle(10)
	if strings.Contains(how, "old") {
		r.together(n...)
		r.do("resume", n...)
	}
	k := r.entrust(dc, 12*sec)
	time.Sleep(6 * sec)
	var l *Loss
	damage := func(dc string, from T) {
		r.phase(Phase{Name: "the disks of " + dc + ": " + how}, 0, nil)
		all := append(nodesOf(dc), map[bool][]string{false: hostsOf(dc)}[strings.HasSuffix(how, "hosts")]...)
		l = r.expose(dc, from)
		r.lost(dc)
		r.do("kill", all...)
		r.do(map[bool]string{true: "rollback", false: "wipe"}[strings.Contains(how, "old")], nodesOf(dc)...)
		r.do("start", all...)
	}
	if strings.HasPrefix(how, "the standby") {
		damage(r.nearest(dc), never)
		within(d, func() bool { return r.allReady(r.nearest(dc)) })
		r.awaitNoLag(catchUpTime, dc)
	}
	r.lastWords(dc, o[1:])
	if damage(dc, never); strings.HasSuffix(how, "recovers") {
		within(d, func() bool { return r.allReady(dc) })
		time.Sleep(r.between(0, 2*sec))
		damage(dc, l.At)
	}
	each(upTo(ownKeys), func(i int) {
		r.insist("Y6", l.At+receiptWait+20*sec-now(), Attempt{Kind: "get", Class: "recovered", Key: ownKey(dc, i), DC: dc})
	})
	fmt.Println("all of", dc, "was served", (now() - l.At).Round(ms), "after the loss")
	each(upTo(keepsakes), func(i int) { // it has lost nothing, so it may also serve
		if n, text := r.readUnhooked(k, i, dc); n != 1 && !strings.Contains(text, `"state_lost"`) {
			r.saw("Y6", "%s has no hook, and should answer state_lost or have its write: %s", k.key("n", i), text)
		}
	})
	r.command("B6", "restore", "release", dc, "--dc", o[1])
	r.reclaim(k, "Y6", dc, now()+15*sec)
	r.heal("taken back", "R4", nil)
}

// justArrived destroys a home that actors of several pages have just moved to. Each has written there over a second before.
func justArrived(r *run, _ T) {
	r.order0 = append([]string{"ap-northeast"}, except("ap-northeast")...) // the farthest from its standby
	o := r.beginCopied()
	dc, left := o[0], o[1:]
	key := func(i int) string { return fmt.Sprint("a/arrived-", i) }
	each(upTo(12), func(i int) { r.refill(key(i), left[0], 2) })
	r.awaitNoLag(catchUpTime, left[0])
	r.phase(Phase{Name: "large actors move to " + dc}, 0, nil)
	each(upTo(12), func(i int) {
		time.Sleep(T(i) * 200 * ms)
		r.insist("R8", patience, Attempt{Kind: "move", Class: "large", Key: key(i), DC: dc, To: dc})
		r.insist("R8", patience, Attempt{Kind: "add", Class: "large", Key: key(i), DC: dc, Keyed: true})
	})
	time.Sleep(1100 * ms)
	l := r.demolish(dc, never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	r.recovered(l, dc, left[1])
	r.replaceAll(dc)
}
