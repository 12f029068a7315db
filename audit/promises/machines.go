//go:build linux

package main

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// oneDisk has one bad disk, a node that lags, and the node with the best disk away for d. No operator steps in, so nothing may be lost.
func oneDisk(r *run, d T) {
	how := r.variant("emptied, and the best boots late", "old, and the best boots late", "emptied, and the best is frozen", "old, in a cut, and the best boots late")
	o := r.begin(1)
	dc, n, uncut := o[0], r.nodesAtRandom(o[0]), func() {} // n[0] is away, n[1] is damaged, and n[2] lags
	r.phase(Phase{Name: n[2] + " is down"}, 0, nil)
	if strings.Contains(how, "cut") {
		uncut = r.cut(o[:1], nil, false)
		time.Sleep(2 * sec)
	}
	r.do("snapshot", n[1])
	r.do("kill", n[2])
	time.Sleep(r.between(3*sec, 8*sec))
	away, back := "kill", "start"
	if strings.HasSuffix(how, "frozen") {
		away, back = "pause", "resume"
	}
	r.phase(Phase{Name: n[1] + " is " + how, Waits: dc, Grace: 5 * sec}, d, func() {
		r.do("kill", append(hostsOf(dc), n[1])...)
		r.do(away, n[0])
		r.do(map[bool]string{true: "wipe", false: "rollback"}[strings.HasPrefix(how, "emptied")], n[1])
		uncut()
		r.do("start", append(hostsOf(dc), n[1:]...)...)
	})
	r.heal("the best disk is back", "R8", func() { r.do(back, n[0]) })
}

// twin replaces a machine, and then boots the old one with its disk and its certificate. Its address leads to the new one.
func twin(r *run, d T) {
	how := r.variant("with no other fault", "while the new one and a peer are frozen")
	dc := r.begin(1)[0]
	n := nodesOf(dc)
	r.phase(Phase{Name: n[0] + " is replaced", Owed: "R1", Grace: 5 * sec}, 0, func() { r.do("kill", n[0]) })
	config := r.copyNode(n[0], "old-"+n[0], "127.0.0.1", true)
	r.do("wipe", n[0])
	r.do("start", n[0])
	within(30*sec, func() bool { return r.allReady(dc) })
	time.Sleep(3 * sec)
	boot := func() (end func()) {
		r.note("boot", "old-"+n[0], 0)
		old := r.spawn("old-machine.log", nil, r.berth, "node", "--config", config)
		return func() { _ = old.Process.Kill(); _ = old.Wait() }
	}
	if strings.HasSuffix(how, "fault") {
		r.phase(Phase{Name: "the old machine boots, " + how, Owed: "R9"}, 0, nil)
		for range 3 {
			end := boot()
			r.supervise(d / 3)
			end()
		}
	} else {
		r.phase(Phase{Name: "the old machine boots, " + how}, 0, func() { r.do("pause", n[0]) })
		end := boot()
		time.Sleep(2500 * ms)
		r.do("pause", n[2])
		r.burst(dc, sec, n[1])
		time.Sleep(2 * sec)
		r.do("kill", n[1])
		end()
		r.do("resume", n[0], n[2])
		r.supervise(5 * sec)
		r.do("start", n[1])
		r.supervise(3 * sec)
	}
	r.heal("the old machine is off", "R8", nil)
}

// oldEpoch starts a datacenter that has had two power cuts on empty disks. After the next, one node has its disk of before, which may cost nothing.
func oldEpoch(r *run, d T) {
	o := r.begin(1)
	dc, n := o[0], r.nodesAtRandom(o[0])
	r.phase(Phase{Name: "two power cuts"}, 0, nil)
	for range 2 {
		r.power("kill", dc)
		r.power("start", dc)
		within(30*sec, func() bool { return r.allReady(dc) })
	}
	r.phase(Phase{Name: "empty disks"}, 0, func() {
		r.power("kill", dc)
		r.do("snapshot", n[0])
		r.lost(dc)
		r.do("wipe", n...)
		r.power("start", dc)
	})
	r.release(o[1], dc)
	time.Sleep(d)
	r.rec.Mended = now()
	r.phase(Phase{Name: "a power cut, and " + n[0] + " has its old disk"}, 3*sec, func() {
		r.power("kill", dc)
		r.do("rollback", n[0])
		r.power("start", dc)
	})
	r.heal("an old disk", "R4", nil)
}

const documents = 168

func document(kind, name, dc string, i int) Attempt {
	return Attempt{Kind: kind, Class: "full", Key: fmt.Sprint(name, "/document-", i), DC: dc}
}

func (r *run) grow(dc string) *Attempt {
	return r.send(Attempt{Kind: "add", Class: "full", Key: r.freshKey(), DC: dc})
}

