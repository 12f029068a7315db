package host

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// A home of any release distrusts a host whose receipts are 1 KiB short of the entries that are not its handlers'.
func TestTheListOfSharedValuesIsSavedAndCountedAsReceipts(t *testing.T) {
	s := awakeStory(t)
	for _, list := range []string{strings.Repeat("x", 5000), "short", ""} {
		s.call(list + "a")
		s.running.SetShared([]byte(list))
		s.finish("ok")
		declared := wire.Size{State: s.save.StateBytes, Receipts: s.save.ReceiptBytes}
		s.ack()
		var onDisk wire.Size
		for key, value := range s.disk {
			onDisk.Add([]byte(key), value)
		}
		if declared != onDisk || declared.State != 0 || declared.Receipts < int64(len(list)) {
			t.Errorf("with a list of %d bytes it declares %v, and has %v", len(list), declared, onDisk)
		}
		s.restart()
		if s.call("read" + list); string(s.running.Shared()) != list {
			t.Errorf("the next generation finds %d bytes, and %d were saved", len(s.running.Shared()), len(list))
		}
		s.running.SetShared([]byte("of a call that fails"))
		s.shard.Finish(s.now, s.running, nil, wire.Errorf(wire.CodeActorError, "no"))
	}
	if _, kept := s.disk[wire.SharedKey]; kept {
		t.Error("an empty list is not deleted")
	}
}

func TestAListOfSharedValuesThatIsTooLargeIsNamed(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.running.SetShared(make([]byte, MaxWrites))
	if s.finish("ok"); !strings.Contains(s.reply.Error.GetDetail(), "CopySharedValues") {
		t.Errorf("the call gets %v", s.reply.Error)
	}
}
