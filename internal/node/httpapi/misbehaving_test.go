package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// The bubble also fails if a goroutine is left behind.
func TestNoClientHoldsASocketThatItDoesNotServe(t *testing.T) {
	ping, message := clientFrame(opcodePing, 4), clientFrame(2, 10)
	for name, c := range map[string]struct {
		first, repeated []byte
		reads, kicked   bool
	}{
		"it pings and never reads":             {repeated: ping},
		"it closes and never reads the answer": {first: closeFrame(&wire.Post{Code: 1000})},
		"it talks on after the actor's close":  {repeated: message, reads: true, kicked: true},
		"it pings on after the actor's close":  {repeated: ping, reads: true, kicked: true},
		"it never reads the actor's close":     {repeated: message, kicked: true},
		"it talks on after too much":           {first: clientFrame(2, wire.MaxMessage+1), repeated: message, reads: true},
		"it never reads its refusal":           {first: append([]byte{finalBit | 1, maskBit | 1, 0, 0, 0, 0}, 0xff), repeated: message},
		"it breaks the protocol":               {first: clientFrame(3, 1), repeated: message},
		"it sends only empty fragments":        {first: []byte{2, maskBit, 0, 0, 0, 0}, repeated: []byte{0, maskBit, 0, 0, 0, 0}, reads: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, served := &slowActor{doorman: make(doorman, 1000)}, make(chan struct{})
				way := dialPipe(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					defer close(served)
					SocketHandler(a).ServeHTTP(w, r)
				}), actors+"k/connect")
				if a.client.Deliver(&wire.Post{Data: []byte("hello")}); c.kicked {
					a.client.Close(4000, "go")
				}
				if c.reads {
					go func() { _, _ = io.Copy(io.Discard, way.client) }()
				}
				go func() {
					for _, err := way.client.Write(bytes.Join([][]byte{c.first, c.repeated}, nil)); err == nil && c.repeated != nil; time.Sleep(time.Second) {
						_, err = way.client.Write(c.repeated)
					}
				}()
				select {
				case <-served:
				case <-time.After(2*pingEvery + patience + time.Second):
					t.Error("the socket is still open")
				}
				_ = way.client.Close()
				time.Sleep(pingEvery + patience)
			})
		})
	}
}

func TestANarrowedTokenReachesOnlyItsKeyThroughTheQuery(t *testing.T) {
	d := newDoor(t)
	scope, send := auth.Scope{Role: auth.RoleClient, Namespace: "default", Actor: "counter", Key: "a/b"}, d.dial()
	for query, want := range map[string]int{
		"berth-key=a%2Fb": 200, "berth-key=a/b": 200, "berth-key=a%252Fb": 403, "berth-key=other": 403, "berth-key=": 403,
		"berth-key=a/b&berth-key=other": 400, "berth-key=a/b&berth%2Dkey=other": 400, "berth-key=a/b;berth-key=other": 403, "key=a/b": 400,
	} {
		if got := send(d.request("POST "+strings.Replace(actors, "/actors/", "/actor/", 1)+"call/add?"+query, "", scope)); got != want {
			t.Errorf("%s gets %d; want %d", query, got, want)
		}
	}
}
