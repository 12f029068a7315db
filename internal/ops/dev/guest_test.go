package dev

import (
	"strings"
	"testing"
)

func TestAGuestIsNamedForWhatItRuns(t *testing.T) {
	for command, want := range map[string]string{"go run ./demo": "demo", "go run .": "dev", "node --watch guest.go": "guest", "npm start": "npm"} {
		if got := nameOf(strings.Fields(command)); got != want {
			t.Errorf("%s is named %s, want %s", command, got, want)
		}
	}
}
