package e2e

// store.Propose panics on a batch of over 14 MiB. A leader proposes only between events, and all the timers that are due
// count as one event. Nothing bounds what those write.

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/net/transport"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// securityKeys returns so many keys of the actor name evil/a, all of one length and of one shard.
func securityKeys(count, length, shards int) (keys []string) {
	for i := 0; len(keys) < count; i++ {
		if key := fmt.Sprintf("%0*d", length, i); wire.ShardOf("evil/a/"+key, shards) == 1 {
			keys = append(keys, key)
		}
	}
	return keys
}

func (p *securityPlant) panics(node int) int {
	log, _ := os.ReadFile(p.logOf(node))
	return bytes.Count(log, []byte("\npanic: "))
}

// When a host is declared dead, findSuspects writes a record for each of up to 8,192 actors that it owed an answer, each with
// its key twice. With keys of 900 bytes or more that is over MaxBatch. The host here does nothing but stop answering and then die.
func TestAHostsDeathCannotPanicANode(t *testing.T) {
	securityDieOwing(t, wire.MaxKey)
}

// With short keys the same death does no harm. This passes.
func TestAHostsDeathCannotPanicANodeControl(t *testing.T) {
	soak(t)
	securityDieOwing(t, 20)
}

func securityDieOwing(t *testing.T, keyLength int) {
	const actors = 8192
	p := securityStart(t, 2048)
	p.sh("berth namespace create evil --dir cluster")
	keysFor := func(shards int) []string { return securityKeys(actors, keyLength, shards) }
	h, keys := p.hostOfAll(p.token("host", "evil"), keysFor, 64, "evil/a/m")

	// Its handlers hang, as when a database that they all use has stopped.
	var owed sync.Map
	var count atomic.Int64
	h.mu.Lock()
	h.answer = func(m *wire.Request) *wire.Reply {
		if _, repeated := owed.LoadOrStore(m.Key, true); !repeated {
			count.Add(1)
		}
		return nil
	}
	h.mu.Unlock()
	for _, key := range keys {
		h.Send(wire.Frame{Body: &wire.Request{Op: wire.Op_CALL, Key: "evil/a/" + key, Method: "m"}})
	}
	time.Sleep(3 * time.Second)
	h.Close()
	t.Logf("the host has died, owing answers for %d actors", count.Load())
	time.Sleep(8 * time.Second)
	if a := p.ask("", "GET", p.manifest.Processes[0].URL+"/healthz"); a.Status != http.StatusOK {
		t.Errorf("the node does not answer: %s", a.Body)
	}
}

// Nothing bounds a shard's claims in flight. Every 10 s sweepVotes writes them all again, and when they hang, or a new leader takes
// them up, all are recovered at the same instant. Each vote has its key twice, so 7,000 with keys of 1 KiB are over MaxBatch.
//
// This needs only a client's token, and its host is an ordinary one. The creates come just as the other datacenters pause for a moment.
func TestABurstOfCreatesCannotPanicEveryLeader(t *testing.T) {
	soak(t)
	securityCreateInABurst(t, wire.MaxKey)
}

// With short keys the same burst does no harm. This passes.
func TestABurstOfCreatesCannotPanicEveryLeaderControl(t *testing.T) {
	soak(t)
	securityCreateInABurst(t, 20)
}

func securityCreateInABurst(t *testing.T, keyLength int) {
	const creates, bursts = 12_000, 4
	p := securityStart(t, 2048)
	token := p.tenant("acme", "")
	config, err := pki.ClientTLS(p.manifest.CA)
	p.must(err)
	signal := func(s syscall.Signal) {
		for _, other := range p.nodes[1:] {
			_ = other.Process.Signal(s) // it may have panicked
		}
	}
	panics := func() int { return p.panics(0) + p.panics(1) + p.panics(2) }
	for burst, number := 0, 0; burst < bursts && panics() == 0; burst++ {
		conn, welcome, err := transport.Dial(p.ctx, p.manifest.Processes[0].Address, config, &wire.Hello{Role: wire.Hello_CLIENT, Token: token})
		p.must(err)
		go func() { _ = conn.Run(func(wire.Frame) {}) }()
		var frames []wire.Frame
		for ; len(frames) < creates; number++ {
			if key := fmt.Sprintf("acme/cell/%0*d", keyLength, number); wire.ShardOf(key, int(welcome.Shards)) == 1 {
				frames = append(frames, wire.Frame{Shard: 1, Body: &wire.Request{Seq: uint64(number), Op: wire.Op_GET_OR_CREATE, Key: key}})
			}
		}
		signal(syscall.SIGSTOP)
		for _, f := range frames {
			conn.Send(f)
		}
		time.Sleep(3 * time.Second)
		signal(syscall.SIGCONT)
		time.Sleep(12 * time.Second)
		conn.Close()
	}
	if panics() == 0 {
		return
	}
	t.Errorf("%d of the 3 nodes panicked", panics())
	for start := 1; start <= 3; start++ {
		before := panics()
		for node := range p.nodes {
			p.kill(node)
		}
		for node := range p.nodes {
			p.launch(node)
		}
		time.Sleep(25 * time.Second)
		if panics() == before {
			t.Logf("start %d: all nodes stayed up for 25 s", start)
			return
		}
		t.Errorf("start %d, with no client: %d of the 3 nodes panicked again within 25 s", start, panics()-before)
	}
}

