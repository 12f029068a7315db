package transport

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// One that asks for a WebSocket shows its token only later, and the pre-auth pool that it goes on to may be full.
func TestAStrangerIsCountedUntilItIsHandedOver(t *testing.T) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		t.Fatal(err)
	}
	few := syscall.Rlimit{Cur: min(files.Cur, 512), Max: files.Max} // for a pre-auth pool of 128
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &few); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files) }()

	s := listen(t, func(c *Conn, _ *wire.Hello) {
		<-t.Context().Done()
		_ = c.Stream().Close()
	})
	var strangers []net.Conn
	for range few.Cur/4 + 1 {
		c, _, err := Dial(t.Context(), s.address, s.ca.Client(), &wire.Hello{Role: wire.Hello_WEB})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Stream().Close()
		strangers = append(strangers, c.Stream())
	}
	_ = strangers[0].SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := strangers[0].Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the oldest was left open")
	}
}
