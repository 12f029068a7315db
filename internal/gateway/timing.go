package gateway

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// timingForHost returns the Timing for an attempt that goes to a host, which is nil unless the caller wants every stage.
func (r *request) timingForHost() *wire.Timing {
	if r.Timing == nil || r.Timing.Brief {
		return nil
	}
	return wire.NewTiming()
}

// timingForGateway returns the Timing for an attempt that is forwarded.
func (r *request) timingForGateway() *wire.Timing {
	if r.Timing == nil {
		return nil
	}
	t := wire.NewTiming()
	t.Brief = r.Timing.Brief
	return t
}

// attemptStages says where the time of one attempt at a timed call went, given its reply and its round trip.
func attemptStages(from wire.Addr, m *wire.Reply, trip time.Duration) *wire.Timing {
	t := m.Timing
	if t == nil { // its sender times nothing, but every host says this much
		t = wire.NewTiming()
		if from.IsHost() {
			t.OtherSavesUs = m.SavingUs
			t.HostUs = t.Unexplained(m.Held())
		}
	}
	if from.IsHost() {
		t.HandlerUs = min(m.HandlerUs, t.HostUs)
		t.HostUs -= t.HandlerUs
		t.Received(&t.HostQueuesUs)
		t.HostLinkUs += t.Unexplained(trip)
	} else {
		t.Received(&t.NodeQueuesUs)
		t.ForwardLinkUs += t.Unexplained(trip)
	}
	return t
}

// timing returns the Timing for the reply to a request, which is nil unless that has asked for one.
func (r *request) timing(now time.Duration) *wire.Timing {
	if r.Timing == nil {
		return nil
	}
	t := r.stages
	if t == nil {
		t = wire.NewTiming()
	}
	t.GatewayUs += t.Unexplained(now - r.arrived)
	if r.forwarded() {
		t.NodeQueuesUs += r.Timing.QueuedUs
	} else {
		t.CallerQueueUs = r.Timing.QueuedUs
	}
	return t
}
