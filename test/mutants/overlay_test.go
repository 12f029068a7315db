package mutants

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The switch is a package that exists only in an overlay. It is initialized before any package that has a mutant.
const (
	switchVariable = "BERTH_MUTANT"
	switchDir      = "internal/mutantswitch"
	switchImport   = `import "berth.dev/berth/` + switchDir + `"`
	switchSource   = `package mutantswitch; import "os"; var Chosen = os.Getenv("` + switchVariable + `")`
)

// switchable reports whether c can be a copy of its function, which the original calls when its mutant is chosen.
func (c *change) switchable() bool {
	original, ok := c.decl.node.(*ast.FuncDecl)
	if !ok || len(c.parsed.syntax.Decls) != 1 {
		return false
	}
	signature := c.decl.code()[:original.Body.Pos()-original.Pos()+1]
	return strings.HasPrefix(c.code, signature) && !recovers(c.parsed.syntax)
}

// recovers reports whether a function itself calls recover, which does nothing in one that the deferred function calls.
func recovers(function ast.Node) (found bool) {
	ast.Inspect(function, func(n ast.Node) bool {
		if id, ok := n.(*ast.Ident); ok && id.Name == "recover" {
			found = true
		}
		_, literal := n.(*ast.FuncLit)
		return !literal
	})
	return found
}

// A rewrite is one file of an overlay. Its functions keep their line numbers, since new code goes on existing lines or at the end.
type rewrite struct {
	file    *sourceFile
	imports map[string]bool
	splices []splice
	tail    strings.Builder
}

type splice struct {
	span
	code string
}

// addCopy adds c as a function of its own, and has the original call that if its mutant is chosen.
func (r *rewrite) addCopy(c *change) {
	original := c.decl.node.(*ast.FuncDecl)
	name := fmt.Sprintf("mutant_%s_%s", strings.ReplaceAll(c.mutant.name, "-", "_"), original.Name.Name)
	r.appendCode(c, c.code[:original.Name.Pos()-original.Pos()]+name+c.code[original.Name.End()-original.Pos():])

	call := r.forward(original, name)
	if original.Type.Results.NumFields() > 0 {
		call = "return " + call
	} else {
		call += "; return"
	}
	start := r.file.offset(original.Body.Lbrace) + 1
	r.splices = append(r.splices, splice{span{start, start}, fmt.Sprintf("if mutantswitch.Chosen == %q { %s };", c.mutant.name, call)})
	r.imports[switchImport] = true
}

// forward returns a call that passes the receiver and the parameters of f on to the function called name.
func (r *rewrite) forward(f *ast.FuncDecl, name string) string {
	if f.Recv != nil {
		name = "(" + r.arguments(f.Recv) + ")." + name
	}
	if f.Type.TypeParams != nil {
		name += "[" + r.arguments(f.Type.TypeParams) + "]"
	}
	return name + "(" + r.arguments(f.Type.Params) + ")"
}

// arguments lists parameters by name. Nothing can read one that has no name, so a zero value stands for it.
func (r *rewrite) arguments(parameters *ast.FieldList) string {
	var all []string
	for _, field := range parameters.List {
		_, variadic := field.Type.(*ast.Ellipsis)
		for i := range max(1, len(field.Names)) {
			named := len(field.Names) > 0 && field.Names[i].Name != "_"
			switch {
			case named && variadic:
				all = append(all, field.Names[i].Name+"...")
			case named:
				all = append(all, field.Names[i].Name)
			case !variadic:
				all = append(all, "*new("+r.file.code(field.Type)+")")
			}
		}
	}
	return strings.Join(all, ", ")
}

// replace puts c in place of the original. A function stays under the blank name, so that its imports are still used.
func (r *rewrite) replace(c *change) {
	if original, ok := c.decl.node.(*ast.FuncDecl); ok {
		r.splices = append(r.splices, splice{r.file.span(original.Name), "_"})
		r.appendCode(c, c.code)
		return
	}
	r.splices = append(r.splices, splice{r.file.span(c.decl.node), c.code})
}

// appendCode adds a function under a line directive, so that the compiler's errors and stack traces name its mutant.
func (r *rewrite) appendCode(c *change, code string) {
	fmt.Fprintf(&r.tail, "\n//line %s:1\n%s\n", c.mutant.sourceName(), code)
}

func (m *mutant) sourceName() string { return "/mutant/" + m.name + ".go" }

// addImports imports the packages that c uses and its file lacks, so that a mutant does not depend on which file its function is in.
func (r *rewrite) addImports(c *change) {
	known := maps.Clone(c.pkg.imports)
	for _, path := range c.mutant.imports {
		known[packageName(path)] = path
	}
	for _, id := range c.parsed.syntax.Unresolved { // the names that it does not declare
		if path, ok := known[id.Name]; ok && !r.file.imports(id.Name) {
			r.imports[fmt.Sprintf("import %s %q", id.Name, path)] = true
		}
	}
}

func (r *rewrite) text() string {
	var text strings.Builder
	done := r.file.offset(r.file.syntax.Name.End())
	text.WriteString(r.file.text[:done])
	for _, line := range slices.Sorted(maps.Keys(r.imports)) {
		text.WriteString("; " + line)
	}
	slices.SortStableFunc(r.splices, func(a, b splice) int { return cmp.Compare(a.from, b.from) })
	for _, s := range r.splices {
		text.WriteString(r.file.text[done:s.from] + s.code)
		done = s.to
	}
	return text.String() + r.file.text[done:] + r.tail.String()
}

// writeOverlay makes each change with add, puts the changed files in dir, and returns the path to give to -overlay.
func writeOverlay(root, dir string, changes []*change, add func(*rewrite, *change)) (string, error) {
	rewrites := map[string]*rewrite{}
	for _, c := range changes {
		f := c.decl.file
		if rewrites[f.path] == nil {
			rewrites[f.path] = &rewrite{file: f, imports: map[string]bool{}}
		}
		add(rewrites[f.path], c)
		rewrites[f.path].addImports(c)
	}
	files := map[string]string{filepath.Join(root, switchDir, "switch.go"): switchSource}
	for path, r := range rewrites {
		files[path] = r.text()
	}
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprintf("%d-%s", len(replace), filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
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
