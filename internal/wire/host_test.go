package wire

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// It goes by the messages' descriptors, so that it also covers fields that are added later.
func TestNoFieldOfAHostsFrameIsAsLongAsAFrame(t *testing.T) {
	long := strings.Repeat("x", 3*MaxBody)
	for _, empty := range []proto.Message{new(Heartbeat), new(Load), new(Save), new(Recall), new(Stopped), new(Trial), new(AwaitCopy), new(Reply), new(Part), new(Witness)} {
		if err := CheckFromHost(empty.(Message)); err != nil {
			t.Errorf("an empty %T gets {%v}", empty, err)
		}
		fields := empty.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			field, m := fields.Get(i), empty.ProtoReflect().New()
			switch {
			case field.Kind() == protoreflect.BytesKind:
				m.Set(field, protoreflect.ValueOfBytes([]byte(long)))
			case field.Kind() != protoreflect.StringKind:
				continue
			case field.IsList():
				m.Mutable(field).List().Append(protoreflect.ValueOfString(long))
			default:
				m.Set(field, protoreflect.ValueOfString(long))
			}
			if CheckFromHost(m.Interface().(Message)).GetCode() != CodeTooLarge {
				t.Errorf("%s may have %d bytes", field.FullName(), len(long))
			}
		}
	}
}

func TestAnHonestHostsLongestFieldsAreTaken(t *testing.T) {
	name := strings.Repeat("n", MaxName)
	load := &Load{Key: JoinKey(name, name, strings.Repeat("k", MaxKey)), Id: strings.Repeat("0", IDLength), From: make([]byte, MaxEntryKey)}
	if err := CheckFromHost(load); err != nil {
		t.Error(err)
	}
}
