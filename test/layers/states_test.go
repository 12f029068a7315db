package layers

import (
	"path/filepath"
	"regexp"
	"testing"
)

// A writer that went round the table's owner would change a state without giving it a new revision, and the state's copy
// in another datacenter would silently differ from it.
func TestOnlyItsOwnerNamesTheTableOfStates(t *testing.T) {
	table := regexp.MustCompile(`\blead\.(States|LastSaves)\b`)
	for _, dir := range packages(t, "internal/*", "internal/*/*", "internal/*/*/*") {
		for _, file := range load(t, dir).GoFiles {
			name := table.FindString(read(t, filepath.Join(dir, file)))
			if name != "" && dir != "internal/shard/states" {
				t.Errorf("%s/%s names %s: use the package states", dir, file, name)
			}
		}
	}
}
