package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"berth.dev/berth/actor"
)

type liveState struct {
	Count int `json:"count"`
}

// liveKind has cursors, large messages, and a timer or a schedule. sdk/typescript/e2e/live.ts is its twin.
func liveKind() actor.Kind {
	spec := actor.Spec[liveState]{
		Name: os.Args[1], BoundSockets: os.Getenv("PROBE_LIVE") == "bound",
		Methods: actor.Methods[liveState]{
			"get": actor.JSON(func(_ *actor.Context, s *liveState, _ none) (int, error) { return s.Count, nil }),
		},
		OnMessage: func(c *actor.Context, _ *liveState, conn actor.Conn, m actor.Message) error {
			switch text := string(m.Data); {
			case strings.HasPrefix(text, "cursor"):
				c.BroadcastEphemeral(m)
			case text == "mixed":
				conn.SendEphemeral(actor.Text("1"))
				conn.Send(actor.Text("2"))
				conn.SendEphemeral(actor.Text("3"))
			case text == "tick":
				go tick(c.Instance(), conn)
			case text == "fail":
				instance := c.Instance()
				actor.Submit(instance, func(*actor.Context, *liveState) error { return errors.New("as asked") })
				instance.Broadcast(actor.Text("never"))
			default:
				c.Broadcast(m)
			}
			return nil
		},
	}
	if os.Getenv("PROBE_LIVE") == "scheduled" {
		spec.Schedules = actor.Schedules[liveState]{"beat": {
			Next: actor.Every(200 * time.Millisecond),
			Run: func(c *actor.Context, s *liveState, _ time.Time) error {
				s.Count++
				fmt.Println("beat of", c.Key())
				return nil
			},
		}}
	}
	return spec
}

// tick is a library's timer. It saves each number and then sends it, and waits for neither.
func tick(instance *actor.Instance, conn actor.Conn) {
	for n := 1; ; n++ {
		select {
		case <-instance.Done():
			return
		case <-time.After(20 * time.Millisecond):
		}
		saved := actor.Submit(instance, func(_ *actor.Context, s *liveState) error { s.Count = n; return nil })
		if n == 1 && <-saved != nil { // until its handler has returned, a send on conn would be part of that
			return
		}
		conn.Send(actor.Text(fmt.Sprint(n)))
	}
}
