package backup

import (
	"bytes"
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
)

func FuzzFile(f *testing.F) {
	file, _ := sample(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, damaged []byte) {
		if keys, err := readAll(damaged); err == nil && !bytes.Equal(damaged, file) {
			t.Fatalf("it is taken for a whole backup of %q", keys)
		}
	})
}

// FuzzBundle goes behind the checksums. Whatever the homes answer, every actor must get one verdict.
func FuzzBundle(f *testing.F) {
	f.Add(wire.Marshal(&wire.Bundle{Actors: []*wire.ActorState{{Key: "a", Entries: []*wire.Entry{{Key: []byte("u")}}}, {Key: "b"}}}), []byte{1, 2, 0})
	f.Fuzz(func(t *testing.T, message, kinds []byte) {
		bundle := new(wire.Bundle)
		if bundle.UnmarshalVT(message) != nil {
			return
		}
		var want, done []string
		for _, a := range bundle.Actors {
			want = append(want, a.Key)
		}
		o := NewOffer(nil, 1, bundle, func(key string, _ *wire.Verdict) { done = append(done, key) })
		for m := o.Next(); m != nil; m = o.Next() {
			var verdicts []*wire.Verdict
			for range m.Pieces {
				v := &wire.Verdict{Kind: wire.Verdict_RESTORED}
				if len(kinds) > 0 {
					v.Kind, v.Home, kinds = wire.Verdict_Kind(kinds[0]%10)-1, string(rune(kinds[0]/100)), kinds[1:]
				}
				verdicts = append(verdicts, v)
			}
			o.Take(verdicts)
		}
		if slices.Sort(want); !slices.Equal(want, slices.Sorted(slices.Values(done))) {
			t.Fatalf("%q got verdicts, of %q", done, want)
		}
	})
}
