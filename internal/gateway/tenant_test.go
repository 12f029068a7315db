package gateway

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// mill is a stage whose two namespaces' hosts share one queue, which answers five calls a millisecond.
type mill struct {
	*stage
	queue           []wire.Frame
	served, refused map[string]int
	cost, credit    int // of one of the modest namespace's calls, over the flood's
	stalled         bool
}

func newMill(t *testing.T) *mill {
	m := &mill{stage: newStage(t), served: map[string]int{}, refused: map[string]int{}}
	m.g.Cluster.Namespaces = []string{"flood", "modest"}
	return m
}

var hostOf = map[string]wire.Addr{"flood": host1, "modest": host2}

func (m *mill) offer(namespace string, n int) {
	for range n {
		request := call()
		request.Key = namespace + "/counter/" + strconv.Itoa(int(m.g.Random()%crowdSize))
		m.g.Submit(m.now, request, func(r *wire.Reply) {
			if r.Error != nil {
				m.refused[namespace]++
			} else {
				m.served[namespace]++
			}
		})
		m.route()
	}
}

func (m *mill) route() {
	for len(m.sent) > 0 {
		for _, f := range m.take() {
			if ask, ok := f.Body.(*wire.Ask); ok {
				namespace, _, _ := strings.Cut(ask.Key, "/")
				answer := runs(x, hostOf[namespace], 1)
				answer.Seq, answer.Binding.Key = ask.Seq, ask.Key
				m.g.Receive(m.now, wire.Frame{From: self, Body: answer})
			} else {
				m.queue = append(m.queue, f)
			}
		}
	}
}

func (m *mill) run(d time.Duration, flood, modest int) {
	clear(m.served)
	clear(m.refused)
	for range d / ms {
		m.offer("flood", flood)
		m.offer("modest", modest)
		m.wait(ms)
		n := 0
		for m.credit = min(m.credit, 0) + 5; !m.stalled && m.credit > 0 && n < len(m.queue); n++ {
			if m.credit--; m.queue[n].To == hostOf["modest"] {
				m.credit -= m.cost
			}
		}
		m.answer(m.queue[:n], new(wire.Reply))
		m.queue = m.queue[n:]
		m.route()
	}
}

func TestTheNamespaceThatFloodsIsTheOneRefused(t *testing.T) {
	m := newMill(t)
	m.run(time.Second, 1, 1)
	m.run(5*time.Second, 20, 1)
	t.Logf("served %v, refused %v, and %d wait", m.served, m.refused, len(m.queue))
	if m.refused["modest"] > 0 || m.served["flood"] < 19_000 || len(m.queue) > 1000 {
		t.Fail()
	}

	m.run(5*time.Second, 20, 10)
	t.Logf("served %v, refused %v, and %d wait", m.served, m.refused, len(m.queue))
	if m.served["modest"] < 11_000 || m.served["flood"] < 11_000 || len(m.queue) > 1000 {
		t.Error("two that flood do not share alike")
	}

	m.run(2*maxIdleReviews*reviewEvery, 0, 0)
	if g := m.g; g.usage != (usage{}) || g.busy != 0 || len(g.byNamespace) > 0 {
		t.Errorf("%+v is left, of %d namespaces", g.usage, len(g.byNamespace))
	}
}

func TestAFewCostlyCallsCannotKeepAQueueLong(t *testing.T) {
	m := newMill(t)
	m.run(time.Second, 1, 1)
	m.cost = 10
	m.run(20*time.Second, 5, 1)
	if t.Logf("served %v, refused %v, and %d wait", m.served, m.refused, len(m.queue)); len(m.queue) > 300 {
		t.Fail()
	}
}

func TestSlowReadersShareOneBudget(t *testing.T) {
	m := newMill(t)
	broken, next := map[string]int{}, uint64(0)
	// open starts a stream, and returns a way to emit on it, or nil if it is refused.
	open := func(namespace string) func(bytes int) {
		next++
		request := &wire.Request{Seq: next, Op: wire.Op_CALL, Key: namespace + "/counter/k", Method: "tell"}
		m.g.Stream(m.now, request, Caller{ID: host1, Send: func(p *wire.Part) { broken[namespace] += len(p.Error.GetCode()) }}, func(*wire.Reply) {})
		if m.route(); len(m.queue) == 0 {
			return nil
		}
		f := m.queue[0]
		m.answer(m.queue, &wire.Reply{Opened: true})
		m.queue = nil
		return func(bytes int) {
			m.g.Receive(m.now, wire.Frame{From: f.To, Body: &wire.Part{Seq: f.Body.(*wire.Request).Seq, Body: make([]byte, bytes)}})
			m.take()
		}
	}
	var streams []func(int)
	for range 1000 {
		streams = append(streams, open("flood"))
	}
	for range 8 {
		for _, emit := range streams {
			if emit(stream.Window / 8); m.g.unread > 2*maxUnread {
				t.Fatalf("%d bytes are unread", m.g.unread)
			}
		}
	}
	emit := open("modest")
	for range 8 {
		emit(stream.Window / 8)
	}
	if broken["flood"] == 0 || broken["modest"] != 0 {
		t.Errorf("broken: %v", broken)
	}
	if m.g.HangUp(host1); m.g.usage != (usage{}) {
		t.Errorf("%+v is left", m.g.usage)
	}
}

func TestAHostThatLiesAboutItsTimingsGetsNobodyElseRefused(t *testing.T) {
	for lie, like := range map[string]*wire.Reply{
		"it held nothing":   {},
		"the disk was slow": {HeldUs: 300_000, SavingUs: 300_000},
	} {
		m := newMill(t)
		m.offer("flood", 10)
		m.offer("modest", 10)
		m.answer(m.queue, &wire.Reply{SavingUs: 1})
		for m.queue = nil; m.now < 2*time.Second; m.queue = nil {
			m.offer("flood", 10)
			m.wait(300 * ms)
			m.answer(m.queue, like)
		}
		if m.offer("modest", 100); m.refused["modest"] > 0 {
			t.Errorf("it says that %s, and %d of another's calls are refused", lie, m.refused["modest"])
		}
	}
}

// The other namespace makes two calls a second, and its handlers take four seconds over each.
func TestCallersWhoSayThatTheyWaitedHoldBackNobodyElse(t *testing.T) {
	m := newMill(t)
	m.run(time.Second, 1, 1)
	var handling []wire.Frame
	for step := range 1000 {
		late := call()
		late.Key, late.TimeoutFrom = "flood/counter/1", int64(m.now-300*ms-time.Duration(step)*5*ms)
		m.g.Submit(m.now, late, func(*wire.Reply) {})
		if step%50 == 0 {
			m.offer("modest", 1)
		}
		m.route()
		for _, f := range m.queue {
			if f.To == hostOf["modest"] {
				handling = append(handling, f)
			} else {
				m.answer([]wire.Frame{f}, new(wire.Reply))
			}
		}
		m.queue = nil
		if len(handling) > 8 {
			m.answer(handling[:1], &wire.Reply{HeldUs: 4_000_000})
			handling = handling[1:]
		}
		if m.g.byNamespace["modest"].queue.cost > 0 || m.refused["modest"] > 0 {
			t.Fatalf("a call was held back after %v", time.Duration(step)*10*ms)
		}
		m.wait(10 * ms)
	}
}
