package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// Class says what a frame waits for on a link between two nodes. Frames of one class keep their order.
// Other connections have some of them (net/transport/whole.go).
type Class uint8

const (
	// Calls is the class of most frames.
	Calls Class = iota
	// Control frames are few, and to delay them would make load look like a fault. They pass any calls that have kept them
	// waiting for ControlPatience.
	Control
	// Background frames are large, and take what the others leave of the link.
	Background
)

const (
	// ControlPatience is how long a control frame keeps its place in a queue. One that is in order does most good: a Grant that has
	// passed its feed has that pulled for nothing.
	ControlPatience = 20 * time.Millisecond
	// largeBody is the size from which a call or a reply yields to smaller ones.
	largeBody = 64 << 10
)

// Class returns the frame's class.
func (f Frame) Class() Class {
	switch m := f.Body.(type) {
	case *Request:
		if len(m.Body) >= largeBody {
			return Background
		}
	case *Reply:
		if len(m.Body) >= largeBody && !f.Ordered() {
			return Background
		}
	case *Status, *Renew, *Grant, *Delayed, *Lease:
		return Control
	case *Heartbeat:
		if !m.Gone { // that one ends the session which the Saves before it need
			return Control
		}
	case *Replication:
		if m.Control {
			return Control
		}
	case *Copy, *Surveyed, *Listed, *BackedUp, *Restore:
		return Background
	case *Sealed:
		if m.Class <= uint32(Background) {
			return Class(m.Class)
		}
	}
	return Calls
}

// MaxAge is how long after it was sent a frame may still be delivered from one node to another.
func (f Frame) MaxAge() time.Duration { return maxAge(f.kind()) }

// MaxAgeOf is MaxAge for the first of some encoded frames.
func MaxAgeOf(frames []byte) time.Duration { return maxAge(frames[LengthSize]) }

func maxAge(kind byte) time.Duration {
	switch kind {
	case replyKind: // it causes nothing but the end of a request that still waits, and is useful for as long as one can last
		return MaxTimeout
	case replicationKind: // Raft is safe however late its messages are, and would only send this one again
		return math.MaxInt64
	}
	return MaxFrameAge
}

// Notice returns what to tell the gateway that waits for a frame, while that is delayed. The Body is nil if there is no such gateway.
func (f Frame) Notice() Frame {
	switch m := f.Body.(type) {
	case *Request:
		return Frame{From: f.To, To: f.From, Shard: f.Shard, Body: &Delayed{Seq: m.Seq}}
	case *Reply:
		return Frame{From: f.From, To: f.To, Shard: f.Shard, Body: &Delayed{Seq: m.Seq}}
	}
	return Frame{}
}

// Fragment is the next bytes of a frame of some class, so that frames of other classes can go between. Only nodes that have said so in
// their greeting take it. It is no Message, since its data would then be copied twice more. On the wire, big-endian:
//
//	length of the rest (4) | kind (1) | class (1) | age in milliseconds (4) | data
type Fragment struct {
	Class Class
	// Age is for how long pings have been passing the frame.
	Age  time.Duration
	Data []byte
}

const fragmentHeaderSize = 6

// AppendHeader adds all that precedes the fragment's Data.
func (p Fragment) AppendHeader(buf []byte) []byte {
	buf = binary.BigEndian.AppendUint32(buf, uint32(fragmentHeaderSize+len(p.Data)))
	return binary.BigEndian.AppendUint32(append(buf, fragmentKind, byte(p.Class)), uint32((p.Age + time.Millisecond - 1).Milliseconds()))
}

// ParseFragment takes what follows a frame's length, and reports whether that is a fragment. The Data is part of buf.
func ParseFragment(buf []byte) (_ Fragment, ok bool) {
	if len(buf) < fragmentHeaderSize || buf[0] != fragmentKind || Class(buf[1]) > Background {
		return Fragment{}, false
	}
	return Fragment{Class(buf[1]), time.Duration(binary.BigEndian.Uint32(buf[2:])) * time.Millisecond, buf[fragmentHeaderSize:]}, true
}
