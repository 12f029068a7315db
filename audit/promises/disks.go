//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// nodesAtRandom returns a datacenter's nodes in any order.
func (r *run) nodesAtRandom(dc string) []string {
	n := nodesOf(dc)
	r.rng.Shuffle(len(n), func(i, j int) { n[i], n[j] = n[j], n[i] })
	return n
}

// together copies disks at one instant. The nodes stay frozen.
func (r *run) together(nodes ...string) {
	r.do("pause", nodes...)
	each(nodes, func(n string) { r.note("snapshot", n, 0); must(r.order("snapshot", n)) })
}

// rewind puts several of one datacenter's disks back by d, or empties them.
func rewind(r *run, d T) {
	o := r.begin(1)
	dc, n := o[0], r.nodesAtRandom(o[0])
	how := r.variant("two", "three", "three of different ages", "three, and then a cut", "three emptied", "three by 300 ms", "two emptied beside a running third")
	r.phase(Phase{Name: "snapshots of " + dc}, map[bool]T{true: 300 * ms, false: d}[strings.HasSuffix(how, "ms")], func() {
		r.together(n...)
		r.do("resume", n...)
		for i := 1; i < 3 && strings.HasSuffix(how, "ages"); i++ {
			time.Sleep(2 * sec)
			r.do("snapshot", n[i])
		}
	})
	uncut := func() {}
	r.phase(Phase{Name: "old disks: " + how}, 10*sec, func() {
		if r.lost(dc); strings.HasSuffix(how, "third") {
			r.do("wipe", n[:2]...)
			r.do("start", n[:2]...)
			return
		}
		if r.power("kill", dc); strings.HasSuffix(how, "cut") {
			uncut = r.cut(o[:1], nil, false)
		}
		r.do(map[bool]string{true: "wipe", false: "rollback"}[strings.HasSuffix(how, "emptied")], n[:map[bool]int{true: 2, false: 3}[how == "two"]]...)
		r.power("start", dc)
	})
	if how == "three emptied" {
		r.release(o[1], dc)
	}
	r.heal("old disks", "R4", uncut)
}

// twoDisks puts two disks back together by under a second while the third node runs on, in one datacenter after another.
func twoDisks(r *run, d T) {
	how := r.variant("the third keeps up", "the third lags", "the third lags, and the hosts restart", "the third lags, the hosts restart, and then a cut",
		"the third lags by 50 ms")
	r.order0 = r.shuffled()
	r.rewire(r.order0[:2]...)
	o := r.begin(2)
	for i, end := 0, now()+d; now() < end; i++ {
		dc := o[i%2]
		n, window, uncut := r.nodesAtRandom(dc), r.between(250*ms, 450*ms), func() {}
		if strings.HasSuffix(how, "ms") {
			window = 50 * ms
		}
		r.phase(Phase{Name: fmt.Sprint(n[:2], " go back by ", window.Round(ms))}, 0, nil)
		within(30*sec, func() bool { return r.allReady(dc) })
		doomed := r.doomed(dc)
		r.together(n[:2]...)
		mend := func() {}
		if how != "the third keeps up" {
			mend = r.isolate(n[2], n[:2], false, true)
		}
		r.do("resume", n[:2]...)
		r.burst(dc, window, n[0])
		r.doom(doomed, n, o[2])
		time.Sleep(window)
		r.lost(dc)
		gone := slices.Clone(n[:2])
		if strings.Contains(how, "hosts") {
			gone = append(gone, hostsOf(dc)...)
		}
		if r.do("kill", gone...); strings.HasSuffix(how, "cut") {
			uncut = r.cut([]string{dc}, nil, false)
		}
		mend()
		r.do("rollback", n[:2]...)
		r.do("start", gone...)
		r.haunt(doomed, 8)
		uncut()
		time.Sleep(2 * sec)
	}
	r.heal("two disks", "R4", nil)
}

