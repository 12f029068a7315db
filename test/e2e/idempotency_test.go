package e2e

import (
	"errors"
	"net/http"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/tenant/auth"
)

// An idempotency key belongs to one subject and names one request, on the host that saved its receipt and on the next.
func tellReuse(s *story) {
	as := func(subject string) []string {
		return bearing(s.sign(s.cluster.Manifest(), subject, auth.Scope{Role: auth.RoleAdmin, Namespace: "default"}, time.Hour))
	}
	ann, bob := as("ann"), as("bob")
	refused := func(a answer) {
		s.Helper()
		if a.Status != http.StatusConflict || a.Code != "idempotency_key_reused" || a.Retryable {
			s.Errorf("a reused key got %d %s", a.Status, a.Body)
		}
	}
	check := func() {
		s.expect(s.ask("POST", "k/call/add", "", "shared", ann...), "1")
		s.expect(s.ask("POST", "k/call/who", "", "shared", as("eve")...), `"eve"`)
		s.expect(s.ask("POST", "k/call/add", "", "shared", bob...), "2")
		s.expect(s.ask("POST", "k/call/add", "", "shared"), "3")
		refused(s.ask("POST", "k/call/who", "", "shared", ann...))
		refused(s.ask("POST", "k/call/add", "{}", "shared", ann...))
		refused(s.ask("POST", "k/call/count", "1", "shared", append([]string{"Accept", "text/event-stream"}, ann...)...))
	}
	check()
	second := s.second()
	s.first.stop()
	check()

	// The native protocol shares its keys with HTTP.
	ref := s.client(s.dc).Actor("default", s.kind, "k")
	result, err := insist(s.ctx, ref, client.Request{Op: client.OpCall, Method: "add", IdempotencyKey: "shared"})
	if err != nil || string(result.Body) != "3" {
		s.Errorf("a native repeat got %q, %v", result.Body, err)
	}
	_, err = insist(s.ctx, ref, client.Request{Op: client.OpCall, Method: "get", IdempotencyKey: "shared"})
	if !errors.Is(err, client.ErrKeyReused) {
		s.Errorf("a native call under a reused key got %v", err)
	}

	generation := func() int { return s.call("k", "get", "", "").generation() }
	s.expect(s.ask("POST", "k/reschedule", "", "change", ann...), "")
	before := generation()
	s.expect(s.ask("POST", "k/reschedule", "", "change", bob...), "")
	if generation() == before {
		s.Error("one subject's reschedule was taken for a repeat of another's")
	}
	refused(s.ask("POST", "k/move", `{"home": "`+s.dc+`"}`, "change", ann...))
	refused(s.ask("DELETE", "k", "", "change", ann...))
	s.expectFrom(second, s.call("k", "add", "", "4"))
}
