package e2e

import (
	"go/version"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"berth.dev/berth/internal/base/release"
	"berth.dev/berth/internal/ops/dev"
)

const (
	firstCallInGo = `package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
)

func greet(_ *actor.Context, _ *struct{}, who string) (string, error) { return "hello, " + who, nil }

func main() {
	ctx, name := context.Background(), os.Args[2]
	if os.Args[1] == "host" {
		log.Fatal(actor.Serve(ctx, actor.Config{}, actor.Spec[struct{}]{Name: name, Methods: actor.Methods[struct{}]{"greet": actor.JSON(greet)}}))
	}
	c, err := client.Dial(ctx, client.Config{})
	var greeting string
	if err == nil {
		err = c.Actor("default", name, "k").CallJSON(ctx, "greet", "Ada", &greeting)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(greeting)
}
`
	firstCallInTypeScript = `import { actor, serve } from "@berth/sdk";
import { Client } from "@berth/sdk/client";
import "@berth/sdk/testing";

const name = process.argv[3] as string;
const greeter = actor({ name, state: {}, methods: { greet: (_, who: string) => "hello, " + who } });
if (process.argv[2] === "host") await serve([greeter]);
else console.log(await new Client().actor<typeof greeter>(name, "k").call.greet("Ada"));
`
	firstQueryInTypeScript = `import { actor } from "@berth/sdk";
import { sqlite } from "@berth/sdk/sqlite";
import { TestCluster } from "@berth/sdk/testing";

const db = sqlite({ migrations: ["create table t as select 42 v"] });
const kind = actor({ name: "db", methods: { read: (c) => db.query(c, "select v from t") } });
console.log(JSON.stringify(await new TestCluster([kind]).actor(kind, "k").call.read()));
`
)

// Berth reaches known flaws in the standard library of earlier versions.
func TestReleasesAreBuiltWithAMendedGo(t *testing.T) {
	const mended = "go1.26.12"
	dockerfile, err := os.ReadFile("../../deploy/Dockerfile")
	if err != nil {
		t.Fatal(err)
	}
	named := regexp.MustCompile(`(?:GOTOOLCHAIN=go|FROM golang:)([0-9.]+) `)
	for what, text := range map[string]string{"make release": run(t, "../..", "make", "--dry-run", "release"), "the Dockerfile": string(dockerfile)} {
		if found := named.FindStringSubmatch(text); found == nil || version.Compare("go"+found[1], mended) < 0 {
			t.Errorf("%s does not ask for %s or later: %s", what, mended, text)
		}
	}
}

