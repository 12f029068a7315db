//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// command repeats one of an operator's until it succeeds, and reports a broken promise if it never does.
func (r *run) command(promise string, args ...string) {
	var err error
	if !within(r.eventually(60*sec), func() bool { _, err = r.cli(args...); return err == nil }) {
		r.saw(promise, "%v", err)
	}
	if len(args) > 2 && args[1] == "release" {
		r.locked(func() { r.released.note(args[2], now()) })
	}
}

var vouchCommand = regexp.MustCompile("`berth (dc vouch [^`]*)`")

// advice returns the vouch that the status asks for at a node of dc, if any.
func (r *run) advice(dc string) []string {
	var status struct {
		Problems []struct{ Severity, DC, Advice string }
	}
	_ = r.fetch(dc, "/v1/admin/status", &status)
	for _, p := range status.Problems {
		if match := vouchCommand.FindStringSubmatch(p.Advice); match != nil && p.DC == dc && p.Severity == "error" {
			return strings.Fields(match[1])
		}
	}
	return nil
}

// waitForWord makes a change after which dc must wait, because a node is off. It must refuse its calls until an operator
// has run the command that the status prints, and then serve them under a promise.
func (r *run) waitForWord(p Phase, dc, off string, d T, change func()) {
	r.phase(Phase{Name: p.Name + ": it waits", Waits: dc, Grace: 5 * sec, Minority: p.Minority}, 9*sec, change)
	want := []string{"dc", "vouch", dc, "--off", off}
	if p.Minority != nil {
		want = append(want, "--cut-off")
	}
	if got := r.advice(dc); !slices.Equal(got, want) {
		r.saw("R5", "the status advises %q, and not %q: %q", got, want, r.problems(dc))
	}
	p.Name += ": an operator has vouched"
	r.phase(p, 0, nil) // the time that the command takes counts
	if _, err := r.cli(append(want, "--yes", "--url", r.nodes[r.pickNode(dc, false)].URL)...); err != nil {
		r.saw("R5", "%v", err)
	}
	time.Sleep(r.rec.Phases[len(r.rec.Phases)-1].Start + d - now())
}

// expectHeld requires, of a datacenter that has lost all its state, that its actors come to be refused as held. None may start afresh until letGo.
func (r *run) expectHeld(dc, from string) {
	r.rec.Held = [2]T{r.rec.Lost[dc], never}
	r.findHeld(dc, from)
}

func (r *run) findHeld(dc, from string) {
	each(upTo(ownKeys), func(i int) {
		var a *Attempt
		within(r.eventually(40*sec), func() bool {
			a = r.send(Attempt{Kind: "get", Class: "held", Key: ownKey(dc, i), DC: from})
			return !a.Retryable || a.Code == "held_for_restore"
		})
		if a.Code != "held_for_restore" {
			r.saw("B7", "an actor that had lost all its state was not held: %v", a)
		}
	})
}

// letGo releases the actors of some datacenters, one at a time. Each one's must stay held until its own release, and then be served.
func (r *run) letGo(from string, homes ...string) {
	r.rec.Held[1] = now()
	for n, dc := range homes {
		if n > 0 {
			r.findHeld(dc, from)
		}
		r.command("B6", "restore", "release", dc, "--dc", from)
		each(upTo(ownKeys), func(i int) {
			r.insist(map[bool]string{true: "L2", false: "R4"}[r.rec.Declared], 10*sec, Attempt{Kind: "get", Class: "held", Key: ownKey(dc, i), DC: from})
		})
	}
}

// release is what an operator with no backup does after all of a datacenter's state is lost.
func (r *run) release(from string, homes ...string) {
	for _, dc := range homes {
		r.expectHeld(dc, from)
	}
	time.Sleep(2 * sec)
	r.letGo(from, homes...)
}

// releasing is for losses that may or may not be of everything. Until the load stops, it releases a datacenter's actors whenever one is held.
func (r *run) releasing(dc, from string) {
	r.every(5, func() {
		if r.send(Attempt{Kind: "get", Class: "held", Key: ownKey(dc, rand.N(ownKeys)), DC: dc}).Code == "held_for_restore" && r.operator.TryLock() {
			defer r.operator.Unlock()
			_, _ = r.cli("restore", "release", dc, "--dc", from)
		}
	})
}

// releaseTimes has when a scenario last released each datacenter's losses.
type releaseTimes map[string]T

// note takes the word after `restore release`. A flag there means every datacenter.
func (t *releaseTimes) note(word string, at T) {
	if *t == nil {
		*t = releaseTimes{}
	}
	if strings.HasPrefix(word, "-") {
		word = ""
	}
	(*t)[word] = at
}

