package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

type outputBackend struct {
	backend
	read func(ctx context.Context, pin string, show func([]stream.Event)) *wire.Error
}

func (b *outputBackend) ReadOutput(ctx context.Context, _, pin, _ string, _ stream.Position, show func([]stream.Event), _ func()) ([]byte, *wire.Error) {
	return nil, b.read(ctx, pin, show)
}

func TestAnEventSourceGetsAnErrorThatWillPassAsAnEvent(t *testing.T) {
	for _, c := range []struct {
		accept, code string
		event        bool
	}{
		{eventStream, wire.CodeUnavailable, true}, {"*/*", wire.CodeUnavailable, false},
		{eventStream, wire.CodeNotFound, false}, {eventStream, wire.CodeStaleActor, false},
	} {
		b := &outputBackend{read: func(context.Context, string, func([]stream.Event)) *wire.Error { return wire.Errorf(c.code, "no") }}
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost"+actors+"k/output/"+id, nil)
		r.Header.Set("Accept", c.accept)
		Handler(b, nil).ServeHTTP(w, r)
		if event := w.Code == http.StatusOK && strings.HasPrefix(w.Body.String(), "event: problem"); event != c.event || !strings.Contains(w.Body.String(), c.code) {
			t.Errorf("%+v gets %d %s", c, w.Code, w.Body)
		}
	}
}

func TestOutputIsReadOverAWebSocketUntilItsReaderLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left := make(chan struct{})
		b := &outputBackend{read: func(ctx context.Context, pin string, show func([]stream.Event)) *wire.Error {
			defer close(left)
			show([]stream.Event{{OutputEvent: &wire.OutputEvent{Data: []byte(pin)}}})
			<-ctx.Done()
			return nil
		}}
		way := dialPipe(t, Handler(b, nil), actors+"k/output/"+id+"?berth-actor-id="+id)
		for got := ""; !strings.HasSuffix(got, "data: "+id+"\n\n"); {
			frame, err := nextFrame(way.client)
			if err != nil {
				t.Fatalf("after %q: %v", got, err)
			}
			got += string(frame[2:])
		}
		_ = way.client.Close()
		<-left
	})
}
