package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAStatusWithNoLeaderDoesNotEndAnEvacuation(t *testing.T) {
	evacuations := []string{`null`, `{"progress": "under way"}`, `null`, `{"done": true}`}
	var polls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := `{"begun": true, "emptied": true}`
		if r.Method == http.MethodGet {
			answer = `{"datacenters": [{"name": "a", "evacuation": ` + evacuations[min(int(polls.Add(1)), len(evacuations))-1] + `}]}`
		}
		_, _ = io.WriteString(w, answer)
	}))
	defer server.Close()
	s := &Session{Target: Target{URL: server.URL}, Notes: io.Discard}
	if err := s.Evacuate(t.Context(), "a"); err != nil {
		t.Fatal(err)
	}
}
