package main

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/client"
)

const board = hooked + "/board"

// A tale writes a record of one request a second, as a correct Berth would answer unless it is doctored.
type tale struct {
	record
	now           moment
	key, id, home string
	generation    uint64
	state         string

	conns, pending map[string]string // what the next handler is shown
	socket         *op
}

// newTale begins with an actor that has been created, and written twice.
func newTale() *tale {
	t := &tale{key: board, id: "A", home: "east", generation: 1, conns: map[string]string{}, pending: map[string]string{}}
	t.ask(create).Created = true
	t.call(add)
	t.call(add)
	return t
}

func (t *tale) ask(kind string) *op {
	t.now += time.Second
	o := &op{N: len(t.Ops) + 1, DC: "east", Kind: kind, Key: t.key, Start: t.now, End: t.now + time.Second/2}
	o.ID, o.Home, o.Generation = t.id, t.home, t.generation
	t.Ops = append(t.Ops, o)
	return o
}

func (t *tale) execute(method string, n int) *execution {
	host := fmt.Sprint("host", t.generation)
	e := &execution{
		Run: fmt.Sprintf("%s:%d", host, len(t.Executions)), Prev: t.state, Op: n, Method: method, Key: t.key,
		ID: t.id, Generation: t.generation, Host: host, DC: t.home, At: t.now + time.Second/4,
		acts: acts{Conns: maps.Clone(t.conns), Pending: maps.Clone(t.pending)},
	}
	t.Executions = append(t.Executions, e)
	if method != get {
		t.state = e.Run
	}
	return e
}

func (t *tale) call(method string) (*op, *execution) {
	o := t.ask(method)
	e := t.execute(method, o.N)
	o.Run, o.Host = e.Run, e.Host
	return o, e
}

func (t *tale) move(to string) *op {
	t.home = to
	t.generation++
	o := t.ask(move)
	o.To = to
	return o
}

func (t *tale) fault(kind, dc, process string) {
	t.Faults = append(t.Faults, &fault{Kind: kind, DC: dc, Process: process, Start: t.now + time.Second*3/4, End: never})
}

func (t *tale) startAfresh() {
	t.now += time.Second
	t.state, t.generation = "", t.generation+1e9
	t.execute(restore, 0)
	t.call(get)
}

func refuse(o *op, code string, maybe bool) {
	o.answer = answer{Code: code, Retryable: code != "not_found" && code != "state_lost", Maybe: maybe}
}

// lateExecution makes a call that began before end, and whose handler began after it.
func (t *tale) lateExecution(end func()) {
	o, e := t.call(get)
	refuse(o, "timeout", true)
	end()
	e.At = t.now + time.Second
}

func (t *tale) destroy() { t.ask(destroy) }

// A doctoring must break just one rule, or none if it wants none.
type doctoring struct {
	name, want string
	doctor     func(t *tale)
}

