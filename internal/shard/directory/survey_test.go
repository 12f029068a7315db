package directory

import (
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Here "a2" is version 2 of the key a.
func TestNewsIsWhatTheDiskLacks(t *testing.T) {
	for _, c := range []struct{ name, disk, page, want string }{
		{"empty page", "a1", "", ""},
		{"empty disk", "", "a1 b1", "a1 b1"},
		{"nothing new", "a1 b2", "a1 b2", ""},
		{"the disk is ahead", "a3 b1", "a2 b1", ""},
		{"newer versions", "a1 b1 c1", "a2 b1 c2", "a2 c2"},
		{"keys before, between and after", "b1 d1", "a1 b1 c1 d1 e1", "a1 c1 e1"},
		{"keys that only the disk has", "a9 c9 d1 f9", "b1 d1 e1", "b1 e1"},
	} {
		d := &Directory{t: &lead.Term{Config: lead.Config{Reader: storedBindings{bindings: parse(c.disk)}}}}
		var got []string
		for _, b := range d.news(parse(c.page)) {
			got = append(got, fmt.Sprint(b.Key, b.Version))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want [%s]", c.name, got, c.want)
		}
	}
}

func parse(list string) (bindings []*wire.Binding) {
	for _, word := range strings.Fields(list) {
		bindings = append(bindings, &wire.Binding{Key: word[:1], Version: uint64(word[1] - '0')})
	}
	return bindings
}

// storedBindings can only be scanned: news exists to avoid a Get of each.
type storedBindings struct {
	kv.Reader
	bindings []*wire.Binding
}

func (s storedBindings) Scan(from, to []byte, visit func(key, value []byte) bool) {
	for _, b := range s.bindings {
		key, record := string(lead.Bindings)+b.Key, &wire.Record{Binding: &wire.Binding{Version: b.Version}}
		if string(from) <= key && key < string(to) && !visit([]byte(key), wire.Marshal(record)) {
			return
		}
	}
}
