package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
)

// A replicatedWriter adds to one actor's count, as fast as it is answered, until it is told for certain that no copy can be made.
type replicatedWriter struct {
	kind, key string
	// write returns the last count that it was answered with.
	write func() (int, error)
}

// replicatedOutcome is one replicated write as its caller saw it.
type replicatedOutcome struct {
	count            int
	durability, code string
	retryable, maybe bool
}

// untilRefused makes a writer of one write. Every answer must be replicated, and every failure retryable.
func (w *world) untilRefused(write func() replicatedOutcome) func() (int, error) {
	return func() (count int, _ error) {
		for w.ctx.Err() == nil {
			switch o := write(); {
			case o.code == "" && o.durability == wire.DurabilityReplicated:
				count = o.count
			case o.code == "" || !o.retryable:
				return 0, fmt.Errorf("after a count of %d: %+v", count, o)
			case o.code == wire.CodeNotReplicated && !o.maybe:
				return count, nil
			}
		}
		return 0, w.ctx.Err()
	}
}

// countIn reads the reply of a counter or a probe.
func countIn(body string) int {
	var reply struct{ Count int }
	if json.Unmarshal([]byte(body), &reply) != nil {
		reply.Count, _ = strconv.Atoi(strings.TrimSpace(body))
	}
	return reply.Count
}

func replicatedOverHTTP(url, body, durability string) replicatedOutcome {
	a := fetch("POST", url, body, "Berth-Durability", durability, "Berth-Timeout-Ms", "2000")
	return replicatedOutcome{countIn(a.Body), a.Header.Get("Berth-Durability"), a.Code, a.Retryable, a.Executed == "maybe"}
}

// Writers in every interface are at work when their datacenter is cut off, so the last quarter second of ordinary writes
// would be missing from its standby. It is then destroyed.
func TestReplicatedWritesOutliveTheirDatacenter(t *testing.T) {
	const home, survivor = euWest, euCentral
	sdk, languages := typescript(t), buildProbes(t)
	w := startWith(t, dev.Options{NodesPerDC: 3, Standby: new(true)})
	actors := func(dc string) string { return w.processes("node", dc)[0].URL + "/v1/namespaces/default/actors/" }

	ref := w.client(home).Actor("default", "counter", "go")
	writers := []replicatedWriter{
		{"counter", "http", w.untilRefused(func() replicatedOutcome {
			return replicatedOverHTTP(actors(home)+"counter/http/call/add", "", "replicated")
		})},
		{"replicated-counter", "unasked", w.untilRefused(func() replicatedOutcome {
			return replicatedOverHTTP(actors(home)+"replicated-counter/unasked/call/add", "", "local")
		})},
		{"counter", "go", w.untilRefused(func() replicatedOutcome {
			ctx, cancel := context.WithTimeout(w.ctx, 2*time.Second)
			defer cancel()
			result, err := ref.Call(ctx, "add", nil, client.Replicated())
			if e, failed := errors.AsType[*client.Error](err); failed {
				return replicatedOutcome{code: e.Code, retryable: e.Retryable, maybe: e.Maybe}
			}
			return replicatedOutcome{count: countIn(string(result.Body)), durability: string(result.Durability)}
		})},
	}
	for _, transport := range []string{"frames", "fetch"} {
		writers = append(writers, replicatedWriter{"counter", transport, func() (int, error) {
			program := filepath.Join(sdk, "dist/e2e/replicated.js")
			out, err := exec.CommandContext(w.ctx, "node", program, w.processes("node", home)[0].URL, transport, transport).CombinedOutput()
			if err != nil {
				return 0, fmt.Errorf("%w: %s", err, out)
			}
			return countIn(string(out)), nil
		}})
	}
	// In these only an inner call writes, to an actor of another shard. Either the outer call asks, or its kind does.
	for _, l := range languages {
		for asked, env := range map[string][]string{"replicated": nil, "local": {"PROBE_REPLICATED=1"}} {
			s := &story{world: w, kind: l.name + "-asked-" + asked, dc: home, env: env}
			inner := "inner"
			for s.shardOf(inner) == s.shardOf("outer") {
				inner = unique()
			}
			s.host(l, survivor)
			s.serves(s.host(l, home), home, "outer", inner)
			writers = append(writers, replicatedWriter{s.kind, inner, w.untilRefused(func() replicatedOutcome {
				o := replicatedOverHTTP(s.url("outer")+"/call/relay", fmt.Sprintf(`{"keys": [%q]}`, inner), asked)
				if o.code == wire.CodeActorError { // the handler returns its own call's error
					return replicatedOverHTTP(s.url(inner)+"/call/add", "", asked)
				}
				return o
			})})
		}
	}

	if out := w.succeed("actor", "call", "counter", "cli", "add", "--dc", home, "--durability", "replicated", "--json"); !strings.Contains(out, `"replicated"`) {
		t.Errorf("the command line printed %s", out)
	}
	if a := w.do(http.StatusOK, usEast, "POST", "cli/call/add", "", "Berth-Durability", "replicated"); a.Header.Get("Berth-Durability") != "replicated" {
		t.Errorf("a call from abroad got %v", a.Header)
	}

	answered := make([]int, len(writers))
	var writing sync.WaitGroup
	for i, writer := range writers {
		writing.Go(func() {
			var err error
			if answered[i], err = writer.write(); err != nil {
				t.Errorf("%s/%s: %v", writer.kind, writer.key, err)
			}
		})
	}
	get := func(dc string, writer replicatedWriter) answer {
		return fetch("POST", actors(dc)+writer.kind+"/"+writer.key+"/call/get?create=false", "")
	}
	for _, writer := range writers {
		w.until(writer.key+" is at work", func() bool { return t.Failed() || get(home, writer).Count >= 10 })
	}
	w.isolate(home)
	writing.Wait()

	if a := w.do(http.StatusOK, home, "POST", "http/call/add", ""); a.Header.Get("Berth-Durability") != "local" {
		t.Errorf("an ordinary call in the cut got %v", a.Header)
	}
	if out, err := w.berth("", "actor", "call", "counter", "cli", "add", "--dc", home, "--durability", "replicated"); err == nil || !strings.Contains(out, "not_replicated") {
		t.Errorf("in the cut the command line printed %s", out)
	}

	w.must(w.Lose(w.ctx, home))
	w.until(home+" is declared lost", func() bool {
		_, err := w.berth("", "dc", "declare-lost", home, "--yes")
		return err == nil
	})
	for i, writer := range writers {
		var a answer
		w.until(writer.key+" is recovered", func() bool { a = get(survivor, writer); return !a.Retryable })
		if !strings.HasSuffix(writer.kind, "counter") {
			a.Count -= 1000 // which a probe's hook for lost state adds
		}
		if a.Status != http.StatusOK || a.Count < answered[i] || answered[i] == 0 {
			t.Errorf("%s/%s was answered with a count of %d, and now says %d %s", writer.kind, writer.key, answered[i], a.Status, a.Body)
		}
	}
}

