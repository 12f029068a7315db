package mutants

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const root = "../.."

// To run the mutants takes minutes. This shows at once that a change has left one behind.
func TestMutantsApply(t *testing.T) {
	forEach(t, func(*testing.T, *mutant, string) {})
}

// forEach runs a subtest for each mutant, with the path to give to -overlay.
func forEach(t *testing.T, test func(t *testing.T, m *mutant, overlay string)) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no mutants found: %v", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			m, err := read(path)
			if err != nil {
				t.Fatal(err)
			}
			overlay, err := m.writeOverlay(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			test(t, m, overlay)
		})
	}
}

type mutant struct {
	pkg, test, says string
	edits           []edit
}

type edit struct{ file, before, after string }

func read(path string) (*mutant, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sections := strings.Split(string(text), "\n--- ")
	header := func(name string) string {
		_, rest, _ := strings.Cut(sections[0], "\n"+name+": ")
		value, _, _ := strings.Cut(rest, "\n")
		return value
	}
	m := &mutant{pkg: header("package"), test: header("test"), says: header("says")}
	for _, section := range sections[1:] {
		file, rest, _ := strings.Cut(section, "\n")
		before, after, ok := strings.Cut(rest, "\n+++")
		if !ok {
			return nil, fmt.Errorf("an edit of %s has no +++ line", file)
		}
		m.edits = append(m.edits, edit{file, before, strings.Trim(after, "\n")})
	}
	if m.pkg == "" || m.test == "" || m.says == "" || len(m.edits) == 0 {
		return nil, errors.New("want a description, package, test, says and at least one edit")
	}
	return m, nil
}

// writeOverlay puts the edited files in dir, and returns the path to give to -overlay.
func (m *mutant) writeOverlay(dir string) (string, error) {
	replace := map[string]string{}
	for i, e := range m.edits {
		source := filepath.Join(root, e.file)
		if edited, ok := replace[e.file]; ok {
			source = edited
		}
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if n := bytes.Count(text, []byte(e.before)); n != 1 {
			return "", fmt.Errorf("%s has this %d times, want once:\n%s", e.file, n, e.before)
		}
		replace[e.file] = filepath.Join(dir, fmt.Sprintf("%d.go", i))
		if err := os.WriteFile(replace[e.file], bytes.Replace(text, []byte(e.before), []byte(e.after), 1), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