// vouch has the power fail in a cut, does something to the disks, and has an operator vouch for them.
func vouch(r *run, d T) {
	how := r.variant("true", "true, with one node missing", "true, with one disk emptied", "true, with two disks emptied and the third missing",
		"false: the disks are from before the cut", "false: the disks are from the cut", "none: the disks are from the cut",
		"true, and then false: the disks are from before the first", "true, twice")
	o := r.begin(1)
	dc, n := o[0], r.nodesAtRandom(o[0])
	copyAll := func() { r.together(n...); r.do("resume", n...); time.Sleep(3 * sec) }
	if strings.HasSuffix(how, "before the cut") {
		copyAll()
	}
	var uncut func()
	r.phase(Phase{Name: "cut " + dc}, 4*sec, func() { uncut = r.cut(o[:1], nil, false) })
	if strings.HasSuffix(how, "from the cut") {
		copyAll()
	}
	up, lie := n, strings.HasPrefix(how, "false")
	if strings.HasSuffix(how, "missing") {
		up = n[:2]
	}
	restart := func(damage func()) {
		r.phase(Phase{Name: "power cut: " + how, Minority: o[:1]}, 7*sec, func() {
			r.power("kill", dc)
			damage()
			r.do("start", append(slices.Clone(up), hostsOf(dc)...)...)
		})
		if a := r.send(Attempt{Kind: "get", Class: "waiting", Key: ownKey(dc, 0), DC: dc, Node: up[0]}); !a.Retryable || a.Done-a.Sent > 3*sec {
			r.saw("R5", "a shard that nothing vouches for did not refuse at once: %v", a)
		}
		if !slices.ContainsFunc(r.problems(dc), func(p string) bool { return strings.HasPrefix(p, "error "+dc) }) {
			r.saw("R5", "the status does not say why the shards wait: %q", r.problems(dc))
		}
		if strings.HasPrefix(how, "none") {
			return
		}
		if lie {
			r.rec.Lie[0] = now()
		}
		word := []string{"dc", "vouch", dc, "--cut-off", "--yes", "--url", r.nodes[up[0]].URL}
		if len(up) < 3 {
			word = append(word, "--off", n[2])
		}
		_, err := r.cli(word...)
		p := Phase{Name: fmt.Sprintf("vouched: %.200v", err), Minority: o[:1]}
		if !lie && !strings.Contains(how, "two disks") {
			if p.Owed, p.Grace = "R5", 4*sec; err != nil {
				r.saw("R5", "%v", err)
			}
		}
		if strings.Contains(how, "two disks") { // nothing is left to serve
			p.Waits, p.Grace = dc, 4*sec
		}
		r.phase(p, d, nil)
	}
	restart(func() {
		switch {
		case strings.Contains(how, "one disk"):
			r.do("wipe", n[0])
		case strings.Contains(how, "two disks"):
			r.lost(dc)
			r.do("wipe", n[:2]...)
		case strings.HasSuffix(how, "cut"):
			r.lost(dc)
			r.do("rollback", n...)
		case strings.HasSuffix(how, "first"):
			r.do("snapshot", n...)
		}
	})
	if strings.HasSuffix(how, "twice") {
		restart(func() {})
	} else if strings.HasSuffix(how, "first") {
		lie = true
		restart(func() { r.lost(dc); r.do("rollback", n...) })
	}
	if lie {
		r.rec.Lie[1] = now() + 8*sec
	}
	if strings.Contains(how, "two disks") {
		r.phase(Phase{Name: "healed, with nothing on any disk"}, 3*sec, uncut)
		if uncut = nil; r.advice(dc) != nil {
			r.command("R5", "dc", "vouch", dc, "--off", n[2], "--yes", "--url", r.nodes[up[0]].URL)
		}
		r.release(o[1], dc)
	}
	if r.heal("cut", "R6", uncut); len(up) < 3 {
		r.heal("the missing node", "R8", func() { r.do("start", n[2]) })
	}
}

