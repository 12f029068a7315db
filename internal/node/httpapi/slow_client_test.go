package httpapi

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// A client has 30 s to read its last messages and its close, whatever it sends meanwhile.
func TestASlowClientGetsItsLastMessagesAndItsClose(t *testing.T) {
	const messages, size, pause = 3, 100, 7 * time.Second
	for name, meanwhile := range map[string][]byte{
		"it is silent": nil, "it acknowledges": clientFrame(2, 1), "it pings": clientFrame(opcodePing, 0),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &slowActor{doorman: make(doorman, 100)}
				way := dialPipe(t, SocketHandler(a), actors+"k/connect")
				var want []byte
				for range messages {
					a.client.Deliver(&wire.Post{Data: make([]byte, size)})
					want = append(append(want, finalBit|2, size), make([]byte, size)...)
				}
				a.client.Close(4000, "done")
				want = append(want, finalBit|opcodeClose, 6, 4000>>8, 4000&0xff, 'd', 'o', 'n', 'e')

				// A pipe has no buffer. Writes take turns by a channel, since a wait for the pipe's own mutex would stop the test's clock.
				turn := make(chan struct{}, 1)
				send := func() {
					turn <- struct{}{}
					_, _ = way.client.Write(meanwhile)
					<-turn
				}

				var got []byte
				for !bytes.HasSuffix(got, []byte("done")) {
					if meanwhile != nil {
						go send()
					}
					time.Sleep(pause)
					frame, err := nextFrame(way.client)
					if err != nil {
						t.Fatalf("it is cut off after %d of %d bytes: %v", len(got), len(want), err)
					}
					got = append(got, frame...)
				}
				if !bytes.Equal(got, want) {
					t.Errorf("it reads %x; want %x", got, want)
				}
			})
		})
	}
}

// If the node hung up first, the client's next bytes would reset the connection, and TCP would drop what it had yet to read.
func TestANodeThatHasSentItsCloseWaitsForTheAnswer(t *testing.T) {
	for name, end := range map[string]func(*slowActor, io.Writer){
		"the actor closes":     func(a *slowActor, _ io.Writer) { a.client.Close(4000, "") },
		"a message is refused": func(_ *slowActor, w io.Writer) { _, _ = w.Write([]byte{finalBit | 1, maskBit | 1, 0, 0, 0, 0, 0xff}) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &slowActor{doorman: make(doorman, 100)}
				way := dialPipe(t, SocketHandler(a), actors+"k/connect")
				<-a.doorman
				end(a, way.client)
				if frame, err := nextFrame(way.client); err != nil || frame[0] != finalBit|opcodeClose {
					t.Fatalf("it reads %x, %v", frame, err)
				}
				for _, c := range []struct {
					after time.Duration
					open  bool
				}{{patience - time.Second, true}, {2 * time.Second, false}} {
					time.Sleep(c.after)
					if _, err := way.client.Write(clientFrame(2, 1)); (err == nil) != c.open {
						t.Fatalf("after %v more, a write gets %v", c.after, err)
					}
				}
				if told := <-a.doorman; told == "a message" {
					t.Error("a message that came after the close is passed on")
				}
			})
		})
	}
}

// nextFrame reads the node's next frame that is no ping or pong. It must be short.
func nextFrame(r io.Reader) ([]byte, error) {
	for {
		frame := make([]byte, 2, 2+length16)
		if _, err := io.ReadFull(r, frame); err != nil {
			return nil, err
		}
		frame = frame[:2+int(frame[1])]
		if _, err := io.ReadFull(r, frame[2:]); err != nil || frame[0] != finalBit|opcodePing && frame[0] != finalBit|opcodePong {
			return frame, err
		}
	}
}

// Its pong would be behind the messages that the node has yet to read.
func TestAClientIsNotTakenForSilentWhileTheNodeIsNotReadingIt(t *testing.T) {
	sendAhead(t, 1)
	sendAhead(t, 3) // more than can be parked
}

// This makes the account outside any bubble, since its channel could otherwise be used only in that one.
var sharedAccount = limit.AccountOf(limit.Party{})

func sendAhead(t *testing.T, large int) {
	defer runtime.KeepAlive(sharedAccount)
	synctest.Test(t, func(t *testing.T) {
		const small = 500
		a := &slowActor{doorman: make(doorman, 2*small)}
		way := dialPipe(t, SocketHandler(a), actors+"k/connect")
		pings := make(chan struct{}, 100)
		go func() {
			_, _ = way.client.Write(slices.Concat(bytes.Repeat(clientFrame(2, 1), small), bytes.Repeat(clientFrame(2, 1e6), large), clientFrame(2, 1)))
			for range pings {
				_, _ = way.client.Write(clientFrame(opcodePong, 0))
			}
		}()
		var hungUp atomic.Bool
		go func() {
			defer close(pings)
			for frame := make([]byte, 2); !hungUp.Load(); pings <- struct{}{} {
				_, err := io.ReadFull(way.client, frame)
				hungUp.Store(err != nil)
			}
		}()
		for range 200 {
			time.Sleep(time.Second / 2)
			a.client.Handled(1)
		}
		if hungUp.Load() {
			t.Error("the node has hung up")
		}
		a.client.Close(1000, "")
		a.client.Ended() // which frees memory that other tests share
		time.Sleep(2 * patience)
	})
}

func TestAListenerThatIsFarBehindInItsBuffersStaysConnected(t *testing.T) {
	knownbug.Expect(t, "ephemeral-closes-slow-socket", "hung up on a client that was reading")
	synctest.Test(t, func(t *testing.T) {
		a := &slowActor{doorman: make(doorman, 2)}
		way := dialPipe(t, SocketHandler(a), actors+"k/connect")
		const size, messages = 100, 12_000
		var hungUp atomic.Bool
		buffered := make(chan byte, 2*messages) // the first of each frame
		go func() {
			defer close(buffered)
			for frame := make([]byte, 2+size); ; buffered <- frame[0] {
				if _, err := io.ReadFull(way.client, frame[:2]); err != nil {
					hungUp.Store(true)
					return
				}
				_, _ = io.ReadFull(way.client, frame[2:][:frame[1]])
			}
		}()
		for range messages {
			a.client.Offer(&wire.Post{Data: make([]byte, size)})
			synctest.Wait()
		}
		for range messages {
			if time.Sleep(10 * time.Millisecond); <-buffered == finalBit|opcodePing {
				_, _ = way.client.Write(clientFrame(opcodePong, 0))
			}
		}
		if hungUp.Load() {
			t.Error("the node has hung up on a client that was reading")
		}
		if time.Sleep(2*pingEvery + patience + time.Second); !hungUp.Load() {
			t.Error("the node keeps a client that has stopped")
		}
	})
}

// A client cannot answer inside its own frame, and a pong that comes after the node has hung up resets the connection.
func TestMessagesAloneBringNoPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, messages = 100, 2000
		a := &slowActor{doorman: make(doorman, 100)}
		way := dialPipe(t, SocketHandler(a), actors+"k/connect")
		defer way.client.Close()
		frame := make([]byte, 2+size)
		for range messages {
			a.client.Deliver(&wire.Post{Data: make([]byte, size)})
			if _, err := io.ReadFull(way.client, frame); err != nil || frame[0] != finalBit|2 {
				t.Fatalf("it reads %x, %v; want a message", frame[:2], err)
			}
		}
	})
}
