package httpapi

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// buffered is a connection whose kernel gives the answers that a test chooses.
type buffered struct {
	net.Conn
	http.ResponseWriter
	sending func() (uint64, bool)
}

func (b *buffered) Write(p []byte) (int, error) { return b.Conn.Write(p) }
func (b *buffered) Sending() (uint64, bool)     { return b.sending() }

func (b *buffered) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	b.Conn, buffers, err = http.NewResponseController(b.ResponseWriter).Hijack()
	return b, buffers, err
}

func TestAListenerWhosePingWaitsInTheSendBufferStaysWhileItReads(t *testing.T) {
	const active = 5 * time.Minute
	for name, reads := range map[string]bool{"it reads": true, "its kernel takes a trickle": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, began := make(doorman, 2), time.Now()
				sending := func() (uint64, bool) { return uint64(min(time.Since(began), active)), reads }
				way := dialPipe(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					SocketHandler(d).ServeHTTP(&buffered{ResponseWriter: w, sending: sending}, r)
				}), actors+"k/connect")
				<-d
				go func() { _, _ = io.Copy(io.Discard, way.client) }() // it answers no ping
				if time.Sleep(active); (len(d) == 0) != reads {
					t.Errorf("it is still connected: %v", len(d) == 0)
				}
				if time.Sleep(2 * (pingEvery + patience)); len(d) == 0 {
					t.Error("the node keeps a client that has stopped")
				}
			})
		})
	}
}