// mayHold returns the datacenters whose losses may still hold actors. With the standby on, that takes those of two.
// It leaves out one that was released after its last loss, or a second release would hide that the first had missed actors.
func (t releaseTimes) mayHold(rec *Record) (holding []string) {
	if rec.Copied && len(rec.Lost) < 2 {
		return nil
	}
	for dc, first := range rec.Lost {
		if max(t[dc], t[""]) < max(first, rec.lastLoss(dc, never)) {
			holding = append(holding, dc)
		}
	}
	return holding
}

// releaseEmptied does as the status must advise, for actors that are still held at the end. The verdict requires that each had nothing.
func (r *run) releaseEmptied(homes, held []string, class string, from []string) {
	if !slices.ContainsFunc(r.problems(from[0]), func(p string) bool { return strings.Contains(p, "held for a restore") }) {
		r.saw("R8", "%s is held, and the status does not say so", held[0])
		return
	}
	for _, dc := range homes {
		r.command("B6", "restore", "release", dc, "--dc", from[0])
	}
	r.readAll(held, class, from, func(a *Attempt) bool { return a.ok() || !a.Retryable })
}

// refused declares a datacenter lost while two of its nodes are down, and the rest run. That must be refused, and cost nothing.
func refused(r *run, d T) {
	o := r.begin(1)
	dc, down := o[0], r.nodesAtRandom(o[0])[:2]
	r.phase(Phase{Name: fmt.Sprint(down, " are down")}, d, func() { r.do("kill", down...) })
	_, err := r.cli("dc", "declare-lost", dc, "--yes", "--url", r.nodes[nodeName(o[1], 1)].URL)
	if err == nil {
		r.saw("L1", "%s was declared lost while a node of it ran", dc)
	}
	time.Sleep(2 * sec)
	r.heal("the nodes are back", "L4", func() { r.do("start", down...) })
}

// replaceFounders replaces the nodes of the datacenter that the scenario will upset, one at a time. It comes before the hosts and the load.
func (r *run) replaceFounders() {
	r.order0 = r.shuffled()
	dc := r.order0[0]
	for _, founder := range nodesOf(dc) {
		for _, args := range [][]string{{"fault", "add", dc}, {"fault", "remove", founder}} {
			_, err := r.cli(args...)
			must(err)
		}
	}
	removed[dc] = nodesPerDC
}

// keeps runs a scheduled backup, which must leave the file as it is and fail. A backup that fails for another reason leaves the file too,
// and shows nothing. So it must have written the new backup beside the file, or have found that the file is another datacenter's.
func (r *run) keeps(promise, why, file string, args ...string) {
	good, err := os.ReadFile(file)
	must(err)
	before, _ := filepath.Glob(file + ".*")
	out, err := r.cli(append([]string{"backup", "take", file}, args...)...)
	beside, _ := filepath.Glob(file + ".*")
	switch after, _ := os.ReadFile(file); {
	case err == nil || !bytes.Equal(after, good):
		r.saw(promise, "a backup succeeded, or replaced the file, though %s: %v: %s", why, err, out)
		must(os.WriteFile(file, good, 0o600)) // so that the rest of the run shows something else
	case len(beside) == len(before) && !strings.Contains(out, "is kept, since it is a backup of"):
		r.saw("B3", "a backup failed, and wrote none of the actors that it could read: %v", err)
	}
}

// replaces is the control for keeps: once no actor needs the file, the same command must replace it.
func (r *run) replaces(file string, args ...string) {
	before, err := os.ReadFile(file)
	must(err)
	r.command("B2", append([]string{"backup", "take", file}, args...)...)
	if after, _ := os.ReadFile(file); bytes.Equal(after, before) {
		r.saw("B2", "%s was not replaced, though every loss had been released", filepath.Base(file))
	}
}

// moveReplicasOff kills a node, and waits until its replicas have been rebuilt on the others. It keeps its copies while it is down.
func (r *run) moveReplicasOff(dc, node string) {
	replicas := func() (all, its int) {
		var status struct {
			Shards []struct {
				DC, Learner string
				Replicas    []string
			}
		}
		_ = r.fetch(dc, "/v1/admin/status", &status)
		for _, s := range status.Shards {
			if s.DC == dc && s.Learner == "" && len(s.Replicas) == 3 {
				all++
			}
			if s.DC == dc && slices.Contains(s.Replicas, node) {
				its++
			}
		}
		return all, its
	}
	if _, its := replicas(); its == 0 {
		must(fmt.Errorf("%s has no replica", node))
	}
	r.phase(Phase{Name: "the replicas of " + node + " move"}, 0, func() { r.do("kill", node) })
	if !within(60*sec, func() bool { all, its := replicas(); return all == r.shards && its == 0 }) {
		r.saw("R1", "the replicas of %s were not rebuilt: %q", node, r.problems(dc))
	}
	time.Sleep(2 * sec)
}

