package mutants

import (
	"path/filepath"
	"testing"
)

// To run the mutants takes minutes. This shows at once that a change has left one behind.
func TestMutantsApply(t *testing.T) {
	for _, a := range applyAll(t) {
		if a.err != nil {
			t.Errorf("%s is stale: %v", a.path, a.err)
		}
	}
}

// An applied mutant has either its changes, or the reason why it cannot run.
type applied struct {
	path    string
	mutant  *mutant
	changes []*change
	err     error
}

func applyAll(t *testing.T) []*applied {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no mutants found: %v", err)
	}
	source := newTree(moduleRoot(t))
	var all []*applied
	for _, path := range paths {
		a := &applied{path: "test/mutants/" + path}
		if a.mutant, a.err = readMutant(path); a.err == nil {
			a.changes, a.err = source.apply(a.mutant)
		}
		all = append(all, a)
	}
	return all
}

func moduleRoot(t *testing.T) string {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	return root
}
