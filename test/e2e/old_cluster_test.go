package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/releases"
)

// oldWorld is a cluster that a past release founded. That release's own `berth dev` runs it, so every file in it is as users have them.
type oldWorld struct {
	*world
	old releases.Build
	// kinds has a story for each language of the probe. Their actors are homed in us-west unless a call says otherwise.
	kinds []*story
	hosts map[string][]*probeHost // by datacenter
}

// chooseBinary takes the place of the old `berth dev`'s executable, from which that starts its nodes and hosts.
const chooseBinary = `#!/bin/sh
if [ "$1" = node ] && [ -e "${3%%/*}/berth" ]; then exec "${3%%/*}/berth" "$@"; fi
exec '%s' "$@"
`

// endWithInput runs a command, and stops it when its input closes, so that a cluster does not outlive a test that is killed.
const endWithInput = `exec 3<&0; { cat <&3; kill $$; } >/dev/null 2>&1 & exec "$@"`

func startOld(t *testing.T, release releases.Release, nodesPerDC int) *oldWorld {
	w := &oldWorld{world: &world{T: t}, hosts: map[string][]*probeHost{}}
	w.options = dev.Options{Binary: binary, NodesPerDC: nodesPerDC, HostsPerDC: 1}
	w.options.Port, w.options.Dir = runOnCores(t, coresFor(w.options)), t.TempDir()
	w.ctx, w.old = t.Context(), release.Build(t)
	t.Cleanup(func() {
		if w.cluster != nil {
			if err := w.cluster.Stop(); err != nil {
				t.Error(err)
			}
		}
		w.checkLogs()
	})

	executable := filepath.Join(t.TempDir(), "berth")
	run(t, ".", "cp", w.old.Berth, executable)
	d := &oldDev{probeHost: w.spawn("berth dev", nil, "sh", "-c", endWithInput, "sh", executable, "dev", "--dir", w.options.Dir, "--port", strconv.Itoa(w.options.Port),
		"--nodes-per-dc", strconv.Itoa(nodesPerDC), "--hosts-per-dc", "1", "--rebuild-after", "10m")}
	t.Cleanup(func() { _ = d.Stop() }) // before it is killed, so that it waits for its processes
	w.until("the old `berth dev` serves", func() bool {
		_, err := dev.Find(w.ctx, w.options.Dir)
		return err == nil
	})
	w.cluster, w.Control = d, dev.NewControl(d.Manifest().Control)
	w.must(os.Remove(executable))
	w.must(os.WriteFile(executable, fmt.Appendf(nil, chooseBinary, w.old.Berth), 0o700))

	for _, l := range w.oldProbes() {
		w.kinds = append(w.kinds, &story{world: w.world, kind: l.name, dc: usWest})
	}
	return w
}

// oldDev is the process of a past release's `berth dev`.
type oldDev struct{ *probeHost }

func (d *oldDev) Manifest() dev.Manifest {
	m, err := dev.ReadManifest(filepath.Join(d.options.Dir, "cluster.json"))
	if err != nil {
		d.Error(err)
	}
	return m
}

func (d *oldDev) Stop() error {
	_ = d.command.Process.Signal(syscall.SIGTERM) // it may have ended
	return d.ended()
}

// spawn starts a program, which is killed when the test ends.
func (w *world) spawn(name string, env []string, command ...string) *probeHost {
	w.Helper()
	p := &probeHost{world: w, name: name, command: exec.Command(command[0], command[1:]...)}
	p.command.Env, p.command.Stdout, p.command.Stderr = append(os.Environ(), env...), p, p
	var err error
	p.input, err = p.command.StdinPipe()
	w.must(err)
	w.must(p.command.Start())
	p.ended = sync.OnceValue(p.command.Wait)
	w.Cleanup(func() {
		p.kill()
		if printed := p.output(); w.Failed() || strings.Contains(printed, "DATA RACE") {
			lines := slices.DeleteFunc(strings.Split(printed, "\n"), func(l string) bool { return l == "round" || l == "slept" || strings.HasPrefix(l, "add ") })
			w.Errorf("%s printed:\n%s", name, strings.Join(lines[max(0, len(lines)-60):], "\n"))
		}
	})
	return p
}

// oldBerth runs the past release's command line, and requires it to succeed.
func (w *oldWorld) oldBerth(args ...string) string {
	w.Helper()
	return run(w.T, ".", w.old.Berth, append(args, "--dir", w.options.Dir)...)
}

// newBerth is oldBerth for this release's.
func (w *oldWorld) newBerth(args ...string) string {
	w.Helper()
	return run(w.T, ".", binary, append(args, "--dir", w.options.Dir)...)
}

// install has some nodes run a binary from their next start on.
func (w *oldWorld) install(binary string, nodes ...dev.Process) {
	w.Helper()
	for _, node := range nodes {
		link := filepath.Join(filepath.Dir(node.Data), "berth")
		w.must(os.RemoveAll(link))
		w.must(os.Symlink(binary, link))
	}
}

