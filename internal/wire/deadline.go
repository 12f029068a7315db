package wire

import "time"

// ClockReading returns the field of a message that holds a reading of its sender's clock and bounds when a request may
// start, or nil if the message has none. Whoever takes a frame from another process must translate that to its own clock.
func ClockReading(m Message) *int64 {
	switch m := m.(type) {
	case *Request:
		return &m.TimeoutFrom
	case *Ask:
		return &m.Deadline
	case *Sealed:
		return &m.Deadline
	}
	return nil
}

// Deadline returns the time from which a request that is received now may no longer start.
func (m *Request) Deadline(now, defaultTimeout time.Duration) time.Duration {
	from := now
	if m.TimeoutFrom != 0 {
		from = min(now, time.Duration(m.TimeoutFrom))
	}
	return from + m.timeout(defaultTimeout)
}

// DeductUpload takes the time that a caller took to send a request out of its timeout, and has the rest count from as much later.
// So the deadline stays the same. A gateway takes the time since TimeoutFrom for a queue at its node, and would otherwise
// refuse callers on slow links though the node is idle.
func (m *Request) DeductUpload(upload, defaultTimeout time.Duration) {
	timeout := m.timeout(defaultTimeout)
	upload = min(upload.Truncate(time.Millisecond), timeout-time.Millisecond) // a timeout of 0 would mean the default
	if upload > 0 {
		m.TimeoutFrom += int64(upload)
		m.TimeoutMs = uint32((timeout - upload).Milliseconds())
	}
}

func (m *Request) timeout(defaultTimeout time.Duration) time.Duration {
	if m.TimeoutMs == 0 {
		return defaultTimeout
	}
	return min(time.Duration(m.TimeoutMs)*time.Millisecond, MaxTimeout)
}
