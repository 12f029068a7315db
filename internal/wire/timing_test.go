package wire

import (
	"encoding/binary"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A field that followed the Timing would be overwritten by the connection.
func TestNothingFollowsTheQueuedField(t *testing.T) {
	for m, last := range map[proto.Message]protoreflect.Name{
		&Request{}: "timing", &Reply{}: "timing", &Save{}: "timing", &Saved{}: "timing", &Timing{}: "queued_us",
	} {
		fields := m.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			if f := fields.Get(i); f.Number() > fields.ByName(last).Number() || f.ContainingOneof() != nil && !f.HasOptionalKeyword() {
				t.Errorf("%s would be encoded after %s", f.FullName(), last)
			}
		}
	}
}

func TestTheQueuedFieldIsFoundAmongUnknownOnes(t *testing.T) {
	unknown := protowire.AppendString(protowire.AppendTag(nil, 999, protowire.BytesType), "from a later release")
	timing := &Timing{CommitUs: 300, QueuedUs: 0xc0ffee, unknownFields: unknown}
	for _, m := range []Message{
		&Request{Body: []byte("in"), Timing: timing, unknownFields: unknown}, &Reply{Body: []byte("out"), Timing: timing, unknownFields: unknown},
		&Save{Id: "a", Timing: timing, unknownFields: unknown}, &Saved{Id: "a", Timing: timing, unknownFields: unknown},
	} {
		encoded := Marshal(m)
		if got := binary.LittleEndian.Uint32(encoded[len(encoded)-QueuedField(m):]); got != timing.QueuedUs {
			t.Errorf("found %x in a %T, want %x", got, m, timing.QueuedUs)
		}
	}
	for _, m := range []Message{&Reply{}, &Reply{Timing: &Timing{HostUs: 7}}, &Ping{}} {
		if at := QueuedField(m); at != 0 {
			t.Errorf("%v has no such field, but one was found %d bytes from its end", m, at)
		}
	}
}

func TestEveryStageExplainsSomeTime(t *testing.T) {
	timing := NewTiming()
	fields := timing.ProtoReflect().Descriptor().Fields()
	var stages uint32
	for i := range fields.Len() {
		if field := fields.Get(i); field.Kind() == protoreflect.Uint32Kind { // the wait in a queue is no stage until it has been received
			timing.ProtoReflect().Set(field, protoreflect.ValueOfUint32(1))
			stages++
		}
	}
	if got, want := timing.Unexplained(time.Millisecond), Microseconds(time.Millisecond)-stages; got != want {
		t.Errorf("%d µs are unexplained, want %d", got, want)
	}
	if got := timing.Unexplained(0); got != 0 {
		t.Errorf("%d µs of no time are unexplained", got)
	}
}
