// Package counter is the example actor that `berth dev` hosts: a number that goes up.
package counter

import (
	"encoding/json"
	"time"

	"berth.dev/berth/actor"
)

type state struct {
	Count int64 `json:"count"`
}

// Kind returns default/counter. Its method add saves the count plus one, and get reads it.
// Both ignore the request's body, and answer {"count": N}.
func Kind() actor.Kind { return spec() }

// Replicated returns default/replicated-counter. It is the same, but gives no answer before its count is in a second datacenter.
func Replicated() actor.Kind {
	s := spec()
	s.Name, s.Durability = "replicated-counter", actor.Replicated
	return s
}

// Failover returns default/failover-counter. It is replicated, and goes on in another datacenter if its home dies or is cut off.
func Failover() actor.Kind {
	s := spec()
	s.Name, s.Durability, s.AutoFailover = "failover-counter", actor.Replicated, true
	return s
}

// Following returns default/following-counter. It moves to its callers once they have been in another datacenter for 20 s.
func Following() actor.Kind {
	s := spec()
	s.Name, s.FollowCallers = "following-counter", 20*time.Second
	return s
}

func spec() actor.Spec[state] {
	return actor.Spec[state]{
		Name:        "counter",
		Methods:     actor.Methods[state]{"add": add, "get": get},
		OnStateLost: startAfresh,
	}
}

// startAfresh counts from zero again, even if the disks have left an older count: one that went back a little could be
// taken for the true one. A count is kept only if it is from a backup, or is the newest that any datacenter had a copy of.
func startAfresh(ctx *actor.Context, s *state) error {
	if _, restored := ctx.BackupTime(); !restored {
		s.Count = 0
	}
	return nil
}

func add(_ *actor.Context, s *state, _ []byte) ([]byte, error) {
	s.Count++
	return json.Marshal(s)
}

func get(_ *actor.Context, s *state, _ []byte) ([]byte, error) { return json.Marshal(s) }