// The same on `berth dev`, with three nodes in each datacenter and the usual latencies, and with no fault at all.
// Every datacenter votes on every claim, so it is the others that panic too, one replica after the other.
func TestABurstOfCreatesCannotPanicAHealthyCluster(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{NodesPerDC: 3, HostsPerDC: 1, NodeMemory: 1 << 30})
	// The pause makes the bursts meet the sweep of votes at different points.
	securityCreateAt(w, w.processes("node", apNortheast)[:1], "", 12_000, 10, 7300*time.Millisecond)
}

// One user's token for a prefix will do, within its default rate of 500 requests a second at each node, if the shard cannot
// keep up with that. So on a fast and idle machine this may pass although the bug is there.
func TestOneUsersCreatesCannotPanicTheCluster(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{NodesPerDC: 3, HostsPerDC: 1, NodeMemory: 1 << 30})
	scope := auth.Scope{Role: auth.RoleClient, Namespace: "default", Actor: "counter", Prefix: "0"}
	securityCreateAt(w, w.processes("node", ""), w.sign(w.cluster.Manifest(), "mallory", scope, time.Hour), auth.DefaultSubjectRate, 30, time.Second)
}

// securityCreateAt sends each of some nodes a number of get-or-creates of long keys of one shard, in each round.
func securityCreateAt(w *world, nodes []dev.Process, token string, creates, rounds int, pause time.Duration) {
	w.add(usEast, "first", 1)
	config, err := pki.ClientTLS(w.cluster.Manifest().CA)
	w.must(err)
	panicked := func() (names []string) {
		for _, node := range w.processes("node", "") {
			log, _ := os.ReadFile(node.Log)
			for range bytes.Count(log, []byte("\npanic: ")) {
				names = append(names, node.Name)
			}
		}
		return names
	}
	var conns []*transport.Conn
	shards := 0
	for _, node := range nodes {
		conn, welcome, err := transport.Dial(w.ctx, node.Address, config, &wire.Hello{Role: wire.Hello_CLIENT, Token: token})
		w.must(err)
		go func() { _ = conn.Run(func(wire.Frame) {}) }()
		conns, shards = append(conns, conn), int(welcome.Shards)
	}
	round, number := 0, 0
	for ; round < rounds && len(panicked()) == 0; round++ {
		var frames []wire.Frame
		for ; len(frames) < creates*len(conns); number++ {
			if key := fmt.Sprintf("default/counter/%0*d", wire.MaxKey, number); wire.ShardOf(key, shards) == 1 {
				frames = append(frames, wire.Frame{Shard: 1, Body: &wire.Request{Seq: uint64(number), Op: wire.Op_GET_OR_CREATE, Key: key}})
			}
		}
		for i, f := range frames {
			conns[i%len(conns)].Send(f)
		}
		time.Sleep(pause)
	}
	for _, conn := range conns {
		conn.Close()
	}
	time.Sleep(20 * time.Second)
	names := panicked()
	if len(names) == 0 {
		return
	}
	w.Errorf("after %d rounds of %d creates, %d nodes have panicked: %v", round, creates*len(conns), len(names), names)
	for range 2 {
		before := len(panicked())
		for _, node := range w.processes("node", "") {
			if node.State == "down" {
				w.each(w.Start, node)
			}
		}
		time.Sleep(30 * time.Second)
		w.Logf("those that were down were started, with no client, and within 30 s there were %d more panics", len(panicked())-before)
	}
}
