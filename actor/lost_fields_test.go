package actor

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/knownbug"
)

// A deploy gave users an email, and was rolled back. The older program then counts a visit.
func TestAChangedElementKeepsTheFieldsThatItsProgramDoesNotKnow(t *testing.T) {
	knownbug.Expect(t, "typed-state-loses-fields")
	type user struct {
		Name   string
		Visits int
	}
	type state struct{ Users []user }
	saved, err := change(t, `{"Users":[{"Email":"ada@example.com","Name":"Ada","Visits":1}]}`, func(s *state) { s.Users[0].Visits++ })
	if err == nil && !strings.Contains(saved, "ada@example.com") {
		t.Fatalf("lost write: the call succeeds, and saves %s", saved)
	}
}

func TestAnotherValueDoesNotInheritUnknownFields(t *testing.T) {
	knownbug.Expect(t, "typed-state-loses-fields")
	type user struct{ Name string }
	type state struct{ Owner *user }
	saved, err := change(t, `{"Owner":{"Email":"ada@example.com","Name":"Ada"}}`, func(s *state) { s.Owner = &user{"Bob"} })
	if err == nil && strings.Contains(saved, "ada@example.com") {
		t.Fatalf("wrong state: the call succeeds, and saves %s", saved)
	}
}

// The type has its encoding from time.Time, which knows nothing of the count.
func TestATypeWithItsOwnEncodingLosesNoUnexportedField(t *testing.T) {
	knownbug.Expect(t, "typed-state-loses-fields")
	type visit struct {
		time.Time
		count int
	}
	type state struct{ Last visit }
	if checkStateType(reflect.TypeFor[state](), "state", map[reflect.Type]bool{}) != nil {
		return // to refuse the kind is right too
	}
	saved, err := change(t, `{}`, func(s *state) { s.Last = visit{time.Unix(1, 0).UTC(), 7} })
	if err != nil {
		return
	}
	var next state
	if err := json.Unmarshal([]byte(saved), &next); err != nil || next.Last.count != 7 {
		t.Fatalf("lost write: a handler left a count of 7, and the next finds %d, with the error: %v", next.Last.count, err)
	}
}
