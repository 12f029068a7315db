package whiteboard

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/actor/actortest"
)

// visitor is a page's end of a socket.
type visitor struct {
	*actortest.Conn
	t *testing.T
}

func newBoard(t *testing.T) *actortest.Actor {
	h := actortest.NewHost(Kind())
	t.Cleanup(h.Close)
	return h.Actor("whiteboard", "harbour")
}

func visit(t *testing.T, a *actortest.Actor, edition string, from int) visitor {
	t.Helper()
	conn, err := a.Connect(url.Values{"edition": {edition}, "from": {fmt.Sprint(from)}})
	if err != nil {
		t.Fatal(err)
	}
	return visitor{conn, t}
}

func (v visitor) send(r request) {
	v.t.Helper()
	data, _ := json.Marshal(r)
	if err := v.Send(actor.Binary(data)); err != nil {
		v.t.Fatal(err)
	}
}

// draw sends a pen's marks with these numbers, each of nearly the largest size.
func (v visitor) draw(pen string, numbers ...int) {
	v.t.Helper()
	for _, n := range numbers {
		v.send(request{Draw: &mark{pen, n, "#2456d6", 4, slices.Repeat([]point{{1599.9, 999.9}}, 250)}})
	}
}

func (v visitor) events() (events []event) {
	for _, m := range v.Received() {
		var e event
		if err := json.Unmarshal(m.Data, &e); err != nil {
			v.t.Fatal(err)
		}
		events = append(events, e)
	}
	return events
}

// sees checks the marks that have come since it last looked, each written as its place, pen and number.
func (v visitor) sees(want ...string) {
	v.t.Helper()
	var got []string
	for _, e := range v.events() {
		for i := 0; e.Log != nil && i < len(e.Log.Marks); i++ {
			var m mark
			_ = json.Unmarshal(e.Log.Marks[i], &m)
			got = append(got, fmt.Sprintf("%d:%s%d", e.Log.From+i, m.Pen, m.N))
		}
	}
	if !slices.Equal(got, want) {
		v.t.Errorf("it got %q, not %q", got, want)
	}
}

func TestAMarkSentTwiceIsSavedOnce(t *testing.T) {
	a := newBoard(t)
	ann, bob := visit(t, a, "", 0), visit(t, a, "", 0)
	ann.draw("ann", 1, 2)
	bob.draw("bob", 1)
	a.Crash()

	// Ann heard only of her first mark. Her old socket is not yet known to be dead, and still delivers.
	again := visit(t, a, actortest.State[board](a).Edition, 1)
	again.draw("ann", 2, 3, 4)
	ann.draw("ann", 3)
	again.sees("1:ann2", "2:bob1", "3:ann3", "4:ann4")
	bob.sees("0:ann1", "1:ann2", "2:bob1", "3:ann3", "4:ann4")
}

func TestAPageThatHasAnotherLogGetsAllOfThisOne(t *testing.T) {
	for name, end := range map[string]func(*actortest.Actor){"destroyed": (*actortest.Actor).Destroy, "lost": (*actortest.Actor).LoseState} {
		t.Run(name, func(t *testing.T) {
			a := newBoard(t)
			visit(t, a, "", 0).draw("ann", 1)
			old := actortest.State[board](a).Edition
			end(a)
			visit(t, a, "", 0).draw("bob", 1, 2)
			visit(t, a, old, 1).sees("0:bob1", "1:bob2")
		})
	}
}

func TestABoardKeepsItsOlderMarksWhenDisksGoBack(t *testing.T) {
	a := newBoard(t)
	ann := visit(t, a, "", 0)
	ann.draw("ann", 1)
	old, disks := actortest.State[board](a).Edition, a.Backup()
	ann.draw("ann", 2)
	a.RollBack(disks)
	visit(t, a, old, 2).sees("0:ann1")
	if people := actortest.State[board](a).People; people != 1 {
		t.Errorf("%d people are on the board, which has one socket", people)
	}
}