// unheld loses a datacenter's state when no operator has set a hold. Callers go on, and so does the schedule of backups. Only then comes the restore.
func unheld(r *run, d T) {
	how := r.variant("all disks emptied", "lost and declared lost", "all disks emptied, under a hold")
	o := r.begin(1)
	dc, into := o[0], o[0]
	file := func(of string) string { return r.dir + "/" + of + ".backup" }
	emptied := nodesOf(dc)
	if r.rec.Scenario == "leftover" {
		r.moveReplicasOff(dc, emptied[0])
		emptied = emptied[1:]
	}
	doomed := func(kind string, i int) Attempt {
		return Attempt{Kind: kind, Class: "held", Key: fmt.Sprint("h/doomed-", i), DC: dc}
	}
	each(upTo(4), func(i int) { r.insist("R8", patience, doomed("add", i)) })
	r.phase(Phase{Name: "backups"}, 0, nil)
	start := now()
	for _, of := range o {
		r.command("B2", "backup", "take", file(of), "--dc", of)
	}
	r.rec.Round = [2]T{start, now()}
	if strings.HasSuffix(how, "hold") {
		r.command("B6", "restore", "hold", "--dc", o[1])
	}
	time.Sleep(2 * sec)
	r.phase(Phase{Name: dc + ": " + how}, 0, nil)
	if strings.HasPrefix(how, "lost") {
		r.destroyAll(o[:1])
		time.Sleep(4 * sec)
		r.declare(o[:1], o[1:])
		into = o[1]
	} else {
		r.lost(dc)
		r.power("kill", dc)
		r.do("wipe", emptied...)
		r.power("start", dc)
	}
	r.expectHeld(dc, o[1])
	for i := range 4 { // their hooks must wait for the restore, so these destroys must not stand in its way
		destroy := doomed("destroy", i)
		destroy.DC, destroy.Pin = o[1], r.idOf(destroy.Key)
		r.busy.Go(func() {
			held := false
			if !within(120*sec, func() bool { a := r.send(destroy); held = held || a.Code == "held_for_restore"; return !a.Retryable }) || !held {
				r.saw("B6", "the destroy of %s was not refused as held, and then served", destroy.Key)
			}
		})
	}
	time.Sleep(d)
	r.keeps("B8", "its actors wait for a restore", file(dc), "--dc", into) // if that is another, it is as when a list of nodes fails over
	r.phase(Phase{Name: "restoring"}, 0, nil)
	for _, of := range slices.Backward(o) {
		restore := []string{"restore", "from", file(of), "--dc", into}
		if _, err := r.cli(restore...); err != nil {
			r.saw("B3", "a restore failed, though no fault disturbed it: %v", err)
			r.command("B3", restore...)
		}
	}
	r.letGo(o[1], dc)
	r.heal("restored", "R8", func() {
		if into != dc {
			r.replace(o[:1])
			within(40*sec, func() bool { return r.allReady(dc) })
		}
	})
}

