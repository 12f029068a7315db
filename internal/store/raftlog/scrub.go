package raftlog

// ReuseSegments says whether a new segment may be written over an old one, whose end it then keeps. Any goroutine may call it.
func (l *Log) ReuseSegments(reuse bool) { l.files.fresh.Store(!reuse) }

// EndSegment has the log go on in a new segment soon, if it is still in the given one.
func (l *Log) EndSegment(segment uint32) {
	if l.segment == segment && l.offset > 0 && len(l.frame) == 0 {
		l.offset = l.segmentBytes
		l.beginFrame()
	}
}

// HasFilesUpTo reports whether a segment, or one before it, is still on the disk.
func (l *Log) HasFilesUpTo(segment uint32) bool {
	f := &l.files
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.taking || len(f.segments) > 0 && f.segments[0] <= segment
}
