//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A Pass is one run of `berth archive --once` that said it had stored one.
type Pass struct {
	DC         string
	Sent, Done T
}

// A Rewind is a `berth restore --at` of every actor, with its repeats. They come after the sweep, so the record has all that actors had before.
type Rewind struct {
	Name   string
	Sent   T
	At     T                 // the time that it asked for
	Like   int               // if not 0, that was just after the rewind of this index. The first in the record only reads.
	Undoes bool              // or it was the time that the last one gave for undoing it
	Failed map[string]string // the keys that it named, and why
	Found  map[string]*Exec  // what a read of each key then ran as, or nil if that had no actor
}

// An archivist runs the commands that use one archive.
type archivist struct {
	*run
	place  string
	oldest T // no earlier time will be asked for
	ended  atomic.Bool
	busy   sync.WaitGroup
}

const longestPass = 15 * sec

func wallTime(t T) string { return time.Now().Add(t - now()).UTC().Format("2006-01-02T15:04:05.000Z") }

// berth runs a command, and kills it after a while.
func (a *archivist) berth(limit T, args ...string) (out []byte, notes string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var said bytes.Buffer
	cmd := exec.CommandContext(ctx, a.run.berth, append(args, "--dir", a.dir+"/cluster", "--key", a.dir+"/archive.key")...)
	cmd.Stderr = &said
	if out, err = cmd.Output(); crash.Match(said.Bytes()) {
		a.saw("R9", "berth %v crashed: %s", args, &said)
	}
	return out, said.String(), err
}

// pass keeps little more than will be asked for, so history expires and objects are removed all the time.
func (a *archivist) pass(dc string, limit T) (stored bool, notes string) {
	p := &Pass{DC: dc, Sent: now()}
	keep := max(now()-a.oldest, 0) + longestPass + 5*sec
	out, notes, _ := a.berth(limit, "archive", a.place, "--once", "--json", "--dc", dc, "--keep", keep.Round(sec).String())
	if stored = bytes.Contains(out, []byte(`"stored_bytes"`)); stored {
		p.Done = now()
		a.locked(func() { a.rec.Passes = append(a.rec.Passes, p) })
	}
	return stored, notes
}

func (a *archivist) passEverywhere() {
	each(dcs, func(dc string) {
		var stored bool
		var notes string
		if !within(60*sec, func() bool { stored, notes = a.pass(dc, longestPass); return stored }) {
			a.saw("P3", "%s could not be archived: %s", dc, notes)
		}
	})
}

// archived has two archivers race in each datacenter, amid faults, and kills many of them. At the end it puts every actor back, several times.
func archived(r *run, d T) {
	how := r.variant("faults everywhere", "leaders change all the time", "power cuts", "a datacenter is destroyed", "disks go back")
	a := &archivist{run: r, place: r.dir + "/archive", oldest: now() + 25*sec}
	if r.more = r.stock; strings.HasPrefix(r.rec.Scenario, "failover") {
		r.noteOutage("")
		r.more = func() { r.tend().Store(r.gather(r.focus[0])) }
	}
	o := r.beginCopied()
	r.snapshots()
	a.pass(dcs[0], longestPass) // it makes the key
	a.passEverywhere()
	for _, dc := range slices.Concat(dcs, dcs) {
		a.busy.Go(func() {
			for ; !a.ended.Load(); time.Sleep(rand.N(4 * sec)) {
				a.pass(dc, pick([]T{rand.N(600 * ms), longestPass, longestPass}))
			}
		})
	}
	r.phase(Phase{Name: "archived: " + how}, 0, nil)
	switch end := now() + d; how {
	case "faults everywhere":
		r.disturb(d, 2*sec, 0, 13)
	case "leaders change all the time":
		r.overlap(d, sec, func() (string, func()) { return r.upset(o[r.rng.IntN(3)]) })
	case "a datacenter is destroyed":
		time.Sleep(a.oldest + 5*sec - now())
		r.destroyBusiest(o)
	case "disks go back":
		time.Sleep(a.oldest - now())
		r.together(nodesOf(o[0])...)
		r.do("resume", nodesOf(o[0])...)
		time.Sleep(7 * sec)
		blank := make([]string, 100)
		each(upTo(len(blank)), func(i int) {
			blank[i] = fmt.Sprint("b/last-", i)
			r.send(Attempt{Kind: "create", Class: "last", Key: blank[i], DC: o[0]})
		})
		time.Sleep(sec)
		each(blank, func(key string) { r.send(Attempt{Kind: "add", Class: "last", Key: key, DC: o[0], Keyed: true}) }) // some lose their only write
		r.lost(o[0])
		r.power("kill", o[0])
		r.do("rollback", nodesOf(o[0])...)
		r.power("start", o[0])
		time.Sleep(receiptWait)
	default:
		for ; now() < end; time.Sleep(r.between(4*sec, 7*sec)) {
			r.outages(r.shuffled())["dead"].lasting(r.between(0, 6*sec))()
		}
	}
	half := (a.oldest + now()) / 2
	times := []T{r.between(a.oldest, half), r.between(half, now())}
	r.heal("archives", "R8", nil)
	r.afterSweep = func() { a.rewindAll(times) }
}

