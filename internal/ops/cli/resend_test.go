package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestACallIsNotSentAgainWhenAUsedConnectionBreaks(t *testing.T) {
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Idempotency-Key") == "" {
			t.Error("the call has no idempotency key")
		}
		if calls.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	s := Session{Target: Target{URL: server.URL}, Out: io.Discard}
	action := Action{Actor: Actor{"default", "counter", "k"}}
	if err := s.Call(t.Context(), action, Call{Method: "add"}); err != nil {
		t.Fatal(err)
	}
	if err := s.Call(t.Context(), action, Call{Method: "add"}); err == nil || calls.Load() != 2 {
		t.Errorf("two calls were sent %d times, and the second ends with %v", calls.Load(), err)
	}
}
