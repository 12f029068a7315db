// Package releases builds Berth's past releases from the repository's history, so that tests can run them beside this one.
//
// Each is built once, into the user's cache folder, which any number of tests and checkouts may share.
package releases

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// Release is one that users run.
type Release struct {
	Number, Commit string
	// Shown is its name in a cluster's status.
	Shown string
	// Version is the cluster version that it founds a cluster at.
	Version uint32
	// Probe is the package of the conformance suite's Go host, as of that commit.
	Probe string
}

// All lists every release, the oldest first. What any of them stored must open whole, but this one runs beside only the last.
var All = []Release{
	{Number: "0.1.0", Commit: "fd41856e95fd6660301f6fcb54f3f2347c2df309", Shown: "0.1.0", Version: 1, Probe: "./e2e/probe"},
	{Number: "0.2.0", Commit: "75e643053e6818b88c2dbe35248c3deaaedb6e94", Shown: "0.2.0-dev+unknown", Version: 2, Probe: "./test/e2e/probe"},
	{Number: "0.3.0", Commit: "ae94ee5723c90cf0b253c548ba6e2233a5b7847e", Shown: "0.3.0-dev+unknown", Version: 3, Probe: "./test/e2e/probe"},
}

// First returns the release that has no tasks and no standby copies.
func First() Release { return All[0] }

// Second returns the release that added those.
func Second() Release { return All[1] }

// Last returns the newest release.
func Last() Release { return All[len(All)-1] }

// Build is a release's programs. Tests must change nothing in it.
type Build struct {
	Release
	Source     string // the folder of its Go module
	TypeScript string // the folder of its TypeScript SDK, which is built
	Berth      string // its command
	GoProbe    string
}

// Build returns the release's programs, and first builds them unless they are cached.
func (r Release) Build(t testing.TB) Build {
	t.Helper()
	// This is checked even with a full cache, so that a test does not pass here and fail on a fresh machine.
	if out, err := exec.Command("git", "cat-file", "-e", r.Commit+"^{commit}").CombinedOutput(); err != nil {
		t.Fatalf("release %s is built from commit %s, which this checkout lacks. Clone the whole history, or run `git fetch --unshallow`. %v: %s",
			r.Number, r.Commit, err, out)
	}
	dir := filepath.Join(cacheFolder(t), r.Commit)
	b := Build{
		Release: r, Source: dir, TypeScript: filepath.Join(dir, "sdk/typescript"),
		Berth: filepath.Join(dir, "bin/berth"), GoProbe: filepath.Join(dir, "bin/probe"),
	}
	defer lock(t, dir+".lock")()
	if _, err := os.Stat(b.Berth); err == nil {
		return b
	}
	const script = `set -eu
		rm -rf "$1" && mkdir "$1"
		git -C "$(git rev-parse --show-toplevel)" archive "$2" | tar -x -C "$1"
		cd "$1"
		npm --prefix sdk/typescript ci --prefer-offline --no-audit --no-fund
		npm --prefix sdk/typescript run build
		go build -buildvcs=false -o bin/probe "$3"
		go build -buildvcs=false -o bin/draft ./cmd/berth
		mv bin/draft bin/berth` // last, since it marks the build as whole
	if out, err := exec.Command("sh", "-c", script, "sh", dir, r.Commit, r.Probe).CombinedOutput(); err != nil {
		t.Fatalf("cannot build release %s in %s: %v\n%s", r.Number, dir, err, out)
	}
	return b
}

func cacheFolder(t testing.TB) string {
	cache, err := os.UserCacheDir()
	if err != nil { // there is no home folder
		cache = os.TempDir()
	}
	dir := filepath.Join(cache, "berth-releases")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	return dir
}

func lock(t testing.TB, path string) (unlock func()) {
	file, err := os.Create(path)
	if err == nil {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		t.Fatal(err)
	}
	return func() {
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // a forked child may share the descriptor
		_ = file.Close()
	}
}
