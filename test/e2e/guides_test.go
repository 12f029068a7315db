package e2e

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// TestGuides does what each page tells its reader to, with the files and commands that it shows.
//
// A fenced block that starts with a comment such as "// room.go" or "# room.py" is a file. A sh block is commands. In a console block they
// follow "$ ", and each must print the lines under it, in order, where "…" stands for anything. The pages share
// one cluster, which stands in for their `berth dev`, and whose ports replace the usual ones.
func TestGuides(t *testing.T) {
	sdk, w := typescript(t), start(t, 3)
	root := filepath.Join(sdk, "../..")
	var pages sync.WaitGroup // not t.Parallel, which could wait for tests that wait for this cluster's ports
	follow := func(page string, prepare func(r *reader)) {
		pages.Go(func() {
			t.Run(page, func(t *testing.T) {
				r := newReader(w, t)
				prepare(r)
				r.follow(filepath.Join(root, page))
			})
		})
	}
	link := func(r *reader, target, name string) { r.must(os.Symlink(target, filepath.Join(r.dir, name))) }

	follow("docs/concepts.md", func(r *reader) { link(r, binary, "bin/berth") })
	follow("docs/start-go.md", func(r *reader) { link(r, root, "berth") })
	follow("docs/start-typescript.md", func(r *reader) {
		// It builds the SDK, which other tests are running, so it gets a copy. There Go would compile everything again.
		for _, folder := range []string{"proto", "sdk"} {
			r.copySources(filepath.Join(root, folder), filepath.Join(r.dir, "berth", folder))
		}
		link(r, binary, "bin/berth")
		r.skip = []string{"go -C berth install ./cmd/berth"} // the page for Go runs it
	})
	// Its tools are there already, and no test installs from a registry. The package's own tests install it from a wheel and from git.
	withPython := func(r *reader) {
		link(r, binary, "bin/berth")
		r.env = append(r.env, "PATH="+strings.Join([]string{filepath.Join(r.dir, "bin"), filepath.Dir(python(r.T)), os.Getenv("PATH")}, ":"))
	}
	follow("docs/start-python.md", func(r *reader) {
		withPython(r)
		r.skip = []string{"go -C berth install ./cmd/berth", "python3 -m venv .venv && . .venv/bin/activate", "pip install ../berth/sdk/python pytest"}
	})
	follow("examples/python/README.md", func(r *reader) {
		withPython(r)
		r.skip = []string{"pip install ../../sdk/python langgraph pytest"}
		r.dir = filepath.Join(r.dir, "examples")
		r.copySources(filepath.Join(root, "examples/python"), r.dir)
	})
	for _, example := range []string{"examples/agent", "examples/yjs"} {
		follow(example+"/README.md", func(r *reader) {
			link(r, binary, "bin/berth")
			link(r, filepath.Dir(sdk), "sdk")
			r.dir = filepath.Join(r.dir, example)
			r.copySources(filepath.Join(root, example), r.dir)
		})
	}
	pages.Wait()
}

var (
	fencedBlock = regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$")
	fileComment = regexp.MustCompile(`^(?://|#) (\S+)\n`)
	usualPort   = regexp.MustCompile(`localhost:(77\d\d)`)
)

const leaveRunning = "# leave it running"

// reader is someone who follows a page, in a folder of their own.
type reader struct {
	*world
	dir       string
	env       []string
	skip      []string // commands
	stopHosts func()
}

func newReader(shared *world, t *testing.T) *reader {
	w := *shared
	w.T, w.ctx = t, t.Context()
	r := &reader{world: &w, dir: t.TempDir(), stopHosts: func() {}}
	bin := filepath.Join(r.dir, "bin")
	r.must(os.Mkdir(bin, 0o700))
	r.env = append(os.Environ(), "GOBIN="+bin, "PATH="+bin+":"+os.Getenv("PATH"),
		"npm_config_prefer_offline=true", "npm_config_audit=false")
	return r
}

func (r *reader) follow(page string) {
	defer func() { r.stopHosts() }()
	text, err := os.ReadFile(page)
	r.must(err)
	moved := usualPort.ReplaceAllStringFunc(string(text), func(address string) string {
		port, _ := strconv.Atoi(strings.TrimPrefix(address, "localhost:"))
		return "localhost:" + strconv.Itoa(port-dev.DefaultPort+r.options.Port)
	})
	for _, block := range fencedBlock.FindAllStringSubmatch(moved, -1) {
		language, body := block[1], block[2]
		switch name := fileComment.FindStringSubmatch(body); {
		case name != nil:
			r.write(filepath.Join(r.dir, name[1]), []byte(body))
		case language == "sh":
			for command := range strings.Lines(body) {
				r.enter(strings.TrimSpace(command), "")
			}
		case language == "console" && strings.HasPrefix(body, "$ "):
			for _, exchange := range strings.Split("\n"+body, "\n$ ")[1:] {
				command, shown, _ := strings.Cut(exchange, "\n")
				r.enter(command, shown)
			}
		default:
			r.Fatalf("this block is neither a file nor commands, so nothing would test it:\n%s", body)
		}
	}
}