func (a *archivist) rewindAll(times []T) {
	a.passEverywhere()
	a.rec.Rewound = now()
	a.readEach(&Rewind{Name: "no restore"})
	undo := a.rewind(&Rewind{Name: "a first restore", At: times[0]}, wallTime(times[0]), false)
	a.passEverywhere()
	between := now()
	a.rewind(&Rewind{Name: "its undoing", Undoes: true}, undo, false)
	a.rewind(&Rewind{Name: "one that was killed", At: times[1]}, wallTime(times[1]), true)
	a.rewind(&Rewind{Name: "one to just after the first", Like: 1}, wallTime(between), true)
	a.ended.Store(true)
	a.busy.Wait()
	a.damage(wallTime(times[0]))
	os.RemoveAll(a.place)
}

var (
	namedFailure = regexp.MustCompile(`(?m)^failed: "default/(.*?)": (.*)`)
	gapCause     = regexp.MustCompile(`^[a-z: ]*[a-z]`)
	undoTime     = regexp.MustCompile(`restore with --undo (\S+)`)
)

// rewind repeats the command until it leaves out only actors for which the archive has a gap. It returns the time for undoing it.
func (a *archivist) rewind(w *Rewind, at string, upset bool) (undo string) {
	a.phase(Phase{Name: w.Name}, 0, nil)
	w.Sent = now()
	var faults sync.WaitGroup
	var limits []T
	if upset {
		limits = []T{rand.N(2 * sec), rand.N(4 * sec)}
		faults.Go(func() { a.overlap(5*sec, sec, func() (string, func()) { return a.upset(pick(dcs)) }) })
	}
	flag := "--at"
	if w.Undoes {
		flag = "--undo"
	}
	var notes string
	if !within(90*sec, func() bool {
		var out []byte
		limits = append(limits, 60*sec)
		out, notes, _ = a.berth(limits[0], "restore", a.place, flag, at, "--yes", "--json", "--dc", pick(dcs))
		limits, w.Failed = limits[1:], map[string]string{}
		if m := undoTime.FindStringSubmatch(notes); m != nil && undo == "" {
			undo = m[1]
		}
		for _, m := range namedFailure.FindAllStringSubmatch(notes, -1) {
			w.Failed[m[1]] = m[2]
		}
		var outcome struct{ Failed *int }
		return json.Unmarshal(out, &outcome) == nil && outcome.Failed != nil && *outcome.Failed == strings.Count(notes, ": the archive has a gap") &&
			!strings.Contains(notes, "unfinished")
	}) {
		a.saw("P4", "%s did not succeed: %.2000s", w.Name, notes)
	}
	faults.Wait()
	a.readEach(w)
	return undo
}

func (a *archivist) readEach(w *Rewind) {
	w.Found = map[string]*Exec{}
	each(slices.Collect(maps.Keys(groupBy(a.rec.Attempts, func(x *Attempt) (string, bool) { return x.Key, true }))), func(key string) {
		var status int
		var body string
		if !within(40*sec, func() bool {
			status, body = a.ask(a.pickNode(pick(dcs), false), "", "POST", actorsPath+key+"/call/get?create=false", "{}")
			return status == 200 || status == 404
		}) {
			a.saw("P4", "after %s, %s is not served: %s", w.Name, key, body)
			return
		}
		var e *Exec
		if status == 200 {
			must(json.NewDecoder(strings.NewReader(body)).Decode(&e))
		}
		a.locked(func() { w.Found[key] = e })
	})
	a.rec.Rewinds = append(a.rec.Rewinds, w)
}

