package host

import (
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// crowd plays the home of many actors, each named by one letter, and notes whose questions it is asked.
type crowd struct {
	*story
	asked []string
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{story: leasedStory(t)}
	c.shard.driver = c
	return c
}

func (c *crowd) Send(f wire.Frame) {
	switch m := f.Body.(type) {
	case *wire.Load:
		if len(m.From) > 0 {
			c.asked = append(c.asked, m.Id)
		}
	case *wire.Save:
		c.asked = append(c.asked, m.Id)
	}
}

// load brings an actor a call and a page, which is the last if next is empty.
func (c *crowd) load(id, from, next string) {
	call, page := c.request(id), c.state()
	call.Id, page.Id, page.From, page.Next = id, id, []byte(from), []byte(next)
	c.hear(nodeA, call)
	c.hear(c.leader, page)
}

func (c *crowd) wantAsked(ids ...string) {
	c.t.Helper()
	if !slices.Equal(c.asked, ids) {
		c.t.Fatalf("the home was asked about %q, want %q", c.asked, ids)
	}
	c.asked = nil
}

func TestBulkyQuestionsTakeTurnsAndSmallOnesPass(t *testing.T) {
	c := newCrowd(t)
	for _, id := range []string{"a", "b", "c"} {
		c.load(id, "", "")
		c.finish("", "k="+strings.Repeat("v", bulkWindow/2))
	}
	c.load("d", "", "more")
	c.load("e", "", "more")
	c.load("f", "", "")
	c.finish("", "k=v")
	c.wantAsked("a", "b", "f")

	c.pass(resendEvery + time.Millisecond)
	c.wantAsked("f") // the bulky ones are given longer

	c.hear(c.leader, &wire.Saved{Term: c.term, Id: "a", Generation: c.generation, Seq: 1})
	c.wantAsked("c")
	for _, id := range []string{"d", "b"} { // one that waits, and one whose turn it is
		c.hear(c.leader, &wire.Order{Term: c.term, Kind: wire.Order_EVICT, Key: testKey, Id: id, Generation: c.generation})
	}
	c.wantAsked("e")
	c.load("e", "more", "")
	c.hear(c.leader, &wire.Saved{Term: c.term, Id: "c", Generation: c.generation, Seq: 1})
	if b := c.shard.bulk; b.asked != 0 || len(b.waiting) != 0 {
		t.Fatalf("left over: %+v", b)
	}
}

func TestJournalsGiveTheirTurnsToTheOldest(t *testing.T) {
	c := newCrowd(t)
	c.hear(c.leader, &wire.Lease{Term: c.term, Session: c.session, Duration: 1, ClusterVersion: wire.Version2})
	part := strings.Repeat("v", partBytes)
	for _, id := range []string{"a", "b", "c"} {
		c.load(id, "", "")
		c.finish("", "x="+part, "y="+part, "z="+part)
		c.pass(time.Millisecond)
	}
	c.load("-", "", "")
	c.finish("", "x="+part) // it needs no journal
	saved := map[string]uint64{}
	for i := range 3*7 + 1 { // every Save
		id := c.asked[i]
		saved[id]++
		c.pass(time.Millisecond)
		c.hear(c.leader, &wire.Saved{Term: c.term, Id: id, Generation: c.generation, Seq: saved[id]})
	}
	// Each has three parts to stage, a small commit that waits for no turn, and three parts to apply. The plain Save stays fourth.
	c.wantAsked(strings.Split("aaa-abbbcbccacaabbbccc", "")...)
}

func TestAnUnansweredSaveIsRepeatedLessAndLessOften(t *testing.T) {
	c := newCrowd(t)
	c.load("a", "", "")
	c.finish("done", "k", "v")
	for range 100 {
		c.pass(100 * time.Millisecond)
	}
	c.wantAsked("a", "a", "a", "a", "a", "a") // at 0, 0.4, 1.2, 2.8, 6 and 9.2 s
}

func TestASaveIsRepeatedAsSoonAsItsLeaderIsConnectedAgain(t *testing.T) {
	c := newCrowd(t)
	c.load("a", "", "")
	c.finish("done", "k", "v")
	for range 30 {
		c.pass(100 * time.Millisecond)
	}
	c.wantAsked("a", "a", "a", "a")
	c.shard.Reconnected(c.now, nodeB)
	c.wantAsked()
	c.shard.Reconnected(c.now, nodeA)
	c.wantAsked("a")
}

func TestASaveIsNotRepeatedWhileEarlierOnesAreBeingAnswered(t *testing.T) {
	c := newCrowd(t)
	for _, id := range []string{"a", "b", "c", "lost", "d"} {
		c.load(id, "", "")
		c.finish("", "k=v")
		c.pass(time.Millisecond)
	}
	c.wantAsked("a", "b", "c", "lost", "d")
	for _, id := range []string{"a", "b", "c", "d"} {
		c.pass(resendEvery * 3 / 4)
		c.wantAsked()
		c.hear(c.leader, &wire.Saved{Term: c.term, Id: id, Generation: c.generation, Seq: 1})
	}
	c.pass(time.Millisecond)
	c.wantAsked("lost") // since a later one has been answered
}

func TestOnlyTheNewestSaveIsRepeatedToASilentLeader(t *testing.T) {
	for _, then := range []string{"answer", "reconnect", "silence"} {
		c := newCrowd(t)
		for _, id := range []string{"older", "newest"} {
			c.load(id, "", "")
			c.finish("", "k=v")
			c.pass(time.Millisecond)
		}
		c.wantAsked("older", "newest")
		c.pass(resendEvery)
		c.wantAsked("newest")
		if then == "answer" {
			c.hear(c.leader, &wire.Saved{Term: c.term, Id: "newest", Generation: c.generation, Seq: 1})
		}
		c.hear(c.leader, &wire.Order{Term: c.term, Kind: wire.Order_EVICT, Key: testKey, Id: "newest", Generation: c.generation})
		switch then {
		case "reconnect":
			c.shard.Reconnected(c.now, c.leader)
		case "silence":
			c.pass(7 * resendEvery)
		}
		c.pass(time.Millisecond)
		c.wantAsked("older")
	}
}
