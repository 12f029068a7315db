package durable

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestAWriteGoesWhereALinkLeads(t *testing.T) {
	t.Chdir(t.TempDir())
	err := errors.Join(os.MkdirAll("far/inner", 0o700), os.WriteFile("far/old", nil, 0o600), syscall.Mkfifo("pipe", 0o600))
	for link, target := range map[string]string{
		"to-old": "far/old", "to-link": "to-old", "to-new": "new", "inner": "far/inner", "far/inner/up": "../new", "to-unmounted": "missing/new", "loop": "loop",
	} {
		err = errors.Join(err, os.Symlink(target, link))
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, file := range map[string]string{"to-old": "far/old", "to-link": "far/old", "to-new": "new", "inner/up": "far/new"} {
		err := WriteFile(name, []byte(name), 0o600)
		if got, _ := os.ReadFile(file); err != nil || string(got) != name {
			t.Errorf("after a write to %s, %s has %q: %v", name, file, got, err)
		}
	}
	for _, name := range []string{"to-unmounted", "loop", "pipe", "inner"} {
		if WriteFile(name, nil, 0o600) == nil {
			t.Errorf("%s was replaced", name)
		}
	}
}
