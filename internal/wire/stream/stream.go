// Package stream is the reading end of a streamed reply, and the limits that both ends keep. It is pure.
//
// A stream is never repaired. Its Reader guarantees that whoever takes from it gets the handler's parts
// in order, from the first and with none missing, and a result only if they have had them all.
// Anything else ends it with an error. It holds at most a window and one part.
package stream

import (
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	// Window bounds the cost of the parts that have been emitted and not taken, but for the last.
	Window = 256 << 10
	// MaxPart bounds the body of a part.
	MaxPart = 256 << 10
	// FlowEvery is how often a reader says that it is still there. The host answers each time.
	FlowEvery = time.Second
	// FlowStep is how much a reader takes before it says so without waiting for that.
	FlowStep = Window / 4
	// MaxWait is how long a silence may last, from either end. It outlasts an election.
	MaxWait = 5 * time.Second

	overhead = 64
)

// Cost is how much of the window a part takes.
func Cost(body []byte) uint64 { return overhead + uint64(len(body)) }

// Broken makes the end of a stream that was cut off on its way, so that nobody here knows what became of its call.
func Broken(why string) *wire.Part {
	return &wire.Part{Kind: wire.Part_END, Error: &wire.Error{Code: wire.CodeStreamBroken, Detail: why, Maybe: true}}
}

// Unopened turns a result that came in place of a stream into an error. It is from a receipt, which holds no parts.
func Unopened(reply *wire.Reply) {
	if reply.Error == nil && !reply.Opened {
		reply.Error = &wire.Error{
			Code: wire.CodePartsLost, Maybe: true,
			Detail: "the call has already succeeded, and its parts are not kept; a repeat that does not stream gets its result",
		}
	}
}

// Reader keeps one stream's parts until they are taken.
type Reader struct {
	send  func(*wire.Flow)
	parts [][]byte
	end   *wire.Part

	count                 uint64 // of the parts that have come
	received, taken, told uint64 // costs
	heardAt, toldAt       time.Duration
}

// NewReader starts on a stream that has just been opened. The caller fills in each Flow's Seq.
// It must call Tick at once, since the handler waits for the first Flow.
func NewReader(now time.Duration, send func(*wire.Flow)) *Reader {
	return &Reader{send: send, heardAt: now, toldAt: now - FlowEvery}
}

// Receive takes the stream's next frame.
func (r *Reader) Receive(now time.Duration, m *wire.Part) {
	switch r.heardAt = now; {
	case r.end != nil:
	case m.Error != nil: // whoever broke the stream on its way has not counted its parts
		r.end, m.Kind = m, wire.Part_END
	case m.Index != r.count:
		r.Cancel(Broken("some parts were lost on the way"))
	case m.Kind == wire.Part_END:
		r.end = m
	case m.Kind != wire.Part_DATA:
	case r.received-r.told >= Window || len(m.Body) > MaxPart:
		r.Cancel(Broken("the actor's host overran the window"))
	default:
		r.parts, r.count, r.received = append(r.parts, m.Body), r.count+1, r.received+Cost(m.Body)
	}
}

// Take returns the next part, which is the end once there is no other, or nil if there is none yet.
func (r *Reader) Take(now time.Duration) *wire.Part {
	if len(r.parts) == 0 {
		return r.end
	}
	body := r.parts[0]
	r.parts[0], r.parts = nil, r.parts[1:]
	if r.taken += Cost(body); r.end == nil && r.taken-r.told >= FlowStep {
		r.tell(now)
	}
	return &wire.Part{Body: body}
}

// Tick is called at least as often as FlowEvery, whether or not anything is being taken.
func (r *Reader) Tick(now time.Duration) {
	switch {
	case r.end != nil:
	case now-r.heardAt >= MaxWait:
		r.Cancel(Broken("nothing more was heard from the actor's host"))
	case now-r.toldAt >= FlowEvery:
		r.tell(now)
	}
}

// Cancel stops the handler, and ends the stream after the parts that have come, unless it has ended.
func (r *Reader) Cancel(end *wire.Part) {
	if r.end == nil {
		r.end = end
		r.send(&wire.Flow{Cancel: true})
	}
}

// Ended reports whether nothing more will come. There may still be parts to take.
func (r *Reader) Ended() bool { return r.end != nil }

func (r *Reader) tell(now time.Duration) {
	r.told, r.toldAt = r.taken, now
	r.send(&wire.Flow{Taken: r.taken})
}
