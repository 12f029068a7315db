package kv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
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
	filler := strings.Repeat("k", 512)
	for i := range 2 * cacheBytes / len(filler) {
		c.Put(fmt.Sprint(filler, i), []byte("filler"))
		holds("used", "first")
		if i == cacheBytes/len(filler) {
			c.Drop("changed") // from the old shelf
			holds("changed", "")
		}
	}
	holds("unused", "")

	c.fresh.spans[xxhash.Sum64String("alike")] = c.fresh.spans[xxhash.Sum64String("used")]
	holds("alike", "")
}

func TestARecordWhoseLengthVariesDoesNotPushOthersOut(t *testing.T) {
	c, random := NewCache(1<<20), rand.New(rand.NewPCG(1, 1))
	c.Put("quiet", []byte("stays"))
	want := map[string]string{}
	for i := range 100_000 {
		key, size := fmt.Sprint(random.IntN(10)), 1+random.IntN(250)
		if i%1000 == 0 {
			size = 1000
		}
		if got := string(c.Get(key)); got != want[key] {
			t.Fatalf("%s has %q, want %q", key, got, want[key])
		}
		want[key] = strings.Repeat(fmt.Sprint(i%10), size)
		c.Replace(key, []byte(want[key]))
	}
	if c.Get("quiet") == nil {
		t.Error("ten busy keys have turned the cache over")
	}
}
