package actortest_test

import (
	"log"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
	"berth.dev/berth/client"
)

func TestWhatIsDoneAfterAHandlerHasReturnedIsReported(t *testing.T) {
	message := actor.Text("late")
	for _, test := range []struct {
		operation string
		do        func(*actor.Context, actor.Conn)
		closes    [2]bool // the kept connection, and another
	}{
		{"Send", func(_ *actor.Context, c actor.Conn) { c.Send(message) }, [2]bool{true, false}},
		{"Close", func(_ *actor.Context, c actor.Conn) { c.Close(4000, "") }, [2]bool{true, false}},
		{"Broadcast", func(ctx *actor.Context, _ actor.Conn) { ctx.Broadcast(message) }, [2]bool{true, true}},
		{"Broadcast", func(ctx *actor.Context, c actor.Conn) { ctx.Broadcast(message, c) }, [2]bool{false, true}},
		{operation: "Attach", do: func(_ *actor.Context, c actor.Conn) { c.Attach([]byte("late")) }},
		{operation: "Put", do: func(ctx *actor.Context, _ actor.Conn) { ctx.Put("k", nil) }},
		{operation: "Delete", do: func(ctx *actor.Context, _ actor.Conn) { ctx.Delete("k") }},
		{operation: "SetAlarm", do: func(ctx *actor.Context, _ actor.Conn) { ctx.SetAlarm("a", ctx.Now(), nil) }},
		{operation: "CancelAlarm", do: func(ctx *actor.Context, _ actor.Conn) { ctx.CancelAlarm("a") }},
		{operation: "SleepAfter", do: func(ctx *actor.Context, _ actor.Conn) { ctx.SleepAfter(time.Hour) }},
	} {
		t.Run(test.operation, func(t *testing.T) {
			logged := captureLog(t)
			var late func()
			d := newDiary(t)
			d.OnConnect = func(ctx *actor.Context, _ *none, conn actor.Conn, _ actor.ConnectRequest) error {
				if late == nil {
					late = func() { test.do(ctx, conn) }
				}
				return nil
			}
			// What is sent afterwards would reach a socket across a gap, were that left open.
			d.method("next", func(ctx *actor.Context, _ string) error {
				late()
				ctx.Broadcast(actor.Text("next"))
				return nil
			})
			_, a := d.start()
			conns := [2]*actortest.Conn{connect(t, a), connect(t, a)}
			d.call(a, "next", "", nil)

			for i, conn := range conns {
				code, _, _ := conn.Closed()
				got := conn.Received()
				if test.closes[i] && (code != client.CloseLost || len(got) > 0) {
					t.Errorf("socket %d lost a message silently: it got %v, and the close code %d", i, got, code)
				}
				if !test.closes[i] && (code != 0 || len(got) != 1) {
					t.Errorf("socket %d lost nothing, yet it got %v, and the close code %d", i, got, code)
				}
			}
			if text := logged.String(); !strings.Contains(text, "ERROR") || !strings.Contains(text, "operation="+test.operation) {
				t.Errorf("the host logged %q", text)
			}
		})
	}
}

func TestALateSendClosesTheSocketOfAnIdleActor(t *testing.T) {
	captureLog(t)
	var kept actor.Conn
	d := newDiary(t)
	d.OnConnect = func(_ *actor.Context, _ *none, conn actor.Conn, _ actor.ConnectRequest) error {
		kept = conn
		return nil
	}
	h, a := d.start()
	conn := connect(t, a)
	kept.Send(actor.Text("late"))
	h.Advance(time.Millisecond)
	if code, _, _ := conn.Closed(); code != client.CloseLost {
		t.Fatalf("the close code is %d", code)
	}
	a.Sleep()
	kept.Send(actor.Text("from a generation that has ended"))
}

func connect(t *testing.T, a *actortest.Actor) *actortest.Conn {
	t.Helper()
	conn, err := a.Connect(nil)
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

// captureLog collects what the default slog logger writes.
func captureLog(t *testing.T) *strings.Builder {
	var logged strings.Builder
	old := log.Writer()
	log.SetOutput(&logged)
	t.Cleanup(func() { log.SetOutput(old) })
	return &logged
}

func TestALateChangeToTheTypedStateIsReported(t *testing.T) {
	type inner struct{ Seen map[string]bool }
	type item struct{ Names []string }
	type state struct {
		Count int
		List  []int
		Inner inner
		Items []*item
		ByID  map[string]*item
		Any   any
	}
	for name, change := range map[string]func(*state){
		"a field":               func(s *state) { s.Count++ },
		"an append":             func(s *state) { s.List = append(s.List, 1) },
		"a new key":             func(s *state) { s.Inner.Seen["late"] = true },
		"an element":            func(s *state) { s.Items[0].Names[0] = "late" },
		"a pointee":             func(s *state) { s.Items[0].Names = nil },
		"a pointee in a map":    func(s *state) { s.ByID["a"].Names[0] = "late" },
		"a map in an interface": func(s *state) { s.Any.([]any)[0].(map[string]any)["late"] = 1 },
		"only reads":            nil,
	} {
		for _, then := range []string{"call", "sleep"} {
			t.Run(name+"/"+then, func(t *testing.T) {
				logged := captureLog(t)
				var kept *state
				h := actortest.NewHost(actor.Spec[state]{Name: "keeper", Methods: actor.Methods[state]{
					"keep": func(_ *actor.Context, s *state, _ []byte) ([]byte, error) {
						s.Count, s.Inner.Seen, kept = s.Count+1, map[string]bool{}, s
						s.Items, s.ByID = []*item{{Names: []string{"a"}}}, map[string]*item{"a": {Names: []string{"a"}}}
						s.Any = []any{map[string]any{}}
						return nil, nil
					},
				}})
				t.Cleanup(h.Close)
				a := h.Actor("keeper", "k")
				keep := func() {
					if _, err := a.Call("keep", nil); err != nil {
						t.Fatal(err)
					}
				}
				keep()
				keep()
				if change != nil {
					change(kept)
				}
				if then == "call" {
					keep()
				} else {
					a.Sleep()
				}
				if text := logged.String(); strings.Contains(text, "ERROR a change to the state was lost") != (change != nil) {
					t.Errorf("the host logged %q", text)
				}
			})
		}
	}
}
