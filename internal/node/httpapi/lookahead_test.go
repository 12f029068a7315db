package httpapi

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"berth.dev/berth/internal/wire"
)

type listener struct {
	Socket
	said chan string
}

func (l listener) Say(data []byte, _ bool) { l.said <- string(data) }

func TestOnlyATokenOvertakesMessagesThatWaitForTheirActor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messages, token, room = 1200, wire.RefreshPrefix + "next", 64 << 20
		s, actor := newSocket(nil), listener{said: make(chan string, 2*messages)}
		s.meter = tenantsMeter(room)
		var want, got []string
		for i := range messages {
			want = append(want, strconv.Itoa(i))
		}
		go func() {
			for _, text := range append(want, token) {
				s.accept(received{data: []byte(text), text: true}, actor)
			}
		}()
		synctest.Wait()
		atOnce := len(actor.said)
		for range messages + 1 {
			got = append(got, <-actor.said)
			s.Handled(len(got[len(got)-1]))
		}
		s.awaitParked()
		if at := slices.Index(got, token); at >= atOnce || atOnce > messages/2 || !slices.Equal(slices.Delete(got, at, at+1), want) {
			t.Errorf("%d passed before any was handled, and the token was number %d of %q", atOnce, at, got)
		}
		if !s.meter.account().TryReserve(room) {
			t.Error("some memory is still reserved")
		}
	})
}
