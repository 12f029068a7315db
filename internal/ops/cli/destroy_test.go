package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestADestroyWorksThoughItsKeyCanRememberNoMore(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodDelete:
			node(w, r)
		case r.Header.Get("Idempotency-Key") != "":
			http.Error(w, `{"code": "overloaded", "retryable": true, "executed": "no"}`, http.StatusTooManyRequests)
		case r.Header.Get("Berth-Actor-Id") != id:
			t.Error("the destroy lost its pin")
		}
	}))
	defer server.Close()
	s := Session{Target: Target{URL: server.URL}, Out: io.Discard}
	action := Action{Actor: Actor{"default", "counter", "k"}, ID: id}
	if err := s.Destroy(t.Context(), action); err != nil {
		t.Errorf("an operator cannot destroy the actor: %v", err)
	}
	action.IdempotencyKey = "job"
	if err := s.Destroy(t.Context(), action); err == nil {
		t.Error("it dropped the idempotency key that its user chose")
	}
}

func TestADestroyWithNoKeyThatIsLeftInDoubtSaysHowToRepeatIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodDelete:
			node(w, r)
		case r.Header.Get("Idempotency-Key") != "":
			http.Error(w, `{"code": "overloaded", "retryable": true, "executed": "no"}`, http.StatusTooManyRequests)
		default:
			w.Header().Set("Berth-Actor-Id", id)
			http.Error(w, `{"code": "timeout", "retryable": true, "executed": "maybe"}`, http.StatusGatewayTimeout)
		}
	}))
	defer server.Close()
	s := Session{Target: Target{URL: server.URL}, Out: io.Discard}
	err := s.Destroy(t.Context(), Action{Actor: Actor{"default", "counter", "k"}})
	if err == nil || !strings.HasSuffix(err.Error(), "To repeat it safely, add --id "+id) {
		t.Errorf("a plain repeat could destroy the key's next actor, and it says: %v", err)
	}
}