// movedBackup has actors that only their old home's file holds, when their new home loses its disks. The old home's next backup must leave that file.
// It has only the probes of the load, since other actors that had moved could keep the file too.
func movedBackup(r *run, _ T) {
	const round = 4 * sec
	down := r.variant("the new home starts on empty disks", "the new home is down") == "the new home is down"
	r.probes()
	o := r.shuffled()
	dc, from, into, all := o[0], o[1], o[0], upTo(20)
	file := func(of string) string { return r.dir + "/" + of + ".backup" }
	schedule := func(of string) []string { return []string{"--dc", of, "--round", round.String()} }
	take := func(of string) []string { return append([]string{"backup", "take", file(of)}, schedule(of)...) }
	moved := func(kind string, i int) Attempt {
		return Attempt{Kind: kind, Class: "moved", Key: fmt.Sprint("a/moved-", i), DC: from, To: dc}
	}
	r.phase(Phase{Name: "backups, and moves between them"}, 0, nil)
	each(all, func(i int) { r.insist("R8", patience, moved("add", i)) })
	r.command("B2", take(dc)...)
	each(all, func(i int) { r.insist("R8", patience, moved("move", i)) })
	r.command("B2", take(from)...)
	r.phase(Phase{Name: dc + " loses its disks"}, 0, nil)
	if down {
		r.destroyAll(o[:1])
	} else {
		r.lost(dc)
		r.power("kill", dc)
		r.do("wipe", nodesOf(dc)...)
		r.power("start", dc)
		r.expectHeld(dc, from)
	}
	time.Sleep(2 * round)
	r.keeps("B8", "it alone has actors that moved to "+dc, file(from), schedule(from)...)
	if down {
		r.declare(o[:1], o[1:])
		r.expectHeld(dc, from)
		into = from
	}
	r.phase(Phase{Name: "restoring"}, 0, nil)
	r.command("B3", "restore", "from", file(dc), file(from), "--dc", into)
	r.letGo(from, dc)
	each(all, func(i int) {
		if a := r.insist("R8", patience, moved("get", i)); a.ok() && a.Reply.N != 2 {
			r.saw("B2", "an actor should have the write that was backed up, and then one of its hook: %v", a)
		}
	})
	r.heal("restored", "R8", func() {
		if down {
			r.replace(o[:1])
			within(40*sec, func() bool { return r.allReady(dc) })
		}
	})
	r.replaces(file(from), schedule(from)...)
}

// twoLosses has actors whose last write is only in the file of their first home, a. They lose it in b, are restored from an older file, and move to c.
// Whatever then befalls c, and although that is released, the file must be kept until b is released too.
func twoLosses(r *run, _ T) {
	const round = 4 * sec
	how := r.variant("loses nothing", "has its disks put back", "is declared lost")
	r.probes()
	o := r.shuffled()
	a, b, c, all := o[0], o[1], o[2], upTo(20)
	older, newer, schedule := r.dir+"/older.backup", r.dir+"/newer.backup", []string{"--dc", a, "--round", round.String()}
	ask := func(kind, to string) {
		each(all, func(i int) {
			r.insist("R8", patience, Attempt{Kind: kind, Class: "moved", Key: fmt.Sprint("a/moved-", i), DC: a, To: to})
		})
	}
	copyDisks := func(dc string) { r.together(nodesOf(dc)...); r.do("resume", nodesOf(dc)...) }
	putBack := func(dc string) {
		time.Sleep(3 * sec) // so that the other datacenters are witnesses
		r.phase(Phase{Name: "the disks of " + dc + " go back"}, 0, nil)
		r.lost(dc)
		r.power("kill", dc)
		r.do("rollback", nodesOf(dc)...)
		r.power("start", dc)
		within(40*sec, func() bool { return r.allReady(dc) })
	}
	keeps := func() {
		time.Sleep(2 * round)
		r.keeps("B10", "it alone has writes that "+b+" lost, and that has not been released", newer, schedule...)
	}
	r.phase(Phase{Name: "backups, and a move between them"}, 0, nil)
	ask("add", "")
	r.command("B2", "backup", "take", older, "--dc", a)
	copyDisks(b)
	ask("move", b)
	ask("add", "")
	r.command("B2", "backup", "take", newer, "--dc", a)
	putBack(b)
	r.command("B3", "restore", "from", older, "--dc", b)
	ask("move", c)
	keeps()
	if r.phase(Phase{Name: c + " " + how}, 0, nil); how == "has its disks put back" {
		copyDisks(c)
		ask("add", "")
		putBack(c)
		ask("get", "")
		r.command("B6", "restore", "release", c, "--dc", a)
	} else if how == "is declared lost" {
		r.destroyAll(o[2:3])
		time.Sleep(4 * sec)
		r.declare(o[2:3], o[:2])
		r.replace(o[2:3])
		within(40*sec, func() bool { return r.allReady(c) })
		r.command("B6", "restore", "release", c, "--dc", a)
	}
	keeps()
	r.command("B6", "restore", "release", b, "--dc", a)
	r.heal("released", "R8", nil)
	r.replaces(newer, schedule...)
}

