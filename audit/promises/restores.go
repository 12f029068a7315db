//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type shardStatus struct {
	DC, Leader string
	Shard      int
	Replicas   []string
}

// shardsOf returns a datacenter's shards in order, once each has a leader.
func (r *run) shardsOf(dc string) (all []shardStatus) {
	if !within(30*sec, func() bool {
		var status struct{ Shards []shardStatus }
		_ = r.fetch(dc, "/v1/admin/status", &status)
		all = slices.DeleteFunc(status.Shards, func(s shardStatus) bool { return s.DC != dc || s.Leader == "" })
		return len(all) == r.shards
	}) {
		must(fmt.Errorf("not every shard of %s has a leader", dc))
	}
	slices.SortFunc(all, func(a, b shardStatus) int { return a.Shard - b.Shard })
	return all
}

func restored(kind, dc string, i int) Attempt {
	return Attempt{Kind: kind, Class: "restored", Key: fmt.Sprint("a/restored-", i), DC: dc}
}

// writeAll writes once to each of the first n restored actors, and returns the answers.
func (r *run) writeAll(dc string, n int) []*Attempt {
	acks := make([]*Attempt, n)
	each(upTo(n), func(i int) { acks[i] = r.insist("R8", patience, restored("add", dc, i)) })
	if i := slices.IndexFunc(acks, func(a *Attempt) bool { return !a.ok() }); i >= 0 {
		must(fmt.Errorf("a write that the scenario needs was not served: %v", acks[i]))
	}
	return acks
}

func (r *run) moveAll(to string, n int) {
	each(upTo(n), func(i int) {
		move := restored("move", to, i)
		move.To = to
		r.insist("R8", patience, move)
	})
}

// requireWrites requires that each actor's state has an acknowledged write. The rules of the record would let an actor that was told lack it.
func (r *run) requireWrites(promise, why, from string, acks []*Attempt) {
	reads := make([]*Attempt, len(acks))
	each(upTo(len(acks)), func(i int) {
		reads[i] = r.insist("R8", 2*patience, Attempt{Kind: "get", Class: "restored", Key: acks[i].Key, DC: from})
	})
	writes := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Head, e.What != "get" })
	for i, read := range reads {
		if !read.ok() {
			continue
		}
		head := read.Reply.Head
		for head != acks[i].Reply.Head && writes[head] != nil {
			head = writes[head][0].Parent
		}
		if head != acks[i].Reply.Head {
			r.saw(promise, "an actor lacks a write, though %s\n      %v\n      %v", why, acks[i], read)
		}
	}
}

// retryAll has callers write to the restored actors as soon as those serve, which shuts out any state that is offered later.
func (r *run) retryAll(dc string, n int) (stop func()) {
	var stopped atomic.Bool
	var callers sync.WaitGroup
	for i := range n {
		callers.Go(func() {
			for !stopped.Load() && !r.send(restored("add", dc, i)).ok() {
				time.Sleep(50 * ms)
			}
		})
	}
	return func() { stopped.Store(true); callers.Wait() }
}

// salvage makes backups from the disks of nodes that are down, and returns the files.
func (r *run) salvage(nodes ...string) (files []string) {
	for _, n := range nodes {
		to := r.dir + "/" + n + ".salvaged"
		if _, err := r.cli("backup", "salvage", r.dir+"/cluster/nodes/"+n+"/data", "--to", to); err != nil {
			r.saw("B12", "a whole disk could not be salvaged: %v", err)
		}
		found, _ := filepath.Glob(to + "/*.backup")
		files = append(files, found...)
	}
	return files
}

func (r *run) emptyDisks(dc string) {
	r.lost(dc)
	r.power("kill", dc)
	r.do("wipe", nodesOf(dc)...)
	r.power("start", dc)
}

// restoreOnce names the files in a random order. Nothing disturbs it, so it must succeed.
func (r *run) restoreOnce(into string, files ...string) {
	r.phase(Phase{Name: "restoring"}, 0, nil)
	r.rng.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	if _, err := r.cli(slices.Concat([]string{"restore", "from"}, files, []string{"--dc", into})...); err != nil {
		r.saw("B3", "a restore failed, though no fault disturbed it: %v", err)
	}
}

