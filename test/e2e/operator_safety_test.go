package e2e

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// docs/operations/limits.md, of a revocation: it "takes effect within 5 s in each [datacenter] that can be reached".
//
// A node that was down at the time must admit no request before it has heard, or those would wait for a leader and then run.
func TestANodeThatWasDownHonoursARevocation(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{NodesPerDC: 3, HostsPerDC: 1})
	w.succeed("namespace", "create", "acme")
	w.hostRooms(usEast)
	token := w.sign(w.cluster.Manifest(), "mallory", alice, time.Hour)
	nodes := w.processes("node", usEast)
	add := func(node dev.Process) answer {
		return fetch("POST", node.URL+"/v1/namespaces/acme/actors/room/alice.1/call/add", "", bearing(token)...)
	}
	w.until("mallory is served", func() bool { return add(nodes[2]).Status == http.StatusOK })

	w.each(w.Stop, nodes[2])
	w.succeed("namespace", "revoke", "acme", "mallory")
	time.Sleep(6 * time.Second)
	if a := add(nodes[0]); a.Code != "subject_revoked" {
		t.Fatalf("a node that is running answers %d %s", a.Status, a.Body)
	}

	w.each(w.Start, nodes[2])
	var (
		calling sync.WaitGroup
		ran     atomic.Int64
		refused atomic.Bool
	)
	for end := time.Now().Add(30 * time.Second); !refused.Load() && time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		calling.Go(func() {
			if a := add(nodes[2]); a.Status == http.StatusOK {
				ran.Add(1)
			} else if a.Code == "subject_revoked" {
				refused.Store(true)
			}
		})
	}
	calling.Wait()
	if ran.Load() > 0 {
		t.Errorf("%d writes of the revoked subject ran, over 6 s after `berth namespace revoke` had succeeded", ran.Load())
	}
}

// Every other command takes `--dir cluster` for the folder of `berth init`. `berth dev` takes its cluster.json for one that a
// killed run has left, and deletes it. The other commands need that file for the cluster's ID, its nodes and its keys.
func TestDevLeavesAnInitFolderAlone(t *testing.T) {
	p := newPlant(t)
	p.sh("berth init plan.json")
	manifest := filepath.Join(p.dir, "cluster", provision.ManifestFile)
	before, err := provision.ReadManifest(manifest)
	p.must(err)
	port, err := strconv.Atoi(before.Processes[0].Address[len("127.0.0.1:"):])
	p.must(err)

	ctx, cancel := context.WithTimeout(p.ctx, 3*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, binary, "dev", "--dir", "cluster", "--nodes-per-dc", "1", "--port", strconv.Itoa(port))
	command.Dir, command.Cancel = p.dir, func() error { return command.Process.Signal(syscall.SIGINT) }
	_ = command.Run()
	if after, err := provision.ReadManifest(manifest); err != nil || after.ID != before.ID {
		t.Errorf("the real cluster's manifest is gone: %v", err)
	}
}

// `berth init` says that "a cluster's identity is never overwritten". That holds for one in OUT.draft too.
func TestInitDeletesNoOtherFolder(t *testing.T) {
	p := newPlant(t)
	p.sh("berth init plan.json --out cluster.draft; berth init plan.json || true")
	if _, err := os.Stat(filepath.Join(p.dir, "cluster.draft", "ca-key.pem")); err != nil {
		t.Errorf("the first cluster's keys are gone: %v", err)
	}
}
