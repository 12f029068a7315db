package states

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

// Otherwise a Save would be taken on top of a state that its host never had.
func TestAKnownNumberDoesNotOutliveARenumbering(t *testing.T) {
	stored := SaveNumber{5, 900}
	table := tableWith("id", stored)
	before := table.Know("id", stored)
	table.Renumber(&wire.Binding{Id: "id"}, 5)
	for _, known := range []Known{before, table.Know("id", stored)} {
		if got := table.LastKnown("id", &known); got != table.Last("id") {
			t.Errorf("the state is still known as %v", got)
		}
	}
}

func TestAKnownNumberIsNotReadAgain(t *testing.T) {
	stored := SaveNumber{5, 900}
	table := tableWith("id", stored)
	var known Known
	table.LastKnown("id", &known)
	table.t.Reader = numbers{}
	if got := table.LastKnown("id", &known); got != stored {
		t.Fatalf("the number was read again, as %v", got)
	}
}