// thawed freezes a leader. The other two nodes acknowledge writes, are backed up, and die. The first then thaws, so its disk is the last that was written to.
func thawed(r *run, _ T) {
	const actors = 20
	salvaged := r.variant("the shard goes on from the thawed disk", "all disks are salvaged") == "all disks are salvaged"
	r.order0, r.nodesOnly = r.shuffled(), true
	dc, from, file := r.order0[0], r.order0[1], r.dir+"/successor.backup"
	r.rewire(dc)
	r.probes()
	r.command("B6", "restore", "hold", "--dc", from)
	r.writeAll(dc, actors)
	leader := r.shardsOf(dc)[0].Leader
	others := slices.DeleteFunc(nodesOf(dc), func(n string) bool { return n == leader })
	r.phase(Phase{Name: leader + " is frozen"}, 0, nil)
	mend := r.isolate(leader, others, true, true) // or it would find its successor's writes in its sockets
	r.do("pause", leader)
	time.Sleep(2 * sec)
	acks := r.writeAll(dc, actors)
	if _, err := r.cliAt(context.Background(), r.nodes[others[0]].URL, "backup", "take", file); err != nil {
		r.saw("B2", "%v", err)
	}
	r.phase(Phase{Name: "the others die, and it thaws"}, 2*sec, nil)
	r.do("kill", others...)
	r.do("resume", leader)
	time.Sleep(2 * sec)
	r.lost(dc)
	r.do("kill", append(hostsOf(dc), leader)...)
	mend()
	files := []string{file}
	if salvaged {
		files = append(files, r.salvage(nodesOf(dc)...)...)
		r.do("wipe", leader)
	}
	r.do("wipe", others...)
	r.power("start", dc)
	within(40*sec, func() bool { return r.allReady(dc) })
	r.restoreOnce(dc, files...)
	r.letGo(from, dc)
	r.requireWrites("B11", "the backup has it", dc, acks)
	r.heal("restored", "R8", nil)
}

// newest restores several files in one command while callers retry. Each actor must end with the newest state that any file has.
func newest(r *run, _ T) {
	const actors = 20
	overlap := r.variant("two backups overlap", "the home is away for the newest file's turn") == "two backups overlap"
	r.probes()
	o := r.shuffled()
	dc, from := o[0], o[1]
	older, newer := r.dir+"/older.backup", r.dir+"/newer.backup"
	r.phase(Phase{Name: "backups"}, 0, nil)
	r.writeAll(from, actors)
	r.moveAll(dc, actors) // so the backups of both have them
	var slow sync.WaitGroup
	if overlap { // the backup that begins first reads these before the others, for seconds
		each(upTo(6), func(i int) {
			for range 4 {
				r.insist("R8", patience, Attempt{Order: Order{Fat: 500_000}, Kind: "add", Class: "large", Key: fmt.Sprint("a/large-", i), DC: dc})
			}
		})
		slow.Go(func() { r.command("B2", "backup", "take", newer, "--dc", dc, "--rate", "1") })
		time.Sleep(sec)
	}
	r.command("B2", "backup", "take", older, "--dc", from)
	acks := r.writeAll(dc, actors)
	if !overlap {
		r.command("B2", "backup", "take", newer, "--dc", dc)
	}
	slow.Wait()
	data, err := os.ReadFile(newer)
	must(err)
	acks = slices.DeleteFunc(acks, func(a *Attempt) bool { return overlap && !bytes.Contains(data, []byte(a.Reply.Head)) })
	if len(acks) == 0 {
		must(fmt.Errorf("the slow backup read every actor before its last write"))
	}
	fmt.Println(len(acks), "actors have a write that is only in the newer file")

	r.phase(Phase{Name: dc + " loses its disks"}, 2*sec, nil)
	r.emptyDisks(dc)
	r.expectHeld(dc, from)
	stop := r.retryAll(dc, actors)
	if overlap {
		r.restoreOnce(dc, older, newer)
	} else {
		r.phase(Phase{Name: "restoring, while " + dc + " is cut off"}, 0, nil)
		uncut := r.cut(o[:1], nil, false)
		time.Sleep(3 * sec)
		// It is slow, so that the home is back before the second file comes to these actors.
		restore := r.spawn("restore.txt", nil, r.berth, "restore", "from", older, newer, "--actors", "10", "--dc", from, "--dir", r.dir+"/cluster")
		reported := within(90*sec, func() bool {
			out, _ := os.ReadFile(r.dir + "/restore.txt")
			return bytes.Contains(out, []byte("The backup has")) // the first file's turn has ended
		})
		uncut()
		if err := restore.Wait(); err == nil || !reported {
			r.saw("B3", "a restore that could not reach its actors' home did not report that, and fail")
		}
		time.Sleep(3 * sec)
		r.restoreOnce(dc, older, newer)
	}
	stop()
	r.letGo(from, dc)
	r.requireWrites("B11", "one of the files has it", dc, acks)
	r.heal("restored", "R8", nil)
}

