//go:build mutants

package mutants

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// A build is the module under one overlay. It links the tests of a package when they are first wanted.
type build struct {
	root, dir, overlay string
	binaries           sync.Map // of func() (string, error), by package
}

func newBuild(t *testing.T, changes []*change, add func(*rewrite, *change)) *build {
	b := &build{root: moduleRoot(t), dir: t.TempDir()}
	var err error
	if b.overlay, err = writeOverlay(b.root, b.dir, changes, add); err != nil {
		t.Fatal(err)
	}
	return b
}

// shares reports whether a can run from the shared build. A test that counts allocations cannot:
// a function that calls its copies is not inlined, and whatever escapes in one of them escapes in all.
func (a *applied) shares() bool {
	return a.err == nil && !strings.Contains(a.mutant.test, "Allocat") &&
		!slices.ContainsFunc(a.changes, func(c *change) bool { return !c.switchable() })
}

// sharedBuild compiles every mutant that can share a build. One that does not compile gets an error and is left out, so that the rest still run.
func sharedBuild(t *testing.T, all []*applied) *build {
	for {
		var changes []*change
		for _, a := range all {
			if a.shares() {
				changes = append(changes, a.changes...)
			}
		}
		b := newBuild(t, changes, (*rewrite).addCopy)
		out, err := b.compile(changes)
		if err == nil {
			return b
		}
		blamed := false
		for line := range strings.Lines(string(out)) {
			for _, a := range all {
				if a.shares() && strings.Contains(line, a.mutant.sourceName()+":") {
					a.err, blamed = fmt.Errorf("it does not compile. Rewrite its edits for today's code:\n%s", line), true
				}
			}
		}
		if !blamed {
			t.Fatalf("the shared build failed: %v\n%s", err, out)
		}
	}
}

// compile compiles the packages that have changes.
func (b *build) compile(changes []*change) ([]byte, error) {
	var dirs []string
	for _, c := range changes {
		dirs = append(dirs, filepath.Dir(c.decl.file.path))
	}
	slices.Sort(dirs)
	return b.goCommand("build", append([]string{"-o", os.DevNull}, slices.Compact(dirs)...)...)
}

// binary returns the path of the program that has the tests of pkg.
func (b *build) binary(pkg string) (string, error) {
	link, _ := b.binaries.LoadOrStore(pkg, sync.OnceValues(func() (string, error) {
		path := filepath.Join(b.dir, strings.ReplaceAll(filepath.Clean(pkg), "/", "-")+".test")
		if out, err := b.goCommand("test", "-c", "-vet=off", "-ldflags=-w", "-o", path, pkg); err != nil {
			return "", fmt.Errorf("the tests of %s did not build: %w\n%s", pkg, err, bytes.TrimSpace(out))
		}
		return path, nil
	}))
	return link.(func() (string, error))()
}

func (b *build) goCommand(verb string, args ...string) ([]byte, error) {
	cmd := exec.Command("nice", append([]string{"-n", "19", "go", verb, "-overlay", b.overlay}, args...)...)
	// A quarter of a build's time is otherwise the compiler's garbage collector.
	cmd.Dir, cmd.Env = b.root, append(os.Environ(), "GOGC=400")
	return cmd.CombinedOutput()
}
