package transport

import (
	"bytes"
	"sync"
	"testing"

	"berth.dev/berth/internal/wire"
)

// The peer starts to read only after the first flushes, which so find the socket full and leave the rest to the driver.
func TestBatchesAndOtherSendersShareAConnection(t *testing.T) {
	const senders, frames = 3, 600
	dialled, accepted := pair(t)
	go func() { _ = dialled.Run(ignore) }()
	size := func(seq uint64) int { return 1 + int(seq*seq*7919%12000) }

	var halfway sync.WaitGroup
	halfway.Add(senders)
	for sender := range uint64(senders) {
		go func() {
			var batch Batch
			for i := range uint64(frames) {
				if sender > 0 {
					batch.Hold(dialled)
				}
				if seq := i*senders + sender; !dialled.Send(request(seq, size(seq))) {
					t.Errorf("frame %d was refused", seq)
				}
				if i%5 == 4 {
					batch.Flush()
				}
				if i == frames*3/4 {
					halfway.Done()
				}
			}
		}()
	}
	halfway.Wait()
	var got []*wire.Request
	_ = accepted.Run(func(f wire.Frame) {
		if got = append(got, f.Body.(*wire.Request)); len(got) == senders*frames {
			accepted.Close()
		}
	})
	var next [senders]uint64
	for _, r := range got { // only now, so that a body which shared a buffer with a later frame would show
		if r.Seq/senders != next[r.Seq%senders] || !bytes.Equal(r.Body, bytes.Repeat([]byte{byte(r.Seq)}, size(r.Seq))) {
			t.Fatalf("frame %d is out of order, or damaged", r.Seq)
		}
		next[r.Seq%senders]++
	}
	if len(got) != senders*frames {
		t.Errorf("%d frames arrived", len(got))
	}
}

func TestSendingAllocatesNothing(t *testing.T) {
	if poisons {
		t.Skip("under the race detector, pools drop what they are given")
	}
	dialled, _ := pair(t)
	var batch Batch
	f := request(1, 100)
	if allocations := testing.AllocsPerRun(200, func() {
		batch.Hold(dialled)
		dialled.Send(f)
		batch.Flush()
	}); allocations > 0 {
		t.Errorf("a frame takes %v allocations", allocations)
	}
}
