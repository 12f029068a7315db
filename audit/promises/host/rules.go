//go:build linux

package main

import (
	"encoding/json"
	"strings"
	"time"

	"berth.dev/berth/actor"
)

// A tally's encoding fills in a label that the handler left empty.
type tally struct {
	Count int
	Label string
}

func (t *tally) UnmarshalJSON(data []byte) error {
	type plain tally
	err := json.Unmarshal(data, (*plain)(t))
	if t.Count == 2 && t.Label == "" {
		t.Label = "filled in"
	}
	return err
}

type oddities struct {
	Tally       tally
	Left, Right *int
	Closed      int
}

// rulesKind has what ../rules.go calls. Its sockets are bound to their generation.
func rulesKind() actor.Kind {
	method := func(change func(*oddities)) actor.Method[oddities] {
		return func(_ *actor.Context, s *oddities, _ []byte) ([]byte, error) { change(s); return json.Marshal(s) }
	}
	return actor.Spec[oddities]{Name: "x", BoundSockets: true,
		Methods: actor.Methods[oddities]{
			"show":   method(func(*oddities) {}),
			"count":  method(func(s *oddities) { s.Tally.Count++ }),
			"share":  method(func(s *oddities) { s.Left = new(int); s.Right = s.Left }),
			"change": method(func(s *oddities) { *s.Left++ }),
			"echo":   func(_ *actor.Context, _ *oddities, body []byte) ([]byte, error) { return body, nil },
			"any":    actor.JSON(func(_ *actor.Context, _ *oddities, in any) (any, error) { return in, nil }),
		},
		OnMessage: func(_ *actor.Context, _ *oddities, conn actor.Conn, m actor.Message) error {
			if strings.Contains(string(m.Data), "flood") {
				for range 15 {
					conn.Send(actor.Text(strings.Repeat("x", 100_000)))
				}
				conn.Close(4000, "")
			}
			return nil
		},
		OnClose: func(c *actor.Context, s *oddities, _ actor.Conn, _ int, _ string) (err error) {
			if s.Closed++; strings.Contains(c.Key(), "patient") { // 6.5 s in all, of which it waits for 3.5 s
				time.Sleep(3 * time.Second)
				_, err = c.Call("a", c.Key(), "get", []byte(`{"Work":3500000000}`))
			}
			return err
		}}
}
