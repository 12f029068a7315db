package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/wire"
)

// docs/operations/memory.md: "Each node and each host has one memory budget, and stays inside it."
// docs/security.md: a host "is trusted with that namespace".
//
// A Save may list 4,096 parties of WebSockets. The leader keeps them in memory and in the table Audiences, and every later
// leader loads them all. Nothing bounds their sum, and the namespace is charged 8 KiB for each actor's 350 KiB.
func TestAHostsSavesCannotStopANodeForGood(t *testing.T) {
	soak(t)
	securitySaveParties(t, 4096)
}

// The same Saves with one party each do no harm. This passes.
func TestAHostsSavesCannotStopANodeForGoodControl(t *testing.T) {
	soak(t)
	securitySaveParties(t, 1)
}

func securitySaveParties(t *testing.T, partiesEach int) {
	const actors = 2500
	p := securityStart(t, 512)
	victim := p.tenant("victim", "")
	p.sh("berth namespace create evil --dir cluster")
	token := p.token("host", "evil")
	h, states := p.wake(token, actors, "evil/a/m")
	p.wantServed("before the Saves", victim)

	var parties []string
	for i := range partiesEach {
		parties = append(parties, fmt.Sprintf("%020d", i))
	}
	var taken atomic.Int64
	end := time.Now().Add(90 * time.Second)
	securityEach(actors, 8, func(i int) {
		m := &wire.Save{Outbox: &wire.Outbox{Epoch: 1, Parties: parties}, ReceiptBytes: int64(partiesEach) * wire.EntryCharge}
		if h.save(states[i], m, min(5*time.Second, time.Until(end))) {
			taken.Add(1)
		}
	})
	h.Close()
	t.Logf("%d of %d Saves were acknowledged, and the host has gone", taken.Load(), actors)

	// The operator does all that the documents offer.
	out, _ := p.command("namespace", "suspend", "evil", "--dc", "b")
	t.Logf("berth namespace suspend evil:\n%s", out)
	time.Sleep(30 * time.Second) // longer than a party waits to be swept
	p.wantWithinBudget("30 s after the suspension")
	p.wantServed("30 s after the suspension", victim)

	p.kill(0)
	p.launch(0)
	time.Sleep(30 * time.Second)
	p.wantWithinBudget("30 s after a restart")
	p.wantServed("30 s after a restart", victim)
	if out, code := p.command("actor", "destroy", "-n", "evil", "a", "0", "--dc", "a"); code != 0 {
		t.Errorf("the operator cannot destroy one of the actors: %s", out)
	}
}

// The same promise. Load.from is as long as a frame if the host likes, and the leader keeps it for as long as the actor is awake.
func TestAHostsLoadsCannotExhaustANodesMemory(t *testing.T) {
	soak(t)
	const actors, junkBytes = 100, 12 << 20
	p := securityStart(t, 512)
	victim := p.tenant("victim", "")
	p.sh("berth namespace create evil --dir cluster")
	token := p.token("host", "evil")
	h, states := p.wake(token, actors, "evil/a/m")
	for _, s := range states { // two pages each, of an honest size
		entries := []*wire.Entry{{Key: []byte("u1"), Value: make([]byte, wire.PageBytes)}, {Key: []byte("u2"), Value: []byte("x")}}
		if !h.save(s, &wire.Save{Entries: entries, StateBytes: wire.SizeOf(entries).State}, patience) {
			t.Fatal("an honest Save was not taken")
		}
	}
	p.wantServed("before the Loads", victim)

	from := bytes.Repeat([]byte("a"), junkBytes)
	for _, s := range states {
		h.say(s.Key, &wire.Load{Session: s.Session, Key: s.Key, Id: s.Id, Generation: s.Generation, From: from})
		time.Sleep(400 * time.Millisecond) // 30 MiB a second, well within what the node reads
	}
	time.Sleep(5 * time.Second) // from here on the host sends only heartbeats
	p.wantWithinBudget("5 s after the last Load")
	p.wantServed("5 s after the last Load", victim)
}

