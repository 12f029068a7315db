package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

var (
	// A command begins a line, a quotation or a part of a pipeline, or follows a variable, a folder or runuser.
	shown = regexp.MustCompile("(?m)(?:^ *|`|\\$\\(|\\| |=\\S+ |/bin/|-- )berth ([a-z][^`#|>)&;\n]*)")
	// A container's arguments are a list.
	listed = regexp.MustCompile(`(?m)(?:args:|^CMD) \[(.*)\]$`)
)

func TestTheOperatorsCommandsExist(t *testing.T) {
	parser := newParser(new(commands))
	for _, pattern := range []string{"docs/operations.md", "docs/operations/*", "deploy/Dockerfile", "deploy/systemd/*", "deploy/kubernetes/*"} {
		paths, _ := filepath.Glob("../../" + pattern)
		found := 0
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, match := range append(shown.FindAllSubmatch(text, -1), listed.FindAllSubmatch(text, -1)...) {
				found++
				if err := recognise(parser, string(match[1])); err != nil {
					t.Errorf("%s: berth %s: %v", path, match[1], err)
				}
			}
		}
		if found == 0 {
			t.Errorf("found no command in %s", pattern)
		}
	}
	for _, wrong := range []string{"stats", "node delete x", "status --node", "restore hold --dir cluster --force"} {
		if recognise(parser, wrong) == nil {
			t.Errorf("berth %s passes", wrong)
		}
	}
}

// recognise allows what is required to be missing, since prose names a command without it.
func recognise(parser *kong.Kong, line string) error {
	// A comma parts a container's arguments, but not the values of one flag.
	words := strings.FieldsFunc(strings.NewReplacer(", ", " ", `",`, " ").Replace(line), func(r rune) bool { return strings.ContainsRune(` "'`, r) })
	trace, err := kong.Trace(parser, words)
	if err != nil {
		return err
	}
	return trace.Error
}
