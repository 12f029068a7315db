package store

// busyTicks is how long a busy log takes to fill a segment, at most. A quieter one is not worth a blank segment's space.
const busyTicks = 100

// heavyTicks is the same for a log whose bytes matter more than its syncs. Zeros would double them, just when the disk has least to spare.
const heavyTicks = 12

// blankMaker keeps a blank segment ready for a busy log. See raftlog/blank.go.
type blankMaker struct {
	segment uint32 // the log's newest
	ticks   int    // since that was begun
	making  bool
}

// tick makes at most one blank for each segment that is filled.
func (b *blankMaker) tick(n *node) {
	b.ticks++
	if b.ticks > heavyTicks {
		n.log.GrowWithZeros(true)
	}
	if n.log.Newest() == b.segment {
		return
	}
	// Small segments fill quickly under any load.
	heavy := b.ticks <= heavyTicks && n.segmentBytes >= defaultLimits.segmentBytes
	n.log.GrowWithZeros(!heavy)
	busy := b.ticks <= busyTicks && !heavy
	b.segment, b.ticks = n.log.Newest(), 0
	if busy && !b.making && !n.log.HasBlank() && !n.space.short() {
		b.making = true
		n.start(blankLane, task{n.log.MakeBlank, func() { b.making = false }})
	}
}
