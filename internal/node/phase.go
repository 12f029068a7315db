package node

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// phaseStep keeps any five datacenters in a row 10 ms apart, since the periods of all heavy work are multiples of 50 ms.
const phaseStep = 60 * time.Millisecond

// Phase returns how far the nodes of a datacenter shift their clocks.
//
// Periodic work is done at multiples of its period. Datacenters that share a machine, and so a clock, would all do it at
// once, and hold up every call meanwhile. The nodes of one datacenter stay in step, since they share syncs (idlesync.go).
// See journal/the-tail.md.
func Phase(dc wire.DC) time.Duration { return time.Duration(dc) * phaseStep }