// lateDisk has the power fail, and the node with the best disk return only after the others have served for a while, on an operator's word.
func lateDisk(r *run, d T) {
	how := r.variant("no disk is bad", "one lags by seconds, and one goes back as far", "one lags by 300 ms, and one goes back as far",
		"one lags by 300 ms, and one is emptied", "in a cut, one lags by seconds, and one is emptied", "one lags by seconds, and no disk is bad")
	r.order0 = r.shuffled()
	r.rewire(r.order0[0])
	o := r.begin(1)
	dc, n, uncut := o[0], r.nodesAtRandom(o[0]), func() {} // n[0] goes missing, n[1] is damaged, and n[2] lags
	if strings.Contains(how, "cut") {
		r.phase(Phase{Name: "cut " + dc}, 2*sec, func() { uncut = r.cut(o[:1], nil, false) })
	}
	r.phase(Phase{Name: how + ": " + strings.Join(n, " ")}, 0, nil)
	mend := func() {}
	if strings.Contains(how, "lags") {
		r.together(n[1])
		mend = r.isolate(n[2], n[:2], true, true)
		r.do("resume", n[1])
	}
	lag := map[bool]T{true: r.between(2*sec, 8*sec), false: 300 * ms}[strings.Contains(how, "seconds")]
	r.burst(dc, 300*ms, n[0])
	time.Sleep(lag)
	r.power("kill", dc)
	if mend(); !strings.Contains(how, "no disk") {
		r.lost(dc)
		r.do(map[bool]string{true: "wipe", false: "rollback"}[strings.HasSuffix(how, "emptied")], n[1])
	}
	r.waitForWord(Phase{Name: "power is back, but for " + n[0], Owed: "R3", Grace: 11 * sec}, dc, n[0], d, func() {
		uncut()
		r.do("start", append(slices.Clone(n[1:]), hostsOf(dc)...)...)
	})
	r.heal("the missing node", "R8", func() { r.do("start", n[0]) })
}

// backup takes a round of backups while actors move and nodes restart, loses a datacenter's state, and follows the runbook.
func backup(r *run, d T) {
	how := r.variant("lost and declared lost", "all disks emptied", "all disks older than the backup", "lost and replaced", "all disks newer than the backup")
	o := r.begin(1)
	dc, n := o[0], nodesOf(o[0])
	copyAll := func() { r.together(n...); r.do("resume", n...); time.Sleep(2 * sec) }
	if time.Sleep(d); strings.Contains(how, "older") {
		copyAll()
	}
	meanwhile := func(dc string) {
		wait := r.between(0, 300*ms)
		_, upset := r.upset(dc)
		r.busy.Go(func() { time.Sleep(wait); upset() })
	}
	r.phase(Phase{Name: "backups"}, 0, nil)
	start, round := now(), r.shuffled()
	archive := map[bool][]string{true: {r.dir + "/archive", "--key", r.dir + "/archive.key"}}[r.rec.Scenario == "archivedloss"] // in place of the files
	for _, from := range round {
		if from == dc || from == o[3] {
			meanwhile(from)
		}
		if archive != nil {
			r.command("P8", append([]string{"archive", "--once", "--dc", from}, archive...)...)
		} else {
			r.command("B2", "backup", "take", r.dir+"/"+from+".backup", "--dc", from, "--rate", "4")
			r.command("B2", "backup", "verify", r.dir+"/"+from+".backup")
		}
		time.Sleep(r.between(0, sec))
	}
	r.rec.Round = [2]T{start, now()}
	if whole, err := os.ReadFile(r.dir + "/" + dc + ".backup"); err == nil {
		flipped := slices.Clone(whole)
		flipped[r.rng.IntN(len(whole))] ^= 4
		for _, damaged := range [][]byte{whole[:r.rng.IntN(len(whole))], flipped} {
			must(os.WriteFile(r.dir+"/damaged.backup", damaged, 0o600))
			if out, err := r.cli("restore", "from", r.dir+"/damaged.backup", "--dc", dc); err == nil {
				r.saw("B3", "a damaged file was taken: %s", out)
			}
		}
	}
	time.Sleep(4 * sec)
	within(30*sec, func() bool { return r.allReady(dc) })
	if strings.Contains(how, "newer") {
		copyAll()
	}
	into, declared := dc, strings.HasPrefix(how, "lost")
	r.phase(Phase{Name: dc + ": " + how}, 6*sec, func() {
		if declared {
			r.destroyAll(o[:1])
			time.Sleep(4 * sec)
			r.command("B6", "restore", "hold", "--dc", o[1])
			r.declare(o[:1], o[1:])
			if into = o[1]; strings.HasSuffix(how, "replaced") {
				r.replace(o[:1])
				within(40*sec, func() bool { return r.allReady(dc) })
				into = dc
			}
			return
		}
		r.command("B6", "restore", "hold", "--dc", o[1])
		r.lost(dc)
		r.power("kill", dc)
		r.do(map[bool]string{true: "wipe", false: "rollback"}[strings.HasSuffix(how, "emptied")], n...)
		r.power("start", dc)
		within(40*sec, func() bool { return r.allReady(dc) })
	})
	r.phase(Phase{Name: "restoring"}, 0, nil)
	for _, from := range slices.Backward(round) {
		if from == dc {
			meanwhile(into)
		}
		if archive == nil {
			r.command("B3", "restore", "from", r.dir+"/"+from+".backup", "--dc", into, "--actors", "300")
		} else if from == dc {
			r.command("P8", append([]string{"restore", "from", "--dc", into, "--actors", "300"}, archive...)...)
		}
	}
	r.phase(Phase{Name: "released"}, 2*sec, func() { r.command("B6", "restore", "release", dc, "--dc", o[1]) })
	r.heal("restored", "R8", func() {
		if into != dc {
			r.replace(o[:1])
			within(40*sec, func() bool { return r.allReady(dc) })
		}
	})
}

