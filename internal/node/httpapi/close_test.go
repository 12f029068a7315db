package httpapi

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/gateway/sockets"
	"berth.dev/berth/internal/wire"
)

// The parts of a frame's first two bytes, from RFC 6455.
const (
	finalBit, opcodeClose, opcodePing, opcodePong = 0x80, 0x08, 0x09, 0x0a
	maskBit, maskBytes                            = 0x80, 4
	length16, length64                            = 126, 127
)

// closeFrame returns a close as a client would send it, with a mask of zeros.
func closeFrame(post *wire.Post) []byte {
	frame := []byte{finalBit | opcodeClose, maskBit | byte(2+len(post.Reason)), 0, 0, 0, 0}
	return append(binary.BigEndian.AppendUint16(frame, uint16(post.Code)), post.Reason...)
}

// slowActor is a doorman that leaves it to a test to say what has become of each message.
type slowActor struct {
	doorman
	client sockets.Client
	offers []string // the subprotocols of its client
}

func (a *slowActor) Connect(req *wire.Request, query string, client sockets.Client) Socket {
	a.client = client
	return a.doorman.Connect(req, query, client)
}

// hear opens a socket, and sends frames on it. Its result is all that the node sends, once that has hung up.
func (a *slowActor) hear(t *testing.T, frames ...[]byte) <-chan []byte {
	way := &pipe{ResponseRecorder: httptest.NewRecorder(), handler: SocketHandler(a), hijacked: make(chan struct{})}
	conn, _, err := websocket.Dial(t.Context(), "ws://localhost"+actors+"k/connect", &websocket.DialOptions{ //nolint:bodyclose // there is none
		HTTPClient: &http.Client{Transport: way}, Subprotocols: a.offers,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.CloseNow() })
	answer := make(chan []byte, 1)
	go func() {
		all, _ := io.ReadAll(way.client)
		answer <- all
	}()
	if _, err := way.client.Write(bytes.Join(frames, nil)); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	return answer
}

// clientFrame has a payload that looks like close frames.
func clientFrame(opcode byte, size int) []byte {
	frame := []byte{finalBit | opcode}
	switch {
	case size < length16:
		frame = append(frame, maskBit|byte(size))
	case size < 1<<16:
		frame = binary.BigEndian.AppendUint16(append(frame, maskBit|length16), uint16(size))
	default:
		frame = binary.BigEndian.AppendUint64(append(frame, maskBit|length64), uint64(size))
	}
	return append(frame, bytes.Repeat([]byte{finalBit | opcodeClose}, maskBytes+size)...)
}

func TestACloseIsEchoedOnlyOnceItsMessagesAreHandled(t *testing.T) {
	for name, c := range map[string]struct {
		then func(sockets.Client)
		want uint16
	}{
		"the last is handled": {func(c sockets.Client) { c.Handled(1) }, 1000},
		"it is given up":      {func(c sockets.Client) { c.Close(wire.CloseLost, "why"); c.Dropped() }, wire.CloseLost},
		"the node stops":      {func(c sockets.Client) { c.Close(wire.CloseLost, "why"); c.Handled(1) }, wire.CloseLost},
		"its hook fails": {func(c sockets.Client) {
			c.Skipped()
			c.Handled(1)
			synctest.Wait()
			c.Close(wire.CloseFailed, "why")
		}, wire.CloseFailed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &slowActor{doorman: make(doorman, 4)}
				answer := a.hear(t, clientFrame(2, 1), clientFrame(2, 1), closeFrame(&wire.Post{Code: 1000}))
				a.client.Handled(1)
				if time.Sleep(2 * (pingEvery + patience)); len(answer) > 0 {
					t.Fatalf("the close was answered with %x while a message was waiting", <-answer)
				}
				c.then(a.client)
				if got := <-answer; len(got) < 4 || got[0] != finalBit|opcodeClose || binary.BigEndian.Uint16(got[2:]) != c.want {
					t.Fatalf("the answer is %x; want a close with %d", got, c.want)
				}
			})
		})
	}
}

func TestAnActorsCloseIsMarkedForAClientThatAsks(t *testing.T) {
	asks, longest := []string{protocolAccepted, wire.MarkCloses}, strings.Repeat("x", wire.MaxReason)
	message, closing := clientFrame(2, 1), closeFrame(&wire.Post{Code: 1000})
	kick := func(reason string) func(sockets.Client) {
		return func(c sockets.Client) { c.Close(1000, reason); c.Dropped() }
	}
	for name, c := range map[string]struct {
		offers []string
		sent   [][]byte
		then   func(sockets.Client)
		want   string
	}{
		"the client's close is waiting":    {asks, [][]byte{message, closing}, kick(""), wire.CloseMark},
		"the client's close is on its way": {asks, [][]byte{message}, kick(""), wire.CloseMark},
		"a reason just has room":           {asks, [][]byte{message, closing}, kick(longest[1:]), wire.CloseMark + longest[1:]},
		"a reason has no room":             {asks, [][]byte{message, closing}, kick(longest), longest},
		"the client does not ask":          {nil, [][]byte{message, closing}, kick(""), ""},
		"it is the echo":                   {asks, [][]byte{message, closing}, func(c sockets.Client) { c.Handled(1) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &slowActor{doorman: make(doorman, 4), offers: c.offers}
				answer := a.hear(t, c.sent...)
				c.then(a.client)
				want := append([]byte{finalBit | opcodeClose, byte(2 + len(c.want)), 1000 >> 8, 1000 & 0xff}, c.want...)
				if got := <-answer; !bytes.HasPrefix(got, want) {
					t.Fatalf("the node's close is %x; want %x", got, want)
				}
			})
		})
	}
}