// fill saves large actors of one name in a datacenter, and then makes its disks too small for them.
func (r *run) fill(dc, name string) {
	r.phase(Phase{Name: "the disks of " + dc + " fill"}, 0, nil)
	for i := range documents {
		a := document("add", name, dc, i)
		a.Noise = 512 << 10
		r.insist("R8", patience, a)
	}
	time.Sleep(2 * sec)
	r.note("fill", dc, never)
	for _, n := range nodesOf(dc) {
		r.configure(n, map[string]any{"disk_mb": 448})
	}
	r.roll(dc)
	if !within(30*sec, func() bool { return r.grow(dc).Code == "disk_full" }) {
		r.saw("R11", "no write was refused as disk_full")
	}
}

func (r *run) awaitRoom(dc string) {
	if !within(60*sec, func() bool { return r.grow(dc).ok() }) {
		r.saw("R11", "writes did not resume within a minute of the destroys: %v", r.grow(dc))
	}
	r.heal("full disks", "R11", nil)
}

// fullDisk makes a datacenter's disks too small for what they hold. Its actors grow whenever they fall asleep.
func fullDisk(r *run, d T) {
	r.probes()
	dc, all := r.shuffled()[0], upTo(documents)
	of := func(kind string, i int) Attempt { return document(kind, "g", dc, i) }
	r.fill(dc, "g")
	for _, kind := range []string{"get", "get", "destroy"} {
		r.phase(Phase{Name: "full disks: " + kind}, 0, nil)
		var wg sync.WaitGroup
		for _, i := range all {
			wg.Go(func() {
				a := r.send(of(kind, i))
				for end := now() + patience; a.Code == "overloaded" && now() < end; a = r.send(of(kind, i)) { // a busy machine may load them slowly
					time.Sleep(200 * ms)
				}
				if !a.ok() {
					r.saw("R11", "a full disk stopped this: %v", a)
				}
			})
			time.Sleep(20 * ms)
		}
		wg.Wait()
		time.Sleep(d / 2)
	}
	r.awaitRoom(dc)
}

// fullLocks is locks on a full disk, where a host keeps its fences in memory. Each lock is asked for several times, so that the later fences follow a notice.
// Once all have found it taken, its generation may end, and it is freed. Only then do the attempts that were held up arrive. Each write shrinks its actor, so that the disk takes it.
func fullLocks(r *run, _ T) {
	const locks, tries = 30, 4
	r.probes()
	o := r.shuffled()
	dc, rounds := o[0], strings.Fields("cut pause cut pause cut pause")
	lock := func(kind string, round, i, noise int) Attempt {
		return Attempt{Order: Order{Noise: noise}, Kind: kind, Class: "lock", Key: fmt.Sprintf("%c/lock-%d-%d", "aaq"[i%3], round, i), DC: dc}
	}
	each(upTo(len(rounds)*locks), func(i int) { r.insist("R8", patience, lock("take", i/locks, i%locks, 20_000)) })
	r.fill(dc, "a")
	for round, how := range rounds {
		far, node, victim := o[1+round%4], nodeName(dc, 1+round%nodesPerDC), hostName(dc, 1+round%hostsPerDC)
		within(20*sec, func() bool { return r.allReady(dc) })
		each(upTo(locks), func(i int) { a := lock("get", round, i, 0); a.DC = far; r.send(a) })
		r.phase(Phase{Name: "locks on full disks: " + how}, 0, nil)
		undo := func() { r.do("resume", node) }
		if how == "cut" {
			undo = r.cut([]string{far}, o[:1], false)
		} else {
			r.do("pause", node)
		}
		answered, killed := sync.WaitGroup{}, make(chan bool)
		var freed sync.WaitGroup
		for i := range locks {
			answered.Add(1)
			freed.Go(func() {
				each(upTo(tries), func(try int) {
					time.Sleep(T(try) * 60 * ms)
					take := lock("take", round, i, 100)
					if take.Keyed = chance(0.3); how == "cut" {
						take.DC = far
					} else {
						take.Node = "sdk"
					}
					r.send(take)
				})
				answered.Done()
				if <-killed; i%2 == 0 {
					r.send(lock("reschedule", round, i, 0))
				}
				r.insist("R11", patience, lock("release", round, i, 2_500))
			})
		}
		answered.Wait()
		r.do("kill", victim)
		r.do("start", victim)
		close(killed)
		freed.Wait()
		undo()
		time.Sleep(2 * sec)
	}
	each(upTo(documents), func(i int) { r.insist("R11", patience, document("destroy", "a", dc, i)) })
	r.awaitRoom(dc)
}

// fullWake reads sleeping actors on full disks. Their hook for waking writes, and the reads must be served all the same.
func fullWake(r *run, _ T) {
	r.probes()
	dc := r.shuffled()[0]
	r.fill(dc, "v")
	r.phase(Phase{Name: "full disks: hooks for waking write"}, 0, nil)
	for i := range documents {
		if a := r.send(document("get", "v", dc, i)); a.foundDiskFull() {
			r.saw("R11", "a full disk stopped this: %v", a)
		}
	}
	each(upTo(documents), func(i int) { r.insist("R11", patience, document("destroy", "v", dc, i)) })
	r.awaitRoom(dc)
}
