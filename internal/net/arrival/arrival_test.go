package arrival

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
)

func TestBytesCountFromTheFirstStallSinceTheirSocketWasEmpty(t *testing.T) {
	const s = time.Second
	d, now := newDetector(0), time.Duration(0)
	runUntil := func(end time.Duration) {
		for ; now <= end; now += tickEvery {
			d.tick(now)
		}
	}
	expect := func(what string, emptyAt, readAt, want time.Duration) {
		t.Helper()
		if got := d.earliest(emptyAt, readAt); got != want {
			t.Errorf("%s: the bytes count from %v, want %v", what, got, want)
		}
	}
	runUntil(10 * s)
	expect("no stall", 1*s, 10*s, 10*s)
	expect("read before the first tick after a thaw", 1*s, 20*s, 10*s)
	now = 20 * s
	runUntil(25 * s)
	expect("read long after the thaw", 1*s, 25*s, 10*s)
	expect("seen empty after the thaw", 21*s, 25*s, 25*s)
	now = 30 * s
	runUntil(31 * s)
	expect("unread through two stalls", 1*s, 31*s, 10*s)
	expect("seen empty between two stalls", 21*s, 31*s, 25*s)
	for range maxStalls {
		now += s
		d.tick(now)
	}
	expect("unread through stalls that are forgotten", 21*s, now, 21*s)
}

// The stalls of this test are entries in a detector of its own. TestAnAbandonedRequestNeverStarts, in e2e, freezes a process.
func TestOnlyBytesThatMayHaveWaitedAreCharged(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	defer tcp.Close()
	l := &listener{TCPListener: tcp, stalls: newDetector(clock.Now() + time.Hour), emptyAt: clock.Now()}
	dial := func() net.Conn {
		c, err := net.Dial("tcp", tcp.Addr().String())
		must(err)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	accept := func() *Conn {
		c, err := l.Accept()
		must(err)
		t.Cleanup(func() { _ = c.Close() })
		return c.(*Conn)
	}
	send := func(from net.Conn) {
		_, err := from.Write([]byte("request"))
		must(err)
	}
	arrival := func(at *Conn) time.Duration {
		_, err := at.Read(make([]byte, 64))
		must(err)
		return at.Arrived()
	}
	awaitReadable := func(c *Conn) {
		for isEmpty(c.raw) {
			time.Sleep(time.Millisecond)
		}
	}
	busyCaller, busy := dial(), accept()
	idleCaller, idle := dial(), accept()

	frozeAt := clock.Now()
	send(busyCaller)
	awaitReadable(busy)
	newCaller := dial()
	send(newCaller)
	must(newCaller.Close())
	for backlog, _ := tcp.SyscallConn(); isEmpty(backlog); {
		time.Sleep(time.Millisecond)
	}
	thawedAt := clock.Now()
	l.stalls.history.Store(&history{stalls: []stall{{frozeAt, thawedAt}}})
	checkOpenSockets()

	backlogged := accept()
	if arrival(busy) > frozeAt || arrival(backlogged) > frozeAt {
		t.Error("a request that waited through a stall passes for a new one")
	}
	send(idleCaller)
	send(busyCaller)
	if arrival(idle) < thawedAt || arrival(busy) < thawedAt {
		t.Error("a request that came after a stall is charged for it")
	}

	if _, err := backlogged.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a read after a hang-up got %v", err)
	}
	must(idle.SetReadDeadline(time.Now()))
	if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !os.IsTimeout(err) {
		t.Errorf("a read after its deadline got %v", err)
	}
}