var doctorings = []doctoring{
	{"a whole life", "", func(t *tale) {
		t.move("west")
		t.call(get)
		t.destroy()
		t.ask(lookup)
		t.id, t.home, t.state = "B", "east", ""
		t.call(add)
	}},
	{"a destroy that may have happened did", "", func(t *tale) {
		refuse(t.ask(destroy), "timeout", true)
		refuse(t.ask(consistent), "not_found", false)
	}},
	{"a write that may have happened did", "", func(t *tale) {
		o, _ := t.call(add)
		refuse(o, "timeout", true)
		t.call(get)
	}},
	{"a frozen handler runs on", "", func(t *tale) {
		t.lateExecution(func() { t.fault(hostFroze, "east", "host1"); t.destroy() })
	}},
	{"a lost home's actor starts afresh", "", func(t *tale) { t.fault(lost, "east", ""); t.home = "west"; t.startAfresh() }},

	{"two actors take turns", oneActor, func(t *tale) {
		refuse(t.ask(destroy), "timeout", true)
		refuse(t.ask(consistent), "not_found", false)
		t.ask(create)
	}},
	{"racers get different IDs", saved, func(t *tale) {
		o := t.ask(create)
		o.ID, o.Start, o.End = "B", t.Ops[0].Start, t.Ops[0].End
	}},
	{"two creators", oneCreator, func(t *tale) { t.ask(create).Created = true }},
	{"a refused create creates", unasked, func(t *tale) {
		o := t.ask(create)
		refuse(o, "no_majority", false)
		found := t.ask(consistent)
		o.Key, found.Key, found.ID = bare+"/other", bare+"/other", "B"
	}},
	{"an answered request creates the next actor", unasked, func(t *tale) { t.destroy(); t.id = "B"; t.ask(consistent) }},
	{"a create is forgotten", saved, func(t *tale) { refuse(t.ask(consistent), "not_found", false) }},
	{"a refused destroy destroys", saved, func(t *tale) {
		refuse(t.ask(destroy), "no_majority", false)
		refuse(t.ask(consistent), "not_found", false)
	}},
	{"an authoritative lookup returns the dead", destroyFinal, func(t *tale) { t.destroy(); t.ask(consistent) }},
	{"the dead run unanswered", destroyFinal, func(t *tale) { t.lateExecution(t.destroy) }},
	{"a move is forgotten", homeFollows, func(t *tale) { t.move("west"); t.ask(consistent).Home = "east" }},
	{"a refused move moves", homeFollows, func(t *tale) { refuse(t.move("west"), "no_majority", false); t.call(get) }},
	{"a repeated move moves again", movesOnce, func(t *tale) {
		first := t.move("west")
		t.move("east")
		t.move("west").Repeats = first.N
		t.ask(consistent)
	}},
	{"a repeated reschedule restarts again", restartsOnce, func(t *tale) {
		t.generation++
		first := t.ask(reschedule)
		t.generation++
		t.ask(reschedule).Repeats = first.N
	}},
	{"a pin reaches another actor", pinHolds, func(t *tale) { o, _ := t.call(add); o.Pin = "Z" }},
	{"a generation runs in two processes", oneCopy, func(t *tale) { o, e := t.call(get); e.Run, o.Run = "other:1", "other:1" }},
	{"an old generation runs", onlyCurrent, func(t *tale) { t.lateExecution(func() { t.generation++; t.call(get) }) }},
	{"it runs after a reschedule", onlyCurrent, func(t *tale) { t.lateExecution(func() { t.generation++; t.ask(reschedule) }) }},
	{"it runs in the home that it has left", onlyCurrent, func(t *tale) { t.lateExecution(func() { t.move("west") }) }},
	{"a reschedule does nothing", rises, func(t *tale) { t.ask(reschedule) }},
	{"a reply is another call's", trueReply, func(t *tale) { o, _ := t.call(get); o.Run = t.Ops[2].Run }},
	{"a read misses a write", noLostEdits, func(t *tale) { t.state = t.Ops[1].Run; t.call(get) }},
	{"concurrent writes fork", noLostEdits, func(t *tale) {
		t.state = t.Ops[1].Run
		o, _ := t.call(add)
		o.Start = t.Ops[2].Start
	}},
	{"state is silently emptied", noLostEdits, func(t *tale) { t.fault(dataLoss, "east", ""); t.state = ""; t.call(get) }},
	{"half a save", atomicSaves, func(t *tale) { _, e := t.call(get); e.Torn = true }},
	{"a repeat writes again", atMostOnce, func(t *tale) { o, _ := t.call(add); o.Repeats = 3 }},
	{"a refused write is saved", noMeansNo, func(t *tale) {
		o, _ := t.call(add)
		refuse(o, "unavailable", false)
		t.call(get)
	}},
	{"another datacenter's loss takes the state", lossHasCause, func(t *tale) { t.fault(dataLoss, "west", ""); t.startAfresh() }},
	{"older state lacks a write from before its time", toldTimeIsTrue, func(t *tale) {
		_, kept := t.call(add)
		t.call(add)
		t.fault(dataLoss, "east", "")
		t.now += time.Second
		t.state, t.generation = "", t.generation+1e9
		t.execute(restore, 0).Older = &olderState{Last: kept.Run, AsOf: t.now}
		t.call(get)
	}},
	{"older state lacks every write", toldTimeIsTrue, func(t *tale) {
		t.call(add)
		t.fault(dataLoss, "east", "")
		t.now += time.Second
		t.state, t.generation = "", t.generation+1e9
		t.execute(restore, 0).Older = &olderState{AsOf: t.now}
		t.call(get)
	}},
	{"state_lost out of the blue", lossHasCause, func(t *tale) { o := t.ask(get); refuse(o, "state_lost", false); o.ID = "A" }},
	{"an actor is held that lost nothing", properError, func(t *tale) { refuse(t.ask(add), held, false) }},
	{"a fault's error is final", properError, func(t *tale) { o := t.ask(add); refuse(o, "unavailable", false); o.Retryable = false }},
	{"a slow answer", tenSeconds, func(t *tale) { t.ask(consistent).End += 11 * time.Second }},
	{"a cut-off home refuses its own", servesOwn, func(t *tale) {
		t.fault(links, "", "")
		o := t.ask(add)
		o.Key = residentKey("east", 0)
		refuse(o, "unavailable", false)
	}},
	{"a cut-off home stops writing", servesOwn, func(t *tale) { t.fault(isolate, "east", ""); t.call(add) }},
	{"a cut-off home destroys", minorityWaits, func(t *tale) { t.fault(isolate, "east", ""); t.fault(outage, "east", ""); t.destroy() }},
	{"a cut-off home takes a keyed move to itself", minorityWaits, func(t *tale) {
		t.fault(isolate, "east", "")
		t.fault(outage, "east", "")
		t.move("east").Keyed = true
	}},
	{"nobody relays", othersGoOn, func(t *tale) {
		t.fault(oneLink, "east", "")
		t.now += rerouting
		o := t.ask(add)
		o.Key = residentKey("west", 0)
		refuse(o, "unavailable", false)
	}},
	{"a lookup stays stale", brieflyStale, func(t *tale) {
		t.destroy()
		t.ask(lookup).Final = true
		o := t.ask(consistent)
		o.Final = true
		refuse(o, "not_found", false)
	}},
	{"a listing misses an actor", listedOnce, func(t *tale) { t.ask(consistent).Final = true; t.Listings = map[string][]client.Listing{"east": nil} }},
	{"a listing has an actor twice", listedOnce, func(t *tale) {
		t.ask(consistent).Final = true
		listing := client.Listing{Name: hooked, Key: "board", ID: "A", Home: "east"}
		t.Listings = map[string][]client.Listing{"east": {listing, listing}}
	}},
	{"the recorder leaves out a tenth of the load", underLoad, func(t *tale) { t.Stories, t.Skipped = 1000, 100 }},
	{"it never heals", heals, func(t *tale) { t.Complaints = []complaint{{heals, "not ready"}} }},
}

func TestEachRuleCatchesItsDoctoredRecordAndNothingElseDoes(t *testing.T) {
	all := slices.Concat(doctorings, socketDoctorings, alarmDoctorings, streamDoctorings, innerDoctorings, hookDoctorings, diskDoctorings, requestDoctorings)
	for _, rule := range rules {
		if !slices.ContainsFunc(all, func(d doctoring) bool { return d.want == rule }) {
			t.Errorf("no record is doctored to break %s", rule)
		}
	}
	for _, test := range all {
		t.Run(test.name, func(t *testing.T) {
			tale := newTale()
			test.doctor(tale)
			got := map[string][]any{}
			for _, v := range check(&tale.record, true).violations {
				got[v.rule] = v.story
			}
			if !slices.Equal(slices.Collect(maps.Keys(got)), slices.DeleteFunc([]string{test.want}, func(s string) bool { return s == "" })) {
				t.Errorf("want only %q, got %v", test.want, got)
			}
		})
	}
}