func TestAFullBoardRefusesMarksAndIsReadInPages(t *testing.T) {
	a := newBoard(t)
	ann, marks := visit(t, a, "", 0), 0
	for ; actortest.State[board](a).Size < maxBoardSize; marks++ {
		ann.draw("ann", marks+1)
	}
	ann.Received()
	ann.draw("ann", marks+1)
	if got := ann.events(); len(got) != 1 || !got[0].Full {
		t.Errorf("a mark too many got %v", got)
	}

	bob, has, pages := visit(t, a, "", 0), 0, 0
	for more := true; more; pages++ {
		page := bob.events()[0].Log
		if page.From != has {
			t.Fatalf("after %d marks came those from %d", has, page.From)
		}
		has, more = has+len(page.Marks), page.More
		bob.send(request{Read: &has})
	}
	if has != marks || pages != maxBoardSize/pageSize {
		t.Errorf("%d of %d marks came, in %d pages", has, marks, pages)
	}
}

func TestNonsenseClosesOnlyItsOwnSocket(t *testing.T) {
	const good = `{"draw": {"pen": "p", "n": 1, "colour": "#000000", "width": 4, "points": [[1, 2]]}}`
	a := newBoard(t)
	bob := visit(t, a, "", 0)
	for _, message := range []string{
		"hello", `{"read": -1}`, `{"read": 1}`, `{"point": {"colour": "url(x)"}}`,
		good + strings.Repeat(" ", maxMessage),
		strings.Replace(good, `"p"`, `""`, 1),
		strings.Replace(good, `"n": 1`, `"n": 0`, 1),
		strings.Replace(good, "#000000", "red", 1),
		strings.Replace(good, "4", "400", 1),
		strings.Replace(good, "[1, 2]", "", 1),
		strings.Replace(good, "[1, 2]", "[1, 2000]", 1),
	} {
		if visit(t, a, "", 0).Send(actor.Text(message)) == nil {
			t.Errorf("it took %.100s", message)
		}
	}
	if err := bob.Send(actor.Text(good)); err != nil {
		t.Fatal(err)
	}
	bob.sees("0:p1")
}

// A connection goes though its close hook fails, as one does that overruns, and that hook's changes are dropped.
func TestAFailedCloseHookDoesNotLeaveSomebodyOnTheBoard(t *testing.T) {
	kind := Kind().(actor.Spec[board])
	kind.OnClose = func(*actor.Context, *board, actor.Conn, int, string) error { return errors.New("no") }
	h := actortest.NewHost(kind)
	t.Cleanup(h.Close)
	a := h.Actor("whiteboard", "harbour")
	visit(t, a, "", 0).Close(1000, "")
	visit(t, a, "", 0)
	if people := actortest.State[board](a).People; people != 1 {
		t.Errorf("%d people are on the board, which has one socket", people)
	}
}

func TestPeopleComeAndGo(t *testing.T) {
	a := newBoard(t)
	ann, bob := visit(t, a, "", 0), visit(t, a, "", 0)
	for range maxPeople - 2 {
		visit(t, a, "", 0)
	}
	if _, err := a.Connect(nil); err == nil {
		t.Error("a crowded board let another in")
	}
	bob.Received()
	ann.send(request{Point: &pointer{point{1, 2}, "#000000"}})
	ann.Close(1006, "")
	bob.send(request{Ping: true})
	if got := bob.events(); len(got) != 3 || got[0].Cursor.ID != ann.ID() || got[1].Left != ann.ID() || got[2].Pong.People != maxPeople-1 {
		t.Errorf("Bob got %+v", got)
	}
}

// A socket whose node has died stays listed for some seconds, and its page comes back sooner.
func TestAPageThatComesBackIsCountedOnce(t *testing.T) {
	a := newBoard(t)
	open := func(page string) visitor {
		conn, err := a.Connect(url.Values{"page": {page}})
		if err != nil {
			t.Fatal(err)
		}
		return visitor{conn, t}
	}
	ann, bob := open("ann"), open("bob")
	bob.Received()
	open("ann")
	bob.send(request{Ping: true})
	got := bob.events()
	if people := got[len(got)-1].Pong.People; people != 2 || got[0].Left != ann.ID() {
		t.Errorf("Bob counts %d people, and got %+v; want 2, and the end of Ann's old cursor", people, got)
	}
}
