//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// An Import is a new actor that was made from the state which another had at some time from Sent to Done.
type Import struct {
	From, ID   string // the other's key and ID
	Key        string
	Sent, Done T
	Alarm      bool    // that state has one, which is due before the run ends
	Runs       []*Exec // of the new actor
}

// imported makes new actors from the states of busy ones, amid faults.
func imported(r *run, d T) {
	r.more = r.stock
	if r.variant("one at a time", "into another cluster") == "into another cluster" {
		r.restoreElsewhere(r.begin(2))
		return
	}
	r.begin(2)
	r.snapshots()
	end := now() + d
	r.every(3, func() {
		if now() < end {
			i := rand.N(30)
			r.duplicate(pick([]string{hotKey(i % (hotKeys / 2)), fmt.Sprintf("%c/shelf-%d", "aqh"[i%3], i), fmt.Sprint("q/fat-", i%4)}))
		}
	})
	r.phase(Phase{Name: "exports and imports, amid faults"}, 0, nil)
	r.disturb(d, 2*sec, 0, 13)
	r.heal("imports", "R8", nil)
}

// pipe runs a command with an input, and kills it after a while.
func (r *run) pipe(limit T, input []byte, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var said bytes.Buffer
	cmd := exec.CommandContext(ctx, r.berth, append(args, "--dir", r.dir+"/cluster", "--dc", pick(dcs))...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &said
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("berth %v: %w: %s", args, err, &said)
	}
	return out, err
}

// duplicate exports an actor, and imports it under a key that is called meanwhile. The first tries at the import are killed.
func (r *run) duplicate(from string) {
	in := &Import{From: from}
	first := Attempt{Kind: "add", Class: "hot", Key: in.From, DC: r.somewhere()}
	if chance(0.2) {
		in.From = fmt.Sprint("q/alarm-", r.ops.Add(1))
		first.Order, first.Kind, first.Key = Order{Name: "kept", In: 5 * sec}, "set", in.From
	}
	got := r.send(first)
	name, key, _ := strings.Cut(in.From, "/")
	in.ID, in.Sent = got.ID, now()
	file, err := r.pipe(patience, nil, "actor", "export", name, key)
	if in.Done = now(); err != nil || !got.ok() {
		return
	}
	key = fmt.Sprint("imported-", r.ops.Add(1), "-", key)
	in.Key, in.Alarm = name+"/"+key, in.Done < got.Sent+first.In
	read := func() bool {
		status, _ := r.ask(r.pickNode(pick(dcs), false), "", "POST", actorsPath+in.Key+"/call/get?create=false", "{}")
		return status == 200
	}
	r.busy.Go(func() {
		if !within(100*sec, read) {
			r.saw("I3", "%s was never served", in.Key)
		}
	})
	limits := []T{rand.N(300 * ms), rand.N(600 * ms)}
	if !within(80*sec, func() bool {
		limits = append(limits, patience)
		_, err = r.pipe(limits[0], file, "actor", "import", name, key)
		limits = limits[1:]
		return err == nil
	}) {
		r.saw("I3", "%v", err)
	}
	if _, err := r.pipe(patience, file, "actor", "import", "q", "own-"+dcs[0]+"-1"); err == nil {
		r.saw("I4", "an import to a key that has an actor succeeded")
	}
	r.locked(func() { r.rec.Imports = append(r.rec.Imports, in) })
}

