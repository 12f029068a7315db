//go:build mutants

package mutants

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../.."

func TestMutantsAreCaught(t *testing.T) {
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
			m.requireCaught(t, overlay)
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

func (m *mutant) requireCaught(t *testing.T, overlay string) {
	t.Helper()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(m.test), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-timeout=10m", "-run", pattern, m.pkg)
	cmd.Dir, cmd.Env = root, append(os.Environ(), "BERTH_MUTANT_SAYS="+m.says)
	out, err := cmd.CombinedOutput()
	switch {
	case err == nil:
		t.Fatalf("the mutant survived %s:\n%s", m.test, out)
	case !bytes.Contains(out, []byte("--- FAIL: "+m.test+" (")):
		t.Fatalf("%s did not build, run or finish: %v\n%s", m.test, err, out)
	case !bytes.Contains(out, []byte(m.says)):
		t.Fatalf("%s failed without saying %q:\n%s", m.test, m.says, out)
	}
	t.Logf("%s", out)
}