// docs/operations/limits.md: "Hosts report their actors' sizes and refuse the calls, but the cluster does not rely on that.
// A shard takes 128 MiB of growth from a namespace that has reached state_bytes".
//
// Posts count against no quota because they are trimmed within 40 s. But a trim erases only up to Outbox.next, which the host
// chooses, and which may go back. Posts with higher numbers stay for as long as the actor lives.
func TestAHostCannotKeepMoreThanItsQuotaOnDisk(t *testing.T) {
	soak(t)
	securityKeepPosts(t, true)
}

// As many bytes of posts, numbered in turn, are trimmed. This passes.
func TestAHostCannotKeepMoreThanItsQuotaOnDiskControl(t *testing.T) {
	soak(t)
	securityKeepPosts(t, false)
}

func securityKeepPosts(t *testing.T, goesBack bool) {
	const rounds, quotaMiB, toleranceMiB = 100, 1, 128
	p := securityStart(t, 1024)
	p.sh(fmt.Sprintf("berth namespace create evil --dir cluster --limit state_bytes=%d --limit actor_bytes=%[1]d", quotaMiB<<20))
	token := p.token("host", "evil")
	h, states := p.wake(token, 1, "evil/a/m")
	s := states[0]

	noise := make([]byte, 7<<20)
	var number uint64
	post := func(n uint64, size int) {
		_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(noise) // so that it cannot be compressed
		h.save(s, &wire.Save{Outbox: &wire.Outbox{Epoch: 1, Next: n + 1, Posts: []*wire.Post{{Number: n, Data: noise[:size]}}}}, 3*time.Second)
		number++
	}
	for range rounds {
		if goesBack {
			post(1000+number, 7<<20)
			post(0, 1<<20+1024) // which sets off the trim, and makes it end at 1
		} else {
			post(number, 7<<20)
			post(number, 1<<20+1024)
		}
	}
	h.Close()
	time.Sleep(50 * time.Second) // a post is trimmed within 40 s

	// What a move would carry, and no compaction can free, is what the store still shows. A fresh host reads it as the actor's state.
	h, states = p.wake(token, 1, "evil/a/m")
	s = states[0]
	kept := 0
	for from := []byte{wire.PostsPrefix}; len(from) > 0 && from[0] == wire.PostsPrefix; {
		page := h.load(s, from)
		if page == nil {
			t.Fatal("a Load was not answered")
		}
		for _, e := range page.Entries {
			kept += len(e.Value)
		}
		from = page.Next
	}
	out, _ := p.command("namespace", "get", "evil")
	t.Logf("the shard keeps %d MiB for the actor, and the node's folder has %d MiB\n%s", kept>>20, securityFolderMiB(p.dir, "a-node-1"), out)
	if kept>>20 > quotaMiB+toleranceMiB {
		t.Errorf("a namespace with a quota of %d MiB keeps %d MiB, 50 s after its last Save", quotaMiB, kept>>20)
	}
}

