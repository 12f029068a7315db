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

// fullDisk makes a datacenter's disks too small for what they hold. Its actors grow whenever they fall asleep.
func fullDisk(r *run, d T) {
	r.probes()
	dc, all := r.shuffled()[0], upTo(168)
	of := func(kind string, i int) Attempt {
		return Attempt{Kind: kind, Class: "full", Key: fmt.Sprint("g/document-", i), DC: dc}
	}
	r.phase(Phase{Name: "the disks of " + dc + " fill"}, 0, nil)
	for _, i := range all {
		a := of("add", i)
		a.Noise = 512 << 10
		r.insist("R8", patience, a)
	}
	time.Sleep(2 * sec)
	r.note("fill", dc, never)
	for _, n := range nodesOf(dc) {
		r.configure(n, map[string]any{"disk_mb": 448})
	}
	r.roll(dc)
	write := func() *Attempt { return r.send(Attempt{Kind: "add", Class: "full", Key: r.freshKey(), DC: dc}) }
	if !within(30*sec, func() bool { return write().Code == "disk_full" }) {
		r.saw("R11", "no write was refused as disk_full")
	}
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
	if !within(60*sec, func() bool { return write().ok() }) {
		r.saw("R11", "writes did not resume within a minute of the destroys: %v", write())
	}
	r.heal("full disks", "R11", nil)
}
