package layers

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheMapHasEveryPackage(t *testing.T) {
	page := read(t, "docs/architecture.md")
	for _, dir := range packages(t, "internal/*", "internal/*/*", "test/*") {
		name := filepath.Base(dir)
		if !strings.Contains(page, "`"+name+"`") {
			t.Errorf("the map lacks %s", name)
		}
		if bold := strings.Contains(page, "**`"+name+"`**"); bold != slices.Contains(pure, strings.TrimPrefix(dir, "internal/")) {
			t.Errorf("the map is wrong about whether %s is pure", name)
		}
	}
}

// A page points into the code as `shard/home/state.go`, or as `shard/home/state.go: onSave, countSave`.
func TestPagesPointAtCodeThatExists(t *testing.T) {
	pointer := regexp.MustCompile("`([\\w/]+\\.go)(?:: ([\\w, ]+))?`")
	for _, page := range []string{"docs/architecture.md", "CONTRIBUTING.md"} {
		for _, match := range pointer.FindAllStringSubmatch(read(t, page), -1) {
			file := match[1]
			if _, err := os.Stat(filepath.Join(root, file)); err != nil {
				file = "internal/" + file
			}
			source := read(t, file)
			for function := range strings.FieldsSeq(strings.ReplaceAll(match[2], ",", "")) {
				if !regexp.MustCompile(`(?m)^func (\(.*?\) )?` + function + `\(`).MatchString(source) {
					t.Errorf("%s names %s, which %s does not have", page, function, file)
				}
			}
		}
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(root, path))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
