package e2e

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/client"
	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
)

// expectWithin checks the most memory that a process has ever had resident. The race detector takes several times
// the program's own, so under it only the rest of a test counts.
func (w *world) expectWithin(name string, pid int, budget memory.Size) {
	w.Helper()
	if runtime.GOOS != "linux" || slices.Contains(buildFlags, "-race") && !strings.HasPrefix(name, "typescript") {
		return
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	w.must(err)
	kib, err := strconv.Atoi(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(string(status))[1])
	w.must(err)
	peak := memory.Size(kib << 10)
	w.Logf("%s held at most %v", name, peak)
	if peak > budget {
		w.Errorf("%s held %v, with a budget of %v", name, peak, budget)
	}
}

func TestNodesKeepToTheirMemoryBudget(t *testing.T) {
	const writers, writesEach, writeBytes, deafClients = 200, 4, 512 << 10, 150
	w := startWith(t, dev.Options{NodesPerDC: 3, NodeMemory: memory.MinNode})
	large := make([]byte, wire.MaxBody)
	_, _ = rand.Read(large) // it never fails
	w.host(usEast, actor.Spec[int]{Name: "sink", Methods: actor.Methods[int]{
		"write": func(ctx *actor.Context, writes *int, body []byte) ([]byte, error) {
			ctx.Put("last", body)
			*writes++
			return fmt.Append(nil, *writes), nil
		},
		"read": func(*actor.Context, *int, []byte) ([]byte, error) { return large, nil },
	}})
	c, nodes := w.client(usEast), w.processes("node", usEast)
	_, err := w.call(c.Actor("default", "sink", "first"), "write", nil)
	w.must(err)

	var writing sync.WaitGroup
	var written atomic.Int64
	ctx, cancel := context.WithTimeout(w.ctx, 3*patience)
	defer writing.Wait()
	defer cancel()
	for i := range writers {
		writing.Go(func() {
			ref := c.Actor("default", "sink", strconv.Itoa(i))
			for n := 1; n <= writesEach && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				result, err := ref.Call(ctx, "write", large[:writeBytes], client.IdempotencyKey(strconv.Itoa(n)))
				if err != nil {
					continue
				}
				if string(result.Body) != strconv.Itoa(n) {
					t.Errorf("write %d of actor %d was counted as %s", n, i, result.Body)
				}
				n++
				written.Add(1)
			}
		})
	}
	const all = writers * writesEach
	w.until("the writes are under way", func() bool { return written.Load() >= all/8 })
	w.each(w.Pause, nodes[2])
	w.until("more are written without one node", func() bool { return written.Load() >= all/2 })
	w.each(w.Pause, nodes[1])
	time.Sleep(time.Second) // nothing can commit, and the writes keep coming
	w.each(w.Resume, nodes[1], nodes[2])
	writing.Wait()
	if written.Load() != all {
		t.Fatalf("only %d of %d writes were answered", written.Load(), all)
	}

	var reading sync.WaitGroup
	for i := range deafClients {
		reading.Go(func() { w.askAndNeverRead(nodes[0], "default/sink/"+strconv.Itoa(i)) })
	}
	reading.Wait()
	_, err = w.call(c.Actor("default", "sink", "first"), "read", nil)
	w.must(err)
	for _, node := range nodes {
		w.expectWithin(node.Name, node.PID, memory.MinNode)
	}
	if out, _ := w.berth("", "status", "--nodes"); !regexp.MustCompile(`us-east-node-1 +\d+/512 `).MatchString(out) {
		t.Errorf("the status does not show the budget:\n%s", out)
	}
}

// askAndNeverRead asks for large replies, for three seconds or until the node hangs up.
func (w *world) askAndNeverRead(node dev.Process, key string) {
	config, err := pki.ClientTLS(w.cluster.Manifest().CA)
	if err != nil {
		w.Error(err)
		return
	}
	conn, err := tls.Dial("tcp", node.Address, config)
	if err != nil {
		return // the node is busy with the others
	}
	defer conn.NetConn().Close()
	_, err = conn.Write(wire.Frame{Body: &wire.Hello{Protocol: wire.Protocol, Role: wire.Hello_CLIENT}}.Append(nil))
	shard := wire.ShardOf(key, cluster.FewShards(w.options.NodesPerDC))
	for seq := uint64(1); seq <= 30 && err == nil; seq++ {
		_, err = conn.Write(wire.Frame{Shard: shard, Body: &wire.Request{Seq: seq, Op: wire.Op_CALL, Key: key, Method: "read"}}.Append(nil))
		time.Sleep(100 * time.Millisecond)
	}
}

// A host is given more state than its budget. It must put the oldest actors to sleep, and lose nothing.
func TestHostsKeepToTheirMemoryBudget(t *testing.T) {
	const actors, callers, stateBytes = 600, 4, 512 << 10
	w := start(t, 1)
	body := fmt.Sprintf(`{"v": %q}`, strings.Repeat("x", stateBytes))
	var all sync.WaitGroup
	defer all.Wait()
	tell := func(name string, test func(*testing.T)) { all.Go(func() { t.Run(name, test) }) }
	for _, l := range buildProbes(t) {
		tell(l.name, func(t *testing.T) {
			own := *w
			own.T = t
			s := &story{world: &own, kind: "budget-" + l.name, dc: usEast}
			h := s.host(l, usEast, "BERTH_HOST_MEMORY="+memory.MinHost.String())
			s.serves(h, usEast, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l")
			oldest := s.call("oldest", "add", "", "1")

			var calling sync.WaitGroup
			for caller := range callers {
				calling.Go(func() {
					for i := caller; i < actors && !t.Failed(); i += callers {
						if a := <-s.begin(strconv.Itoa(i), "put", body); a.Status != http.StatusOK {
							t.Errorf("actor %d answered %d %s", i, a.Status, a.Body)
						}
					}
				})
			}
			calling.Wait()
			if again := s.call("oldest", "add", "", "2"); again.generation() == oldest.generation() {
				t.Error("the least recently used actor never slept")
			}
			for i := 0; i < actors; i += 10 {
				s.call(strconv.Itoa(i), "scan", `""`, fmt.Sprintf(`"v=%d;"`, stateBytes))
			}
			s.expectWithin(h.name, h.command.Process.Pid, memory.MinHost)
		})
	}
}
