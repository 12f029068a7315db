package mutants

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// moduleWith returns a module that has these files, all in the package in its folder p.
func moduleWith(t *testing.T, files map[string]string) *tree {
	t.Helper()
	root := t.TempDir()
	if err := os.Mkdir(filepath.Join(root, "p"), 0o700); err != nil {
		t.Fatal(err)
	}
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(root, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("go.mod", "module berth.dev/berth\ngo 1.26")
	for name, text := range files {
		write("p/"+name, "package main\n"+text)
	}
	return newTree(root)
}

func applyEdits(t *testing.T, source *tree, name, edits string) ([]*change, error) {
	t.Helper()
	m, err := parseMutant(name, "A bug.\n\npackage: ./p\ntest: Test\nsays: wrong\n\n--- p: "+edits)
	if err != nil {
		t.Fatal(err)
	}
	return source.apply(m)
}

func TestAnEditSurvivesANewFileLayoutAndComments(t *testing.T) {
	for file, code := range map[string]string{
		"a.go": "func (s *S) f() { g(a, b); h() }",
		"b.go": "func (s S[T]) f() {\n\tg( // why\n\t\ta,\n\t\tb,\n\t)\n\n\t// g(a, b); h()\n\th()\n}",
	} {
		source := moduleWith(t, map[string]string{file: code, "other.go": "func f() { g(a, b); h() }"})
		changes, err := applyEdits(t, source, "m", "S.f\ng(a, b) // an old comment\nh()\n+++\nbug()")
		if err != nil {
			t.Fatal(err)
		}
		if c := changes[0]; len(changes) != 1 || filepath.Base(c.decl.file.path) != file || len(occurrences(c.code, "f() { bug() }")) != 1 {
			t.Errorf("%s became, in %s:\n%s", file, c.decl.file.path, c.code)
		}
	}
}

func TestAStaleEditSaysWhatToDo(t *testing.T) {
	source := moduleWith(t, map[string]string{"a.go": "func f() { twice(); twice() }\nfunc g() { moved() }"})
	for edit, want := range map[string]string{
		"f\ntwice()\n+++":    "f has this code 2 times. Quote more",
		"f\nmoved()\n+++":    "It is in g. If it has moved there",
		"gone\nmoved()\n+++": "p has no declaration called gone",
		"g\nmove\n+++":       "Rewrite the edit",
		"g\n()\n{\n+++":      "g is not valid Go once it is edited",
	} {
		if _, err := applyEdits(t, source, "m", edit); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the edit %q gave %v, want %q", edit, err, want)
		}
	}
}

func TestASharedBuildRunsOnlyTheChosenMutant(t *testing.T) {
	source := moduleWith(t, map[string]string{
		"main.go": `import "fmt"
			var early = sum(0, 1, 2)
			func main() { fmt.Print(early, " ", box[string]{}.name("x")) }`,
		"a.go": `type box[T any] struct{}
			func (box[T]) name(T) string { return "box" }
			func sum[N int](_ N, all ...N) (total N) { for _, n := range all { total += n }; return }`,
	})
	var all []*change
	for name, edit := range map[string]string{
		"negates": "sum\n+=\n+++\n-=",
		"doubles": "sum\n+= n\n+++\n+= 2 * n",
		"renames": "box.name\n\"box\"\n+++\nfmt.Sprint(7)",
	} {
		changes, err := applyEdits(t, source, name, edit)
		if err != nil || !changes[0].switchable() {
			t.Fatalf("%s cannot share a build: %v", name, err)
		}
		all = append(all, changes...)
	}
	overlay, err := writeOverlay(source.root, t.TempDir(), all, (*rewrite).addCopy)
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"": "3 box", "negates": "-3 box", "doubles": "6 box", "renames": "3 7"} {
		cmd := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlay, "./p")
		cmd.Dir, cmd.Env = source.root, append(os.Environ(), switchVariable+"="+name)
		if out, err := cmd.CombinedOutput(); err != nil || string(out) != want {
			t.Errorf("with mutant %q it printed %q, want %q: %v", name, out, want, err)
		}
	}
}

func TestWhatACopyCannotDoIsBuiltAlone(t *testing.T) {
	source := moduleWith(t, map[string]string{"a.go": "const limit = 1\nfunc f(n int) {}\nfunc g() { if recover() != nil { f(1) } }"})
	for _, edit := range []string{"limit\n1\n+++\n2", "f\nint\n+++\nint8", "g\nf(1)\n+++"} {
		if changes, err := applyEdits(t, source, "m", edit); err != nil || changes[0].switchable() {
			t.Errorf("the edit %q would share a build, or failed: %v", edit, err)
		}
	}
}
