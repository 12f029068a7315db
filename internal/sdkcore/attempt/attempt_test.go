package attempt

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"berth.dev/berth/internal/wire"
)

const trip = 100 * time.Millisecond

// replyOf reads a reply such as "ok A settled" or "timeout maybe B". IDs are capital letters.
func replyOf(text string) *wire.Reply {
	words := strings.Fields(text)
	reply := &wire.Reply{}
	if words[0] != "ok" {
		reply.Error = &wire.Error{Code: words[0]}
	}
	for _, word := range words[1:] {
		switch word {
		case "maybe":
			reply.Error.Maybe = true
		case "certain":
			reply.Error.EndsDoubt = true
		case "settled":
			reply.SettledMs = math.MaxUint32
		case "receipt":
			reply.Generation = 1
		case "destroyed":
			reply.Binding.Destroyed = true
		case "v1", "v2", "v3":
			reply.Binding = &wire.Binding{Version: uint64(word[1] - '0')}
		default:
			if _, err := fmt.Sscanf(word, "%dms", &reply.SettledMs); err != nil {
				reply.Id = word
			}
		}
	}
	return reply
}

func textOf(reply *wire.Reply) string {
	text := "ok"
	if reply.Error != nil {
		text = reply.Error.Code
	}
	if reply.Error.GetMaybe() {
		text += " maybe"
	}
	return strings.TrimSpace(text + " " + reply.Id)
}

func attemptOf(req *wire.Request) string {
	if req.Id == "" && req.Tombstone != 0 {
		return fmt.Sprintf("%v after v%d", req.Op, req.Tombstone)
	}
	return strings.TrimSpace(req.Op.String() + " " + req.Id)
}

func conclude(p *Plan, outcome string, now time.Duration) Step {
	switch outcome {
	case "lost":
		return p.Answered(&wire.Reply{Error: p.Unanswered(wire.CodeUnavailable, "")}, now)
	case "unsent":
		return p.Unsent(now)
	case "abandoned":
		return Step{Result: p.Abandon(wire.CodeTimeout, "")}
	}
	return p.Answered(replyOf(outcome), now)
}

