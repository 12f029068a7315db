package transport

import (
	"math/rand/v2"
	"testing"
)

func TestACutEndsAtTheEndOfEachRecordAndNowhereElse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var stream []byte
	ends := map[int]bool{}
	for _, size := range []int{1, 0, 255, 256, 0, 0, maxRecord + 256, 17, 4, 5} {
		stream = append(stream, 23, 3, 3, byte(size>>8), byte(size))
		for range size {
			stream = append(stream, byte(random.Uint32()))
		}
		ends[len(stream)] = true
	}
	for _, most := range []int{1, 2, 3, 7, 300, len(stream)} {
		var records recordCutter
		for at := 0; at < len(stream); {
			offered := min(1+random.IntN(most), len(stream)-at)
			want := 1
			for want < offered && !ends[at+want] {
				want++
			}
			if got := records.cut(stream[at : at+offered]); got != want {
				t.Fatalf("at %d, took %d of %d bytes; want %d", at, got, offered, want)
			}
			at += want
		}
	}
}
