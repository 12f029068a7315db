package wan

import (
	"net"
	"testing"
	"time"
)

func TestBytesAreNeverStampedBeforeTheLastWasSent(t *testing.T) {
	r := &rig{TB: t, front: listen(t)}
	near := r.dial()
	far, err := newSocket(r.own(r.front.Accept()).(*net.TCPConn))
	check(t, err)
	defer far.close()
	for range 1000 {
		var sent [2]time.Time
		for i := range sent {
			sent[i] = time.Now()
			r.send(near, "a")
		}
		for got, buf := 0, make([]byte, 2); got < len(sent); {
			n, stamp, err := far.read(buf)
			check(t, err)
			if got += n; stamp.Before(sent[got-1]) {
				t.Fatalf("stamped %v early", sent[got-1].Sub(stamp))
			}
		}
	}
}
