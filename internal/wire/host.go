package wire

import (
	"slices"
	"time"
)

// ShortestLease is the least that a host can ask for, and what the SDKs ask for by default. It outlasts one lost heartbeat.
const ShortestLease = 1200 * time.Millisecond

// HostPatience is how long a gateway waits for a host's answer before it tells the home, and sends the call again.
const HostPatience = time.Second

// Limits on what a host may send, in bytes.
const (
	// MaxEntryKey is twice the longest key that a handler may write.
	MaxEntryKey = 2 << 10
	// maxHeartbeat bounds the methods that one host can have a shard store.
	maxHeartbeat = 256 << 10
	maxMethod    = 3*MaxName + 2
	// A leader repeats the name in every rider.
	maxHostName = 256
)

// Check says why a node does not take a heartbeat, if it does not.
func (m *Heartbeat) Check() *Error {
	switch {
	case len(m.Name) > maxHostName:
		return Errorf(CodeTooLarge, "a host's name is at most %d bytes", maxHostName)
	case m.SizeVT() > maxHeartbeat, slices.ContainsFunc(m.Methods, func(method string) bool { return len(method) > maxMethod }):
		return Errorf(CodeTooLarge, "a host's methods are at most %d bytes each, and %d together", maxMethod, maxHeartbeat)
	}
	return nil
}
