package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/base/kv"
)

// A leader hears of its end only between turns, and its replica meanwhile applies what the next one commits.
func TestATermsReaderShowsNothingOfALaterTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRack(t, vfs.NewMem(), "", 3, 1, inBubble)
		time.Sleep(10 * time.Second)
		first := r.commit(0, rackEvent{}, put("key", "first"))
		var seen string
		visit := func(_, value []byte) bool {
			seen = string(value)
			return true
		}
		reads := map[string]func(){
			"Get": func() {
				value, _ := first.Reader.Get([]byte("key"))
				seen = string(value)
			},
			"Scan": func() { first.Reader.Scan([]byte("k"), []byte("l"), visit) },
			"Cursor": func() {
				c := kv.OpenCursor(first.Reader, []byte("k"), []byte("l"))
				defer c.Close()
				c.Each(visit)
			},
		}
		for name, read := range reads {
			if seen = ""; !kv.DuringTerm(read) || seen != "first" {
				t.Fatalf("during its term, %s shows %q", name, seen)
			}
		}

		old := r.stores[first.machine].Load()
		members := old.Members()[0].CloneVT()
		slices.Reverse(members.Voters)
		old.Reseat(0, members)
		time.Sleep(5 * time.Second)
		second := r.commit(0, first, put("key", "second"))
		if second.Term == first.Term {
			t.Fatal("the shard was not handed over")
		}
		time.Sleep(time.Second)
		r.wantValue(first, "key", "second")
		for name, read := range reads {
			if seen = ""; kv.DuringTerm(read) || seen != "" {
				t.Errorf("after its term, %s goes on, and shows %q", name, seen)
			}
		}
	})
}
