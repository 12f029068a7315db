package wire

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMeasuringAddsUpEveryKeyInBoundedSteps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 200 {
		var (
			stored []*Entry
			wanted [][]byte
			want   int64
		)
		for i, gap := 0, 1+random.IntN(60); i < 3000; i++ {
			e := &Entry{Key: fmt.Appendf(nil, "u%04d", i), Value: make([]byte, random.IntN(20))}
			exists := random.IntN(3) > 0
			if exists {
				stored = append(stored, e)
			}
			if random.IntN(gap) == 0 {
				if wanted = append(wanted, e.Key); exists {
					want += SizeOf([]*Entry{e}).State
				}
			}
		}
		find := func(key []byte) int {
			i, _ := slices.BinarySearchFunc(stored, key, func(e *Entry, key []byte) int { return bytes.Compare(e.Key, key) })
			return i
		}
		for len(wanted) > 0 {
			m := &ReadPage{To: []byte(LazyKeysEnd), Measure: wanted[:min(len(wanted), MaxMeasured)]}
			page, seeks, _ := m.Answer(func(from, _ []byte, _ bool, visit func(key, value []byte) bool) {
				for i := find(from); i < len(stored) && visit(stored[i].Key, stored[i].Value); {
					i++
				}
			})
			if page.Measured == 0 || seeks > maxSeeks || find(page.From) != find(page.To) {
				t.Fatalf("round %d: %d seeks measured %d keys, and found nothing from %q to %q", round, seeks, page.Measured, page.From, page.To)
			}
			wanted, want = wanted[page.Measured:], want-page.MeasuredBytes
		}
		if want != 0 {
			t.Fatalf("round %d: the sizes add up to %d bytes too few", round, want)
		}
	}
}

func FuzzJournalPart(f *testing.F) {
	part := JournalPart([]*Entry{{Key: []byte("ua"), Deleted: true}, {Key: []byte("ub"), Value: []byte("B")}})
	f.Add(part.Key, part.Value)
	f.Add(part.Key, part.Value[:len(part.Value)-1])
	f.Fuzz(func(t *testing.T, key, value []byte) {
		writes, ok := ParseJournalPart(&Entry{Key: key, Value: value})
		if ok && !bytes.Equal(JournalPart(writes).Value, value) || !ok && bytes.Equal(key, part.Key) && bytes.Equal(value, part.Value) {
			t.Errorf("%q is taken for %v, %v", value, writes, ok)
		}
	})
}