// Each story is the attempts that must be made, with what becomes of each, and then the result.
func TestStories(t *testing.T) {
	call, destroy := Intent{Op: wire.Op_CALL}, Intent{Op: wire.Op_DESTROY}
	for name, c := range map[string]struct {
		intent Intent
		story  string
	}{
		"what never ran is repeated freely": {call, `
			CALL: unsent
			CALL: no_host
			CALL: ok A
			ok A`},
		"a refusal behind a fence ends the doubt": {call, `
			CALL: timeout maybe A
			CALL A: disk_full
			CALL A: disk_full certain
			disk_full A`},
		"but not if it refuses only the search for the actor": {call, `
			CALL: lost
			GET_OR_CREATE: disk_full certain
			GET_OR_CREATE: abandoned
			timeout maybe`},
		"an actor's error is final": {call, `
			CALL: actor_error A
			actor_error A`},
		"a user's pin is never dropped": {Intent{Op: wire.Op_CALL, Pin: "A"}, `
			CALL A: overloaded
			CALL A: stale_actor
			stale_actor A`},
		"a confirmed pin is dropped while nothing has happened": {call, `
			CALL: confirm_actor A
			CALL A: stale_actor
			CALL: confirm_actor B
			CALL B: ok B
			ok B`},
		"a confirmed pin stays once something may have": {call, `
			CALL: confirm_actor A
			CALL A: lost
			CALL A: stale_actor
			INQUEST: stale_actor
			stale_actor maybe A`},
		"until an inquest shows that nothing has": {call, `
			CALL: timeout maybe A
			CALL A: stale_actor
			INQUEST: not_found settled v2 destroyed
			GET_OR_CREATE after v2: ok B 50ms
			INQUEST after v2: ok B settled
			CALL B: ok B
			ok B`},
		"a lost call that its destroyed actor saved is answered, and creates nothing": {call, `
			CALL: lost
			GET_OR_CREATE: confirm_actor v2 destroyed
			INQUEST after v2: ok A receipt
			ok A`},
		"a maybe pins, and is remembered": {call, `
			CALL: timeout maybe A
			CALL A: no_host
			CALL A: unknown_method A
			unknown_method maybe A`},
		"a lost call is pinned to an actor that was there throughout": {call, `
			CALL: lost
			GET_OR_CREATE: lost
			GET_OR_CREATE: ok A settled
			CALL A: ok A
			ok A`},
		"a maybe that names nobody is as good as lost": {call, `
			CALL: timeout maybe
			GET_OR_CREATE: ok A 230ms
			CALL A: ok A
			ok A`},
		"settled must outlast the whole wait, with room for drift": {call, `
			CALL: lost
			GET_OR_CREATE: ok B 212ms
			INQUEST: ok B 212ms
			INQUEST: stale_actor
			stale_actor maybe`},
		"a lost call that may not create does not create": {Intent{Op: wire.Op_CALL, NoCreate: true}, `
			CALL: lost
			LOOKUP_AUTHORITATIVE: not_found settled
			not_found maybe`},
		"its actor may have been destroyed since": {Intent{Op: wire.Op_CALL, NoCreate: true}, `
			CALL: lost
			LOOKUP_AUTHORITATIVE: not_found 50ms
			INQUEST: stale_actor
			stale_actor maybe`},
		"a destroy finds its actor first": {destroy, `
			LOOKUP: lost
			LOOKUP: ok A
			DESTROY A: stale_actor
			LOOKUP_AUTHORITATIVE: ok B
			DESTROY B: ok B
			ok B`},
		"only a majority can say that there is nothing to destroy": {destroy, `
			LOOKUP: not_found
			LOOKUP_AUTHORITATIVE: not_found
			not_found`},
		"a destroy never moves on to the next actor": {destroy, `
			LOOKUP: ok A
			DESTROY A: lost
			DESTROY A: stale_actor
			stale_actor maybe A`},
		"a move goes on past a version that is someone else's": {Intent{Op: wire.Op_MOVE, Pin: "A"}, `
			MOVE A: confirm_actor A v1
			MOVE A: lost
			MOVE A: confirm_actor A v2
			MOVE A: ok A
			ok A`},
		"but not past one that may be its own": {Intent{Op: wire.Op_MOVE, Pin: "A"}, `
			MOVE A: confirm_actor A v1
			MOVE A: lost
			MOVE A: confirm_actor A v3
			unavailable maybe A`},
		"a create names the tombstone that it was shown": {Intent{Op: wire.Op_GET_OR_CREATE}, `
			GET_OR_CREATE: confirm_actor v2 destroyed
			GET_OR_CREATE after v2: ok B
			ok B`},
		"a lookup changes nothing": {destroy, `
			LOOKUP: abandoned
			timeout`},
		"a create may": {Intent{Op: wire.Op_GET_OR_CREATE}, `
			GET_OR_CREATE: lost
			GET_OR_CREATE: unknown_home
			unknown_home maybe`},
	} {
		t.Run(name, func(t *testing.T) {
			var (
				now  time.Duration
				step Step
				req  wire.Request
			)
			p := New(c.intent, now, time.Minute, func() uint64 { return 0 })
			lines := strings.Split(strings.TrimSpace(c.story), "\n")
			for _, line := range lines[:len(lines)-1] {
				if step.Result != nil {
					t.Fatalf("ended early, with %s", textOf(step.Result))
				}
				want, outcome, _ := strings.Cut(strings.TrimSpace(line), ": ")
				now += step.Wait
				p.Next(&req, now)
				if got := attemptOf(&req); got != want {
					t.Fatalf("sent %s, want %s", got, want)
				}
				now += trip
				step = conclude(&p, outcome, now)
			}
			if want := strings.TrimSpace(lines[len(lines)-1]); step.Result == nil || textOf(step.Result) != want {
				t.Fatalf("got %v, want %s", step.Result, want)
			}
		})
	}
}

// A call's search for its actor is never told "no", so its gateway may pass the shard's fence.
func TestACreatePassesAFenceItself(t *testing.T) {
	var req wire.Request
	p := New(Intent{Op: wire.Op_GET_OR_CREATE}, 0, time.Hour, rand.Uint64)
	if p.Next(&req, 0); !req.PassesFences {
		t.Fatal("the first attempt lets its gateway pass a fence")
	}
	p.Answered(&wire.Reply{Error: &wire.Error{Code: wire.CodeUnavailable, Fence: 7}}, trip)
	if p.Next(&req, trip); req.Fence != 7 || !req.PassesFences {
		t.Errorf("the second attempt is %v", &req)
	}
	p = New(Intent{Op: wire.Op_CALL}, 0, time.Hour, rand.Uint64)
	p.Next(&req, 0)
	conclude(&p, "lost", trip)
	if p.Next(&req, trip); req.Op != wire.Op_GET_OR_CREATE || req.PassesFences {
		t.Errorf("the search is %v", &req)
	}
}

func TestRetriesEndInTimeWithTheLastError(t *testing.T) {
	p := New(Intent{Op: wire.Op_GET_OR_CREATE}, 0, time.Hour, rand.Uint64)
	var (
		now  time.Duration
		step Step
		req  wire.Request
	)
	for attempts := 0; step.Result == nil; attempts++ {
		now += step.Wait
		p.Next(&req, now)
		if answerBy := now + time.Duration(req.TimeoutMs)*time.Millisecond; answerBy >= wire.MaxTimeout || step.Wait > maxBackoff || attempts > 50 {
			t.Fatalf("attempt %d waited %v, and may take until %v", attempts, step.Wait, answerBy)
		}
		step = conclude(&p, "no_host", now)
	}
	if got := textOf(step.Result); got != "no_host" || now < p.Deadline()-2*maxMargin {
		t.Errorf("gave up at %v with %s", now, got)
	}
}

