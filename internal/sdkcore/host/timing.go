package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// timeSave gives the stages of a Save to the timed calls whose writes it held. They keep those in their requests until they are released.
func (q *calls) timeSave(m *wire.Saved, trip time.Duration) {
	save := m.Timing
	save.Received(&save.NodeQueuesUs)
	save.SaveLinkUs = save.Unexplained(trip)
	for c := q.head; c != nil; c = c.next {
		if t := c.Request.Timing; t != nil && c.effect && c.release == m.Seq {
			t.SaveLinkUs, t.InboxUs, t.CommitUs = save.SaveLinkUs, save.InboxUs, save.CommitUs
			t.NodeQueuesUs, t.HostQueuesUs = save.NodeQueuesUs, save.HostQueuesUs
		}
	}
}

// timing says where the time of a timed call went, from when it was queued at its gateway until this reply.
func (c *Call) timing(reply *wire.Reply) *wire.Timing {
	t := c.Request.Timing.CloneVT()
	t.OtherSavesUs = t.Unexplained(time.Duration(reply.SavingUs) * time.Microsecond)
	t.HostUs = t.Unexplained(reply.Held())
	t.Received(&t.NodeQueuesUs)
	return t
}
