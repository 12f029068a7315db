package layers

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A metric that counts an event stays at zero, with no error, if nothing notes that event any more.
func TestEveryNamedEventIsNoted(t *testing.T) {
	var source strings.Builder
	for _, pattern := range []string{"internal/*/*.go", "internal/*/*/*.go"} {
		paths, _ := filepath.Glob(filepath.Join(root, pattern))
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if !strings.HasSuffix(path, "_test.go") {
				source.Write(text)
			}
		}
	}
	events := regexp.MustCompile(`(?m)^\t(\w+) +Name = (".+")`).FindAllStringSubmatch(source.String(), -1)
	if len(events) == 0 {
		t.Fatal("found no events")
	}
	for _, e := range events {
		if !strings.Contains(source.String(), "ote(event."+e[1]+")") {
			t.Errorf("nothing notes event.%s", e[1])
		}
		if strings.Contains(source.String(), "ote("+e[2]+")") {
			t.Errorf("something notes %s by its text: use event.%s", e[2], e[1])
		}
	}
}
