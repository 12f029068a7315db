//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A Deed is something that a task did outside a transaction, as its host logged it. Its transactions are Execs.
type Deed struct {
	At               T
	What             string // run, step, result, sleep or woke
	ID, Key, Host    string
	Gen              uint64
	Task, Step       string
	StepKey, Outcome string `json:",omitempty"` // Outcome is what a run of a step returns, or what the task was given
}

func (d *Deed) String() string {
	return fmt.Sprintf("%s %q of the task %s of %s (%s) at %.3f on %s: gen=%d %s", d.What, d.Step, d.Task, d.Key, d.ID, d.At.Seconds(), d.Host, d.Gen, d.Outcome)
}

// A Reading is all that one reader got of a task's output, over however many connections.
type Reading struct {
	Key, ID, Task string
	SDK           bool
	Connections   int
	Events        []Event
	End, Result   string // End is "result", the code of a final problem, or empty if the reader gave up
}

// An Event is a server-sent one.
type Event struct {
	At                   T
	Name, ID, Step, Data string `json:",omitempty"`
}

// The audit's task has Order.Seq rounds of a step and a transaction. Order.Name says what it does halfway.
const (
	sleeps  = "sleeps"  // for Order.In
	listens = "listens" // for two events
	parent  = "parent"  // starts a task in the actor Order.Relation, and waits for it
	calls   = "calls"   // each of its steps writes to the actor Order.Relation

	partsOfAStep = 3
	taskTries    = 5
)

// tasks has actors work for seconds, while readers follow them and handlers cancel some.
func tasks(r *run, d T) {
	r.more = r.work
	switch r.variant("one host dies at a time, also in a cut", "mayhem", "power cuts", "a datacenter is destroyed", "hosts pause", "disks go back") {
	case "mayhem":
		mayhem(r, d)
	case "power cuts":
		powerCuts(r, d)
	case "a datacenter is destroyed":
		r.destroyBusiest(r.beginCopied())
	case "hosts pause":
		pauses(r, d)
	case "disks go back":
		r.farApart = true
		copied(losses)(r, d)
	default:
		r.singleKills(d)
	}
}

// destroyBusiest destroys the busiest datacenter after some seconds of load, and replaces it.
func (r *run) destroyBusiest(o []string) {
	time.Sleep(8 * sec)
	prompt := func(kind string, i int) Attempt { // their copies lack no receipt
		return Attempt{Kind: kind, Class: "prompt", Key: fmt.Sprintf("%c/prompt-%d", "br"[i%2], i), DC: o[0], Keyed: i%2 == 0}
	}
	each(upTo(20), func(i int) { r.insist("R8", patience, prompt("add", i)) })
	r.lastWords(o[0], o[1:])
	l := r.demolish(o[0], never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, o[1:]) })
	declared := now()
	each(upTo(20), func(i int) {
		a := prompt("get", i)
		a.DC = o[1]
		if got := r.insist("Y16", tooSlow, a); got.ok() && got.Done > declared+tooSlow {
			r.saw("Y16", "an actor whose copy lacks no receipt waited for %v: %v", got.Done-declared, got)
		}
	})
	r.recovered(l, o[0], o[1])
	r.replaceAll(o[0])
}

// singleKills kills hosts so seldom that each one's tasks must have resumed before the next.
func (r *run) singleKills(d T) {
	o := r.begin(1)
	kill := func() {
		for end := now() + d/2; now() < end; time.Sleep(resumeWithin + sec) {
			h := hostName(o[0], 1+r.rng.IntN(hostsPerDC))
			r.do([]string{"kill", "kill", "stop"}[r.rng.IntN(3)], h)
			r.do("start", h)
		}
	}
	r.phase(Phase{Name: "hosts die", Owed: "R7", Resumes: true}, 0, nil)
	kill()
	f := r.menu(o)[0]
	f.Resumes = true
	r.phase(f.Phase, 2*sec, f.do)
	kill()
	r.heal(f.Name, "C6", f.undo)
}

func workerKey(i int) string { return fmt.Sprintf("%c/worker-%d", "aqhr"[i%4], i) }

// work adds tasks to the load. Half are in actors that nothing else calls, which must wake by themselves. The rest are in actors that are called, moved and destroyed.
func (r *run) work() {
	const workers = 24
	key := func() string { return workerKey(rand.N(workers)) }
	r.every(4, func() { r.job(key()) })
	r.every(4, func() { r.job(fmt.Sprint(key()[:2], "alone-", r.ops.Add(1))) })
	r.every(25, func() { k := key(); r.mixed(k, strings.HasSuffix(k, "3"), 0.03) })
}

