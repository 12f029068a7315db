package main

import (
	"bytes"
	"fmt"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

// introduction is a host's first heartbeat, with so many actor names.
func introduction(names int) []byte {
	first := &wire.Heartbeat{AskedAt: int64(clock.Now()), Name: "mallory", HostVersion: 1, KnowsTasks: true, KeepsAlarmKeys: true}
	for i := range names {
		first.Methods = append(first.Methods, wire.JoinKey(attackerNamespace, fmt.Sprintf("%016d", i), "m"))
	}
	return wire.Frame{Body: first}.Append(nil)
}

// reconnectAsHost starts a session at every shard and ends it, 20 times a second.
func reconnectAsHost(a *attacker) {
	token := a.token("mallory", hostScope)
	frames := wire.Frame{Body: &wire.Heartbeat{Gone: true}}.Append(introduction(6000))
	a.repeat(1, func(int) {
		a.greet(wire.Hello_HOST, token, func(s *session) {
			a.send(s, frames)
			time.Sleep(50 * time.Millisecond)
		})
	})
}

func floodHeartbeats(a *attacker) {
	token := a.token("mallory", hostScope)
	batch := bytes.Repeat(wire.Frame{Body: new(wire.Heartbeat)}.Append(nil), 100)
	a.repeat(1, func(int) {
		a.greet(wire.Hello_HOST, token, func(s *session) {
			a.send(s, introduction(6000))
			a.stream(s, func() []byte { time.Sleep(10 * time.Millisecond); return batch })
		})
	})
}
