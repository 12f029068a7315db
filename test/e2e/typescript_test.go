package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

func TestTypeScript(t *testing.T) {
	sdk, w := typescript(t), start(t, 3)
	t.Run("a newcomer follows the README", func(t *testing.T) {
		own := *w
		own.T = t
		own.followReadme(sdk)
	})
	t.Run("client", func(t *testing.T) {
		run(t, sdk, "env", "BERTH_BINARY="+binary, "BERTH_DIR="+w.options.Dir,
			"node", "--enable-source-maps", "--test", "--test-timeout=120000", "dist/e2e/cluster.test.js")
	})
}

func TestTypeScriptFrames(t *testing.T) {
	sdk, w := typescript(t), startWith(t, dev.Options{NodesPerDC: 3, HostsPerDC: 2})
	run(t, sdk, "env", "BERTH_BINARY="+binary, "BERTH_DIR="+w.options.Dir,
		"node", "--enable-source-maps", "--test", "--test-timeout=120000", "dist/e2e/frames.test.js")
}

// followReadme installs the package into an empty project, and there compiles and runs the README's files.
func (w *world) followReadme(sdk string) {
	project := w.TempDir()
	write := func(name, text string) { w.must(os.WriteFile(filepath.Join(project, name), []byte(text), 0o600)) }
	write("package.json", `{"type": "module"}`)
	run(w.T, sdk, "npm", "pack", "--ignore-scripts", "--pack-destination", project)
	packed, _ := filepath.Glob(filepath.Join(project, "*.tgz"))
	run(w.T, project, "npm", "install", "--prefer-offline", packed[0])

	readme, err := os.ReadFile(filepath.Join(sdk, "README.md"))
	w.must(err)
	for _, file := range regexp.MustCompile("(?s)```ts\n// (\\S+)\n(.*?)```").FindAllStringSubmatch(string(readme), -1) {
		write(file[1], file[2])
	}
	write("tsconfig.json", `{"compilerOptions": {"strict": true, "module": "nodenext", "target": "es2022", "verbatimModuleSyntax": true,
		"types": ["node"], "typeRoots": ["`+filepath.Join(sdk, "node_modules/@types")+`"]}}`)
	run(w.T, project, filepath.Join(sdk, "node_modules/.bin/tsc"))
	run(w.T, project, "node", "--test", "room.test.js")

	hosts := exec.Command(binary, "dev", "run", "--dir", w.options.Dir, "--", "node", "host.js")
	var printed strings.Builder
	hosts.Dir, hosts.Stdout, hosts.Stderr = project, &printed, &printed
	w.must(hosts.Start())
	defer func() {
		w.must(hosts.Process.Signal(syscall.SIGINT))
		if err := hosts.Wait(); err != nil || strings.Count(printed.String(), "hosting default/tally") != len(everywhere) {
			w.Errorf("berth dev run ended with %v, and printed:\n%s", err, &printed)
		}
	}()
	for _, dc := range everywhere {
		url := w.processes("node", dc)[0].URL + "/v1/namespaces/default/actors/tally/" + dc + "/call/get"
		w.until("a host serves in "+dc, func() bool { return fetch("POST", url, "").host() == dc+"-host" })
	}
	for _, call := range []struct{ from, want string }{{apNortheast, "2\n"}, {usEast, "4\n"}} {
		if got := run(w.T, project, "node", "call.js", w.processes("node", call.from)[0].URL); got != call.want {
			w.Fatalf("call.js printed %q in %s; want %q", got, call.from, call.want)
		}
	}
}

// typescript returns the folder of the TypeScript SDK, which must have been built.
func typescript(t *testing.T) string {
	t.Helper()
	dir, _ := filepath.Abs("../../sdk/typescript")
	if _, err := os.Stat(filepath.Join(dir, "dist")); err != nil {
		t.Fatal("the TypeScript SDK is not built: run `make typescript`")
	}
	return dir
}

func run(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir = dir
	out, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, out)
	}
	return string(out)
}
