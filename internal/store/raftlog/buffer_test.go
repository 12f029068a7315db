package raftlog

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func writeEntries(t testing.TB, l *Log, count int, data []byte) (buffer *byte) {
	s := l.Shard(0)
	for range count {
		s.Append([]pb.Entry{{Term: 1, Index: s.End().Index + 1, Data: data}})
	}
	w := l.Cut()
	must(t, w.Run())
	l.Done(w)
	return &w.frame[0]
}

func TestLargeFramesShareTheirBuffersUntilTheBurstIsOver(t *testing.T) {
	l, data := newLog(t), make([]byte, maxIdleBuffer/4)
	buffers := map[*byte]bool{}
	for range 6 {
		buffers[writeEntries(t, l, 5, data)] = true
		writeEntries(t, l, 1, nil)
		writeEntries(t, l, 1, nil)
	}
	if len(buffers) > 2 {
		t.Errorf("six large frames were built in %d buffers", len(buffers))
	}

	for range idleWrites {
		writeEntries(t, l, 1, nil)
	}
	if kept := max(cap(l.frame), cap(l.spare)); kept > maxIdleBuffer {
		t.Errorf("a buffer of %d bytes has outlasted the burst", kept)
	}
}
