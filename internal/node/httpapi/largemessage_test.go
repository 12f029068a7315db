package httpapi

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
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
				s.accept(received{data: data, reserved: reserved}, make(doorman, 1))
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

// A ping cannot pass the message, so the client has no way to answer it.
func TestAClientThatKeepsReadingALargeMessageGetsAllOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, perSecond = 9 << 20, 128 << 10 // a board of 20,000 shapes, at 1 Mbit/s
		a := &slowActor{doorman: make(doorman, 4)}
		way := dialPipe(t, SocketHandler(a), actors+"k/connect")
		a.client.Deliver(&wire.Post{Size: size, Data: make([]byte, size)})
		for got := 0; got < size; got += perSecond {
			time.Sleep(time.Second)
			if _, err := io.CopyN(io.Discard, way.client, perSecond); err != nil {
				t.Fatalf("it is cut off after %d of %d bytes: %v", got, size, err)
			}
		}
	})
}

func TestAClientThatTalksAndNeverReadsGivesBackItsLargeMessages(t *testing.T) {
	large := func() *wire.Post { return &wire.Post{Size: 2 * wire.MaxPost, Data: make([]byte, 2*wire.MaxPost)} }
	for name, posts := range map[string][]*wire.Post{"being written": {large()}, "behind a small one": {{}, large(), large()}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &slowActor{doorman: make(doorman, 100)}
				way := dialPipe(t, SocketHandler(a), actors+"k/connect")
				share := a.client.(*socket).backlog.share
				before := share.Held()
				for _, post := range posts {
					a.client.Deliver(post)
				}
				for began := time.Now(); time.Since(began) <= 2*pingEvery+patience; time.Sleep(5 * time.Second) {
					if _, err := way.client.Write(clientFrame(2, 1)); err == nil {
						synctest.Wait()
						a.client.Handled(1)
					}
				}
				if held := share.Held() - before; held != 0 {
					t.Errorf("it still holds %d bytes of the room for its namespace's large messages", held)
				}
			})
		})
	}
}

func TestALargeMessageWaitsForAnActorThatIsBehind(t *testing.T) {
	limit.AccountOf(limit.Party{}) // other tests share it, so it must not be made under the simulated clock
	synctest.Test(t, func(t *testing.T) {
		const earlier = 7
		a := &slowActor{doorman: make(doorman, 100)}
		way := dialPipe(t, SocketHandler(a), actors+"k/connect")
		sent := make(chan error, 1)
		go func() {
			_, err := way.client.Write(append(bytes.Repeat(clientFrame(2, 1), earlier), clientFrame(2, 2*wire.MaxPost)...))
			sent <- err
		}()
		for range earlier {
			time.Sleep(10 * time.Second)
			a.client.Handled(1)
		}
		if err := <-sent; err != nil {
			t.Errorf("the node hung up, though it was the one that had stopped reading: %v", err)
		}
		a.client.Ended()
	})
}

func TestASlowUploadDoesNotHoldUpTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, m := newBacklog(limit.NewPool(maxBacklog)), tenantsMeter(24<<20) // about that of a node with 1 GiB
		upload := func(message io.Reader) error {
			s := newSocket(b)
			s.meter, s.unfinished = m, time.NewTimer(time.Hour)
			data, reserved, err := s.readRest(nil, message)
			if err == nil {
				s.accept(received{data: data, reserved: reserved}, make(doorman, 1))
				time.Sleep(time.Second)
				s.Handled(len(data))
			}
			return err
		}
		rest, slowClient := io.Pipe()
		defer slowClient.CloseWithError(io.ErrUnexpectedEOF)
		go func() { _ = upload(io.MultiReader(bytes.NewReader(make([]byte, 20<<20)), rest)) }() // it never finishes
		time.Sleep(time.Second)

		// The second finds the room taken, until the first has been handled.
		var others sync.WaitGroup
		for range 2 {
			others.Go(func() {
				if err := upload(bytes.NewReader(make([]byte, 9<<20))); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Second / 2)
		}
		others.Wait()
	})
}
