package status

import (
	"strings"
	"testing"
)

// Every node of a new cluster was started without --create. That never passes, and --create then refuses their folders.
func TestTheStatusSaysWhatToDoAfterAForgottenCreate(t *testing.T) {
	const why = "may have lost data, and too many other datacenters are empty to say what it lost; a new cluster must be created explicitly"
	if advice := new(assembly).waitingAdvice(0, why); !strings.Contains(advice, "--create") {
		t.Errorf("the advice is %q", advice)
	}
}
