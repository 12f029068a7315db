package transport

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// link returns both ends of a connection between nodes. Only the first is running.
func link(t testing.TB) (from, to *Conn) { return connect(t, wire.Hello_NODE) }

func connect(t testing.TB, role wire.Hello_Role) (from, to *Conn) {
	conns := make(chan *Conn)
	s := listen(t, func(c *Conn, _ *wire.Hello) {
		conns <- c
		<-t.Context().Done()
	})
	from, _, err := Dial(t.Context(), s.address, s.ca.Client(), &wire.Hello{Role: role, Addr: 1})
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
	t.Run("replies", func(t *testing.T) {
		from, to := link(t)
		send(t, from, slices.Repeat([]wire.Message{&wire.Reply{Body: make([]byte, 1<<20)}}, backlog)...)
		send(t, from, new(wire.Request), new(wire.Status))
		time.Sleep(2 * wire.ControlPatience)
		first := receive(t, to, backlog/2+1)
		if status, call := placeOf[*wire.Status](first), placeOf[*wire.Request](first); status < 0 || call < 0 {
			t.Errorf("among the first %d frames, a status had place %d and a small call %d", len(first), status, call)
		}
	})
	t.Run("appends", func(t *testing.T) {
		from, to := link(t)
		send(t, from, slices.Repeat([]wire.Message{&wire.Replication{Data: make([]byte, 1<<20)}}, backlog)...)
		send(t, from, new(wire.Replication), new(wire.Status)) // a request would rightly be dropped, if those took over 4 s
		time.Sleep(2 * wire.ControlPatience)
		frames := receive(t, to, backlog+2)
		if status := placeOf[*wire.Status](frames); status > backlog/2 {
			t.Errorf("a status waited behind %d frames", status)
		}
		if last, ok := frames[backlog+1].Body.(*wire.Replication); !ok || len(last.Data) > 0 {
			t.Error("a small append passed the large ones")
		}
	})
}