// arrivals kills one end of many moves, and later salvages the disks of their target.
// If the target dies, some actors' only copies are still arriving there. If the old home does, the target keeps copies that later writes outdate.
func arrivals(r *run, _ T) {
	const actors = 200
	abandoned := r.variant("the target dies", "the old home dies") == "the old home dies"
	r.probes()
	o := r.shuffled()
	old, target, into := o[0], o[1], o[2]
	acks := r.writeAll(old, actors)
	r.phase(Phase{Name: "moves from " + old + " to " + target}, 0, nil)
	var moves sync.WaitGroup
	for i := range actors {
		moves.Go(func() {
			time.Sleep(T(i) * 4 * ms)
			move := restored("move", old, i)
			move.To = target
			r.send(move)
		})
	}
	time.Sleep(600 * ms)
	var files []string
	if abandoned {
		r.power("kill", old)
		moves.Wait()
		r.power("start", old)
		within(40*sec, func() bool { return r.allReady(old) })
		acks = r.writeAll(old, actors)
		files = []string{r.dir + "/old.backup"}
		r.command("B2", "backup", "take", files[0], "--dc", old)
		r.phase(Phase{Name: old + " loses its disks"}, 2*sec, nil)
		r.emptyDisks(old)
		r.findHeld(old, into)
	}
	r.phase(Phase{Name: target + " is lost and salvaged"}, 0, nil)
	r.power("kill", target)
	moves.Wait()
	files = append(files, r.salvage(nodesOf(target)...)...)
	r.destroyAll([]string{target})
	time.Sleep(4 * sec)
	r.declare([]string{target}, o[2:])
	r.findHeld(target, into)
	stop := r.retryAll(into, actors)
	r.restoreOnce(into, files...)
	stop()
	r.command("B6", "restore", "release", "--dc", into)
	r.requireWrites(map[bool]string{true: "B11", false: "B12"}[abandoned], "a backup or a salvaged disk has it", into, acks)
	r.heal("restored", "R8", func() {
		r.replace([]string{target})
		within(40*sec, func() bool { return r.allReady(target) })
	})
}

// orphans releases a lost datacenter with --afresh, in one that has not yet heard of its actors, or that dies before it has taken them all.
// Each must be told with no call.
func orphans(r *run, d T) {
	late := r.variant("the taker was cut off", "the taker dies") == "the taker was cut off"
	r.probes()
	o := r.shuffled()
	lost, taker, third := o[0], o[1], o[2]
	all := upTo(map[bool]int{true: 20, false: 2000}[late])
	key := func(i int) string { return fmt.Sprint("a/orphan-", i) } // a pass over the bindings begins with these
	untold := func() []int {
		told := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Key, e.What == "told" })
		return slices.DeleteFunc(slices.Clone(all), func(i int) bool { return told[key(i)] != nil })
	}
	requireTold := func(left func() []int) {
		var rest []int
		if !within(d, func() bool { time.Sleep(sec); rest = left(); return len(rest) == 0 }) {
			r.saw("B9", "%v after the release, %d actors that had lost an alarm were not told, such as %s", d, len(rest), key(rest[0]))
		}
	}
	uncut := func() {}
	if r.phase(Phase{Name: "actors with alarms in " + lost}, 0, nil); late {
		uncut = r.cut([]string{taker}, nil, false)
		time.Sleep(3 * sec)
		each(upTo(8000), func(i int) { r.ask(r.pickNode(third, false), "", "PUT", fmt.Sprint(actorsPath, "b/apart-", i), "") }) // so that it takes long to catch up
	}
	each(all, func(i int) {
		r.insist("R8", patience, Attempt{Order: Order{Name: "lost", In: time.Hour}, Kind: "set", Class: "afresh", Key: key(i), DC: lost})
	})
	r.phase(Phase{Name: lost + " is lost, and released afresh in " + taker}, 0, nil)
	r.destroyAll(o[:1])
	time.Sleep(4 * sec)
	uncut()
	r.declare(o[:1], o[1:])
	r.command("B6", "restore", "release", lost, "--afresh", "--dc", taker)
	if !late {
		within(d, func() bool { return len(untold()) < len(all) })
		r.power("kill", taker)
		fmt.Println(len(untold()), "actors were untold when the taker died")
		r.command("B6", "restore", "release", lost, "--afresh", "--dc", third)
		requireTold(func() []int { // those that it had taken wait for it
			return slices.DeleteFunc(untold(), func(i int) bool {
				_, text := r.ask(r.pickNode(third, false), "", "GET", actorsPath+key(i), "")
				return strings.Contains(text, `"home":"`+taker+`"`)
			})
		})
		r.power("start", taker)
	}
	requireTold(untold)
	r.heal("released afresh", "R8", func() {
		r.replace(o[:1])
		within(40*sec, func() bool { return r.allReady(lost) })
	})
}
