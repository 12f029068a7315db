package wire

import "time"

// NewTiming returns a Timing with no stages, for a message that is about to be sent.
// Its QueuedUs is not zero, since protobuf would then leave out the bytes that the connection must add to.
func NewTiming() *Timing { return &Timing{QueuedUs: 1} }

// Received moves the message's wait in its sender's queue to a stage, which leaves the Timing ready to be sent on.
func (t *Timing) Received(queue *uint32) {
	*queue += t.QueuedUs
	t.QueuedUs = 1
}

// Unexplained returns the part of a duration, in microseconds, that is in none of the stages so far.
func (t *Timing) Unexplained(whole time.Duration) uint32 {
	rest := int64(Microseconds(whole))
	for _, stage := range [...]uint32{
		t.CallerQueueUs, t.GatewayUs, t.ForwardLinkUs, t.HostLinkUs, t.HostUs, t.HandlerUs, t.OtherSavesUs,
		t.SaveLinkUs, t.InboxUs, t.CommitUs, t.NodeQueuesUs, t.HostQueuesUs,
	} {
		rest -= int64(stage)
	}
	return uint32(max(rest, 0))
}

// Committed returns the Timing of the Saved that answers a Save with this one. That is nil if this is.
func (t *Timing) Committed(commit time.Duration) *Timing {
	if t == nil {
		return nil
	}
	saved := NewTiming()
	saved.HostQueuesUs, saved.InboxUs, saved.CommitUs = t.QueuedUs, t.InboxUs, Microseconds(commit)
	return saved
}

// QueuedField returns how many bytes before the end of a message's encoding its Timing.QueuedUs starts, or 0 if it has none.
func QueuedField(m Message) int {
	switch m := m.(type) {
	case *Request:
		return m.Timing.queuedField(m.unknownFields)
	case *Reply:
		return m.Timing.queuedField(m.unknownFields)
	case *Save:
		return m.Timing.queuedField(m.unknownFields)
	case *Saved:
		return m.Timing.queuedField(m.unknownFields)
	}
	return 0
}

// queuedField relies on fields being encoded in the order of their numbers, and unknown ones after them.
func (t *Timing) queuedField(unknown []byte) int {
	if t.GetQueuedUs() == 0 {
		return 0
	}
	return 4 + len(t.unknownFields) + len(unknown)
}

// CallTimer is the context of a client's request, and may want to know where its time goes.
type CallTimer interface {
	TimesBerthCall() bool
	// BerthAttemptTimed is given the Timing of each attempt as that ends, which is nil if no node has sent one.
	BerthAttemptTimed(*Timing)
}
