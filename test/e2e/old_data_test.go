package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"berth.dev/berth/internal/wire"
)

// storedByActors has one row for each kind of thing that an actor keeps. A row stores it through a past release's host, in
// us-west, and returns a check that it is whole. That runs after upgrades, restores and recoveries, so it must bear repeating.
//
// Whoever changes how something is stored adds a row for it here, or in storedByTheCluster.
var storedByActors = []func(s *story) (check func(s *story)){
	func(s *story) func(*story) { // state
		id := s.call("state", "note", `"kept;"`, `"kept;"`).ID
		return func(s *story) {
			if a := s.call("state", "get", "", ""); a.ID != id || !strings.Contains(a.Body, `"log":"kept;`) {
				s.Errorf("%s was %s, and is %s with the state %s", s.kind, id, a.ID, a.Body)
			}
		}
	},
	func(s *story) func(*story) { // entries, which take several pages, and one that was deleted
		var want strings.Builder
		for i := range 4 {
			s.call("entries", "put", fmt.Sprintf(`{"%d": "%s", "gone": "x"}`, i, strings.Repeat("x", 400_000+i)), "")
			fmt.Fprintf(&want, "%d=%d;", i, 400_000+i)
		}
		s.call("entries", "put", `{"gone": null}`, "")
		return func(s *story) { s.call("entries", "scan", `""`, strconv.Quote(want.String())) }
	},
	func(s *story) func(*story) { // a receipt, which is not the last
		repeat := func(s *story) { s.expect(s.ask("POST", "receipt/call/add", "", "first"), "1") }
		repeat(s)
		s.call("receipt", "add", "", "2")
		return repeat
	},
	func(s *story) func(*story) { // an actor that moved here, and a key's second actor
		s.call("moved", "add?home="+usEast, "", "1")
		s.change("DELETE", "moved", "")
		id := s.call("moved", "note?home="+usEast, `"second;"`, `"second;"`).ID
		s.change("POST", "moved/move", `{"home": "us-west"}`)
		s.call("moved", "get", "", "")
		return func(s *story) {
			if a := s.call("moved", "get", "", ""); a.ID != id || !strings.Contains(a.Body, `"log":"second;`) {
				s.Errorf("%s moved as %s, and is %s with the state %s", s.kind, id, a.ID, a.Body)
			}
		}
	},
	func(s *story) func(*story) { // alarms, last so that the first has yet to ring in a backup or a crash that follows at once
		s.call("alarms", "remind", `{"name": "late", "ms": 3600000}`, "")
		s.call("alarms", "remind", `{"name": "soon", "ms": 8000}`, "")
		return func(s *story) {
			s.until("only the late alarm is left", func() bool { return s.call("alarms", "alarms", "", "").Body == `"late;"` })
			if state := s.call("alarms", "get", "", "").Body; strings.Count(state, "soon SOON 0;") != 1 {
				s.Errorf("%s's alarm has not rung exactly once: %s", s.kind, state)
			}
		}
	},
}

// storedByTheCluster is like storedByActors, for what belongs to no actor, and so is in no backup.
var storedByTheCluster = []func(w *oldWorld) (check func()){
	func(w *oldWorld) func() { // a tombstone
		id := w.do(http.StatusCreated, usWest, "PUT", "destroyed", "").ID
		w.do(http.StatusOK, usWest, "DELETE", "destroyed", "", "Berth-Actor-Id", id)
		return func() { w.do(http.StatusConflict, usEast, "POST", "destroyed/call/get", "", "Berth-Actor-Id", id) }
	},
	func(w *oldWorld) func() { // a namespace, its limit, its tokens, and a revocation, which each node also keeps in a file
		w.oldBerth("namespace", "create", "acme", "--limit", "actors=77")
		w.oldBerth("namespace", "revoke", "acme", "mallory")
		tokens := map[string]string{}
		for subject, code := range map[string]string{"ada": wire.CodeNotFound, "mallory": wire.CodeRevoked} {
			tokens[code] = strings.TrimSpace(w.oldBerth("token", "client", "-n", "acme", "--subject", subject))
		}
		return func() {
			url := w.processes("node", euWest)[0].URL + "/v1/namespaces/acme/actors/counter/k"
			for code, token := range tokens {
				w.until("a token's lookup ends with "+code, func() bool { return fetch("GET", url, "", bearing(token)...).Code == code })
			}
			if out := w.newBerth("namespace", "get", "acme", "--json", "--dc", euWest); !strings.Contains(out, `"actors": 77`) {
				w.Errorf("the namespace has lost its limit: %s", out)
			}
		}
	},
}

// store fills the cluster with all of that. The check that it returns asks the given datacenter about the actors.
func (w *oldWorld) store() (check func(dc string)) {
	var checks []func(dc string)
	for _, row := range storedByTheCluster {
		check := row(w)
		checks = append(checks, func(string) { check() })
	}
	for _, row := range storedByActors {
		for _, s := range w.kinds {
			check := row(s)
			checks = append(checks, func(dc string) { check(w.in(dc, s)) })
		}
	}
	return func(dc string) {
		for _, check := range checks {
			check(dc)
		}
	}
}