// shuttle moves actors that have state between the datacenters in focus and the rest, and writes to them on the way.
func (r *run) shuttle(perSecond float64) {
	r.every(perSecond, func() {
		key := fmt.Sprintf("%c/shuttle-%d", "aqh"[rand.N(3)], rand.N(20))
		r.send(Attempt{Order: Order{Name: "alarm", In: rand.N(7 * sec)}, Kind: pick([]string{"add", "add", "set"}), Class: "hot", Key: key, DC: r.somewhere()})
		r.repeat(Attempt{Kind: "move", Class: "hot", Key: key, DC: pick(dcs), To: pick([]string{r.somewhere(), pick(dcs)}), Keyed: chance(0.5)})
	})
}

// losses has two datacenters lose disks again and again, also before they have recovered, while actors move in and out.
// The disks are always seconds old, so that the other datacenters are witnesses.
func losses(r *run, d T) {
	how := r.variant("old disks", "old and empty disks", "old and empty disks, and one node returns late", "old disks, and cuts of the others")
	o := r.begin(2)
	r.shuttle(12)
	r.phase(Phase{Name: "losses: " + how}, 0, nil)
	var wg sync.WaitGroup
	for _, dc := range o[:2] {
		if strings.Contains(how, "empty") {
			r.releasing(dc, o[2])
		}
		rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
		between := func(least, most T) T { return least + T(rng.Int64N(int64(most-least))) }
		wg.Go(func() {
			n := nodesOf(dc)
			for round, end := 0, now()+d; now() < end; round++ {
				if round == 0 || rng.IntN(3) > 0 { // or else the disks go back to before the last loss
					within(25*sec, func() bool {
						return r.send(Attempt{Kind: "add", Class: "hot", Key: ownKey(dc, rand.N(ownKeys)), DC: dc}).ok()
					})
					r.do("snapshot", n...)
					within(25*sec, func() bool { return r.allReady(dc) })
					time.Sleep(between(2500*ms, 4*sec))
				}
				rng.Shuffle(3, func(i, j int) { n[i], n[j] = n[j], n[i] })
				gone := slices.Clone(n)
				if rng.IntN(2) == 0 {
					gone = append(gone, hostsOf(dc)...)
				}
				r.lost(dc)
				r.do("kill", gone...)
				late := strings.HasSuffix(how, "late") && rng.IntN(2) == 0
				for i, name := range n {
					if i > 0 || !late && rng.IntN(4) > 0 {
						r.do(map[bool]string{true: "wipe", false: "rollback"}[strings.Contains(how, "empty") && rng.IntN(3) == 0], name)
					}
				}
				if r.do("start", gone[1:]...); late {
					time.Sleep(between(3*sec, 10*sec))
				}
				r.do("start", n[0])
				time.Sleep(between(2*sec, 9*sec))
			}
		})
	}
	if strings.HasSuffix(how, "others") {
		r.overlap(d, 3*sec, func() (string, func()) {
			from, oneWay, lasts := o[2+r.rng.IntN(3):][:1], r.rng.IntN(3) == 0, r.between(500*ms, 7*sec)
			return "links", func() { uncut := r.cut(from, nil, oneWay); time.Sleep(lasts); uncut() }
		})
	}
	wg.Wait()
	r.phase(Phase{Name: "recovering"}, 4*sec, nil)
	r.heal("losses", "R4", nil)
}

