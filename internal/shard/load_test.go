package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	loadKey   = kind + "k"
	loadPages = 32
)

// bigLoad is a host that asks for an actor's 8 MiB as the protocol says, but never repeats itself.
type bigLoad struct {
	*stage
	host  *host
	first *wire.State
	want  []byte // nil once it has every page
	taken int    // entries
	sent  int    // pages, by the home
	lose  int    // which of those
}

func newBigLoad(t *testing.T) *bigLoad {
	s := newStage(t, 3)
	s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: loadKey, Create: true}})
	s.run(200 * time.Millisecond)
	h := s.hostNamed(t, "a1")
	l := &bigLoad{stage: s, host: h, first: h.woken, want: []byte("0")}
	for i := range loadPages {
		s.say(h, &wire.Save{
			Term: h.term, Key: loadKey, Id: l.first.Id, Generation: 1, Seq: uint64(i + 1), StateBytes: int64(i+1) * wire.EntrySize(2, wire.PageBytes),
			Entries: []*wire.Entry{{Key: fmt.Append([]byte{wire.UserPrefix}, i), Value: make([]byte, wire.PageBytes)}},
		})
		s.run(3 * tick)
	}
	l.catchPages()
	return l
}

func (l *bigLoad) catchPages() {
	s := l.stage
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if page, ok := f.Body.(*wire.State); !ok {
			s.send(f)
		} else if l.sent++; l.sent != l.lose {
			s.after(tick, func() { l.take(page) })
		}
	}
}

func (l *bigLoad) ask() {
	l.say(l.host, &wire.Load{Session: l.host.session, Key: loadKey, Id: l.first.Id, Generation: 1, From: l.want})
}

func (l *bigLoad) take(page *wire.State) {
	if l.want == nil || !bytes.Equal(page.From, l.want) {
		return
	}
	if l.want, l.taken = page.Next, l.taken+len(page.Entries); l.want != nil {
		l.ask()
	}
}

func TestPagesOfALoadDoNotWaitForEachOther(t *testing.T) {
	l := newBigLoad(t)
	l.ask()
	if l.run((loadPages + 2) * tick); l.taken != loadPages {
		t.Errorf("%d of %d pages came in the time of half as many round trips", l.taken, loadPages)
	}
	if l.run(time.Second); l.sent != loadPages {
		t.Errorf("sent %d pages for %d", l.sent, loadPages)
	}
}

func TestReceiptsAreLoadedInSmallPages(t *testing.T) {
	const slots = 800
	l := newBigLoad(t)
	save := &wire.Save{Term: l.host.term, Key: loadKey, Id: l.first.Id, Generation: 1, Seq: loadPages + 1}
	for i := range slots {
		save.Entries = append(save.Entries, &wire.Entry{Key: fmt.Appendf([]byte{wire.ReceiptPrefix}, "%08d", i), Value: make([]byte, 1<<10)})
	}
	l.say(l.host, save)
	l.run(3 * tick)
	l.want = []byte{wire.ReceiptPrefix}
	l.ask()
	if l.run(time.Second); l.taken != slots+loadPages || l.sent < loadPages+10 {
		t.Errorf("%d entries came in %d pages", l.taken, l.sent)
	}
}

func TestALoadGoesBackToALostPage(t *testing.T) {
	t.Parallel()
	for _, lose := range []int{1, 10, loadPages - 1, loadPages} {
		l := newBigLoad(t)
		l.lose = lose
		l.ask()
		if l.run(time.Second); l.taken != lose-1 || l.sent > lose+3 {
			t.Errorf("with page %d lost, %d were sent and %d taken", lose, l.sent, l.taken)
		}
		l.ask()
		if l.run(time.Second); l.taken != loadPages {
			t.Errorf("with page %d lost, %d were taken after asking again", lose, l.taken)
		}
	}
}

// A host remembers an ended generation only for as long as a page that was sent before its end may take.
func TestNoPageLeavesAfterItsGenerationHasEnded(t *testing.T) {
	l := newBigLoad(t)
	l.ask()
	l.run(5 * tick)
	l.say(l.host, &wire.Stopped{Session: l.host.session, Key: loadKey, Id: l.first.Id, Generation: 1})
	l.run(tick)
	sent := l.sent
	if l.run(time.Second); l.sent > sent {
		t.Errorf("sent %d pages of a generation that had ended", l.sent-sent)
	}
}

// sleepingLargeActors leaves actors asleep in the first datacenter, each with two pages of state.
func (s *stage) sleepingLargeActors(count int) {
	for i := range count {
		h := s.hosts[wire.Addr(s.route(i).Host)]
		m := h.woken
		s.say(h, &wire.Save{
			Term: h.term, Key: m.Key, Id: m.Id, Generation: m.Generation, Seq: 1,
			Entries: []*wire.Entry{{Key: []byte{wire.UserPrefix, 1}, Value: make([]byte, 64<<10)}, {Key: []byte{wire.UserPrefix, 2}}},
		})
		s.say(h, &wire.Stopped{Session: h.session, Key: m.Key, Id: m.Id, Generation: m.Generation})
		s.run(100 * time.Millisecond)
	}
}

// route asks for the route to a numbered actor, as a gateway does for a call.
func (s *stage) route(actor int) (answer *wire.Answer) {
	s.onAnswer = func(m wire.Message) {
		if a, ok := m.(*wire.Answer); ok && a.Seq != 0 {
			answer = a
		}
	}
	s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: fmt.Sprint(kind, actor), Create: true}})
	for answer == nil {
		s.run(2 * tick)
	}
	s.run(2 * tick)
	return answer
}

func TestHostsThatAreFarBehindWithLoadsGetNoMoreActors(t *testing.T) {
	const burst = 40
	for name, drain := range map[string]func(*stage, *host){
		"the host asks for its newest": func(s *stage, h *host) {
			s.say(h, &wire.Load{Session: h.session, Key: h.woken.Key, Id: h.woken.Id, Generation: h.woken.Generation, From: h.woken.Next})
			s.run(2 * tick)
		},
		"the first pages were lost": func(s *stage, _ *host) { s.run(wire.MaxTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3)
			s.sleepingLargeActors(burst + 1)
			for i := range burst {
				if a := s.route(i); a.Error != nil {
					t.Fatalf("a burst of wakes was refused: %v", a.Error)
				}
			}
			s.run(2 * time.Second)
			if a := s.route(burst); a.Error.GetCode() != wire.CodeOverloaded {
				t.Fatalf("a wake joined a line that had stood for 2 s: %v", a)
			}
			if a := s.route(0); a.Error != nil {
				t.Fatalf("an actor that has a host was refused: %v", a.Error)
			}
			drain(s, s.hosts[wire.HostAddr(0)])
			if a := s.route(burst); a.Error != nil {
				t.Fatalf("a wake was refused after the line had gone: %v", a.Error)
			}
		})
	}
}
