package auth

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/wire"
)

var (
	backend  = Scope{Role: RoleClient, Namespace: "acme"}
	operator = Scope{Role: RoleAdmin, Namespace: Everywhere}
)

func TestWhomAnOperatorHasStopped(t *testing.T) {
	o := newOffice(t)
	want := func(subject string, scope Scope, right Right, code string) {
		t.Helper()
		p := o.pass(o.sign(o.operator, subject, scope, time.Hour))
		if err := o.Admit(p, right, "acme", "doc", "alice/1"); err.GetCode() != code {
			t.Errorf("%s with %v: got %v, want %q", subject, p, err, code)
		}
	}
	o.namespaces.Learn(&wire.Namespace{Name: "acme", Version: 2, RevokedSubjects: []string{"eve", "mallory"}})
	want("mallory", browser, Call, wire.CodeRevoked)
	want("mallory", backend, Destroy, wire.CodeRevoked)
	want("mallory", browser, Locate, wire.CodeRevoked)
	want("ann", browser, Locate, "")
	want("ann", browser, Call, "")
	want("", backend, Call, "")
	want("mallory", operator, Call, "")

	o.namespaces.Learn(&wire.Namespace{Name: "acme", Version: 3, Suspended: true})
	want("ann", browser, Call, wire.CodeSuspended)
	want("ann", Scope{Role: RoleAdmin, Namespace: "acme"}, Inspect, wire.CodeSuspended)
	want("ann", Scope{Role: RoleClient, Namespace: "rival"}, Call, wire.CodeForbidden) // which tells a stranger nothing
	want("", operator, Call, wire.CodeSuspended)
	want("", operator, Inspect, "")
	want("", operator, Destroy, "")
	want("ann", browser, Locate, wire.CodeSuspended)
	want("", operator, Locate, "")

	if _, err := o.Check(o.sign(o.operator, strings.Repeat("x", wire.MaxSubject+1), browser, time.Hour)); err == nil {
		t.Error("a subject that is too long to revoke was accepted")
	}
}

func TestANodeThatMayHaveMissedARevocationLetsNoTenantIn(t *testing.T) {
	o := newOffice(t)
	o.namespaces.ExpireAt(clock.Now())
	for _, name := range []string{"acme", "unheard-of"} {
		for _, scope := range []Scope{{Role: RoleClient, Namespace: name}, {Role: RoleHost, Namespace: name}, operator} {
			if err := o.Admit(o.pass(o.sign(o.operator, "", scope, time.Hour)), Call, name, "doc", "k"); err.GetCode() != wire.CodeUnavailable {
				t.Errorf("%v is not refused as unavailable in %s: %v", scope, name, err)
			}
		}
	}
	admin := o.pass(o.sign(o.operator, "", operator, time.Hour))
	for _, right := range []Right{Inspect, Destroy, Operate} {
		if err := o.Admit(admin, right, "acme", "doc", "k"); err != nil {
			t.Errorf("the cluster's admin is refused: %v", err)
		}
	}
	o.namespaces.ExpireAt(clock.Now() + time.Hour)
	if err := o.Admit(o.pass(o.sign(o.operator, "ann", backend, time.Hour)), Call, "acme", "doc", "k"); err != nil {
		t.Errorf("a node that is current refuses: %v", err)
	}
}

func TestANodeThatMayHaveMissedAResumeGivesNoFinalRefusal(t *testing.T) {
	for code, record := range map[string]*wire.Namespace{
		wire.CodeSuspended: {Name: "acme", Version: 2, Suspended: true},
		wire.CodeRevoked:   {Name: "acme", Version: 2, RevokedSubjects: []string{"ann"}},
	} {
		o := newOffice(t)
		ann := o.pass(o.sign(o.operator, "ann", backend, time.Hour))
		o.namespaces.Learn(record)
		o.namespaces.ExpireAt(clock.Now())
		if err := o.Admit(ann, Call, "acme", "doc", "k"); err.GetCode() != wire.CodeUnavailable {
			t.Errorf("a node that is not current answers %v", err)
		}
		o.namespaces.ExpireAt(clock.Now() + time.Hour)
		if err := o.Admit(ann, Call, "acme", "doc", "k"); err.GetCode() != code {
			t.Errorf("a node that is current answers %v; want %s", err, code)
		}
	}
}

func TestANodeThatMayHaveMissedACreateDoesNotDenyTheNamespace(t *testing.T) {
	o := newOffice(t)
	o.namespaces.MarkComplete()
	scope := backend
	scope.Namespace = "new"
	ann := o.pass(o.sign(o.operator, "ann", scope, time.Hour))
	o.namespaces.ExpireAt(clock.Now())
	if err := o.Admit(ann, Call, "new", "doc", "k"); err.GetCode() != wire.CodeUnavailable {
		t.Errorf("a node that is not current answers %v", err)
	}
	o.namespaces.ExpireAt(clock.Now() + time.Hour)
	if err := o.Admit(ann, Call, "new", "doc", "k"); err.GetCode() != wire.CodeUnknownNamespace {
		t.Errorf("a node that is current answers %v", err)
	}
}

func TestWhichTokensHaveARate(t *testing.T) {
	o := newOffice(t)
	limited := func(subject string, scope Scope) bool {
		p := o.pass(o.sign(o.operator, subject, scope, time.Hour))
		for range 100 * DefaultSubjectRate {
			if o.Admit(p, Call, "acme", "doc", "alice/1").GetCode() == wire.CodeOverloaded {
				return true
			}
		}
		return false
	}
	if !limited("mallory", browser) {
		t.Error("a narrowed token has no rate by default")
	}
	if limited("api", backend) {
		t.Error("a backend has a rate by default")
	}
	o.namespaces.Learn(&wire.Namespace{Name: "acme", Version: 2, Limits: &wire.Limits{BackendRequestsPerSecond: 10}})
	if !limited("api", backend) || limited("", backend) {
		t.Error("backend_requests_per_second must hold for just the backends that have a subject")
	}
}

func BenchmarkAdmit(b *testing.B) {
	o := newOffice(b)
	for name, subject := range map[string]string{"no subject": "", "subject": "api"} {
		p := o.pass(o.sign(o.operator, subject, backend, time.Hour))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = o.AdmitKey(p, Call, "acme/doc/alice/1")
			}
		})
	}
}