func (r *reader) enter(command, shown string) {
	defer func(began time.Time, command string) { r.Logf("%5.1f s $ %s", time.Since(began).Seconds(), command) }(time.Now(), command)
	quoted := regexp.QuoteMeta(strings.TrimSpace(shown))
	want := regexp.MustCompile("(?s)" + strings.NewReplacer("…", ".*", "\n", "\n.*").Replace(quoted))
	command, stays := strings.CutSuffix(command, leaveRunning)
	switch {
	case slices.Contains(r.skip, command):
	case strings.TrimSpace(command) == "berth dev":
		r.must(os.Symlink(r.options.Dir, filepath.Join(r.dir, dev.DefaultDir)))
	case stays:
		r.startHosts(command, want)
	default:
		// The shell ends by saying where it is, so that cd lasts.
		var printed, dir []byte
		var err error
		r.until("the cluster takes the command", func() bool {
			printed, err = r.shell(command + ` && printf '\0%s' "$PWD"`).CombinedOutput()
			printed, dir, _ = bytes.Cut(printed, []byte{0})
			if refusedWhileBusy(command, printed) {
				r.Logf("refused, and so repeated: %s", printed)
				return false
			}
			// Other datacenters hear of new hosts in less time than it takes to type.
			return !strings.HasPrefix(command, "berth actor move") || !bytes.Contains(printed, []byte("unknown_actor_name"))
		})
		if err != nil || !want.Match(printed) {
			r.Fatalf("it ended with %v, and printed:\n%s\nThe page shows:\n%s", err, printed, shown)
		}
		r.dir = string(dir)
	}
}

// refusedWhileBusy reports whether one request certainly did nothing, for a reason that a busy machine can cause at any time.
// A reader would repeat it. Other retryable errors, such as no_host, would show that the page has left out a step.
func refusedWhileBusy(command string, printed []byte) bool {
	const codes = "(unavailable|overloaded|timeout|no_majority)"
	says := func(pattern string) bool { return regexp.MustCompile(pattern).Match(printed) }
	switch {
	case strings.HasPrefix(command, "berth actor "):
		return says(`\(` + codes + `\)\n$`) // a line follows if it may have taken effect
	case strings.HasPrefix(command, "curl "):
		return says(`"code":"`+codes+`"`) && says(`"executed":"no"`)
	}
	return false
}

// startHosts runs a `berth dev run` in place of the last, and returns once each datacenter's copy has spoken.
func (r *reader) startHosts(command string, want *regexp.Regexp) {
	r.stopHosts()
	log, err := os.CreateTemp(r.TempDir(), "hosts")
	r.must(err)
	defer log.Close()
	printed := func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
	hosts := r.shell("exec " + command)
	hosts.Stdout, hosts.Stderr = log, log
	r.must(hosts.Start())
	r.stopHosts = sync.OnceFunc(func() {
		if err := errors.Join(hosts.Process.Signal(syscall.SIGINT), hosts.Wait()); err != nil || r.Failed() {
			r.Errorf("the hosts ended with %v, and printed:\n%s", err, printed())
		}
	})
	r.until("the hosts have started", func() bool {
		text := printed()
		return want.MatchString(text) && !slices.ContainsFunc(everywhere, func(dc string) bool { return !strings.Contains(text, dc) })
	})
}

func (r *reader) shell(command string) *exec.Cmd {
	shell := exec.CommandContext(r.ctx, "sh", "-c", command)
	shell.Dir, shell.Env = r.dir, r.env
	return shell
}

// copySources copies what a fresh checkout would have.
func (r *reader) copySources(from, to string) {
	sources := os.DirFS(from)
	r.must(fs.WalkDir(sources, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{dev.DefaultDir, "__pycache__", "dist", "generated", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case !entry.Type().IsRegular():
			return nil
		}
		content, err := fs.ReadFile(sources, path)
		r.write(filepath.Join(to, path), content)
		return err
	}))
}

func (r *reader) write(path string, content []byte) {
	r.must(os.MkdirAll(filepath.Dir(path), 0o700))
	r.must(os.WriteFile(path, content, 0o600))
}
