//go:build linux

package main

import (
	"fmt"
	"time"

	"berth.dev/berth/actor"
)

// aside is a message that tells of no write of its own.
func aside(what, head string, seq int) actor.Message {
	return actor.Text(fmt.Sprintf(`{"What":%q,"Head":%q,"Seq":%d}`, what, head, seq))
}

// addTimer starts a timer with the first socket of each instance, as a library would. Each tick queues a write, and then a send.
func addTimer(k *actor.Spec[state]) {
	timer := actor.NewLocal(func(c *actor.Context) (bool, error) {
		instance := c.Instance()
		go func() {
			for n := 1; ; n++ {
				select {
				case <-instance.Done():
					return
				case <-time.After(time.Duration(n%3) * 100 * time.Millisecond):
				}
				actor.Submit(instance, func(c *actor.Context, s *state) error { step(k.Name, c, s, "tick", order{Seq: n}, nil); return nil })
				instance.Broadcast(aside("timer", "", n))
			}
		}()
		return true, nil
	})
	connect := k.OnConnect
	k.BoundSockets = true
	k.OnConnect = func(c *actor.Context, s *state, conn actor.Conn, r actor.ConnectRequest) error {
		if _, err := timer.Get(c); err != nil {
			return err
		}
		return connect(c, s, conn, r)
	}
}

func addSchedule(k *actor.Spec[state]) {
	k.Schedules = actor.Schedules[state]{"beat": {Next: actor.Every(time.Second), Run: func(c *actor.Context, s *state, at time.Time) error {
		step(k.Name, c, s, "beat", order{}, func(e *exec) { e.Due, e.Wall = at.Round(0).Sub(epoch()), at.UnixMilli() })
		return nil
	}}}
}
