package arrival

import (
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
)

// awaitAcceptor returns once some goroutine is waiting for a connection.
func awaitAcceptor() {
	for buf := make([]byte, 1<<20); ; time.Sleep(time.Millisecond) {
		for stack := range strings.SplitSeq(string(buf[:runtime.Stack(buf, true)]), "\n\n") {
			if strings.Contains(stack, "[IO wait") && strings.Contains(stack, "(*listener).Accept") {
				return
			}
		}
	}
}

func TestAnIdleListenerLooksAgainAfterAStall(t *testing.T) {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	l := Listen(tcp).(*listener)
	defer l.Close()
	l.stalls = newDetector(clock.Now() + time.Hour)
	accepted := make(chan net.Conn)
	go func() {
		c, err := l.Accept()
		if err != nil {
			t.Error(err)
		}
		accepted <- c
	}()
	awaitAcceptor()
	thawedAt := clock.Now()
	l.stalls.history.Store(&history{stalls: []stall{{thawedAt - time.Second, thawedAt}}})
	interruptListeners()
	awaitAcceptor()

	dialledAt := clock.Now()
	caller, err := net.Dial("tcp", tcp.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	c := <-accepted
	if c == nil {
		return
	}
	defer c.Close()
	if l.emptyAt < dialledAt {
		t.Error("the wait for a connection counts as a standing backlog")
	}
	if time.Duration(c.(*Conn).emptyAt.Load()) < thawedAt {
		t.Error("a connection that came after a stall is charged for it")
	}
}
