package workload

import (
	"iter"
	"time"
)

// Outline keeps a schedule in 24 bytes an operation, for a report to walk. Only one thread can draw
// a schedule, and to draw that of a large run again would take longer than all the rest of its report.
type Outline struct {
	chunks [][]outlined // so that growing copies nothing
}

// outlined is an Op without its number, which follows from its place, and without its sizes.
type outlined struct {
	due        time.Duration
	key        Key
	storm      int32
	verb       Verb
	class      Class
	origin, to DC
	write      bool
}

const outlineChunk = 1 << 16

// Add takes the next operation of the schedule.
func (o *Outline) Add(op Op) {
	if n := len(o.chunks); n == 0 || len(o.chunks[n-1]) == outlineChunk {
		o.chunks = append(o.chunks, make([]outlined, 0, outlineChunk))
	}
	last := &o.chunks[len(o.chunks)-1]
	*last = append(*last, outlined{op.Due, op.Key, int32(op.Storm), op.Verb, op.Class, op.Origin, op.To, op.Write})
}

// All yields what Schedule did, but with no RequestBytes or ReplyBytes.
func (o *Outline) All() iter.Seq[Op] {
	return func(yield func(Op) bool) {
		for i, chunk := range o.chunks {
			for j, op := range chunk {
				number := uint64(i*outlineChunk + j + 1)
				if !yield(Op{
					Number: number, Due: op.due, Key: op.key, Storm: int(op.storm),
					Verb: op.verb, Class: op.class, Origin: op.origin, To: op.to, Write: op.write,
				}) {
					return
				}
			}
		}
	}
}
