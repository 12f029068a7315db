package layers

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	module = "berth.dev/berth/"
	root   = "../.."
)

// pure lists the packages under internal/ that the simulator runs.
var pure = []string{
	"sdkcore/attempt", "ops/backup", "cluster/balance", "shard/changes", "shard/consensus", "shard/directory", "gateway", "cluster/health", "shard/home", "sdkcore/host", "base/kv", "shard/lead", "cluster/mesh", "cluster/quorum", "shard/outbox", "shard/evacuation", "shard/follow", "shard/recovery", "shard/residency", "shard/states", "shard/standby", "shard", "gateway/sockets", "wire/stream", "base/timer", "base/limiter", "base/budget",
}

// vocabulary lists the others that they may import. Each is inert but for what impureNames lists.
var vocabulary = []string{"base/clock", "base/event", "cluster", "wire"}

// impurePackages may not be imported, nor anything below them.
var impurePackages = []string{"context", "crypto/rand", "net", "os", "sync", "syscall", "golang.org/x/sync", "golang.org/x/sys"}

// impureNames says which names of an allowed package read a clock, a disk or global randomness.
var impureNames = map[string]func(name string) bool{
	"time":                         oneOf("Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"),
	"math/rand":                    isGlobalRandomness,
	"math/rand/v2":                 isGlobalRandomness,
	"hash/maphash":                 oneOf("MakeSeed", "Hash"),
	module + "internal/base/clock": oneOf("Now"),
	module + "internal/cluster":    oneOf("LoadConfig"),
}

func oneOf(names ...string) func(string) bool {
	return func(name string) bool { return slices.Contains(names, name) }
}

func isGlobalRandomness(name string) bool {
	return !strings.HasPrefix(name, "New") && !oneOf("Rand", "Source", "PCG", "ChaCha8", "Zipf")(name)
}

func TestProtocolPackagesArePure(t *testing.T) {
	for _, name := range pure {
		t.Run(name, func(t *testing.T) {
			pkg := load(t, "internal/"+name)
			for _, file := range pkg.GoFiles {
				for _, impurity := range impurities(t, filepath.Join(pkg.Dir, file), nil) {
					t.Error(impurity)
				}
			}
		})
	}
}

func TestImpuritiesAreFound(t *testing.T) {
	const source = `package p
import (
	"math/rand/v2"
	"net/http"
	wall "time"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)
var r *rand.Rand = rand.New(nil)
var d wall.Duration
func f() { go g(wall.Now, rand.IntN(2)) }`
	want := []string{
		"p.go:4:2: imports net/http",
		"p.go:6:2: imports berth.dev/berth/internal/store",
		"p.go:11:12: starts a goroutine",
		"p.go:11:17: uses time.Now",
		"p.go:11:27: uses math/rand/v2.IntN",
	}
	if got := impurities(t, "p.go", source); !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestSDKsLeaveTheStoreAndExportersOut(t *testing.T) {
	heavy := []string{
		"github.com/cockroachdb", "go.etcd.io", "github.com/prometheus", "go.opentelemetry.io/otel/sdk", "go.opentelemetry.io/otel/exporters",
	}
	seen := map[string]bool{}
	var visit func(chain ...string)
	visit = func(chain ...string) {
		for _, imported := range load(t, chain[len(chain)-1]).Imports {
			if dir, ours := strings.CutPrefix(imported, module); ours && !seen[dir] {
				seen[dir] = true
				visit(append(chain, dir)...)
			} else if within(imported, heavy) {
				t.Errorf("%s imports %s", strings.Join(chain, " imports "), imported)
			}
		}
	}
	visit("actor")
	visit("client")
}

func load(t *testing.T, dir string) *build.Package {
	t.Helper()
	pkg, err := build.ImportDir(filepath.Join(root, dir), 0)
	if err != nil {
		t.Fatal(err)
	}
	return pkg
}

// impurities lists what a file does that a pure one may not. A nil source is read from disk.
func impurities(t *testing.T, filename string, source any) (found []string) {
	t.Helper()
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, filename, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	report := func(at ast.Node, what string) {
		found = append(found, fmt.Sprintf("%v: %s", positions.Position(at.Pos()), what))
	}
	imports := map[string]string{} // by the name that the file uses
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ImportSpec:
			imported, _ := strconv.Unquote(node.Path.Value)
			if !mayImport(imported) {
				report(node, "imports "+imported)
			}
			name := path.Base(strings.TrimSuffix(imported, "/v2"))
			if node.Name != nil {
				name = node.Name.Name
			}
			imports[name] = imported
		case *ast.GoStmt:
			report(node, "starts a goroutine")
		case *ast.SelectorExpr:
			if x, ok := node.X.(*ast.Ident); ok {
				if impure := impureNames[imports[x.Name]]; impure != nil && impure(node.Sel.Name) {
					report(node, "uses "+imports[x.Name]+"."+node.Sel.Name)
				}
			}
		}
		return true
	})
	return found
}

func mayImport(imported string) bool {
	if dir, ours := strings.CutPrefix(imported, module); ours {
		return slices.Contains(slices.Concat(pure, vocabulary), strings.TrimPrefix(dir, "internal/"))
	}
	return !within(imported, impurePackages)
}

func within(imported string, trees []string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return imported == tree || strings.HasPrefix(imported, tree+"/") })
}
