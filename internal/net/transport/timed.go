package transport

import (
	"encoding/binary"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

// timedFrames lists the frames in one send queue that are to say how long they waited there: see wire.Timing.
type timedFrames []timedFrame

type timedFrame struct {
	field  int // where in the queue its QueuedUs is
	queued time.Duration
}

// note follows the encoding of a message at the end of the queue.
func (t *timedFrames) note(m wire.Message, queueLength int) {
	if fromEnd := wire.QueuedField(m); fromEnd != 0 {
		*t = append(*t, timedFrame{queueLength - fromEnd, clock.Now()})
	}
}

// stamp adds each one's wait to its bytes, as the whole queue is taken for sending.
func (t *timedFrames) stamp(queue []byte) {
	if len(*t) == 0 {
		return
	}
	now := clock.Now()
	for _, f := range *t {
		field := queue[f.field:]
		binary.LittleEndian.PutUint32(field, binary.LittleEndian.Uint32(field)+wire.Microseconds(now-f.queued))
	}
	const keptFrames = 64 // a burst must not leave memory behind that no account has
	if *t = (*t)[:0]; cap(*t) > keptFrames {
		*t = nil
	}
}
