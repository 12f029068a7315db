package report

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

func TestRecoveryEndsWithTheLastPeriodThatHasTooManyBadCalls(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		bad  func(at time.Duration) bool
		want time.Duration
	}{
		"none is bad":          {func(time.Duration) bool { return false }, 0},
		"ten in 10 s are none": {func(at time.Duration) bool { return at%time.Second == 0 }, 0},
		"an outage":            {func(at time.Duration) bool { return at <= 4000*ms }, 3990 * ms},
		"a relapse":            {func(at time.Duration) bool { return at <= 4000*ms || at > 30000*ms && at <= 30020*ms }, 30010 * ms},
		"for good":             {func(at time.Duration) bool { return at%(100*ms) == 0 }, 59900 * ms},
	} {
		var ends []callEnd
		for at := time.Duration(0); at < time.Minute; at += ms {
			ends = append(ends, callEnd{at, c.bad(at)})
		}
		if got := recoveredAt(ends); got != c.want {
			t.Errorf("%s: recovered at %v, want %v", name, got, c.want)
		}
	}
}

func TestTheFailoverAndTheDeclarationAreTimedApart(t *testing.T) {
	const lost, survivor = 0, 1 // datacenters, and the keys that start in them
	const s = time.Second
	type call struct {
		key           int
		failsOver     bool
		due, answered time.Duration
		failure       check.Code
	}
	for name, c := range map[string]struct {
		slow               []call
		recovery, declared float64
	}{
		"no call is slow":                           {nil, 0, 0},
		"a call waits for the failover":             {[]call{{lost, true, 40 * s, 44 * s, check.OK}}, 4, 0},
		"one waits for its adoption":                {[]call{{lost, false, 100 * s, 103 * s, check.OK}}, 0, 3},
		"one is refused at once":                    {[]call{{lost, false, 107 * s, 107 * s, check.Unavailable}}, 0, 7},
		"one was made before the declaration":       {[]call{{lost, false, 99 * s, 106 * s, check.OK}}, 0, 0},
		"the declaration slows a failed-over actor": {[]call{{lost, true, 100 * s, 102 * s, check.OK}}, 62, 0},
		"a survivor's actor is slow":                {[]call{{survivor, false, 100 * s, 103 * s, check.OK}}, 0, 0},
	} {
		w := &workload.Workload{Phases: fiveDCs.Phases, Faults: []workload.Fault{{AtS: 40, ForS: 60, Do: workload.Lose, In: []workload.DC{lost}}}}
		loss, calls := newFirstLoss(Facts{Workload: w, Plan: workload.Plan{Population: 5, Touched: 5}}, nil), c.slow
		for at := 100 * s; at < 130*s; at += s {
			calls = append(calls, call{lost, true, at, at, check.OK}, call{lost, false, at, at, check.OK})
		}
		for _, call := range calls {
			record := &check.Op{Kind: check.Call, Origin: survivor, Home: survivor, Sent: call.due, Answered: call.answered, Code: call.failure}
			loss.add(call.key, call.failsOver, call.due, record, outcome{wait: call.answered - call.due, failure: call.failure})
		}
		if r := loss.recovery(); *r.RecoveryS != c.recovery || *r.DeclaredRecoveryS != c.declared {
			t.Errorf("%s: recovered after %v s, and %v s after the declaration, want %v and %v", name, *r.RecoveryS, *r.DeclaredRecoveryS, c.recovery, c.declared)
		}
	}
}

