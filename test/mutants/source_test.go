package mutants

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A tree is a module's source. It parses each package when it is first asked for.
type tree struct {
	root     string
	packages map[string]*sourcePackage
}

type sourcePackage struct {
	decls   []*decl
	imports map[string]string // the path of each package that any of its files imports, by name
}

type sourceFile struct {
	path, text string
	syntax     *ast.File
}

// A decl is a function, a method, or the specification of one type, constant or variable.
type decl struct {
	name string // a method's is Type.Method
	file *sourceFile
	node ast.Node
}

func newTree(root string) *tree { return &tree{root, map[string]*sourcePackage{}} }

func (t *tree) load(dir string) (*sourcePackage, error) {
	if p := t.packages[dir]; p != nil {
		return p, nil
	}
	paths, err := filepath.Glob(filepath.Join(t.root, dir, "*.go"))
	if err != nil {
		return nil, err
	}
	p := &sourcePackage{imports: map[string]string{}}
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		f, err := parseFile(path, string(text))
		if err != nil {
			return nil, err
		}
		p.decls = append(p.decls, f.decls()...)
		for _, spec := range f.syntax.Imports {
			name, path := imported(spec)
			p.imports[name] = path
		}
	}
	t.packages[dir] = p
	return p, nil
}

func parseFile(path, text string) (*sourceFile, error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), path, text, 0)
	return &sourceFile{path, text, syntax}, err
}

func (f *sourceFile) offset(pos token.Pos) int { return int(pos - f.syntax.FileStart) }

func (f *sourceFile) span(n ast.Node) span { return span{f.offset(n.Pos()), f.offset(n.End())} }

func (f *sourceFile) code(n ast.Node) string { return f.text[f.offset(n.Pos()):f.offset(n.End())] }

func (f *sourceFile) imports(name string) bool {
	return slices.ContainsFunc(f.syntax.Imports, func(spec *ast.ImportSpec) bool {
		has, _ := imported(spec)
		return has == name
	})
}

func (f *sourceFile) decls() []*decl {
	var all []*decl
	for _, d := range f.syntax.Decls {
		switch d := d.(type) {
		case *ast.FuncDecl:
			name := d.Name.Name
			if d.Recv != nil {
				receiver, _, _ := strings.Cut(strings.TrimPrefix(f.code(d.Recv.List[0].Type), "*"), "[")
				name = receiver + "." + name
			}
			all = append(all, &decl{name, f, d})
		case *ast.GenDecl:
			for _, spec := range d.Specs {
				switch spec := spec.(type) {
				case *ast.TypeSpec:
					all = append(all, &decl{spec.Name.Name, f, spec})
				case *ast.ValueSpec:
					all = append(all, &decl{spec.Names[0].Name, f, spec})
				}
			}
		}
	}
	return all
}

func (d *decl) code() string { return d.file.code(d.node) }

func imported(spec *ast.ImportSpec) (name, path string) {
	path, _ = strconv.Unquote(spec.Path.Value)
	if spec.Name != nil {
		return spec.Name.Name, path
	}
	return packageName(path), path
}

var majorVersion = regexp.MustCompile(`/v\d+$`)

func packageName(importPath string) string {
	return path.Base(majorVersion.ReplaceAllString(importPath, ""))
}

// A change is a declaration as one mutant has it.
type change struct {
	mutant *mutant
	pkg    *sourcePackage
	decl   *decl
	code   string
	parsed *sourceFile // a file that has only that code
}

// apply makes the edits of m, and returns each declaration that they change.
func (t *tree) apply(m *mutant) ([]*change, error) {
	var changes []*change
	for _, e := range m.edits {
		p, err := t.load(e.dir)
		if err != nil {
			return nil, err
		}
		// Files for different systems may each declare the name.
		var target *change
		var places []span
		for _, d := range p.decls {
			if d.name != e.name {
				continue
			}
			c := &change{mutant: m, pkg: p, decl: d, code: d.code()}
			if i := slices.IndexFunc(changes, func(c *change) bool { return c.decl == d }); i >= 0 {
				c = changes[i]
			}
			if found := occurrences(c.code, e.before); len(found) > 0 {
				target, places = c, append(places, found...)
			}
		}
		if len(places) != 1 {
			return nil, p.stale(e, len(places))
		}
		target.code = target.code[:places[0].from] + e.after + target.code[places[0].to:]
		if !slices.Contains(changes, target) {
			changes = append(changes, target)
		}
	}
	for _, c := range changes {
		if err := c.parse(); err != nil {
			return nil, fmt.Errorf("%s is not valid Go once it is edited: %w\n%s", c.decl.name, err, c.code)
		}
	}
	return changes, nil
}

func (c *change) parse() (err error) {
	keyword := ""
	switch c.decl.node.(type) {
	case *ast.TypeSpec:
		keyword = "type "
	case *ast.ValueSpec:
		keyword = "const " // which parses whether or not a type or a value follows
	}
	c.parsed, err = parseFile("", "package p; "+keyword+c.code)
	return err
}

// stale explains why e, whose code was found so many times, does not apply.
func (p *sourcePackage) stale(e edit, times int) error {
	if times > 1 {
		return fmt.Errorf("%s has this code %d times. Quote more of it, so that it occurs once:\n%s", e.name, times, e.before)
	}
	problem := fmt.Sprintf("%s has no declaration called %s, which had this code", e.dir, e.name)
	var elsewhere []string
	for _, d := range p.decls {
		if d.name == e.name {
			problem = fmt.Sprintf("%s, in %s, does not have this code", e.name, filepath.Base(d.file.path))
		} else if len(occurrences(d.code(), e.before)) > 0 {
			elsewhere = append(elsewhere, d.name)
		}
	}
	advice := "Rewrite the edit so that it makes the same mistake in today's code. " +
		"If its rule is gone, delete the mutant, and name the one that replaces it in the commit's message."
	if len(elsewhere) > 0 {
		advice = fmt.Sprintf("It is in %s. If it has moved there, put that name on the --- line. Otherwise:\n%s", strings.Join(elsewhere, ", "), advice)
	}
	return fmt.Errorf("%s:\n%s\n%s", problem, e.before, advice)
}
