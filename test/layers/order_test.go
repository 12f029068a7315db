package layers

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// folders lists the folders of internal/, lowest first.
var folders = []string{"base", "wire", "net", "cluster", "tenant", "store", "shard", "gateway", "sdkcore", "node", "ops"}

// A folder may import only those below it. A package's tests may import any.
func TestImportsPointDown(t *testing.T) {
	rank := func(dir string) int {
		folder, _, _ := strings.Cut(strings.TrimPrefix(dir, "internal/"), "/")
		return slices.Index(folders, folder)
	}
	for _, dir := range packages(t, "internal/*", "internal/*/*", "internal/*/*/*") {
		for _, imported := range load(t, dir).Imports {
			to, ours := strings.CutPrefix(imported, module)
			if ours && rank(dir) >= 0 && (rank(to) > rank(dir) || strings.HasPrefix(to, "test/")) {
				t.Errorf("%s imports %s, which is above it", dir, to)
			}
		}
	}
}

// packages lists the folders that match a pattern and have Go files, as paths from the root.
func packages(t *testing.T, patterns ...string) (dirs []string) {
	t.Helper()
	for _, pattern := range patterns {
		files, err := filepath.Glob(filepath.Join(root, pattern, "*.go"))
		if err != nil {
			t.Fatal(err)
		}
		for _, file := range files {
			dirs = append(dirs, strings.TrimPrefix(filepath.Dir(file), root+"/"))
		}
	}
	return slices.Compact(dirs)
}

// The meter's knobs are for a working copy only, so this fails until the last has been taken out.
func TestNothingImportsAnExperiment(t *testing.T) {
	for _, dir := range packages(t, "internal/*", "internal/*/*", "internal/*/*/*", "actor", "actor/*", "client", "cmd/*") {
		for _, imported := range load(t, dir).Imports {
			if strings.HasPrefix(imported, module+"experiments/") {
				t.Errorf("%s imports %s", dir, imported)
			}
		}
	}
}
