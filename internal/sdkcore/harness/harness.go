// Package harness lets package actortest run package actor's handlers, without either exporting the means.
package harness

import (
	"time"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// World stands in for a host's clocks, connections and scheduler. Its functions must not block.
type World struct {
	Name, Datacenter string

	Now  func() time.Duration
	Wall func() time.Time
	Send func(wire.Frame)
	Go   func(handler func())
}

// Host is a host with one shard.
type Host struct {
	Kinds []*host.Kind
	// Do delivers an event to the shard, under its lock.
	Do func(event func(core *host.Shard, now time.Duration))
}

// NewHost is set by package actor. The kinds are a []actor.Kind.
var NewHost func(world World, kinds any) (Host, error)