func TestAReplicatedCallNeedsItsNamespacesStandby(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Standby: new(false)})
	if a := w.once(usEast, "POST", "k/call/add", "", "Berth-Durability", "replicated"); a.Code != wire.CodeNotReplicated || a.Executed != "no" || !a.Retryable {
		t.Errorf("with the standby off: %d %s", a.Status, a.Body)
	}
	if a := w.once(usEast, "POST", "k/call/add", "", "Berth-Durability", "replicate"); a.Code != wire.CodeBadRequest {
		t.Errorf("misspelt: %d %s", a.Status, a.Body)
	}
	w.add(usEast, "k", 1)

	w.succeed("namespace", "set", "default", "--standby", "on")
	// An older command line sends back only the fields that it knows.
	put := fetch("PUT", w.processes("node", usWest)[0].URL+"/v1/admin/namespaces/default", `{"version": 1, "limits": {"actors": 1000}}`,
		bearing(w.succeed("token", "admin", "-n", "*"))...)
	listed := w.succeed("namespace", "list") // which ends with the standby and the datacenters
	if put.Status != http.StatusOK || !strings.HasSuffix(strings.Join(strings.Fields(listed), " "), " on any") {
		t.Errorf("after a change of its limits (%s):\n%s", put.Body, listed)
	}
	if a := w.do(http.StatusOK, usEast, "POST", "k/call/get", "", "Berth-Durability", "replicated"); a.Count != 1 || a.Header.Get("Berth-Durability") != "replicated" {
		t.Errorf("with the standby on: %v %s", a.Header, a.Body)
	}
}

// All that a host does for a kind works the same if the kind is replicated.
func TestConformanceOfReplicatedKinds(t *testing.T) {
	w, languages := startWith(t, dev.Options{NodesPerDC: 3, Standby: new(true)}), buildProbes(t)
	var all sync.WaitGroup
	for _, name := range []string{"kill", "drain", "move", "entries", "hooks", "streams", "relay", "alarms", "sockets"} {
		for i, l := range languages {
			all.Go(func() {
				t.Run(name+"/"+l.name, func(t *testing.T) {
					own := *w
					own.T = t
					s := &story{world: &own, kind: name + "-" + l.name, dc: usEast, firstLanguage: l, next: languages[1-i], env: []string{"PROBE_REPLICATED=1"}}
					s.first = s.host(l, s.dc)
					s.serves(s.first, s.dc, "k")
					stories[name](s)
				})
			})
		}
	}
	all.Wait()
}
