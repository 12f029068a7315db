package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// link returns both ends of a connection between nodes. Only the first is running.
func link(t testing.TB) (from, to *Conn) {
	conns := make(chan *Conn)
	s := listen(t, func(c *Conn, _ *wire.Hello) {
		conns <- c
		<-t.Context().Done()
	})
	from, _, err := Dial(t.Context(), s.address, s.ca.Client(), &wire.Hello{Role: wire.Hello_NODE})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(from.Close)
	go func() { _ = from.Run(ignore) }()
	return from, <-conns
}

func send(t *testing.T, c *Conn, bodies ...wire.Message) {
	t.Helper()
	for _, m := range bodies {
		if !c.Send(wire.Frame{Body: m}) {
			t.Fatalf("a %T was refused", m)
		}
	}
}

// receive runs a connection until so many frames have come.
func receive(t *testing.T, c *Conn, count int) (frames []wire.Frame) {
	t.Helper()
	defer time.AfterFunc(time.Minute, c.Close).Stop() // pings would keep it open for ever, if a frame were missing
	err := c.Run(func(f wire.Frame) {
		if frames = append(frames, f); len(frames) == count {
			c.Close()
		}
	})
	if len(frames) < count {
		t.Fatalf("%d of %d frames came, and then: %v", len(frames), count, err)
	}
	return frames
}

func placeOf[M wire.Message](frames []wire.Frame) int {
	return slices.IndexFunc(frames, func(f wire.Frame) bool { _, is := f.Body.(M); return is })
}

// The receiver reads nothing until all has been sent, so the link is as narrow as can be.
func TestAClassPassesThoseBelowIt(t *testing.T) {
	const backlog = 24
	for name, large := range map[string]wire.Message{"replies": &wire.Reply{Body: make([]byte, 1<<20)}, "appends": &wire.Replication{Data: make([]byte, 1<<20)}} {
		t.Run(name, func(t *testing.T) {
			from, to := link(t)
			send(t, from, slices.Repeat([]wire.Message{large}, backlog)...)
			send(t, from, new(wire.Request), new(wire.Status))
			time.Sleep(2 * wire.ControlPatience)
			frames := receive(t, to, backlog+2)
			if status := placeOf[*wire.Status](frames); status > backlog/2 {
				t.Errorf("a status waited behind %d frames", status)
			}
			if call := placeOf[*wire.Request](frames); name == "replies" && call > backlog/2 || name == "appends" && call < backlog {
				t.Errorf("a small call had place %d", call)
			}
		})
	}
}

func TestAGrantFollowsItsFeedOnAQuietLink(t *testing.T) {
	const rounds = 100
	from, to := link(t)
	for i := range uint64(rounds) {
		send(t, from, &wire.Feed{Position: i + 1}, &wire.Grant{Position: i + 1})
	}
	var fed uint64
	for _, f := range receive(t, to, 2*rounds) {
		if m, ok := f.Body.(*wire.Feed); ok {
			fed = m.Position
		} else if wanted := f.Body.(*wire.Grant).Position; wanted > fed {
			t.Fatalf("the Grant of position %d came at %d", wanted, fed)
		}
	}
}

func TestEachClassArrivesWholeAndInOrder(t *testing.T) {
	const count = 600
	from, to := link(t)
	share := limit.NewPool(1 << 30).NewShare()
	from.ChargeQueueTo(share)
	random, sent := rand.New(rand.NewPCG(1, 0)), map[wire.Class][][]byte{}
	for i := range count {
		data := bytes.Repeat([]byte{byte(i), 'x', byte(i >> 8)}, random.IntN(1<<random.IntN(18)))
		f := wire.Frame{Body: []wire.Message{
			&wire.Replication{Data: data}, &wire.Replication{Data: data, Control: true}, &wire.Reply{Body: data},
			&wire.Copy{Entries: []*wire.Entry{{Value: data}}},
		}[random.IntN(4)]}
		send(t, from, f.Body)
		sent[f.Class()] = append(sent[f.Class()], f.Append(nil))
	}
	for i, f := range receive(t, to, count) {
		if !bytes.Equal(f.Append(nil), sent[f.Class()][0]) {
			t.Fatalf("frame %d, of class %d, is not the next that was sent", i, f.Class())
		}
		sent[f.Class()] = sent[f.Class()][1:]
	}
	from.mu.Lock()
	defer from.mu.Unlock()
	if from.account.apart > 0 {
		t.Errorf("%d bytes are still counted", from.account.apart)
	}
}

