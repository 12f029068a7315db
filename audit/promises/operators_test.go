//go:build linux

package main

import (
	"slices"
	"testing"
)

func TestNoLossIsReleasedTwice(t *testing.T) {
	rec := &Record{Lost: map[string]T{"x": 3 * sec}}
	var released releaseTimes
	want := func(when string, holding ...string) {
		t.Helper()
		if got := released.mayHold(rec); !slices.Equal(got, holding) {
			t.Errorf("%s, %q may hold actors", when, got)
		}
	}
	want("after a loss", "x")
	released.note("y", 4*sec)
	want("after another's release", "x")
	released.note("x", 5*sec)
	want("after its release")
	rec.Faults = []*Fault{{"rollback", "x-node-2", 6 * sec, 6 * sec}}
	want("after a second loss", "x")
	rec.Copied = true
	want("with the standby on")
	rec.Copied = false
	released.note("--dc", 7*sec)
	want("after a release of all")
}