// restoreElsewhere backs every datacenter up under load, and restores the files into a cluster of another shape while its nodes are upset.
func (r *run) restoreElsewhere(o []string) {
	k := r.entrust(o[0], 20*sec)
	time.Sleep(3 * sec)
	restore, start := []string{"restore", "from", "--yes", "--actors", "150", "--home", "eu-west=us-west"}, now()
	for _, dc := range dcs {
		restore = append(restore, r.dir+"/"+dc+".backup")
		r.command("B2", "backup", "take", restore[len(restore)-1], "--dc", dc)
	}
	end := now()
	r.stopped.Store(true)
	r.busy.Wait()

	other := &run{berth: r.berth, host: r.host, dir: r.dir + "/other", shards: 5, rng: r.rng, rec: Record{Seen: map[string][]string{}}}
	must(os.Mkdir(other.dir, 0o755))
	other.start(r.port+250, allDCs[:2])
	other.busy.Go(func() { other.overlap(5*sec, sec, func() (string, func()) { return other.upset(pick(allDCs[:2])) }) })
	other.command("I3", restore...)
	other.busy.Wait()
	other.command("I3", restore...)
	time.Sleep(start + 25*sec - now()) // the alarms must ring before any call

	var keys []string
	for _, a := range r.rec.Attempts {
		if a.ok() && a.call() && a.Done < start && !slices.Contains(keys, a.Key) {
			keys = append(keys, a.Key)
		}
	}
	for _, a := range r.rec.Attempts { // one that moves may be in neither home's file
		if a.Kind == "destroy" || a.Kind == "move" && a.Done > start {
			keys = slices.DeleteFunc(keys, func(key string) bool { return key == a.Key })
		}
	}
	rung := groupBy(other.execs(), func(e *Exec) (string, bool) { return e.Key, e.What == "ring" })
	for i := range keepsakes {
		if rung[k.key("q", i)] == nil && end < start+15*sec {
			r.saw("I5", "the alarm of %s has not rung in the other cluster", k.key("q", i))
		}
	}
	each(keys, func(key string) {
		other.insist("I5", patience, Attempt{Kind: "get", Key: key, DC: pick(allDCs[:2]), NoCreate: true})
	})
	other.stop()
	runs := groupBy(other.rec.Execs, func(e *Exec) (string, bool) { return e.Key, true })
	for _, key := range keys {
		r.rec.Imports = append(r.rec.Imports, &Import{From: key, ID: r.idOf(key), Key: key, Sent: start, Done: end, Runs: runs[key]})
	}
	for promise, all := range other.rec.Seen {
		r.saw(promise, "in the other cluster, %d times: %s", len(all), all[0])
	}
}

// sortOutImports takes the new actors' runs out of the record, since their states begin with another's writes.
func (r *Record) sortOutImports() {
	for _, in := range r.Imports {
		r.Execs = slices.DeleteFunc(r.Execs, func(e *Exec) bool {
			its := e.Key == in.Key && in.Key != in.From
			if its {
				in.Runs = append(in.Runs, e)
			}
			return its
		})
	}
}

// imports checks that each new actor began with one whole, saved and recent state of the other.
func (v *verdict) imports(histories map[string]*history) {
	for _, in := range v.Imports {
		h := histories[in.ID]
		own := groupBy(in.Runs, func(e *Exec) (string, bool) { return e.Head, e.What != "get" })
		v.counts["imports"]++
		for _, e := range in.Runs {
			switch began := h.writes[e.Parent]; {
			case e.Torn != "" || e.ID == in.ID || own[e.Parent] == nil && (began == nil || e.What != "told"):
				v.failAt("I2", 0, fmt.Sprintf("a new actor ran without the whole state of %s, or untold: %s %v", in.From, e.Torn, e))
			case own[e.Parent] != nil:
			case h.swept && !holds(h.final.at, began):
				v.failAt("I1", 0, fmt.Sprintf("a state was exported that was never saved\n      %v\n      %v", began, e))
			case slices.ContainsFunc(h.sights, func(s *sight) bool { return s.done < in.Sent && !holds(began, s.at) }):
				v.failAt("I1", 0, fmt.Sprintf("an export from %.3f lacks an earlier write\n      %v\n      %v", in.Sent.Seconds(), began, e))
			}
		}
		if in.Alarm && !slices.ContainsFunc(in.Runs, is("ring")) {
			v.failAt("I2", 0, "the alarm of "+in.Key+" never rang")
		}
	}
}
