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
	from, timeout := now, defaultTimeout
	if m.TimeoutFrom != 0 {
		from = min(now, time.Duration(m.TimeoutFrom))
	}
	if m.TimeoutMs != 0 {
		timeout = min(time.Duration(m.TimeoutMs)*time.Millisecond, MaxTimeout)
	}
	return from + timeout
}