// TestInstalling follows docs/install.md outside the checkout. The cluster runs the binary of `make release`, and each way to
// get an SDK hosts an actor there and calls it.
func TestInstalling(t *testing.T) {
	sdk := typescript(t)
	w := &world{T: t}
	port := runInParallel(t)
	repository, commit := commitWorkingTree(t)
	run(t, repository, "make", "release", "RELEASE_GO=local") // a test downloads no toolchain
	packages := filepath.Join(repository, "bin/release")
	released := filepath.Join(packages, "berth-"+release.Number+"-"+runtime.GOOS+"-"+runtime.GOARCH)
	if got, want := run(t, ".", released, "--version"), "berth "+release.Number+"+"+commit[:8]+"\n"; got != want {
		t.Errorf("berth --version prints %q; want %q", got, want)
	}
	w.ctx, w.options = t.Context(), dev.Options{Dir: t.TempDir(), Port: port, Binary: released, NodesPerDC: 1, HostsPerDC: 1}
	w.up()
	t.Cleanup(func() { w.must(w.cluster.Stop()) })

	firstCall := func(kind string, program ...string) {
		env := dev.HostEnvironment(w.cluster.Manifest(), usEast, kind)
		w.spawn(kind, env, append(program, "host", kind)...)
		url := w.processes("node", usEast)[0].URL + "/v1/namespaces/default/actors/" + kind + "/k/call/greet"
		w.until("the host of "+kind+" serves", func() bool { return fetch("POST", url, `""`).Status == http.StatusOK })
		if got := run(t, ".", "env", append(append(env, program...), "call", kind)...); got != "hello, Ada\n" {
			t.Errorf("the client of %s printed %q", kind, got)
		}
	}

	for kind, source := range map[string]string{
		"tarball": filepath.Join(packages, "berth-sdk-"+release.Number+".tgz"),
		"git":     "git+file://" + repository + "#" + commit,
	} {
		project := t.TempDir()
		w.must(os.WriteFile(filepath.Join(project, "package.json"), []byte(`{"type": "module"}`), 0o600))
		w.must(os.WriteFile(filepath.Join(project, "first.ts"), []byte(firstCallInTypeScript), 0o600))
		w.must(os.WriteFile(filepath.Join(project, "query.ts"), []byte(firstQueryInTypeScript), 0o600))
		run(t, project, "npm", "install", "--prefer-offline", "--no-audit", source)
		run(t, project, filepath.Join(sdk, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext",
			"--types", "node", "--typeRoots", filepath.Join(sdk, "node_modules/@types"), "first.ts", "query.ts")
		firstCall(kind, "node", filepath.Join(project, "first.js"))

		if _, err := os.Stat(filepath.Join(project, "node_modules/@sqlite.org/sqlite-wasm")); err == nil {
			t.Errorf("%s: SQLite was installed without being asked for", kind)
		}
		run(t, project, "npm", "install", "--prefer-offline", "--no-audit", "--save-exact", "@sqlite.org/sqlite-wasm@3.55.0-build1")
		if got := run(t, project, "node", "query.js"); got != `[{"v":42}]`+"\n" {
			t.Errorf("%s: the query printed %q", kind, got)
		}
	}

	// Go takes no file's URL, so git is told that this host means the repository's folder.
	// The module cache is the test's own, and is filled from the usual one. With -trimpath, the build cache still serves.
	const url = "git.example.com/berth.git"
	project := t.TempDir()
	w.must(os.WriteFile(filepath.Join(project, "main.go"), []byte(firstCallInGo), 0o600))
	usual := strings.Fields(run(t, ".", "go", "env", "GOMODCACHE", "GOPROXY"))
	run(t, project, "env", "GOPRIVATE=git.example.com", "GONOSUMDB=*", "GOFLAGS=-trimpath -modcacherw",
		"GOMODCACHE="+t.TempDir(), "GOPROXY=file://"+usual[0]+"/cache/download,"+strings.TrimSuffix(usual[1], ",direct"),
		"GIT_ALLOW_PROTOCOL=file:https", "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://"+filepath.Dir(repository)+"/.insteadOf", "GIT_CONFIG_VALUE_0=https://git.example.com/",
		"sh", "-c", "go mod init hello && go mod edit -replace berth.dev/berth="+url+"@"+commit+" && go mod tidy && go build")
	firstCall("go", filepath.Join(project, "hello"))
}

// commitWorkingTree makes a repository of the checkout as it is now, with whatever has yet to be committed.
func commitWorkingTree(t *testing.T) (repository, commit string) {
	repository = filepath.Join(t.TempDir(), "berth.git")
	const script = `set -eu
		mkdir "$1"
		git ls-files -z --cached --others --exclude-standard | xargs -0 sh -c 'for f; do if [ -e "$f" ]; then echo "$f"; fi; done' sh |
			tar -c -T - | tar -x -C "$1"
		cd "$1"
		git init -q && git add -A && git -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false commit -q -m Berth
		git rev-parse HEAD`
	command := exec.Command("sh", "-c", script, "sh", repository)
	command.Dir, command.Stderr = "../..", os.Stderr
	out, err := command.Output()
	if err != nil {
		t.Fatalf("cannot copy the checkout: %v", err)
	}
	return repository, strings.TrimSpace(string(out))
}
