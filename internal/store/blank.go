package store

// busyTicks is how long a busy log takes to fill a segment, at most. A quieter one is not worth a blank segment's space.
const busyTicks = 100

// blankMaker keeps a blank segment ready for a busy log. See raftlog/blank.go.
type blankMaker struct {
	segment uint32 // the log's newest
	ticks   int    // since that was begun
	making  bool
}

// tick makes at most one blank for each segment that is filled.
func (b *blankMaker) tick(n *node) {
	b.ticks++
	if n.log.Newest() == b.segment {
		return
	}
	busy := b.ticks <= busyTicks
	b.segment, b.ticks = n.log.Newest(), 0
	if busy && !b.making && !n.log.HasBlank() && !n.space.short() {
		b.making = true
		n.start(blankLane, task{n.log.MakeBlank, func() { b.making = false }})
	}
}
