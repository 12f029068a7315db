package namespace

import (
	"testing"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/wire"
)

func TestASetRemembersWhenANamespaceResumed(t *testing.T) {
	s := NewSet(nil)
	s.Learn(&wire.Namespace{Name: "acme", Version: 1, Suspended: true})
	if suspended, resumedAt := s.Suspension("acme"); !suspended || resumedAt != 0 {
		t.Fatalf("suspended: %t, resumed at %v", suspended, resumedAt)
	}
	before := clock.Now()
	s.Learn(&wire.Namespace{Name: "acme", Version: 2})
	if suspended, resumedAt := s.Suspension("acme"); suspended || resumedAt < before {
		t.Fatalf("suspended: %t, resumed at %v and not %v", suspended, resumedAt, before)
	}
}
