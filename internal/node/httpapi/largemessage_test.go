package httpapi

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

func TestEphemeralMessagesNeverCloseASlowSocket(t *testing.T) {
	s := newSocket(newBacklog(limit.NewPool(maxBacklog)))
	for range 10_000 {
		s.Offer(&wire.Post{Data: make([]byte, 4<<10)})
	}
	if s.ephemeral > 2*maxUnwrittenEphemeral || !s.Deliver(new(wire.Post)) {
		t.Fatalf("with %d ephemeral bytes waiting, it takes no other message", s.ephemeral)
	}
	if s.end(); s.backlog.share.Held() != 0 {
		t.Errorf("%d bytes are still held", s.backlog.share.Held())
	}
}

func TestTheLargestMessageFitsTheSmallestNodeWithRoomBehindIt(t *testing.T) {
	s := newSocket(newBacklog(limit.NewPool(32 << 20)))
	largest := &wire.Post{Size: wire.MaxMessage}
	release := s.Hold(largest)
	if release == nil || s.Hold(&wire.Post{Size: wire.MaxPost + 1}) != nil {
		t.Fatal("there must be room for one large message, and no more")
	}
	if !s.Deliver(largest) || !s.Deliver(&wire.Post{Data: longest}) {
		t.Fatal("the socket was dropped")
	}
	release()
	if s.end(); s.backlog.share.Held() != 0 {
		t.Errorf("%d bytes are still held", s.backlog.share.Held())
	}
}

// Together they are more than the account holds, and each has a part of it before any can finish.
func TestLargeMessagesFromManyClientsDoNotWaitForEachOther(t *testing.T) {
	const clients = 6
	b, message, results := newBacklog(limit.NewPool(maxBacklog)), make([]byte, wire.MaxMessage), make(chan error)
	account := (*meter)(nil).account()
	for i := range clients {
		go func() {
			s := newSocket(b)
			s.unfinished = time.NewTimer(time.Hour)
			rest := io.Reader(bytes.NewReader(message))
			if i == 0 {
				rest = io.MultiReader(rest, iotest.ErrReader(io.ErrUnexpectedEOF))
			}
			data, reserved, err := s.readRest(nil, rest)
			if err == nil {
				s.awaitRoom(len(data), reserved)
				time.Sleep(50 * time.Millisecond)
				s.Handled(len(data))
			}
			results <- err
		}()
	}
	broken := 0
	for range clients {
		if err := <-results; errors.Is(err, io.ErrUnexpectedEOF) {
			broken++
		} else if err != nil {
			t.Error(err)
		}
	}
	if broken != 1 || len(b.overdraft) != 0 || account.Tight() {
		t.Errorf("%d messages were cut short, or memory was not given back", broken)
	}
}
