package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/releases"
)

// This covers every message that is sent or stored, with no list to keep. The other upgrade tests cover what the fields mean.
func TestEachReleaseDecodesEveryMessageAndKeepsItsNewFields(t *testing.T) {
	fromEachRelease(t, decodeEveryMessage)
}

func decodeEveryMessage(t *testing.T, r releases.Release) {
	t.Parallel()
	w := &world{T: t}
	var io struct { // as in testdata/upgrade/codec.go
		Messages map[protoreflect.FullName][]byte
		Frames   [][]byte
		Kinds    []string
		Schema   []byte
	}
	io.Messages = map[protoreflect.FullName][]byte{}
	protoregistry.GlobalTypes.RangeMessages(func(m protoreflect.MessageType) bool {
		if d := m.Descriptor(); d.ParentFile().Package() == "berth.v1" {
			io.Messages[d.FullName()] = withEveryField(d, 3)
		}
		return true
	})
	for kind := range 256 {
		frame := wire.Frame{Body: new(wire.Ping)}.Append(nil)[wire.LengthSize:]
		frame[0] = byte(kind)
		io.Frames = append(io.Frames, frame)
	}
	input, err := json.Marshal(io)
	w.must(err)
	codec := exec.Command(w.buildInside(r.Build(t), "testdata/upgrade/codec.go"))
	codec.Stdin, codec.Stderr = bytes.NewReader(input), t.Output()
	output, err := codec.Output()
	w.must(err)
	clear(io.Messages)
	w.must(json.Unmarshal(output, &io))

	for kind, old := range io.Kinds {
		if f, _ := wire.ParseFrame(io.Frames[kind]); old != "<nil>" && old != fmt.Sprintf("%T", f.Body) {
			t.Errorf("frames of kind %d had a %s, and now have a %T", kind, old, f.Body)
		}
	}
	var schema descriptorpb.FileDescriptorSet
	w.must(proto.Unmarshal(io.Schema, &schema))
	files, err := protodesc.NewFiles(&schema)
	w.must(err)
	var compare func(protoreflect.MessageDescriptors)
	compare = func(all protoreflect.MessageDescriptors) {
		for i := range all.Len() {
			old := all.Get(i)
			if old.IsMapEntry() {
				continue
			}
			now, err := protoregistry.GlobalTypes.FindMessageByName(old.FullName())
			w.must(err)
			requireSameFields(t, old, now.Descriptor())
			sent, got := now.New().Interface(), now.New().Interface()
			w.must(proto.Unmarshal(withEveryField(now.Descriptor(), 3), sent))
			if w.must(got.(wire.Message).UnmarshalVT(io.Messages[old.FullName()])); !proto.Equal(sent, got) {
				t.Errorf("the release turns the %s {%v} into {%v}", old.Name(), sent, got)
			}
			compare(old.Messages())
		}
	}
	for file := range files.RangeFiles {
		compare(file.Messages())
	}
	if t.Logf("the release has %d messages", len(io.Messages)); files.NumFiles() == 0 {
		t.Error("the release lists no schema")
	}
}

// buildInside builds a program as part of a release's module, so that it can import internal packages.
func (w *world) buildInside(release releases.Build, source string) (program string) {
	source, err := filepath.Abs(source)
	w.must(err)
	overlay, program := filepath.Join(w.TempDir(), "overlay.json"), filepath.Join(w.TempDir(), "program")
	w.must(os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, filepath.Join(release.Source, "cmd/guest/main.go"), source), 0o600))
	run(w.T, release.Source, "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", program, "./cmd/guest")
	return program
}

// withEveryField encodes a message in which each field has its own number as its value.
func withEveryField(m protoreflect.MessageDescriptor, depth int) (encoded []byte) {
	for i := 0; depth > 0 && i < m.Fields().Len(); i++ {
		f := m.Fields().Get(i)
		switch n := f.Number(); f.Kind() {
		case protoreflect.MessageKind:
			encoded = protowire.AppendBytes(protowire.AppendTag(encoded, n, protowire.BytesType), withEveryField(f.Message(), depth-1))
		case protoreflect.StringKind, protoreflect.BytesKind:
			encoded = protowire.AppendString(protowire.AppendTag(encoded, n, protowire.BytesType), fmt.Sprint(n))
		case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
			encoded = protowire.AppendFixed64(protowire.AppendTag(encoded, n, protowire.Fixed64Type), uint64(n))
		case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
			encoded = protowire.AppendFixed32(protowire.AppendTag(encoded, n, protowire.Fixed32Type), uint32(n))
		default:
			encoded = protowire.AppendVarint(protowire.AppendTag(encoded, n, protowire.VarintType), uint64(n))
		}
	}
	return encoded
}

// requireSameFields allows a message and its enums to have gained numbers, but not to have lost or changed any.
func requireSameFields(t *testing.T, old, now protoreflect.MessageDescriptor) {
	describe := func(f protoreflect.FieldDescriptor) string {
		if f == nil {
			return "gone"
		}
		return fmt.Sprint(f.Cardinality(), " ", f.Kind(), protodesc.ToFieldDescriptorProto(f).GetTypeName(), " ", f.Name())
	}
	for i := range old.Fields().Len() {
		was := old.Fields().Get(i)
		is := now.Fields().ByNumber(was.Number())
		if describe(was) != describe(is) {
			t.Errorf("field %d of %s was %s, and is %s", was.Number(), old.Name(), describe(was), describe(is))
			continue
		}
		for j := 0; was.Enum() != nil && j < was.Enum().Values().Len(); j++ {
			value := was.Enum().Values().Get(j)
			if same := is.Enum().Values().ByNumber(value.Number()); same == nil || same.Name() != value.Name() {
				t.Errorf("%s no longer has the number %d", value.FullName(), value.Number())
			}
		}
	}
}
