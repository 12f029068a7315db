package namespace

import (
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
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

// A node that is not current drops its hosts' heartbeats. A destroy waits for them from the time that Suspension gives.
func TestHostsCountAsKeptOutUntilASetIsCurrent(t *testing.T) {
	s := NewSet([]string{"acme"})
	s.Learn(&wire.Namespace{Name: "evil", Version: 1, Suspended: true})
	wantKeptOutUntil := func(when string, at time.Duration) time.Duration {
		t.Helper()
		_, resumedAt := s.Suspension("acme")
		if resumedAt < at {
			t.Fatalf("%s, a destroy would skip its hook: hosts count as let in since %v, and not %v", when, resumedAt, at)
		}
		return resumedAt
	}
	s.ExpireAt(clock.Now())
	time.Sleep(time.Millisecond)
	wantKeptOutUntil("while the set is not current", clock.Now())
	if suspended, _ := s.Suspension("evil"); suspended {
		t.Error("a suspension that may have ended is given as final")
	}

	before := clock.Now()
	s.ExpireAt(before + time.Hour)
	returnedAt := wantKeptOutUntil("once it is current again", before)
	if suspended, _ := s.Suspension("evil"); !suspended {
		t.Error("the suspension is forgotten")
	}

	time.Sleep(time.Millisecond)
	s.ExpireAt(before + 2*time.Hour)
	if _, resumedAt := s.Suspension("acme"); resumedAt != returnedAt {
		t.Error("the wait begins again though the set stayed current, so a destroy with no host would never finish")
	}
}

// A host whose subject is reinstated is alive, but has yet to dial again.
func TestHostsCountAsKeptOutUntilTheirSubjectIsReinstated(t *testing.T) {
	s := NewSet(nil)
	s.Learn(&wire.Namespace{Name: "acme", Version: 1, RevokedSubjects: []string{"host"}})
	s.Learn(&wire.Namespace{Name: "acme", Version: 2, RevokedSubjects: []string{"ann", "host"}})
	if _, resumedAt := s.Suspension("acme"); resumedAt != 0 {
		t.Error("a destroy waits for hosts though nobody was let back in")
	}
	before := clock.Now()
	s.Learn(&wire.Namespace{Name: "acme", Version: 4, RevokedSubjects: []string{"ann", "bob"}})
	if _, resumedAt := s.Suspension("acme"); resumedAt < before {
		t.Errorf("a destroy would skip its hook: hosts count as let in since %v, and not %v", resumedAt, before)
	}
}
