package mutants

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A mutant is one file of testdata.
type mutant struct {
	name            string
	pkg, test, says string
	imports         []string // packages that its edits use, and the edited package does not import
	edits           []edit
}

// An edit replaces some code in the declaration called name, in the package whose folder is dir.
type edit struct{ dir, name, before, after string }

func readMutant(path string) (*mutant, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseMutant(strings.TrimSuffix(filepath.Base(path), ".txt"), string(text))
}

func parseMutant(name, text string) (*mutant, error) {
	sections := strings.Split(text, "\n--- ")
	header := func(name string) string {
		_, rest, _ := strings.Cut(sections[0], "\n"+name+": ")
		value, _, _ := strings.Cut(rest, "\n")
		return value
	}
	m := &mutant{name: name, pkg: header("package"), test: header("test"), says: header("says"), imports: strings.Fields(header("imports"))}
	for _, section := range sections[1:] {
		target, rest, _ := strings.Cut(section, "\n")
		dir, name, ok := strings.Cut(target, ": ")
		if !ok {
			return nil, fmt.Errorf("%q must name a package's folder and a declaration, as in \"--- internal/gateway: Gateway.Receive\"", "--- "+target)
		}
		before, after, ok := strings.Cut(rest, "\n+++")
		if !ok {
			return nil, fmt.Errorf("the edit of %s has no +++ line", name)
		}
		m.edits = append(m.edits, edit{dir, name, before, strings.Trim(after, "\n")})
	}
	if m.pkg == "" || m.test == "" || m.says == "" || len(m.edits) == 0 {
		return nil, errors.New("want a description, package, test, says and at least one edit")
	}
	return m, nil
}