func securityFolderMiB(dir, node string) (size int64) {
	_ = filepath.WalkDir(filepath.Join(dir, "cluster", node, "data"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size >> 20
}

// docs/operations.md: "When anything is wrong, run `berth status --dir cluster` first: it says what, and what to do."
//
// A host's kinds take up to 256 KiB. A Report that listed those of 70 such hosts would exceed a frame, and never be sent.
func TestATenantsHostsCannotMakeADatacenterSeemDown(t *testing.T) {
	securityManyMethods(t, securityStart(t, 2048)) // a smaller node has no room for so many methods
}

// It can fail only with the race detector and few cores: see journal/bugs/many-shards-multiply-hosts-work.md.
func TestATenantsHostsCannotMakeADatacenterOfManyShardsSeemDown(t *testing.T) {
	soak(t)
	securityManyMethods(t, securityStartWithShards(t, 2048, 120))
}

func securityManyMethods(t *testing.T, p *securityPlant) {
	victim := p.tenant("victim", "")
	p.sh("berth namespace create evil --dir cluster")
	token := p.token("host", "evil")
	if out, code := p.command("status", "--dc", "b"); code != 0 {
		t.Fatalf("before the hosts connect:\n%s", out)
	}
	var methods []string
	for i := range 1300 {
		methods = append(methods, fmt.Sprintf("evil/%0187d/m", i))
	}
	for range 70 {
		p.rawHost(token, methods...)
	}
	time.Sleep(3 * time.Second)
	p.wantServed("with the hosts connected", victim)
	if out, code := p.command("status", "--dc", "b"); code != 0 || strings.Contains(out, "declare-lost") {
		t.Errorf("datacenter a serves, and `berth status` exits with %d:\n%s", code, out)
	}
}

// A host's last frame may be a Welcome with an error as long as a frame. The node logs all of it, quoted.
func TestAHostCannotFillANodesLog(t *testing.T) {
	p := securityStart(t, 1024)
	p.sh("berth namespace create evil --dir cluster")
	token := p.token("host", "evil")
	began := time.Now()
	for range 5 {
		h := p.rawHost(token, "evil/a/m")
		time.Sleep(200 * time.Millisecond)
		h.Send(wire.Frame{Body: &wire.Welcome{Error: strings.Repeat("\x01", 15<<20)}})
		time.Sleep(2 * time.Second)
	}
	info, err := os.Stat(p.logOf(0))
	p.must(err)
	if info.Size() > 1<<20 {
		t.Errorf("five connections of a host have put %d MiB in the node's log, in %.0f s", info.Size()>>20, time.Since(began).Seconds())
	}
}

// docs/security.md: a host "is trusted with that namespace". Here one host's token, and nothing else, ends any node's process.
// See TestAHostsAnswerToAConnectCannotPanicAGateway, in test/hostile. The victim is in another datacenter than the host.
func TestAHostCannotCrashANode(t *testing.T) {
	soak(t)
	const victim = 2
	p := securityStart(t, 1024)
	p.sh("berth namespace create evil --dir cluster")
	token := p.token("host", "evil")
	h, _ := p.wake(token, 1, "evil/a/m", "evil/a/"+wire.SocketMethod)

	var first *wire.Request
	h.mu.Lock()
	h.answer = func(m *wire.Request) *wire.Reply {
		var event wire.SocketEvent
		switch {
		case event.UnmarshalVT(m.Body) != nil || event.Kind != wire.SocketEvent_CONNECT:
			return new(wire.Reply)
		case first == nil:
			first = m
		default: // both answers in one packet, with no ID
			h.say(m.Key, &wire.Reply{Seq: first.Seq, Home: "a"})
			h.say(m.Key, &wire.Reply{Seq: m.Seq, Home: "b"})
			first = nil
		}
		return nil
	}
	h.mu.Unlock()

	trusted, err := pki.WebTLS(p.manifest.CA)
	p.must(err)
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: trusted}}}
	url := p.manifest.Processes[victim].URL
	for attempt := 1; attempt <= 5; attempt++ {
		securityEach(2, 2, func(int) {
			conn, _, err := websocket.Dial(p.ctx, url+"/v1/namespaces/evil/actors/a/0/connect?berth-token="+token, options) //nolint:bodyclose // there is none
			if err == nil {
				time.Sleep(time.Second)
				_ = conn.CloseNow()
			}
		})
		if a := p.ask("", "GET", url+"/healthz"); a.Status != http.StatusOK {
			t.Fatalf("after attempt %d, the node in c does not answer: %s", attempt, a.Body)
		}
	}
}

// base/memory/monitor.go: "lasting things alone do not reach the next level", at which a node refuses every namespace's requests.
//
// Hosts are admitted up to that very level, and each connection keeps its first heartbeat, which takes 1 MiB once it is decoded.
func TestATenantsIdleHostsCannotStopANode(t *testing.T) {
	soak(t)
	const hosts = 600 // of the 2,000 that one subject may have
	p := securityStart(t, 512)
	victim := p.tenant("victim", "")
	p.sh("berth namespace create evil --dir cluster")
	token := p.token("host", "evil")
	methods := slices.Repeat([]string{"evil/a"}, 32_000)
	connected := 0
	for range hosts {
		if _, err := p.dialHost(token, methods...); err == nil {
			connected++
		}
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(5 * time.Second)
	p.wantServed(fmt.Sprintf("with %d idle hosts", connected), victim)
}
