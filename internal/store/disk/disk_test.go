package disk

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Were it taken for corrupt, a node that is rolled back would set its disk aside.
func TestAnotherFormatIsRefusedAndKept(t *testing.T) {
	for label, want := range map[string]string{
		`{"format": 99, "node": {"is": "different now"}}`: "run the version that last used it",
		`{"format": 0}`: "run each release between",
	} {
		fsys, owner := vfs.NewMem(), Owner{Cluster: "c", Node: 1}
		if err := errors.Join(Create(fsys, "data", owner), writeFile(fsys, "data/store/label", seal([]byte(label)))); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(fsys, "data", owner); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", label, err)
		}
		if _, err := Discard(fsys, "data", owner); err == nil {
			t.Errorf("%s is discarded", label)
		}
	}
}
