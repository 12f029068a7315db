package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/test/knownbug"
)

// A proxy may have seen such a request end elsewhere, so what follows may be a part of its body (RFC 9112, 6.1).
func TestNothingIsServedAfterARequestOfAmbiguousLength(t *testing.T) {
	const line, chunks = "POST /k HTTP/1.1\r\nHost: h\r\n", "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"
	const old = "POST /k HTTP/1.0\r\nConnection: keep-alive\r\n"
	call := post("k/call/add", "", "body")
	for name, c := range map[string]struct {
		text   string
		closes bool
	}{
		"a length and chunks":     {line + "Content-Length: 3\r\n" + chunks, true},
		"the same in pieces":      {line + "cONTENT-|len|gth: 3\n" + chunks, true},
		"the same after calls":    {call + "|" + call + "|" + line + "Content-Length: 3\r\n" + chunks, true},
		"the same after chunks":   {line + chunks + line + "Content-Length: 3\r\n" + chunks, true},
		"HTTP/1.0 and chunks":     {old + "Transfer-Encoding: chunked\r\n\r\n", true},
		"only chunks":             {line + chunks, false},
		"only chunks after calls": {call + "|" + call + "|" + line + chunks, false},
		"HTTP/1.0 and a length":   {old + "Content-Length: 2\r\n\r\nab", false},
	} {
		seen := requestsIn(c.text+"|"+post("next/call/add", "", ""), false, true)
		if served := strings.Contains(seen[len(seen)-1], "next"); served == c.closes {
			t.Errorf("%s: the handler saw %q", name, seen)
		}
	}
}

func TestASemicolonInAQueryIsText(t *testing.T) {
	if p, err := parsePaging("prefix=a;limit=1", "prefix"); err != nil || p.Get("prefix") != "a;limit=1" {
		t.Errorf("a listing gets %v, %v", p, err)
	}
	d := make(doorman, 2)
	dialPipe(t, SocketHandler(d), actors+"k/connect?q=a;b")
	if got := <-d; !strings.HasSuffix(got, " q=a%3Bb") {
		t.Errorf("an actor gets %q", got)
	}
}

func TestAnOutputsMalformedPositionIsNotDropped(t *testing.T) {
	for query, want := range map[string]string{"after=a;b": "not the ID of an event", "after=%zz": "malformed"} {
		_, _, _, err := parseOutput(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?"+query, nil), target{})
		if !strings.Contains(err.GetDetail(), want) {
			t.Errorf("%s gets %v", query, err)
		}
	}
}

func TestARefusedWebSocketVersionIsToldTheRightOne(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost"+actors+"k/connect", nil)
	r.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"8"}}
	SocketHandler(make(doorman, 2)).ServeHTTP(w, r)
	var sent strings.Builder
	if err := w.Header().Write(&sent); err != nil || !strings.Contains(sent.String(), "Sec-WebSocket-Version: 13\r\n") {
		t.Errorf("the answer is %d, with the headers %v", w.Code, w.Header())
	}
}

func TestACloseWhoseReasonIsNotUTF8IsNotEchoed(t *testing.T) {
	way := dialPipe(t, SocketHandler(make(doorman, 2)), actors+"k/connect")
	_, _ = way.client.Write([]byte{finalBit | opcodeClose, maskBit | 3, 0, 0, 0, 0, 1000 >> 8, 1000 & 0xff, 0xff})
	if frame, err := nextFrame(way.client); err == nil && !bytes.HasPrefix(frame[2:], []byte{1002 >> 8, 1002 & 0xff}) {
		t.Errorf("the client reads %x; want the code 1002, or the connection's end", frame)
	}
}

func TestAPingIsAnsweredWhileItsActorIsFarBehind(t *testing.T) {
	pingBehind(t, 1500, 0)
}

func TestAPingIsAnsweredBehindMoreThanANodeReadsAhead(t *testing.T) {
	pingBehind(t, 15_000, 0)
}

func TestAPingGetsItsOwnPayloadBackBehindMoreThanANodeReadsAhead(t *testing.T) {
	knownbug.Expect(t, "ping-waits-behind-messages", "want a pong")
	pingBehind(t, 15_000, 4)
}

func pingBehind(t *testing.T, messages int, payload byte) {
	synctest.Test(t, func(t *testing.T) {
		a := &slowActor{doorman: make(doorman, 2*messages)}
		way := dialPipe(t, SocketHandler(a), actors+"k/connect")
		defer way.client.Close()
		go func() {
			_, _ = way.client.Write(append(bytes.Repeat(clientFrame(2, 1), messages), clientFrame(opcodePing, int(payload))...))
		}()
		_ = way.client.SetReadDeadline(time.Now().Add(10 * time.Second))
		frame := make([]byte, 2)
		if _, err := io.ReadFull(way.client, frame); err != nil || frame[0] != finalBit|opcodePong || frame[1] != payload {
			t.Errorf("the client reads %x, %v; want a pong", frame, err)
		}
		a.client.Close(1000, "")
		a.client.Ended()         // which frees memory that other tests share
		time.Sleep(2 * patience) // until the node has hung up
	})
}
