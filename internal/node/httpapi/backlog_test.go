package httpapi

import (
	"testing"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

var longest = make([]byte, wire.MaxPost)

// stall gives one long message each to new sockets that write nothing, until one is refused.
func stall(b *backlog) (stalled []*socket) {
	for range 2 * maxBacklog / len(longest) {
		s := newSocket(b)
		if !s.Deliver(&wire.Post{Data: longest}) {
			break
		}
		stalled = append(stalled, s)
	}
	return stalled
}

func TestANamespacesSlowSocketsShareOneBound(t *testing.T) {
	pool := limit.NewPool(maxBacklog)
	evil := newBacklog(pool)
	stalled := stall(evil)
	if held := len(stalled) * len(longest); held > maxBacklog || held < maxBacklog/2 {
		t.Fatalf("they hold %d bytes", held)
	}
	modest := newSocket(newBacklog(pool))
	if !modest.Deliver(&wire.Post{Data: longest}) || !newSocket(evil).Deliver(&wire.Post{Data: longest[:smallUnwritten/2]}) {
		t.Fatal("another namespace's socket, or one with little waiting, was dropped")
	}
	for _, s := range append(stalled, modest) {
		s.end()
	}
	if again := stall(evil); len(again) != len(stalled) {
		t.Fatalf("there was room for %d, and now for %d", len(stalled), len(again))
	}
}

func TestABroadcastCountsOnce(t *testing.T) {
	b, post := newBacklog(limit.NewPool(maxBacklog)), &wire.Post{Data: longest}
	var all []*socket
	for i := range 20_000 {
		if all = append(all, newSocket(b)); !all[i].Deliver(post) {
			t.Fatalf("socket %d was dropped", i)
		}
	}
	for _, s := range all {
		s.release(s.next())
		s.end()
	}
	if len(b.holders) > 0 {
		t.Fatal("it is still held")
	}
}

func TestAllOfAPostCountsWhileItWaits(t *testing.T) {
	long := string(longest)
	for part, post := range map[string]func() *wire.Post{
		"reason":          func() *wire.Post { return &wire.Post{Reason: long} },
		"one exception":   func() *wire.Post { return &wire.Post{Except: []string{long}} },
		"many exceptions": func() *wire.Post { return &wire.Post{Except: append(make([]string, 100), long)} },
	} {
		b, waiting := newBacklog(limit.NewPool(maxBacklog)), 0
		for waiting <= maxBacklog && newSocket(b).Deliver(post()) {
			waiting += len(long)
		}
		if waiting > maxBacklog {
			t.Errorf("posts with a long %s wait uncounted", part)
		}
	}
}
