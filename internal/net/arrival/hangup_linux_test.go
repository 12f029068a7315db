package arrival

import (
	"net"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
)

func TestALongBacklogSkipsCallersThatHaveHungUp(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	defer tcp.Close()
	gone, err := net.Dial("tcp", tcp.Addr().String())
	must(err)
	_, err = gone.Write([]byte("a request"))
	must(err)
	must(gone.Close())
	waiting, err := net.Dial("tcp", tcp.Addr().String())
	must(err)
	defer waiting.Close()

	l := &listener{TCPListener: tcp, stalls: newDetector(clock.Now() + time.Hour), emptyAt: clock.Now() - longBacklog}
	accepted, err := l.Accept()
	must(err)
	defer accepted.Close()
	if accepted.RemoteAddr().String() != waiting.LocalAddr().String() {
		t.Error("it accepted the caller that had gone")
	}
}