func TestACloseThatCannotBeAnsweredDoesNotHoldItsSocketForEver(t *testing.T) {
	whole := closeFrame(&wire.Post{Code: 1000})
	for name, c := range map[string]struct {
		close   []byte
		skipped bool
		hears   []byte
	}{
		"the rest of it never comes":                {close: whole[:1], hears: []byte{finalBit | opcodePing, 0}},
		"a host skips a message and posts no close": {close: whole, skipped: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := &slowActor{doorman: make(doorman, 4)}
				answer := a.hear(t, clientFrame(2, 1), c.close)
				if c.skipped {
					a.client.Skipped()
				}
				a.client.Handled(1)
				select {
				case got := <-answer:
					if !bytes.Equal(got, c.hears) {
						t.Fatalf("the close was answered with %x", got)
					}
				case <-time.After(2 * (pingEvery + patience)):
					t.Fatal("the socket is still open")
				}
			})
		})
	}
}

func TestAMessageThatIsCutShortIsNotPassedOn(t *testing.T) {
	whole, fragment := clientFrame(2, 5000), clientFrame(2, 10)
	fragment[0] &^= finalBit
	const header = 4 + maskBytes
	for name, sent := range map[string][]byte{
		"between fragments":   fragment,
		"after a header":      whole[:header],
		"where a buffer ends": whole[:header+512],
		"anywhere else":       whole[:header+513],
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := make(doorman, 4)
				way := dialPipe(t, SocketHandler(d), actors+"k/connect")
				<-d
				_, _ = way.client.Write(sent) // the node reads it all
				_ = way.client.Close()
				if got := <-d; got != "1006" {
					t.Errorf("the actor is told of %s", got)
				}
			})
		})
	}
}

// TLS gives its last bytes together with io.EOF. If those end a fragment, the library would take that for the end of the message.
func TestAMessageWhoseConnectionEndsWithAFragmentIsNotPassedOn(t *testing.T) {
	fragment := clientFrame(2, 3*4096-4-maskBytes)
	fragment[0] &^= finalBit
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header = http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {strings.Repeat("A", 22) + "=="},
	}
	client, server := net.Pipe()
	defer client.Close()
	go func() { _, _ = io.Copy(io.Discard, client) }()
	conn, err := accept(&pipe{
		ResponseRecorder: httptest.NewRecorder(), server: lastWords{server, bytes.NewReader(fragment)}, hijacked: make(chan struct{}),
	}, request, protocolAccepted)
	if err != nil {
		t.Fatal(err)
	}
	_, message, _ := conn.NextReader() // its header has come
	for err == nil {
		_, err = message.Read(make([]byte, 1<<16))
	}
	if err == io.EOF { //nolint:errorlint // only this ends a message
		t.Error("a part of a message passes for the whole")
	}
}

type lastWords struct {
	net.Conn
	words *bytes.Reader
}

func (c lastWords) Read(p []byte) (int, error) {
	n, err := c.words.Read(p)
	if c.words.Len() == 0 {
		err = io.EOF
	}
	return n, err
}

// dialPipe opens a WebSocket, and leaves it to the test to write its frames.
func dialPipe(t *testing.T, handler http.Handler, path string) *pipe {
	way := &pipe{ResponseRecorder: httptest.NewRecorder(), handler: handler, hijacked: make(chan struct{})}
	conn, _, err := websocket.Dial(t.Context(), "ws://localhost"+path, &websocket.DialOptions{ //nolint:bodyclose // there is none
		HTTPClient: &http.Client{Transport: way},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.CloseNow() })
	return way
}

func TestATunnelThatBreaksPassesOnNoMaskedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := make(chan []byte)
		way := dialPipe(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			socket, _ := accept(w, r, protocolFrames) // the dial checks that
			defer socket.Close()
			all, _ := io.ReadAll(newTunnel(socket, meterOf(r)))
			got <- all
		}), "/")
		_, _ = way.client.Write(clientFrame(2, 5000)[:1000]) // its payload is zeros, once it is unmasked
		_ = way.client.Close()
		if all := <-got; len(bytes.Trim(all, "\x00")) > 0 {
			t.Errorf("the tunnel gives bytes that nobody sent: %x", bytes.Trim(all, "\x00"))
		}
	})
}
