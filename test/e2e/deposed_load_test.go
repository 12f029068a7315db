package e2e

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/dev/wan"
)

// homeInterpose puts all the first node's links to other nodes behind one that can be cut. It dials them all, and
// hosts and clients still reach it.
func homeInterpose(w *world, node dev.Process) *wan.Link {
	path := filepath.Join(node.Data, "..", "node.json")
	text, err := os.ReadFile(path)
	w.must(err)
	var config cluster.Config
	w.must(json.Unmarshal(text, &config))
	link, port := wan.NewLink(0, wan.NewTally()), w.options.Port+480
	for _, dc := range config.Cluster.Datacenters {
		for i := range dc.Nodes {
			if other := &dc.Nodes[i]; other.Name != node.Name {
				l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
				w.must(err)
				go wan.Serve(w.ctx, l, other.Address, link, link)
				other.AddressFrom, port = map[string]string{node.DC: l.Addr().String()}, port+1
			}
		}
	}
	text, err = json.Marshal(config)
	w.must(err)
	w.each(w.Stop, node)
	w.must(os.WriteFile(path, text, 0o600))
	w.each(w.Start, node)
	return link
}

// homeCounterHost starts a host, which cannot connect to a node while unreachable names it. It returns how to shut it down.
func homeCounterHost(w *world, kind string, unreachable *atomic.Value) (stop func()) {
	config, err := pki.ClientTLS(w.cluster.Manifest().CA)
	w.must(err)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if unreachable.Load() == state.PeerCertificates[0].Subject.CommonName {
			return errors.New("no way to that node")
		}
		return verify(state)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ready := make(chan struct{})
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = actor.Serve(ctx, actor.Config{
			Nodes: w.addresses(usEast), TLS: config, Ready: func() { close(ready) }, Log: slog.New(slog.DiscardHandler),
		}, actor.Spec[int]{Name: kind, Methods: actor.Methods[int]{
			"add": actor.JSON(func(_ *actor.Context, n *int, _ struct{}) (int, error) { *n++; return *n, nil }),
			"get": actor.JSON(func(_ *actor.Context, n *int, _ struct{}) (int, error) { return *n, nil }),
		}})
	})
	stop = func() { cancel(); serving.Wait() }
	w.Cleanup(stop)
	select {
	case <-ready:
	case <-time.After(patience):
		w.Fatal("a host was not admitted")
	}
	return stop
}

// A shard's leader loses the other nodes, and one host has no connection to its successor. In the second before the old leader
// steps down, the actor takes a write, its host shuts down, and it is called through the old leader's node and through a third.
// No read may miss that write, and it must not be lost. The window is short, so the story is told several times.
func TestAWriteOutlivesALeaderThatIsCutOff(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{NodesPerDC: 3, Shards: 1})
	nodes := w.processes("node", usEast)
	link := homeInterpose(w, nodes[0])
	for try := range 5 {
		kind := fmt.Sprint("count", try)
		call := func(node int, method string) (a answer) {
			key := unique()
			for limit := time.Now().Add(patience); time.Now().Before(limit); time.Sleep(10 * time.Millisecond) {
				url := nodes[node].URL + "/v1/namespaces/default/actors/" + kind + "/k/call/" + method
				if a = fetch("POST", url, "", "Idempotency-Key", key); !a.Retryable {
					break
				}
			}
			return a
		}
		w.ready(nodes...)
		time.Sleep(5 * time.Second) // for the first node to get its shard back
		var unreachable atomic.Value
		stopFirst := homeCounterHost(w, kind, new(atomic.Value))
		if a := call(1, "add"); a.Body != "1" {
			t.Fatalf("the first write got %d %s", a.Status, a.Body)
		}
		unreachable.Store(nodes[1].Name)
		stopSecond := homeCounterHost(w, kind, &unreachable)

		cutAt := time.Now()
		link.Cut()
		if a := call(1, "add"); a.Body != "2" {
			t.Fatalf("the second write got %d %s", a.Status, a.Body)
		}
		stopFirst()
		var readers sync.WaitGroup
		readers.Go(func() { call(0, "get") })
		time.Sleep(20 * time.Millisecond)
		askedAfter := time.Since(cutAt)
		time.AfterFunc(300*time.Millisecond, func() { unreachable.Store("") })
		read := call(2, "get")
		write := call(2, "add")
		link.Heal()
		readers.Wait()
		t.Logf("try %d: a read, sent %v after the cut, counts %s; the next write counts %s", try, askedAfter.Round(time.Millisecond), read.Body, write.Body)
		if read.Status == http.StatusOK && read.Body != "2" {
			t.Errorf("a read counts %s, after a write that counted 2 was acknowledged", read.Body)
		}
		if write.Status == http.StatusOK && write.Body != "3" {
			t.Fatalf("the third write counts %s, so the second is lost for good", write.Body)
		}
		stopSecond()
	}
}
