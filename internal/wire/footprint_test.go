package wire

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func encoded(m Message) []byte { return Frame{Body: m}.Append(nil)[LengthSize:] }

func TestAFrameIsMeasuredByWhatItTakesWhenDecoded(t *testing.T) {
	const limit = 64 << 20
	repeatedField := slices.Concat(encoded(new(Request)), slices.Repeat([]byte{1 << 3, 1}, 4<<20))
	for name, c := range map[string]struct {
		frame []byte
		fits  bool
	}{
		"empty entries":            {encoded(&Save{Entries: slices.Repeat([]*Entry{{}}, 1<<19)}), false},
		"empty strings, nested":    {encoded(&Save{Outbox: &Outbox{Posts: []*Post{{Except: make([]string, 1<<19)}}}}), false},
		"a packed list":            {encoded(&Status{Leads: make([]uint64, 4<<20)}), false},
		"one field, over again":    {repeatedField, false},
		"a group":                  {protowire.AppendTag(encoded(new(Save)), 99, protowire.StartGroupType), false},
		"the most smallest writes": {encoded(&Save{Entries: slices.Repeat([]*Entry{{Key: []byte("key"), Value: []byte("v")}}, 256<<10)}), true},
		"one large value":          {encoded(&Save{Entries: []*Entry{{Value: make([]byte, MaxFrame/2)}}}), true},
	} {
		if p, err := Measure(c.frame, limit); (err == nil) != c.fits || p.Bytes < len(c.frame) {
			t.Errorf("%s: %d bytes measure %d: %v", name, len(c.frame), p.Bytes, err)
		}
	}
}

func TestUnknownFieldsAreCountedAndNotKept(t *testing.T) {
	unknown := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 1<<20))
	sent := &Save{Key: "key", Entries: []*Entry{{Key: []byte("k")}}}
	want := sent.CloneVT()
	sent.ProtoReflect().SetUnknown(unknown)
	sent.Entries[0].ProtoReflect().SetUnknown(unknown)
	frame := encoded(sent)
	p, err := Measure(frame, MaxFrame)
	if err != nil {
		t.Fatal(err)
	}
	if f, err := p.Parse(frame); err != nil || !proto.Equal(f.Body.(*Save), want) || int(f.Size) < len(frame) {
		t.Errorf("the message keeps %d bytes, and counts as %d: %v", f.Body.SizeVT(), f.Size, err)
	}
}

// Whatever Measure lets through must parse to no more than it said, or the bound could be got round.
func FuzzMeasure(f *testing.F) {
	f.Add(encoded(&Save{Key: "k", Entries: []*Entry{{Key: []byte("k")}, {}}, Outbox: &Outbox{Parties: []string{""}}}))
	f.Add(encoded(&Request{Chain: []string{"", ""}, Trace: &Trace{Parent: "p"}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		p, err := Measure(frame, MaxFrame)
		if err != nil {
			return
		}
		parsed, err := p.Parse(frame)
		if err != nil {
			return
		}
		if again, err := Measure(encoded(parsed.Body), MaxFrame); err != nil || again.unknown || again.Bytes > 4*p.Bytes {
			t.Fatalf("it measured %+v, and what was parsed measures %+v: %v", p, again, err)
		}
	})
}

func BenchmarkMeasure(b *testing.B) {
	id, key, body := NewID(func() uint64 { return 1 }), "default/counter/some-key", make([]byte, 200)
	for name, m := range map[string]Message{
		"request": &Request{Seq: 1 << 20, Op: Op_CALL, Key: key, Method: "add", Body: body, IdempotencyKey: id, TimeoutMs: 9500, TimeoutFrom: 1 << 40},
		"reply":   &Reply{Seq: 1 << 20, Id: id, Home: "us-east", Generation: 1, Host: "host-1", Body: body, HeldUs: 50},
		"save": &Save{
			Term: 1, Key: key, Id: id, Generation: 1, Seq: 1000,
			Entries: []*Entry{{Key: []byte("s"), Value: body}, {Key: []byte(id), Value: body}},
		},
	} {
		frame := encoded(m)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = Measure(frame, MaxFrame)
			}
		})
	}
}
