package raftlog

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// fill appends so many bytes in entries of 32 KiB, as a busy node's are, and returns how many it has copied to grow the buffer.
func fill(l *Log, bytes int) (copied int) {
	s, data := l.Shard(0), make([]byte, 32<<10)
	for ; bytes > 0; bytes -= len(data) {
		length, room := len(l.frame), cap(l.frame)
		if s.Append([]pb.Entry{{Term: 1, Index: s.End().Index + 1, Data: data}}); cap(l.frame) != room {
			copied += length
		}
	}
	l.Done(l.Cut())
	s.Applied(s.End().Index)
	return copied
}

func TestLargeFramesReuseTheirBuffersUntilWritesAreSmallAgain(t *testing.T) {
	const large = 3 * maxIdleBuffer
	l := newLog(t)
	for i := range 6 {
		if copied := fill(l, large); copied > 2*large || i >= 2 && copied > 0 {
			t.Errorf("regrown: write %d of %d bytes has copied %d", i, large, copied)
		}
		fill(l, 1)
		fill(l, 1)
	}
	for range idleWrites + 2 {
		fill(l, 1)
	}
	if kept := max(cap(l.frame), cap(l.spare)); kept > maxIdleBuffer {
		t.Errorf("a buffer of %d bytes outlasts the large writes", kept)
	}
	if fill(l, maxBusyBuffer+1); max(cap(l.frame), cap(l.spare)) > maxBusyBuffer {
		t.Error("the buffer of a huge write is kept")
	}
}

func BenchmarkLargeFrames(b *testing.B) {
	const bytes = 24 << 20
	l := newLog(b)
	b.SetBytes(bytes)
	for b.Loop() {
		fill(l, bytes)
	}
}