func (r *run) job(key string) {
	o := Order{Seq: 2 + rand.N(8), Work: pick([]T{0, 30 * ms, 300 * ms, 900 * ms}), Name: pick([]string{"", "", sleeps, listens, parent, calls})}
	switch o.Name {
	case sleeps:
		o.In = rand.N(6 * sec)
	case parent, calls:
		o.Relation = fmt.Sprint("q/inner-of-tasks-", rand.N(20))
	case "":
		o.Fails = chance(0.1)
	}
	started := r.repeat(Attempt{Order: o, Kind: "start", Class: "task", Key: key, DC: r.somewhere(), Keyed: chance(0.5), Node: viaSDK(0.25)})
	if !started.ok() || started.Garbled != "" {
		return
	}
	task := started.Reply.Name
	for range rand.N(3) { // with no reader, nothing at all reminds Berth of the task
		r.busy.Go(func() { time.Sleep(pick([]T{0, 0, rand.N(5 * sec)})); r.follow(key, started.ID, task) })
	}
	tell := func(kind string) {
		time.Sleep(rand.N(2 * sec))
		r.send(Attempt{Order: Order{Name: task}, Kind: kind, Class: "task", Key: key, Pin: started.ID, DC: r.somewhere()})
	}
	if o.Name == listens {
		tell("signal")
		tell("signal")
	}
	if chance(0.25) {
		tell("abort")
	}
}

// follow reads a task's output to its end. Over HTTP it hangs up now and then, and goes on in any datacenter. An SDK must do that by itself.
func (r *run) follow(key, id, task string) {
	reading := &Reading{Key: key, ID: id, Task: task, SDK: viaSDK(0.3) != ""}
	for end := now() + 150*sec; reading.End == "" && now() < end; {
		if reading.Connections++; !r.readOutput(reading, pick([]T{300 * ms, 2 * sec, patience})) {
			time.Sleep(500 * ms)
		}
	}
	r.locked(func() { r.rec.Readings = append(r.rec.Readings, reading) })
}

func (r *run) readOutput(reading *Reading, lasts T) (opened bool) {
	ctx, cancel := context.WithTimeout(context.Background(), lasts)
	defer cancel()
	dc := r.somewhere()
	base := r.nodes[r.pickNode(dc, false)].URL + "/v1/" + actorsPath
	if reading.SDK {
		base = "http://" + r.bridge(dc) + "/" + dc + "/"
	}
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, base+reading.Key+"/output/"+reading.Task, nil)
	if n := len(reading.Events); n > 0 {
		req.Header.Set("Last-Event-ID", reading.Events[n-1].ID)
	}
	resp, err := map[bool]*http.Client{true: multiplexed, false: client}[reading.SDK && r.rec.TypeScript].Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		problem, _ := io.ReadAll(resp.Body)
		reading.take(Event{Name: "problem", Data: string(problem)})
		return false
	}
	var e Event
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		name, value, _ := strings.Cut(lines.Text(), ":")
		if field := map[string]*string{"event": &e.Name, "id": &e.ID, "step": &e.Step, "data": &e.Data}[name]; field != nil {
			*field = strings.TrimPrefix(value, " ")
		} else if lines.Text() == "" && e != (Event{}) {
			reading.take(e)
			e = Event{}
		}
	}
	return true
}

func (reading *Reading) take(e Event) {
	switch e.At = now(); e.Name {
	case "result":
		reading.End, reading.Result = e.Name, e.Data
	case "problem":
		var a Attempt
		a.problem([]byte(e.Data))
		if reading.Result = a.Detail; !a.Retryable {
			reading.End = a.Code
		}
	default:
		reading.Events = append(reading.Events, e)
	}
}

// awaitTasks gives the tasks that have begun the time to end, with no call. The checker names any that did not.
func (r *run) awaitTasks() {
	within(45*sec, func() bool {
		open := map[string]string{}
		for _, d := range logged[Deed](r.dir + "/*.execs.deeds") {
			open[d.Task] = d.Key
		}
		if len(open) == 0 {
			return true
		}
		time.Sleep(sec)
		for _, e := range r.execs() {
			if e.What == "ended" {
				delete(open, e.Name)
			}
		}
		for _, key := range open {
			if !slices.ContainsFunc(r.rec.Attempts, func(a *Attempt) bool { return a.Kind == "destroy" && a.Key == key }) {
				return false
			}
		}
		return true
	})
}

func unquoted(text string) (s string) {
	if json.Unmarshal([]byte(text), &s) != nil {
		return text
	}
	return s
}
