package backup

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// imported returns what an import offers of some entries of the actor with an ID.
func imported(id, newKey string, entries ...*wire.Entry) []*wire.Entry {
	offer := NewOffer(nil, 1, &wire.Bundle{Actors: []*wire.ActorState{{Id: id, Entries: entries}}}, nil)
	offer.Import, offer.NewKey = true, newKey
	return offer.Next().Pieces[0].Entries
}

func TestAnImportedAlarmNamesTheActorThatSetIt(t *testing.T) {
	first := strings.Repeat("a", wire.IDLength)
	alarm := &wire.Alarm{Due: 5, Token: "1.4", Failures: 1}
	alarm.SetError(strings.Repeat("the mail is down ", 10))
	entries := []*wire.Entry{{Key: []byte(wire.ChangedKey), Value: make([]byte, 8)}, {Key: []byte("lbill"), Value: wire.Marshal(alarm)}}

	twice := imported("second", "", imported(first, "", entries...)...)
	if len(twice) != 1 || alarm.UnmarshalVT(twice[0].Value) != nil {
		t.Fatalf("the third actor gets %v", twice)
	}
	if setBy, token := alarm.Setting("third"); setBy != first || token != "1.4" {
		t.Errorf("the alarm is %q of %q", token, setBy)
	}
	if got, want := wire.SizeOf(twice), wire.SizeOf(entries); got != want {
		t.Errorf("the actor has grown from %v to %v, which its host would not declare", want, got)
	}
}

func TestOnlyACopyUnderAnotherKeyGivesItsTasksOtherKeys(t *testing.T) {
	keyUnder := func(newKey string) string {
		task := &wire.TaskRecord{Key: "original"}
		if err := task.UnmarshalVT(imported("id", newKey, &wire.Entry{Key: []byte(wire.TaskKey("x")), Value: wire.Marshal(task)})[0].Value); err != nil {
			t.Fatal(err)
		}
		return task.Key
	}
	if same, a, b := keyUnder(""), keyUnder("default/job/a"), keyUnder("default/job/b"); same != "original" || a == same || a == b {
		t.Errorf("the task has the key %q under its own actor's key, and %q and %q under two others", same, a, b)
	}
}