func TestACutIsTriedThriceAndAsLateAsWillDo(t *testing.T) {
	for _, err := range []*wire.Error{{Code: wire.CodeNoMajority}, {Code: wire.CodeUnavailable, CutOff: true}} {
		for timeout, want := range map[time.Duration]int{time.Second: 2, 5 * time.Second: 3, time.Hour: 3} {
			p := New(Intent{Op: wire.Op_CALL}, 0, timeout, rand.Uint64)
			var (
				now  time.Duration
				step Step
				req  wire.Request
				at   []time.Duration
			)
			for step.Result == nil {
				now += step.Wait
				at = append(at, now)
				p.Next(&req, now)
				if answerBy := now + time.Duration(req.TimeoutMs)*time.Millisecond; answerBy >= min(timeout, wire.MaxTimeout) {
					t.Fatalf("given %v, the attempt at %v may take until %v", timeout, now, answerBy)
				}
				step = p.Answered(&wire.Reply{Error: err}, now)
			}
			if len(at) != want || want == 3 && at[1] > relinkTime+maxBackoff || now != p.Deadline()*4/5 || textOf(step.Result) != err.Code {
				t.Errorf("given %v, tried at %v and ended with %v", timeout, at, step.Result)
			}
		}
	}
}

func TestAHeldCallIsTriedSeldomAndNeverTooLateToBeAnswered(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 5 * time.Second, time.Hour} {
		p := New(Intent{Op: wire.Op_CALL}, 0, timeout, rand.Uint64)
		var (
			step Step
			at   []time.Duration
		)
		for now := time.Duration(0); step.Result == nil; now += step.Wait {
			at = append(at, now)
			p.Next(new(wire.Request), now)
			step = conclude(&p, wire.CodeHeld, now)
		}
		if len(at) < 2 || len(at) > 7 || at[len(at)-1] > p.Deadline()*4/5 || textOf(step.Result) != wire.CodeHeld {
			t.Errorf("given %v, tried at %v and ended with %v", timeout, at, step.Result)
		}
	}
}

func TestOverloadIsRetriedLateOnlyToSettleADoubt(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 5 * time.Second, time.Hour} {
		for _, first := range []string{"overloaded", "overloaded maybe A"} {
			p := New(Intent{Op: wire.Op_CALL}, 0, timeout, rand.Uint64)
			p.Next(new(wire.Request), 0)
			step, last := conclude(&p, first, 0), time.Duration(0)
			for step.Result == nil {
				last += step.Wait
				p.Next(new(wire.Request), last)
				step = conclude(&p, "overloaded", last)
			}
			if late := last > p.Deadline()/2; late != p.InDoubt() || last < p.Deadline()/8 || textOf(step.Result) != first {
				t.Errorf("given %v and %q, the last attempt was at %v, and it ended with %v", timeout, first, last, step.Result)
			}
		}
	}
}

// A client's window holds back only what has not been admitted. It would keep this call in doubt until its time was up.
func TestACallThatOverloadLeftInDoubtCountsAsAdmitted(t *testing.T) {
	for outcome, want := range map[string]bool{"overloaded": false, "overloaded maybe A": true} {
		p := New(Intent{Op: wire.Op_CALL}, 0, time.Hour, rand.Uint64)
		var req wire.Request
		p.Next(&req, 0)
		p.Next(&req, conclude(&p, outcome, 0).Wait)
		if p.Admitted() != want || req.Resumed != want {
			t.Errorf("after %q, admitted is %v and resumed is %v", outcome, p.Admitted(), req.Resumed)
		}
	}
}

// A client notices a deadline up to 50 ms late, and later still on a busy machine.
func TestAPlanEndsWellWithinThePromisedTime(t *testing.T) {
	for _, timeout := range []time.Duration{wire.MaxTimeout, time.Hour} {
		if p := New(Intent{Op: wire.Op_CALL}, 0, timeout, rand.Uint64); wire.MaxTimeout-p.Deadline() < 250*time.Millisecond {
			t.Errorf("given %v, a plan goes on for %v", timeout, p.Deadline())
		}
	}
}

