package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// marker plays a host whose every call leaves a mark, for as long as its home says that there is room.
type marker struct {
	*quotaStage
	host  *host
	saved int64
}

func newMarker(t *testing.T) *marker {
	m := &marker{quotaStage: newSpaceStage(t)}
	m.host = m.call(0)
	return m
}

// leave sets the room for overwrites on a disk that has none for growth, and waits for the host's next lease.
func (m *marker) leave(writeRoom int64) {
	m.setSpace(0, 0, writeRoom)
	m.run(time.Second)
}

// mark reports whether it has saved a slot of marks. The home must take that.
func (m *marker) mark(bytes int) bool {
	m.Helper()
	if !m.host.quota.Disk.GetTakesMarks() {
		m.run(5 * tick)
		return false
	}
	h, beat := m.host, m.host.beat
	h.saves++
	slot := &wire.Entry{Key: binary.BigEndian.AppendUint64([]byte{wire.ReceiptPrefix}, h.saves), Value: make([]byte, bytes)}
	slot.Value[0] = wire.BriefReceipts + 1
	m.saved += wire.SizeOf([]*wire.Entry{slot}).Receipts
	m.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: []*wire.Entry{slot}, ReceiptBytes: m.saved,
	})
	if m.run(5 * tick); h.beat == beat {
		m.Fatalf("wrong room: a mark is refused after %d bytes", m.saved)
	}
	return true
}

func TestMarksOnAFullDiskLeaveRoomForHooksAndEndOnlyUntilThereIsRoom(t *testing.T) {
	m := newMarker(t)
	m.leave(0)
	for m.mark(8 << 10) {
	}
	if q := m.host.quota; m.saved < 2<<20-16<<10 || q.HookRoom < 2<<20-16<<10 || q.Disk.HookPause > 0 {
		t.Fatalf("wrong room: after %d bytes of marks, hosts are told {%v}", m.saved, q)
	}
	m.leave(1 << 30)
	if !m.mark(100) {
		t.Fatal("wrong room: no mark is saved though overwrites are taken")
	}
	if m.leave(0); !m.mark(100) {
		t.Fatal("wrong room: no mark is saved when the disk is full again")
	}
}

func TestMarksOnAShortDiskPauseNoWrites(t *testing.T) {
	const rate = 100 << 10
	m := newMarker(t)
	m.leave(10 * rate)
	for began := m.now; m.now-began < 10*time.Second; {
		if m.mark(16 << 10); m.host.quota.Disk.Pause > 0 {
			t.Fatalf("wrong room: writes are paused after %d bytes of marks in %v", m.saved, m.now-began)
		}
	}
	if m.saved < 4*rate {
		t.Errorf("wrong room: only %d bytes of marks were saved in 10 s", m.saved)
	}
}