// damage spoils a part of the archive's objects at a time. An export must then fail, or give what it gave before.
func (a *archivist) damage(at string) {
	var files []string
	must(filepath.WalkDir(a.place, func(path string, d fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".age") && !strings.HasPrefix(d.Name(), "head-") {
			files = append(files, path)
		}
		return err
	}))
	export := func(i int) ([]byte, error) {
		name, key, _ := strings.Cut(hotKey(i), "/")
		out, _, err := a.berth(patience, "actor", "export", name, key, "--from", a.place, "--at", at)
		return out, err
	}
	whole := make([][]byte, hotKeys/2)
	each(upTo(len(whole)), func(i int) { whole[i], _ = export(i) })
	if !slices.ContainsFunc(whole, func(file []byte) bool { return len(file) > 0 }) {
		a.saw("P1", "no actor can be exported as of %s", at)
	}
	var refused atomic.Int64
	for _, how := range []string{"changed", "cut short", "missing", "another's"} {
		was := map[string][]byte{}
		for range len(files)/5 + 1 {
			path := pick(files)
			data, _ := os.ReadFile(path)
			if was[path] != nil || len(data) == 0 {
				continue
			}
			switch was[path] = slices.Clone(data); how {
			case "changed":
				data[rand.N(len(data))] ^= 1
			case "cut short":
				data = data[:rand.N(len(data))]
			case "another's":
				data, _ = os.ReadFile(pick(files))
			}
			if must(os.Remove(path)); how != "missing" {
				must(os.WriteFile(path, data, 0o600))
			}
		}
		each(upTo(len(whole)), func(i int) {
			if out, err := export(i); err != nil && len(out) == 0 {
				refused.Add(1)
			} else if !bytes.Equal(out, whole[i]) {
				a.saw("P6", "with objects that are %s, the export of %s has %d other bytes: %v", how, hotKey(i), len(out), err)
			}
		})
		for path, data := range was {
			must(os.WriteFile(path, data, 0o600))
		}
	}
	fmt.Println(refused.Load(), "of", 4*len(whole), "exports from a damaged archive were refused")
}

// sortOutRewinds takes the runs since the first rewind out of the record, which the other rules would take for forks.
func (r *Record) sortOutRewinds() {
	r.Execs = slices.DeleteFunc(r.Execs, func(e *Exec) bool {
		later := r.Rewound != 0 && e.At > r.Rewound
		if later {
			r.RewoundExecs = append(r.RewoundExecs, e)
		}
		return later
	})
}

// A footing is the last write from before the rewinds that an actor's state has, and the last run since of its hook for lost state.
type footing struct {
	id          string // the actor's present one
	write, told *Exec  // either may be nil
}

// rewinds checks that each put every actor back to one real moment, between the last whole pass and the time that it asked for.
func (v *verdict) rewinds(histories map[string]*history) {
	writes := groupBy(slices.Concat(v.Execs, v.RewoundExecs), func(e *Exec) (string, bool) { return e.Head, e.What != "get" })
	footingOf := func(read *Exec) (f footing) {
		if read == nil {
			return f
		}
		f.id = read.ID
		for head := read.Head; writes[head] != nil && f.write == nil; head = writes[head][0].Parent {
			if e := writes[head][0]; e.At <= v.Rewound {
				f.write = e
			} else if e.What == "told" && f.told == nil {
				f.told = e
			}
		}
		return f
	}
	for _, e := range v.RewoundExecs {
		if e.Torn != "" {
			v.failAt("P1", 0, "a restored state is not whole: "+e.Torn+": "+e.String())
		}
	}
	byKey := groupBy(slices.Collect(maps.Values(histories)), func(h *history) (string, bool) {
		if len(h.execs) == 0 {
			return "", false
		}
		return h.execs[0].Key, true
	})
	for key, lives := range byKey {
		var past []footing
		for i, w := range v.Rewinds {
			read, asked := w.Found[key]
			if !asked {
				break
			} else if past = append(past, footingOf(read)); i == 0 {
				continue
			}
			was, is := past[i-1], past[i]
			fail := func(item, why string) {
				v.failAt(item, 0, fmt.Sprintf("after %s as of %.3f, %s %s\n      it was %s after %v\n      it is %s after %v", w.Name, w.At.Seconds(), key, why, was.id, was.write, is.id, is.write))
			}
			switch changed := is.write != was.write; {
			case w.Failed[key] != "":
				if v.counts["actors named since "+gapCause.FindString(w.Failed[key])]++; changed {
					fail("P5", "has changed, though it was said to have failed")
				}
				continue
			case w.Undoes && past[i-2].id == "" && histories[is.id] == nil: // a restored actor's call may have made it a new one
				if is.write != nil {
					fail("P4", "was made by the restore, and has outlasted its undoing")
				}
			case was.id != "" && is.id != was.id || was.id == "" && is.id != "" && histories[is.id] != nil:
				fail("P2", "has another ID, or a destroyed one")
			case changed && is.write != nil && (is.told == nil || is.told.At < w.Sent || !is.told.Backup):
				fail("P2", "was not told")
			case changed:
				v.counts[map[bool]string{true: "destroyed actors made again", false: "actors put back"}[was.id == ""]]++
			}
			switch {
			case w.Undoes:
				if before := past[i-2]; before.write != nil && is.write != before.write {
					fail("P4", fmt.Sprint("lacks ", before.write))
				}
			case w.Like != 0:
				if then := past[w.Like]; then.write != nil && is.write != then.write {
					fail("P1", fmt.Sprint("is not as after ", then.write))
				}
			default:
				if why := v.notAsOf(w.At, lives, histories, was, is); why != "" {
					fail("P1", why)
				}
			}
		}
	}
	v.counts["passes of an archive"] += len(v.Passes)
}