// afresh loses the state of actors that nobody calls, and their alarms with it, and releases them with --afresh while a node is upset.
// Each must then be told within d, with no call, and only once. One that has no hook must serve.
func afresh(r *run, d T) {
	how := r.variant("all disks emptied", "lost and declared lost", "all disks old", "all disks emptied, and restored")
	o := r.begin(1)
	dc, into, n, all := o[0], o[0], nodesOf(o[0]), upTo(150)
	sleeper := func(kind string, i int) Attempt {
		return Attempt{Kind: kind, Class: "afresh", Key: fmt.Sprint("q/sleeper-", i), DC: dc}
	}
	bare := func(from, method string, i int) (int, string) {
		return r.ask(r.pickNode(from, false), "", "POST", fmt.Sprint("namespaces/default/actors/n/apart-", i, "/call/", method), "{}")
	}
	each(all, func(i int) {
		a := sleeper("add", i)
		if i%3 == 0 { // it was born elsewhere
			a.DC = o[1]
		}
		r.insist("R8", patience, a)
		a.Kind, a.To = "move", dc
		r.insist("R8", patience, a)
		within(patience, func() bool { got, _ := bare(dc, "add", i); return got == 200 })
	})
	if strings.HasSuffix(how, "old") {
		r.together(n...)
		r.do("resume", n...)
	} else if strings.HasSuffix(how, "restored") {
		r.command("B2", "backup", "take", r.dir+"/afresh.backup", "--dc", dc)
	}
	each(all, func(i int) {
		a := sleeper("set", i)
		a.Name, a.In = "lost", time.Hour
		r.insist("R8", patience, a)
	})
	time.Sleep(3 * sec) // so that the other datacenters are witnesses
	r.phase(Phase{Name: dc + ": " + how}, 0, nil)
	if strings.HasPrefix(how, "lost") {
		r.destroyAll(o[:1])
		time.Sleep(4 * sec)
		r.declare(o[:1], o[1:])
		into = o[1]
	} else {
		r.lost(dc)
		r.power("kill", dc)
		r.do(map[bool]string{true: "rollback", false: "wipe"}[strings.HasSuffix(how, "old")], n...)
		r.power("start", dc)
		within(40*sec, func() bool { return r.allReady(dc) })
	}
	if !strings.HasSuffix(how, "old") {
		r.expectHeld(dc, o[1])
	}
	if strings.HasSuffix(how, "restored") {
		r.command("B3", "restore", "from", r.dir+"/afresh.backup", "--dc", dc)
	}
	r.phase(Phase{Name: "released afresh"}, 0, nil)
	r.rec.Held[1] = min(r.rec.Held[1], now())
	r.command("B6", "restore", "release", dc, "--afresh", "--dc", o[1])
	_, upset := r.upset(into)
	upset()
	var untold []int
	if !within(d, func() bool {
		time.Sleep(sec)
		told := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Key, e.What == "told" })
		untold = slices.DeleteFunc(slices.Clone(all), func(i int) bool { return told[sleeper("", i).Key] != nil })
		return len(untold) == 0
	}) {
		r.saw("B9", "%v after the release, %d actors that had lost an alarm were not told, such as %s", d, len(untold), sleeper("", untold[0]).Key)
	}
	r.heal("released afresh", "R8", func() {
		if into != dc {
			r.replace(o[:1])
			within(40*sec, func() bool { return r.allReady(dc) })
		}
	})
	kept := map[bool]int64{true: 1}[strings.HasSuffix(how, "old") || strings.HasSuffix(how, "restored")]
	each(all, func(i int) {
		if a := r.insist("R8", patience, sleeper("get", i)); a.ok() && a.Reply.N != kept+1 {
			r.saw("D6", "an actor should have %d writes, and then one of its hook: %v", kept, a)
		}
		var reply Exec
		if got, text := bare(o[1], "get", i); got != 200 || json.Unmarshal([]byte(text), &reply) != nil || reply.N != kept {
			r.saw("B9", "n/apart-%d has no hook, and should serve %d writes: %d %s", i, kept, got, text)
		}
	})
}

// backupsAtOnce has eight backups read the same large actors at once, while those are written to. Each must succeed the first time.
func backupsAtOnce(r *run, _ T) {
	dc := r.begin(0)[0]
	large := func(i int) Attempt {
		return Attempt{Order: Order{Fat: 500_000}, Kind: "add", Class: "large", Key: fmt.Sprint("a/large-", i), DC: dc}
	}
	each(upTo(3), func(i int) {
		for range 12 {
			r.insist("R8", patience, large(i))
		}
	})
	r.every(2, func() { r.send(large(rand.N(3))) })
	r.phase(Phase{Name: "eight backups at once", Owed: "B1"}, 0, nil)
	each(upTo(8), func(i int) {
		file := fmt.Sprint(r.dir, "/", i, ".backup")
		if _, err := r.cli("backup", "take", file, "--dc", dc, "--rate", "4"); err != nil {
			r.saw("B3", "a backup failed, though no fault disturbed it: %v", err)
		} else if _, err := r.cli("backup", "verify", file); err != nil {
			r.saw("B2", "%v", err)
		}
	})
}
