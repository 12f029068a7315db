package actortest_test

import (
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

// P8: "If a message may have been lost, it closes and says so." That holds when the generation that kept the connection has ended.
func TestALateSendClosesItsSocketThoughTheActorHasSlept(t *testing.T) {
	for name, sleeps := range map[string]bool{"awake": false, "asleep": true} {
		t.Run(name, func(t *testing.T) {
			captureLog(t)
			var kept actor.Conn
			d := newDiary(t)
			d.OnConnect = func(_ *actor.Context, _ *none, conn actor.Conn, _ actor.ConnectRequest) error {
				kept = conn
				return nil
			}
			d.method("next", func(ctx *actor.Context, _ string) error {
				ctx.Broadcast(actor.Text("second"))
				return nil
			})
			h, a := d.start()
			conn := connect(t, a)
			if sleeps {
				a.Sleep()
			}
			kept.Send(actor.Text("first"))
			h.Advance(time.Second)
			d.call(a, "next", "", nil)
			if code, _, _ := conn.Closed(); code == 0 {
				t.Errorf("the socket is open, and has had %d message of the two", len(conn.Received()))
			}
		})
	}
}

// An alarm whose hook overruns is repeated for ever, with its outside effects, and none of its writes is ever saved.
// No caller hears of that. So the host must say so, as it does if the hook returns an error.
func TestAnAlarmThatKeepsOverrunningIsLogged(t *testing.T) {
	logged := captureLog(t)
	var tries atomic.Int32
	h := actortest.NewHost(actor.Spec[actor.NoState]{
		Name: "job", CallTimeout: 200 * time.Millisecond,
		Methods: actor.Methods[actor.NoState]{"start": func(ctx *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
			ctx.SetAlarm("work", ctx.Now(), nil)
			return nil, nil
		}},
		OnAlarm: func(ctx *actor.Context, _ *actor.NoState, _ actor.Alarm) error {
			tries.Add(1)
			<-ctx.Done() // the work takes longer than this, and then succeeds
			return nil
		},
	})
	t.Cleanup(h.Close)
	if _, err := h.Actor("job", "k").Call("start", nil); err != nil {
		t.Fatal(err)
	}
	h.Advance(time.Minute)
	if !strings.Contains(logged.String(), "default/job/k") {
		t.Errorf("the hook has overrun %d times, and the log has %q", tries.Load(), logged.String())
	}
}

// No handler gets more than 10 s. A longer CallTimeout must be honoured or refused.
func TestACallTimeoutIsHonouredOrRefused(t *testing.T) {
	defer func() { _ = recover() }() // NewHost panics if a kind is invalid
	var given time.Duration
	h := actortest.NewHost(actor.Spec[actor.NoState]{
		Name: "job", CallTimeout: 2 * time.Minute,
		Methods: actor.Methods[actor.NoState]{"start": func(ctx *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
			ctx.SetAlarm("work", ctx.Now(), nil)
			return nil, nil
		}},
		OnAlarm: func(ctx *actor.Context, _ *actor.NoState, _ actor.Alarm) error {
			deadline, _ := ctx.Deadline()
			given = time.Until(deadline)
			return nil
		},
	})
	t.Cleanup(h.Close)
	if _, err := h.Actor("job", "k").Call("start", nil); err != nil {
		t.Fatal(err)
	}
	if h.Advance(time.Second); given < time.Minute {
		t.Errorf("a CallTimeout of 2m is accepted, and the alarm's hook is given %v", given.Round(time.Second))
	}
}

// A change to the typed state after its handler has returned is lost, and must be reported, at least in a unit test.
func TestALateChangeToAValueOfAMapIsReported(t *testing.T) {
	type state struct{ Scores map[string]int }
	for name, key := range map[string]string{"a new key": "bob", "a key that it has": "ann"} {
		t.Run(name, func(t *testing.T) {
			logged := captureLog(t)
			var kept *state
			h := actortest.NewHost(actor.Spec[state]{Name: "game", Methods: actor.Methods[state]{
				"start": func(_ *actor.Context, s *state, _ []byte) ([]byte, error) {
					s.Scores, kept = map[string]int{"ann": 0}, s
					return nil, nil
				},
			}})
			t.Cleanup(h.Close)
			a := h.Actor("game", "k")
			if _, err := a.Call("start", nil); err != nil {
				t.Fatal(err)
			}
			kept.Scores[key]++
			if a.Sleep(); !strings.Contains(logged.String(), "a change to the state was lost") {
				t.Error("the change is lost, and nothing is logged")
			}
		})
	}
}

// encodedScores is hidden from the check that every host makes.
type encodedScores map[string]int

func (s encodedScores) MarshalJSON() ([]byte, error) { return json.Marshal(map[string]int(s)) }

func TestALateChangeInsideATypeWithItsOwnEncodingIsReported(t *testing.T) {
	kept := encodedScores{"ann": 0}
	wantLateChangeReported(t, kept, func() { kept["ann"]++ })
}

// enclosedScore keeps its value where only its own encoding can see it.
type enclosedScore struct{ get func() int }

func (s enclosedScore) MarshalJSON() ([]byte, error) {
	if s.get == nil {
		return json.Marshal(0)
	}
	return json.Marshal(s.get())
}

func (s *enclosedScore) UnmarshalJSON(text []byte) error {
	var score int
	s.get = func() int { return score }
	return json.Unmarshal(text, &score)
}

func TestALateChangeInsideAClosureIsReported(t *testing.T) {
	score := 1
	wantLateChangeReported(t, enclosedScore{func() int { return score }}, func() { score++ })
}

func wantLateChangeReported[S any](t *testing.T, kept S, change func()) {
	t.Helper()
	logged := captureLog(t)
	h := actortest.NewHost(actor.Spec[S]{Name: "game", Methods: actor.Methods[S]{
		"start": func(_ *actor.Context, s *S, _ []byte) ([]byte, error) {
			*s = kept
			return nil, nil
		},
	}})
	t.Cleanup(h.Close)
	a := h.Actor("game", "k")
	if _, err := a.Call("start", nil); err != nil {
		t.Fatal(err)
	}
	change()
	if a.Sleep(); !strings.Contains(logged.String(), "a change to the state was lost") {
		t.Error("the change is lost, and nothing is logged")
	}
}

// An alarm's hook pays a balance out to another actor, and then fails. The balance grows before the hook is tried again.
// The second payment has another body. It must take effect or fail, and not succeed on the strength of the first.
func TestACallByAnActorIsNotAnsweredWithTheReplyToAnother(t *testing.T) {
	type money struct{ Amount int }
	deposit := actor.JSON(func(_ *actor.Context, m *money, amount int) (int, error) {
		m.Amount += amount
		return m.Amount, nil
	})
	captureLog(t)
	tries, confirmed := 0, 0
	h := actortest.NewHost(
		actor.Spec[money]{Name: "ledger", Methods: actor.Methods[money]{"deposit": deposit}},
		actor.Spec[money]{
			Name: "account",
			Methods: actor.Methods[money]{"deposit": deposit, "close": func(ctx *actor.Context, _ *money, _ []byte) ([]byte, error) {
				ctx.SetAlarm("pay out", ctx.Now(), nil)
				return nil, nil
			}},
			OnAlarm: func(ctx *actor.Context, m *money, _ actor.Alarm) error {
				if _, err := ctx.Call("ledger", "main", "deposit", []byte(strconv.Itoa(m.Amount))); err != nil {
					return err
				}
				if tries++; tries == 1 {
					return errors.New("the confirmation could not be sent")
				}
				confirmed, m.Amount = m.Amount, 0
				return nil
			},
		})
	t.Cleanup(h.Close)
	call := func(name, method, body string) string {
		reply, err := h.Actor(name, "main").Call(method, []byte(body))
		if err != nil {
			t.Fatal(err)
		}
		return string(reply)
	}
	call("account", "deposit", "10")
	call("account", "close", "")
	h.Advance(time.Millisecond)
	call("account", "deposit", "15")
	h.Advance(5 * time.Second)
	if ledger, _ := strconv.Atoi(call("ledger", "deposit", "0")); ledger < confirmed {
		t.Errorf("the ledger confirmed a deposit of %d, and holds %d", confirmed, ledger)
	}
}