// zombie switches a datacenter off, declares it lost, and later starts its old nodes on their old disks, in a cut or not.
func zombie(r *run, d T) {
	how := r.variant("in reach", "cut off", "in reach of one that was cut off during the declaration")
	o := r.begin(1)
	r.shuttle(8)
	time.Sleep(4 * sec)
	r.phase(Phase{Name: "off: " + o[0]}, 4*sec, func() { r.lost(o[0]); r.note("lose", o[0], 0); r.power("kill", o[0]) })
	uncut := func() {}
	if strings.HasSuffix(how, "declaration") {
		uncut = r.cut(o[:2], o[2:], false)
		time.Sleep(3 * sec)
	}
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declare(o[:1], o[2:]) })
	r.release(o[2], o[0])
	time.Sleep(d / 2)
	r.phase(Phase{Name: "its old nodes run " + how}, d, func() {
		if how == "cut off" {
			uncut = r.cut(o[:1], nil, false)
		}
		r.power("start", o[0])
	})
	r.phase(Phase{Name: "all in reach"}, d/2, uncut)
	r.phase(Phase{Name: "replaced"}, 5*sec, func() { r.do("wipe", nodesOf(o[0])...); r.do("start", nodesOf(o[0])...) })
	r.heal("replaced", "L3", nil)
}

// spoil damages one file of a node that is down, and says how.
func (r *run) spoil(node string, rng *rand.Rand) {
	var files []string
	_ = filepath.WalkDir(r.dir+"/cluster/nodes/"+node+"/data", func(path string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && !entry.IsDir() && info.Size() > 0 && !strings.Contains(path, "/data/corrupt/") {
			files = append(files, path)
			if strings.HasSuffix(path, ".log") || strings.HasSuffix(path, ".sst") { // most of a disk is these
				files = append(files, path, path)
			}
		}
		return nil
	})
	path := files[rng.IntN(len(files))]
	data, err := os.ReadFile(path)
	must(err)
	at := rng.IntN(max(1, len(bytes.TrimRight(data, "\x00"))))
	how := []string{"a bit flipped", "a block zeroed", "a block of noise", "cut short", "deleted"}[rng.IntN(5)]
	r.note("spoil", fmt.Sprintf("%s: %s at %d of %d", strings.TrimPrefix(path, r.dir+"/cluster/nodes/"), how, at, len(data)), 0)
	must(os.Remove(path)) // a snapshot may share it
	switch block := data[at&^4095 : min(len(data), at&^4095+4096)]; how {
	case "deleted":
		return
	case "a bit flipped":
		data[at] ^= 1 << rng.IntN(8)
	case "cut short":
		data = data[:at]
	default:
		for i := range block {
			block[i] = map[bool]byte{true: byte(rng.Uint32())}[how == "a block of noise"]
		}
	}
	must(os.WriteFile(path, data, 0o600))
}

