package home

import (
	"fmt"
	"testing"
	"time"
)

func TestAVersionIsMissingUntilAHostHasIt(t *testing.T) {
	var missing missingVersions
	byKind := kindIndex{"n/board": {hosts: hosts{{version: 3}}}, "n/doc": {hosts: hosts{{version: 3}}}}
	want := func(now time.Duration, want string) {
		t.Helper()
		var got string
		for _, s := range missing.report(byKind, now) {
			got += fmt.Sprint(s.Kind, "@", s.HostVersion, " ")
		}
		if got != want {
			t.Errorf("at %v: got %q, want %q", now, got, want)
		}
	}
	missing.note("n/board", 5, 0)
	missing.note("n/board", 4, 0)
	missing.note("n/doc", 4, time.Second)
	want(time.Minute, "n/board@5 n/doc@4 ")
	byKind["n/board"].hosts = append(byKind["n/board"].hosts, &session{version: 4})
	want(time.Minute, "n/board@5 n/doc@4 ")
	byKind["n/board"].hosts = append(byKind["n/board"].hosts, &session{version: 5})
	want(time.Minute, "n/doc@4 ")
	want(time.Second+missingFor, "")

	for i := range 3 * maxMissing {
		missing.note(fmt.Sprint("n/", i), 1, time.Hour)
	}
	if len(missing) != maxMissing {
		t.Errorf("it remembers %d kinds", len(missing))
	}
}
