package httpapi

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"berth.dev/berth/internal/wire"
)

func TestTheKernelKeepsLittleForAClientThatDoesNotRead(t *testing.T) {
	inHalls(t, func(h *hall) {
		g := h.admit("")
		post := &wire.Post{Data: make([]byte, 1000)}
		for len(g.told) == 0 { // until its own queue overflows
			h.audience.Deliver(post)
			time.Sleep(time.Microsecond)
		}
		var kept int
		var err error
		if closed := hijackedOf(g.socket.conn).tcp().Control(func(fd int) { kept, err = unix.IoctlGetInt(fd, unix.SIOCOUTQNSD) }); closed != nil || err != nil {
			h.Fatal(closed, err)
		}
		const segment = 64 << 10
		if h.Logf("%d bytes", kept); kept > maxUnsent+segment {
			h.Errorf("the kernel keeps %d bytes for one socket", kept)
		}
	})
}