// corrupt damages one disk of each datacenter at a time, after a crash of its node or a power cut. Each must come back by itself.
func corrupt(r *run, d T) {
	r.begin(0)
	r.phase(Phase{Name: "corrupt disks"}, 0, nil)
	var wg sync.WaitGroup
	for _, dc := range dcs {
		rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
		wg.Go(func() {
			node := nodeName(dc, 1+rng.IntN(nodesPerDC))                                // always the same, since damage may be found late
			back := func() bool { must(r.order("start", node)); return r.allReady(dc) } // as a supervisor would
			defer func() {                                                              // damage that is found later stops the node too
				go func() {
					for ; !r.over.Load(); time.Sleep(sec) {
						_ = r.order("start", node)
					}
				}()
			}()
			for end := now() + d; now() < end; time.Sleep(sec) {
				gone := map[bool][]string{true: nodesOf(dc), false: {node}}[rng.IntN(4) == 0]
				r.do(map[bool]string{true: "stop", false: "kill"}[len(gone) == 1 && rng.IntN(3) > 0], gone...) // a clean stop leaves tables
				r.spoil(node, rng)
				r.do("start", gone...)
				if !within(25*sec, func() bool { time.Sleep(400 * ms); return back() }) {
					log, _ := os.ReadFile(r.dir + "/cluster/logs/" + node + ".log")
					r.saw("R1", "%s did not come back on a damaged disk. Its log ends: %q", node, log[max(0, len(log)-300):])
					r.do("wipe", node)
					r.do("start", node)
					within(25*sec, func() bool { return r.allReady(dc) })
				}
			}
		})
	}
	wg.Wait()
	r.heal("corrupt disks", "R8", nil)
}

// staleVoter isolates one node for over a second, which is more than the documents let two disks go back unnoticed.
// The other two then come back old or empty, one after the other, in a cut.
func staleVoter(r *run, d T) {
	r.order0 = r.shuffled()
	r.rewire(r.order0[:2]...)
	o := r.begin(2)
	for i, end := 0, now()+d; now() < end; i++ {
		dc := o[i%2]
		n, window, stagger, frozen := r.nodesAtRandom(dc), r.between(1200*ms, 3500*ms), pick([]T{0, 0, sec, 3 * sec}), r.rng.IntN(2) == 0
		damage := [][2]string{{"rollback", "rollback"}, {"rollback", "rollback"}, {"rollback", "wipe"}, {"wipe", "rollback"}}[r.rng.IntN(4)]
		r.phase(Phase{Name: fmt.Sprint(n[2], " is out of touch for ", window.Round(ms), "; then ", damage, " ", stagger, " apart; frozen ", frozen)}, 0, nil)
		within(30*sec, func() bool { return r.allReady(dc) })
		doomed := r.doomed(dc)
		r.together(n[:2]...)
		mend := r.isolate(n[2], n[:2], true, true)
		if frozen {
			r.do("pause", n[2])
		}
		r.do("resume", n[:2]...)
		r.doom(doomed, n, o[2])
		time.Sleep(window)
		r.lost(dc)
		r.do("kill", append(hostsOf(dc), n[:2]...)...)
		uncut := r.cut([]string{dc}, nil, false)
		r.do(damage[0], n[0])
		r.do(damage[1], n[1])
		r.do("start", append(hostsOf(dc), n[0])...)
		mend()
		r.do("resume", n[2])
		time.Sleep(stagger)
		r.do("start", n[1])
		r.haunt(doomed, 5)
		uncut()
		time.Sleep(2 * sec)
	}
	r.heal("stale voter", "R4", nil)
}

// doomed creates some actors in a datacenter, for doom to destroy or move, and for haunt to call there afterwards.
func (r *run) doomed(dc string) (all []*Attempt) {
	each(make([]int, 30), func(int) {
		if a := r.send(Attempt{Kind: "add", Class: "doomed", Key: fmt.Sprint("b/doomed-", r.ops.Add(1)), DC: dc}); a.ok() {
			r.locked(func() { all = append(all, a) })
		}
	})
	return all
}

func (r *run) doom(all []*Attempt, nodes []string, to string) {
	for j, a := range all {
		r.busy.Go(func() {
			r.send(Attempt{Kind: []string{"destroy", "move"}[j%2], Class: "doomed", Key: a.Key, Pin: a.ID, DC: a.DC, Node: nodes[j/2%2], To: to})
		})
	}
}

func (r *run) haunt(all []*Attempt, seconds int) {
	for range seconds {
		time.Sleep(sec)
		for _, a := range all {
			r.busy.Go(func() { r.send(Attempt{Kind: "add", Class: "doomed", Key: a.Key, Pin: a.ID, DC: a.DC}) })
		}
	}
}
