package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/tenant/auth"
)

var knownScope = auth.Scope{Role: auth.RoleClient, Namespace: "default", Actor: "counter", Prefix: "ann."}

// docs/operations/limits.md: a revocation "takes effect within 5 s in each [datacenter] that can be reached", and "survives
// restarts". This node was down when the subject was revoked, and keeps its disk.
func TestARevokedSubjectIsRefusedByANodeThatWasDown(t *testing.T) {
	w := start(t, 3)
	for round, subject := range []string{"mallory", "trudy", "oscar"} {
		token, node := w.sign(w.cluster.Manifest(), subject, knownScope, time.Hour), w.processes("node", euCentral)[round]
		url := node.URL + "/v1/namespaces/default/actors/counter/ann.1/call/add"
		w.until("the subject is served", func() bool { return fetch("POST", url, "", bearing(token)...).Status == http.StatusOK })
		w.each(w.Kill, node)
		w.succeed("namespace", "revoke", "default", subject)
		time.Sleep(6 * time.Second)

		started := make(chan error, 1)
		go func() { started <- w.Start(w.ctx, node.Name) }()
		served := 0
		for deadline, last := time.Now().Add(30*time.Second), 0; last != http.StatusForbidden && time.Now().Before(deadline); {
			if last = fetch("POST", url, "", bearing(token)...).Status; last == http.StatusOK {
				served++
			}
		}
		w.must(<-started)
		if served > 0 {
			t.Fatalf("%s took %d writes from %s, who had been revoked over 6 s before", node.Name, served, subject)
		}
		w.ready(w.processes("node", euCentral)...)
	}
}

// The datacenter's shard 0 was down too, so it starts with the same old records as its node.
func TestADatacenterThatWasDownHonoursARevocation(t *testing.T) {
	soak(t)
	w := start(t, 1)
	token, node := w.sign(w.cluster.Manifest(), "mallory", knownScope, time.Hour), w.processes("node", euCentral)[0]
	add := func() answer {
		return fetch("POST", node.URL+"/v1/namespaces/default/actors/counter/ann.1/call/add", "", bearing(token)...)
	}
	w.until("the subject is served", func() bool { return add().Status == http.StatusOK })
	w.each(w.Kill, node)
	w.succeed("namespace", "revoke", "default", "mallory", "--dc", usEast)

	started := make(chan error, 1)
	go func() { started <- w.Start(w.ctx, node.Name) }()
	for a, deadline := add(), time.Now().Add(30*time.Second); a.Code != "subject_revoked"; a = add() {
		if a.Status != 0 && (a.Code != "unavailable" || !a.Retryable) || time.Now().After(deadline) {
			t.Errorf("the revoked subject gets %d %s", a.Status, a.Body)
			break
		}
	}
	w.must(<-started)
	w.until("others are served", func() bool {
		return fetch("POST", node.URL+"/v1/namespaces/default/actors/counter/ann.1/call/add", "").Status == http.StatusOK
	})
}

// Small gaps in access control.
func TestSmallGapsInAccessControlAreClosed(t *testing.T) {
	w := start(t, 1)
	node := w.processes("node", usEast)[0]
	w.add(usEast, "ann.0", 1)

	// docs/security.md: a narrowed token may move an actor only "if allowed". Where its data lives is the same decision.
	token := w.sign(w.cluster.Manifest(), "ann", knownScope, time.Hour)
	var placed answer
	w.until("it is answered for good", func() bool {
		placed = fetch("POST", node.URL+"/v1/namespaces/default/actors/counter/ann.1/call/add?home="+apNortheast, "", bearing(token)...)
		return placed.Status != 0 && !placed.Retryable
	})
	if placed.Status == http.StatusOK && placed.Header.Get("Berth-Home") == apNortheast {
		t.Error("a token that may not move actors chose the home of a new one")
	}

	admin := w.sign(w.cluster.Manifest(), "eve", auth.Scope{Role: auth.RoleAdmin, Namespace: "*"}, time.Hour)
	inspection := fetch("GET", node.URL+"/v1/admin/namespaces/default/actors/counter/ann.0", "", bearing(admin)...)
	if inspection.Status != http.StatusOK || !strings.Contains(inspection.Header.Get("Cache-Control"), "no-store") {
		t.Errorf("an inspection, which shows an actor's state, has the status %d and Cache-Control %q", inspection.Status, inspection.Header.Get("Cache-Control"))
	}

	if status := fetch("GET", node.URL+"/console/%ff", "").Status; status >= http.StatusInternalServerError {
		t.Errorf("GET /console/%%ff answers %d", status)
	}
}
