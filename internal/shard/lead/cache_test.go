package lead

import (
	"fmt"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestTheCacheNeverCutsARecordShort(t *testing.T) {
	for _, size := range []int{1<<16 - 2, 1<<16 + 10} {
		var c Cache
		c.Put("key", make([]byte, size))
		if got := c.Get("key"); got != nil && len(got) != size {
			t.Errorf("%d bytes came back as %d", size, len(got))
		}
	}
}

func TestTheCacheKeepsWhatIsUsed(t *testing.T) {
	var c Cache
	holds := func(key, want string) {
		t.Helper()
		if got := string(c.Get(key)); got != want {
			t.Fatalf("%s has %q, want %q", key, got, want)
		}
	}
	for _, key := range []string{"used", "unused", "changed"} {
		c.Put(key, []byte("first"))
	}
	filler := strings.Repeat("k", wire.MaxKey)
	for i := range 2 * cacheBytes / len(filler) {
		c.Put(fmt.Sprint(filler, i), []byte("filler"))
		holds("used", "first")
		if i == cacheBytes/len(filler) {
			c.Drop("changed") // from the old shelf
			holds("changed", "")
		}
	}
	holds("unused", "")

	c.fresh.spans[wire.HashKey("alike")] = c.fresh.spans[wire.HashKey("used")]
	holds("alike", "")
}