// Whatever the gateways say, the attempts that may take effect are all aimed at one actor, until an outcome query clears it.
func TestNoRetryReachesAnotherActor(t *testing.T) {
	outcomes := []string{
		"ok", "ok A", "ok B", "ok A settled", "ok B settled", "lost", "unsent", "abandoned", "not_found", "not_found settled",
		"confirm_actor A", "confirm_actor B", "stale_actor", "stale_actor maybe A", "stale_route", "no_host", "no_host B",
		"timeout maybe", "timeout maybe A", "timeout maybe B", "actor_error A",
	}
	rapid.Check(t, func(t *rapid.T) {
		intent := Intent{
			Op:             rapid.SampledFrom([]wire.Op{wire.Op_CALL, wire.Op_DESTROY, wire.Op_MOVE, wire.Op_RESCHEDULE}).Draw(t, "op"),
			Pin:            rapid.SampledFrom([]string{"", "", "A"}).Draw(t, "pin"),
			NoCreate:       rapid.Bool().Draw(t, "no create"),
			IdempotencyKey: "once",
		}
		p := New(intent, 0, time.Second, func() uint64 { return 0 })
		var (
			now   time.Duration
			step  Step
			req   wire.Request
			maybe bool
		)
		only := intent.Pin // the one actor that may be aimed at, once that is known
		for step.Result == nil {
			now += step.Wait
			p.Next(&req, now)
			acts := req.Op == intent.Op
			if acts && (only != "" && req.Id != only || req.Id == "" && (maybe || req.Op != wire.Op_CALL) || req.IdempotencyKey != "once") {
				t.Fatalf("sent %v, when only %q was safe", &req, only)
			}
			outcome := rapid.SampledFrom(outcomes).Draw(t, req.Op.String()+" "+req.Id)
			reply := replyOf(outcome)
			switch {
			case acts && (outcome == "lost" || outcome == "abandoned" || reply.Error.GetMaybe()):
				if maybe, only = true, req.Id; only == "" {
					only = reply.Id
				}
			case !acts && maybe && reply.Error == nil && reply.Id != "":
				if only = "nobody"; reply.SettledMs > 0 {
					only = reply.Id
				}
			}
			now += trip
			step = conclude(&p, outcome, now)
		}
		if err := step.Result.Error; err != nil && (err.Maybe != maybe || err.Code == wire.CodeConfirmActor || err.Code == wire.CodeStaleRoute) {
			t.Fatalf("ended with %v, when maybe is %v", err, maybe)
		}
	})
}

func TestAFullDiskIsReportedWithinASecond(t *testing.T) {
	p := New(Intent{Op: wire.Op_CALL}, 0, time.Hour, rand.Uint64)
	var (
		step Step
		at   []time.Duration
	)
	for now := time.Duration(0); step.Result == nil; now += step.Wait {
		at = append(at, now)
		p.Next(new(wire.Request), now)
		step = conclude(&p, wire.CodeDiskFull, now)
	}
	if len(at) != 3 || at[2] > time.Second || textOf(step.Result) != wire.CodeDiskFull {
		t.Errorf("tried at %v and ended with %v", at, step.Result)
	}
}

func TestARequestInDoubtIsNeverSaidToBeRefusedForAFullDisk(t *testing.T) {
	p := New(Intent{Op: wire.Op_GET_OR_CREATE}, 0, time.Hour, rand.Uint64)
	var (
		now time.Duration
		req wire.Request
	)
	p.Next(&req, now)
	step := conclude(&p, "lost", now)
	for step.Result == nil {
		now += step.Wait
		if p.Next(&req, now); !req.Repeat {
			t.Fatal("it does not say that it is a repeat")
		}
		step = conclude(&p, "disk_full", now)
	}
	if got := textOf(step.Result); got != "unavailable maybe" {
		t.Errorf("gave up with %s", got)
	}
}

// After a rejoin every call meets a fence, and a handler may make hundreds of calls in a row.
func TestACallPassesItsFirstFenceAtOnce(t *testing.T) {
	p, req := New(Intent{Op: wire.Op_CALL}, 0, time.Hour, rand.Uint64), wire.Request{}
	for fence, atOnce := range []bool{true, false} {
		p.Next(&req, 0)
		step := p.Answered(&wire.Reply{Error: &wire.Error{Code: wire.CodeUnavailable, Fence: uint64(fence + 1)}}, 0)
		if step.Result != nil || atOnce != (step.Wait == 0) {
			t.Fatalf("fence %d is followed by %+v", fence+1, step)
		}
	}
}

func TestAMoveSaysWhenAnEarlierAttemptMayBeOnItsWay(t *testing.T) {
	var req wire.Request
	p := New(Intent{Op: wire.Op_MOVE, Pin: "A"}, 0, time.Hour, rand.Uint64)
	p.Next(&req, 0)
	first := req.Repeat
	conclude(&p, "lost", trip)
	if p.Next(&req, trip); first || !req.Repeat {
		t.Errorf("that they are repeats is %v and %v", first, req.Repeat)
	}
}