// roll restarts some nodes, each of another datacenter, with a binary. It waits until the next may be restarted.
func (w *oldWorld) roll(binary string, nodes ...dev.Process) {
	w.Helper()
	w.install(binary, nodes...)
	var rolling errgroup.Group
	for _, node := range nodes {
		rolling.Go(func() error { return w.Roll(w.ctx, node.Name, 0) })
	}
	w.must(rolling.Wait())
	for _, node := range nodes {
		w.ready(w.processes("node", node.DC)...)
	}
}

func (w *oldWorld) oldProbes() []language {
	return []language{{"go", []string{w.old.GoProbe}}, {"typescript", []string{"node", filepath.Join(w.old.TypeScript, "dist/e2e/probe.js")}}}
}

// startHosts starts a host of each kind in some datacenters.
func (w *oldWorld) startHosts(probes []language, dcs ...string) {
	w.Helper()
	for _, dc := range dcs {
		for _, l := range probes {
			name := fmt.Sprintf("%s-%s-%d", dc, l.name, serial.Add(1))
			w.hosts[dc] = append(w.hosts[dc], w.spawn(name, dev.HostEnvironment(w.cluster.Manifest(), dc, name), append(slices.Clip(l.command), l.name)...))
		}
	}
}

func (w *oldWorld) killHosts(dcs ...string) {
	for _, dc := range dcs {
		for _, h := range w.hosts[dc] {
			h.kill()
		}
		delete(w.hosts, dc)
	}
}

// awaitHosts waits until each of some datacenters can create actors of each kind in each of them. Each shard hears of a kind by itself.
func (w *oldWorld) awaitHosts(dcs ...string) {
	w.Helper()
	var asking errgroup.Group
	for _, s := range w.kinds {
		for _, from := range dcs {
			for _, home := range dcs {
				for _, key := range w.keyOfEachShard(s.kind) {
					url := w.in(from, s).url(key) + "/call/get?home=" + home
					asking.Go(func() error {
						for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
							if a := fetch("POST", url, ""); a.Status == http.StatusOK {
								return nil
							} else if time.Now().After(deadline) {
								return fmt.Errorf("%s: %d %s", url, a.Status, a.Body)
							}
						}
					})
				}
			}
		}
	}
	w.must(asking.Wait())
}

// keyOfEachShard returns keys that nothing has used.
func (w *oldWorld) keyOfEachShard(kind string) []string {
	keys := make([]string, cluster.FewShards(w.options.NodesPerDC))
	for slices.Contains(keys, "") {
		key := unique()
		keys[wire.ShardOf("default/"+kind+"/"+key, len(keys))] = key
	}
	return keys
}

// in returns a kind's story as told in another datacenter.
func (w *oldWorld) in(dc string, s *story) *story {
	return &story{world: w.world, kind: s.kind, dc: dc}
}

// loads are programs in testdata/upgrade that run on the past release's clients.
type loads struct {
	*oldWorld
	running []*probeHost
}

// startLoads has callers in us-east and eu-west use actors in some homes. Another, in ap-northeast, uses only that datacenter.
func (w *oldWorld) startLoads(homes ...string) *loads {
	w.Helper()
	sources, err := filepath.Abs("testdata/upgrade")
	w.must(err)
	inGo := filepath.Join(w.TempDir(), "load")
	run(w.T, w.old.Source, "go", "build", "-o", inGo, filepath.Join(sources, "load.go"))

	l := &loads{oldWorld: w}
	start := func(dc string, homes []string, command ...string) {
		env := append(dev.HostEnvironment(w.cluster.Manifest(), dc, ""), "SDK="+w.old.TypeScript)
		l.running = append(l.running, w.spawn("the load in "+dc, env, append(command, "from-"+dc, "go,typescript", strings.Join(homes, ","))...))
	}
	start(usEast, homes, inGo)
	start(euWest, homes, "node", filepath.Join(sources, "load.mjs"))
	start(apNortheast, []string{apNortheast}, inGo)
	l.progress()
	return l
}

// progress waits until every caller has had another answer. A load ends at its first failed call or wrong answer.
func (l *loads) progress() {
	l.Helper()
	for _, p := range l.running {
		ended := make(chan error, 1)
		go func() { ended <- p.ended() }()
		rounds := p.said("round")
		l.until(p.name+" goes on", func() bool {
			if len(ended) > 0 {
				l.Fatalf("%s has failed: %v", p.name, <-ended)
			}
			return p.said("round") > rounds
		})
	}
}

// stop ends the loads, and checks that the counter which they share has counted each of their calls once.
func (l *loads) stop() {
	l.Helper()
	total := 0
	for _, p := range l.running {
		l.must(p.input.(io.Closer).Close())
	}
	for _, p := range l.running {
		l.must(p.ended())
		_, printed, _ := strings.Cut(p.output(), "shared ")
		adds, err := strconv.Atoi(strings.TrimSpace(printed))
		l.must(err)
		total += adds
	}
	l.kinds[0].call("shared", "add", "", strconv.Itoa(total+1))
	calls := 0
	for _, hosts := range l.hosts {
		for _, h := range hosts {
			calls += strings.Count(h.output(), "add ")
		}
	}
	l.Logf("the hosts have run %d writes", calls)
}
