package layers

import (
	"io/fs"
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
			if !exists(file) {
				file = "internal/" + file
			}
			source := read(t, file)
			for function := range strings.FieldsSeq(strings.ReplaceAll(match[2], ",", "")) {
				if !declares(source, function) {
					t.Errorf("%s names %s, which %s does not have", page, function, file)
				}
			}
		}
	}
}

// A package comment points into the code as (state.go) or (shard/home/state.go: onSave), and at pages as journal/waking.md.
func TestPackageCommentsPointAtFilesThatExist(t *testing.T) {
	pointer := regexp.MustCompile(`([\w/-]+\.(?:go|md))\b(?:: (\w+)[,;)])?`)
	for _, dir := range packages(t, "internal/*", "internal/*/*") {
		files, _ := fs.Glob(os.DirFS(root), dir+"/*.go")
		for _, file := range files {
			comment, _, _ := strings.Cut(read(t, file), "\npackage ")
			if !strings.HasPrefix(comment, "// Package ") {
				continue
			}
			for _, match := range pointer.FindAllStringSubmatch(comment, -1) {
				paths := []string{filepath.Join(dir, match[1]), filepath.Join("internal", match[1]), match[1]}
				found := slices.IndexFunc(paths, exists)
				if found < 0 {
					t.Errorf("%s names %s, which does not exist", file, match[1])
				} else if match[2] != "" && !declares(read(t, paths[found]), match[2]) {
					t.Errorf("%s names %s, which %s does not have", file, match[2], match[1])
				}
			}
		}
	}
}

func declares(source, function string) bool {
	return regexp.MustCompile(`(?m)^func (\(.*?\) )?` + function + `\(`).MatchString(source)
}

func exists(path string) bool {
	_, err := os.Stat(filepath.Join(root, path))
	return err == nil
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(root, path))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