func TestLateCallsAreCountedBySecondAndByKey(t *testing.T) {
	var late lateCalls
	add := func(key check.Key, sent, answered time.Duration, failure check.Code) {
		late.add(&check.Op{Key: key, Origin: 1, Home: 2, Sent: sent, Answered: answered}, outcome{wait: answered - sent, failure: failure})
	}
	add(7, 3000*ms, 13000*ms, check.Timeout)
	add(8, 1000*ms, 2500*ms, check.OK)
	add(7, 500*ms, 2100*ms, check.OK)
	add(9, 2000*ms, 2100*ms, check.OK)
	want := &LateCalls{
		Seconds: []*LateSecond{
			{AtS: 2, Outcomes: map[string]int{"held_up": 2}, Keys: 2, Origins: map[check.DC]int{1: 2}, Homes: map[check.DC]int{2: 2}},
			{AtS: 13, Outcomes: map[string]int{"timeout": 1}, Keys: 1, Origins: map[check.DC]int{1: 1}, Homes: map[check.DC]int{}},
		},
		Keys: []*LateKey{
			{Key: 7, Name: string(workload.Key(7).AppendName(nil)), Outcomes: map[string]int{"held_up": 1, "timeout": 1}, FromS: 0.5, UntilS: 13, Homes: map[check.DC]int{2: 1}},
			{Key: 8, Name: string(workload.Key(8).AppendName(nil)), Outcomes: map[string]int{"held_up": 1}, FromS: 1, UntilS: 2.5, Homes: map[check.DC]int{2: 1}},
		},
	}
	if got := late.close(); !reflect.DeepEqual(got, want) {
		text, _ := json.Marshal(got)
		t.Errorf("got %s", text)
	}
}

func TestWhoseActorAKeyHasAtALoss(t *testing.T) {
	const lost, survivor = 0, 1 // datacenters, and the keys that start in them
	const fresh = 5
	destroy := check.Op{Kind: check.Destroy, Pin: 1, Sent: 39600 * ms, Answered: 39850 * ms}
	call := func(from check.DC, sent, answered time.Duration, id check.ID, home check.DC) check.Op {
		return check.Op{Kind: check.Call, Origin: from, Sent: sent * ms, Answered: answered * ms, ID: id, Home: home}
	}
	unanswered := check.Op{Kind: check.Call, Origin: lost, Sent: 39950 * ms, Answered: 49950 * ms, Code: check.Timeout}
	for name, c := range map[string]struct {
		key    check.Key
		ops    []check.Op
		spared bool
	}{
		"it was never called":                    {survivor, nil, true},
		"it was in the lost datacenter":          {lost, nil, false},
		"it was destroyed":                       {lost, []check.Op{destroy}, true},
		"a call ran just before the destroy":     {lost, []check.Op{destroy, call(survivor, 39610, 39700, 1, lost)}, true},
		"a survivor made it anew":                {lost, []check.Op{destroy, call(survivor, 39700, 39950, 2, survivor), unanswered}, true},
		"a call that met the destroy made it":    {survivor, []check.Op{destroy, call(lost, 39790, 39950, 2, lost)}, false},
		"so did one that was sent before that":   {survivor, []check.Op{call(lost, 39590, 39950, 2, lost), destroy}, false},
		"it may have been made anew at the last": {survivor, []check.Op{destroy, unanswered}, false},
		"a new key may have been claimed":        {fresh, []check.Op{unanswered}, false},
		"a new key was a survivor's by then":     {fresh, []check.Op{call(survivor, 30000, 30100, 2, survivor), unanswered}, true},
		"a call from there went unanswered":      {survivor, []check.Op{unanswered}, true},
	} {
		w := &workload.Workload{Phases: fiveDCs.Phases, Faults: []workload.Fault{{AtS: 40, Do: workload.Lose, In: []workload.DC{lost}}}}
		var records []*check.Op
		for _, op := range c.ops {
			op.Key = c.key
			records = append(records, &op)
		}
		loss := newFirstLoss(Facts{Workload: w, Plan: workload.Plan{Population: fresh, Touched: fresh, NewKeys: 1}}, records)
		if got := loss.spared(int(c.key)); got != c.spared {
			t.Errorf("%s: counted as a survivor's: %v, want %v", name, got, c.spared)
		}
	}
}
