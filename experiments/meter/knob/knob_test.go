package knob

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

var turned, leftAlone = New("turned"), New("left-alone")

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "print" {
		fmt.Print(turned.Value(), leftAlone.Value())
		return
	}
	os.Exit(m.Run())
}

func TestAKnobTurnsInEveryProcess(t *testing.T) {
	t.Setenv(fileVariable, "")
	t.Setenv(namesVariable, "")
	p, err := Share(filepath.Join(t.TempDir(), "knobs"), []string{"mistyped", "turned"})
	if err != nil {
		t.Fatal(err)
	}
	p.Set(map[string]int64{"turned": 7})
	if child, err := exec.Command(os.Args[0], "print").Output(); string(child) != "7 0" || turned.Value() != 7 || leftAlone.On() {
		t.Errorf("this process sees %d and %d, and its child %q: %v", turned.Value(), leftAlone.Value(), child, err)
	}
	if p.Set(nil); turned.On() {
		t.Error("a knob stayed on in a setting without it")
	}
	if err := p.CheckDeclared(); fmt.Sprint(err) != `no code declares a knob named "mistyped"` {
		t.Errorf("the check of the names said %v", err)
	}
}