// drivenByHand returns a link's sending end, and what seals its next bytes and returns the frames that end in them.
func drivenByHand(t *testing.T) (*Conn, func() []wire.Frame) {
	from, to := newBareConn(nil), new(Conn)
	from.tls, from.driver, from.hasClasses, from.socket.driven = noCipher{from.socket}, idleDriver{}, true, true
	from.lastPing, from.overtaken.pingedAt = clock.Now(), clock.Now()
	return from, func() (frames []wire.Frame) {
		from.allowance = allowance{}
		sealed, _, err := from.seal(nil, clock.Now())
		to.in.buf = append(to.in.buf, sealed...)
		for ok := true; ok && err == nil; {
			var f wire.Frame
			if f, ok, err = to.nextFromNode(); ok {
				frames = append(frames, f)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		return frames
	}
}

// Without pings, both ends would close a link that is delivering steadily, once its backlog took 4 s.
func TestPingsPassABacklogOfCalls(t *testing.T) {
	from, next := drivenByHand(t)
	send(t, from, &wire.Replication{Data: make([]byte, 8*leastAllowance)})
	for range 4 {
		from.Ping()
		if frames := next(); len(frames) != 1 || placeOf[*wire.Ping](frames) != 0 {
			t.Fatalf("in place of a ping came %v", frames)
		}
	}
}

func TestOfABacklogThatIsTooOldOnlyRaftsPacketsArrive(t *testing.T) {
	from, next := drivenByHand(t)
	from.overtaken.pingedAt -= wire.MaxTimeout
	appends := &wire.Replication{Data: make([]byte, 3*leastAllowance)}
	send(t, from, appends, &wire.Request{Seq: 1, Body: make([]byte, leastAllowance)}, appends)
	next()
	send(t, from, &wire.Request{Seq: 2}) // this one is passed before the driver has taken it
	from.Ping()
	next()
	send(t, from, &wire.Request{Seq: 3})
	from.Ping()
	var got []uint64
	for range 8 {
		for _, f := range next() {
			switch m := f.Body.(type) {
			case *wire.Replication:
				got = append(got, 0)
			case *wire.Request:
				got = append(got, m.Seq)
			}
		}
	}
	if !slices.Equal(got, []uint64{0, 0, 3}) {
		t.Errorf("the requests came as %v, where 0 is an append", got)
	}
}

// The receiver adds the time since its own last ping that was echoed, which the sender cannot know.
func TestACallThatPingsHavePassedSaysItsAge(t *testing.T) {
	const waited = time.Second
	from, next := drivenByHand(t)
	from.overtaken.pingedAt -= waited
	send(t, from, &wire.Replication{Data: make([]byte, leastAllowance)}, new(wire.Request))
	from.Ping()
	next()
	sealed, _, _ := from.seal(nil, clock.Now())
	for range 2 { // the rest of the append, and the request
		fragment, ok := wire.ParseFragment(sealed[wire.LengthSize:frameLength(sealed)])
		if !ok || fragment.Age < waited {
			t.Fatalf("that it is a fragment is %t, and its age is %v", ok, fragment.Age)
		}
		sealed = sealed[frameLength(sealed):]
	}
}

// A host's SDK may be of any release, and so takes no fragments.
func TestALeaseWaitsForOneLargeFrameAtMost(t *testing.T) {
	const backlog = 6
	for _, c := range []struct{ large, control wire.Message }{
		{&wire.Request{Body: make([]byte, 3*maxSealed)}, new(wire.Lease)},
		{&wire.Reply{Body: make([]byte, 3*maxSealed)}, new(wire.Heartbeat)},
	} {
		from, next := drivenByHand(t)
		from.hasClasses, from.ofHost = false, true
		send(t, from, slices.Repeat([]wire.Message{c.large}, backlog)...)
		frames := next()
		send(t, from, c.control, &wire.Heartbeat{Gone: true})
		for from.tookInParts || !from.nothingQueued() {
			frames = append(frames, next()...)
		}
		frames = slices.DeleteFunc(frames, func(f wire.Frame) bool { _, is := f.Body.(*wire.Ping); return is })
		if len(frames) != backlog+2 || frames[1].Class() != wire.Control {
			t.Fatalf("of %d frames, the second is a %T", len(frames), frames[1].Body)
		}
		if last, _ := frames[backlog+1].Body.(*wire.Heartbeat); !last.GetGone() {
			t.Error("a host's last heartbeat passed other frames")
		}
	}
}

// Behind such a backlog on a narrow link, the client would hear no echo for 4 s, hang up, and send every call again.
func TestPingsAndCallsPassAClientsLargeReplies(t *testing.T) {
	const backlog = 6
	from, next := drivenByHand(t)
	from.hasClasses, from.toClient = false, true
	for seq := range uint64(backlog) {
		send(t, from, &wire.Reply{Seq: seq, Body: make([]byte, maxSealed)})
	}
	frames := next()
	send(t, from, &wire.Reply{Opened: true, Body: make([]byte, maxSealed)}, new(wire.Part))
	from.Ping()
	from.pinged.Store(int64(clock.Now()))
	for from.tookInParts {
		frames = append(frames, next()...)
		send(t, from, new(wire.Status)) // the large ones must not wait for a pause in the rest
	}
	var large uint64
	var opened, passed, pinged bool
	for _, f := range frames {
		switch m := f.Body.(type) {
		case *wire.Reply:
			if opened = opened || m.Opened; !m.Opened && m.Seq != large {
				t.Fatalf("reply %d came in place of %d", m.Seq, large)
			} else if !m.Opened {
				large++
			}
		case *wire.Part:
			passed = opened && large <= 2
		case *wire.Ping:
			pinged = pinged || large <= 2 && m.Echo
		}
	}
	if !passed || !pinged || large != backlog || from.account.apart > 0 {
		t.Errorf("%d large replies came, and %d bytes are still counted. That an echo passed is %t, and a whole stream %t", large, from.account.apart, pinged, passed)
	}
}

func TestAnEchoTellsAClientOfTheBacklogThatItPassed(t *testing.T) {
	const waited = time.Second
	node, _ := drivenByHand(t)
	now := clock.Now()
	node.toClient, node.lastPing, node.classes.background = true, now-pingEvery, []*backgroundFrame{{queued: now - waited}}
	node.pinged.Store(int64(now))
	echo, _, err := (&decoder{buf: node.appendPings(nil, now)}).next(wire.MaxFrame)
	if err != nil {
		t.Fatal(err)
	}
	client := new(Conn)
	client.heard.Store(int64(now))
	if client.notePing(echo.Body.(*wire.Ping)); client.RoundTrip() != waited {
		t.Errorf("the round trip is %v", client.RoundTrip())
	}
}

func TestAHeartbeatPassesWhatTheKernelHasNotTaken(t *testing.T) {
	const backlog = 24
	host, node := connect(t, wire.Hello_HOST)
	send(t, host, slices.Repeat([]wire.Message{&wire.Reply{Body: make([]byte, 1<<20)}}, backlog)...)
	send(t, host, new(wire.Heartbeat))
	if placeOf[*wire.Heartbeat](receive(t, node, 4)) < 0 {
		t.Error("it waited behind four large replies")
	}
}

// Each class in turn is sent faster than the link carries it, and the others must still get through in a few steps.
func TestAFloodOfOneClassStarvesNoOther(t *testing.T) {
	page := make([]byte, leastAllowance/2)
	small := map[wire.Class]wire.Message{wire.Control: new(wire.Status), wire.Calls: new(wire.Replication), wire.Background: new(wire.Copy)}
	for flooded, flood := range map[wire.Class]wire.Message{
		wire.Control:    &wire.Replication{Data: page, Control: true},
		wire.Calls:      &wire.Replication{Data: page},
		wire.Background: &wire.Copy{Entries: []*wire.Entry{{Value: page}}},
	} {
		for _, ofHost := range []bool{false, true} {
			from, next := drivenByHand(t)
			from.hasClasses, from.ofHost = !ofHost, ofHost
			for step := range 6 {
				send(t, from, slices.Repeat([]wire.Message{flood}, 20)...)
				for class, m := range small {
					if class == flooded || ofHost && flooded != wire.Control && class != wire.Control {
						continue // it keeps its place in the flood
					}
					send(t, from, m)
					from.classes.controlDue = 0 // as after ControlPatience
					if !slices.ContainsFunc(next(), func(f wire.Frame) bool { return reflect.TypeOf(f.Body) == reflect.TypeOf(m) && f.Length() < len(page) }) {
						t.Fatalf("at step %d of a flood of class %d, one of class %d was left behind", step, flooded, class)
					}
				}
			}
		}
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
	// So many frames are about 1 MB, which is many allowances, and yet too little for any to expire on a slow machine.
	const count, underWay = 600, 50
	from, to := link(t)
	share := limit.NewPool(1 << 30).NewShare()
	from.ChargeQueueTo(share)
	arrived := make(chan wire.Frame, count)
	random, sent := rand.New(rand.NewPCG(1, 0)), map[wire.Class][][]byte{}
	defer time.AfterFunc(time.Minute, to.Close).Stop()
	for i := range count + underWay {
		if i == underWay {
			go func() { _ = to.Run(func(f wire.Frame) { arrived <- f }); close(arrived) }()
		}
		if i >= underWay {
			f, ok := <-arrived
			if !ok || !bytes.Equal(f.Append(nil), sent[f.Class()][0]) {
				t.Fatalf("frame %d, of class %d, is not the next that was sent", i-underWay, f.Class())
			}
			sent[f.Class()] = sent[f.Class()][1:]
		}
		if i < count {
			data := bytes.Repeat([]byte{byte(i), 'x', byte(i >> 8)}, random.IntN(1<<random.IntN(18)))
			f := wire.Frame{Body: []wire.Message{
				&wire.Replication{Data: data}, &wire.Replication{Data: data, Control: true}, &wire.Reply{Body: data},
				&wire.Copy{Entries: []*wire.Entry{{Value: data}}},
			}[random.IntN(4)]}
			send(t, from, f.Body)
			sent[f.Class()] = append(sent[f.Class()], f.Append(nil))
		}
	}
	to.Close()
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