func TestBackgroundFramesCountAgainstTheQueuesMemory(t *testing.T) {
	const pool = 16 << 20
	from, _ := link(t)
	share := limit.NewPool(pool).NewShare()
	from.ChargeQueueTo(share)
	for from.Send(wire.Frame{Body: &wire.Reply{Body: make([]byte, 1<<20)}}) {
	}
	if held := share.Held(); held == 0 || held > pool {
		t.Errorf("it holds %d bytes", held)
	}
	send(t, from, new(wire.Status))
}

// Pings pass background frames, so their echoes alone no longer bound a frame's age.
func TestABackgroundFrameIsNotDeliveredTooLate(t *testing.T) {
	const echoAge = time.Second
	for _, c := range []struct {
		body    wire.Message
		waited  time.Duration
		arrives bool
	}{
		{new(wire.Request), wire.MaxFrameAge - 2*echoAge, true},
		{new(wire.Request), wire.MaxFrameAge - echoAge, false},
		{new(wire.Copy), wire.MaxFrameAge - echoAge, false},
		{new(wire.Reply), wire.MaxFrameAge, true},
	} {
		conn, fragment := new(Conn), wire.Fragment{Class: wire.Background, Age: c.waited, Data: wire.Frame{Body: c.body}.Append(nil)}
		conn.heard.Store(int64(echoAge))
		conn.in.buf = append(fragment.AppendHeader(nil), fragment.Data...)
		if _, arrives, err := conn.nextFromNode(); err != nil || arrives != c.arrives {
			t.Errorf("for a %T that waited %v, delivery is %t, with the error %v", c.body, c.waited, arrives, err)
		}
	}
}

func TestAFragmentThatOverrunsItsFrameEndsTheConnection(t *testing.T) {
	conn, fragment := new(Conn), wire.Fragment{Data: append(request(1, 10).Append(nil), 0)}
	conn.in.buf = append(fragment.AppendHeader(nil), fragment.Data...)
	if _, ok, err := conn.nextFromNode(); ok || err == nil {
		t.Error("it was taken")
	}
}

func TestTheGatewayOfADelayedFrameIsTold(t *testing.T) {
	gateway, home := wire.NodeAddr(0, 0), wire.NodeAddr(1, 0)
	large := make([]byte, wire.MaxFrame*3/4) // more than the sockets hold
	for _, f := range []wire.Frame{
		{From: gateway, To: home, Shard: 3, Body: &wire.Request{Seq: 7, Body: large}},
		{From: home, To: gateway, Shard: 3, Body: &wire.Reply{Seq: 7, Body: large}},
	} {
		from, _ := link(t)
		notices := make(chan wire.Frame, 16)
		from.OnDelay(func(notice wire.Frame) { notices <- notice })
		from.Send(f)
		from.tellOfDelays(clock.Now() + noticeAfter)
		if told := <-notices; told.To != gateway || told.Shard != 3 || told.Body.(*wire.Delayed).Seq != 7 {
			t.Errorf("for a %T, the notice is %v", f.Body, told)
		}
	}
}

func TestTheAllowanceFollowsWhatTheLinkCarries(t *testing.T) {
	var a allowance
	var now time.Duration
	for _, perSecond := range []int{2 << 20, 500 << 20, 20 << 20, 100 << 10} {
		for range 1000 {
			now += time.Millisecond
			a.note(now, perSecond/1000)
		}
		if got := a.bytes(); got < max(leastAllowance, perSecond/100) || got > max(leastAllowance, perSecond/20) {
			t.Errorf("at %d bytes a second it is %d", perSecond, got)
		}
	}
}