// notAsOf says why a key's actor does not stand as it did at some moment between the last whole passes of its homes and a time.
func (v *verdict) notAsOf(at T, lives []*history, histories map[string]*history, was, is footing) string {
	homes := map[string]T{}
	for _, h := range lives {
		for _, e := range h.execs {
			homes[e.DC] = 0
		}
		for _, a := range h.all {
			if a.Kind == "move" {
				homes[a.To] = 0
			}
		}
	}
	for _, p := range v.Passes {
		if since, home := homes[p.DC]; home && p.Done < at-2*ms {
			homes[p.DC] = max(since, p.Sent)
		}
	}
	since := slices.Min(slices.Collect(maps.Values(homes)))
	destroyed := func(h *history, when func(*Attempt) bool) bool {
		return slices.ContainsFunc(h.all, func(a *Attempt) bool { return a.Kind == "destroy" && when(a) })
	}
	var lasting *history // it surely had state all that time
	for _, h := range lives {
		if slices.ContainsFunc(h.sights, func(s *sight) bool { return s.head != "" && s.done < since }) &&
			(h.swept || slices.ContainsFunc(h.sights, func(s *sight) bool { return s.sent > at })) {
			lasting = h
		}
	}
	switch {
	case lasting != nil && is.write == nil && is.id != "" && lasting.emptyBetween(since, at):
		v.counts["actors put back to the empty state that a loss had left"]++
		return ""
	case lasting != nil && (is.write == nil || is.write.ID != lasting.id):
		return "lacks the state of " + lasting.id
	case lasting == nil && (is.write == was.write || is.write == nil):
		return ""
	}
	h := histories[is.write.ID]
	v.counts["restored states held to their time"]++
	// Writes that a loss has taken were real for a time, and the other rules judge that loss.
	kept := func(e *Exec) bool { return len(v.Lost) == 0 || h.final != nil && holds(h.final.at, e) }
	switch {
	case is.write.At > at+2*ms:
		return "has a later write"
	case len(v.Lost) == 0 && slices.ContainsFunc(h.sights, func(s *sight) bool { return !holds(s.at, is.write) && !holds(is.write, s.at) }):
		return "has a state that was never saved"
	case slices.ContainsFunc(h.sights, func(s *sight) bool { return s.done < since && kept(s.at) && !holds(is.write, s.at) }):
		return fmt.Sprintf("lacks a write from before the pass of %.3f", since.Seconds())
	case destroyed(h, func(a *Attempt) bool { return a.ok() && a.ID == h.id && a.Done < since }):
		return "has the state of an actor that had been destroyed by then"
	}
	return ""
}

// emptyBetween reports whether a loss had left an actor with no write at all at some moment between two times. That is so if its hook for
// lost state ran on none, all that it had shown before the first time was lost, and the home that had those writes lost them before the second.
func (h *history) emptyBetween(since, at T) bool {
	if h.final == nil {
		return false
	}
	i := slices.IndexFunc(h.execs, func(e *Exec) bool { return e.What == "told" && e.Parent == "" && holds(h.final.at, e) })
	return i >= 0 && !slices.ContainsFunc(h.sights, func(s *sight) bool {
		lost := h.Lost[s.at.DC]
		return s.head != "" && s.done < since && (holds(s.at, h.execs[i]) || lost == 0 || lost > at)
	})
}
