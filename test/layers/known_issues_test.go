package layers

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const knownIssues = "docs/known-issues.md"

var knownIssue = regexp.MustCompile(`(?m)^- \[([a-z-]+)\]\(\.\./(journal/[^)]+)\)`)

func TestTheReadmeNamesEachBugThatLosesDataOrAnswersWrongly(t *testing.T) {
	grave, _, _ := strings.Cut(read(t, knownIssues), "## Outages after a fault")
	_, table, _ := strings.Cut(read(t, "README.md"), "## Open bugs")
	names := func(pattern *regexp.Regexp, text string) (all []string) {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			all = append(all, match[1])
		}
		slices.Sort(all)
		return all
	}
	want, got := names(knownIssue, grave), names(regexp.MustCompile("`([a-z-]+)`"), table)
	if !slices.Equal(got, want) {
		t.Errorf("the README names\n%v, and the known issues have\n%v", got, want)
	}
}

// A bug is a known issue for just as long as a test is expected to fail because of it.
func TestKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	listed := map[string]bool{}
	for _, match := range knownIssue.FindAllStringSubmatch(read(t, knownIssues), -1) {
		listed[match[1]] = true
		read(t, match[2])
	}

	mark := regexp.MustCompile(`(?:knownbug\.Expect|knownBug\w*|knownBug\.bind)\(\s*(?:t, |null, )?"([a-z-]+)"`)
	marked := map[string]bool{}
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != "." && (entry.Name() == "node_modules" || entry.Name()[0] == '.'):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".test.ts"):
			for _, match := range mark.FindAllStringSubmatch(read(t, path), -1) {
				marked[match[1]] = true
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for bug := range marked {
		if !listed[bug] {
			t.Errorf("a test is expected to fail because of %s, which is not a known issue", bug)
		}
	}
	for bug := range listed {
		if !marked[bug] {
			t.Errorf("no test shows the known issue %s", bug)
		}
	}
}
