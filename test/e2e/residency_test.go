package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/tenant/auth"
)

var europe = []string{euWest, euCentral}

// dossier keeps whatever it is given.
var dossier = actor.Spec[struct{}]{
	Name: "dossier",
	Methods: actor.Methods[struct{}]{
		"put": func(ctx *actor.Context, _ *struct{}, text []byte) ([]byte, error) {
			ctx.Put("text", text)
			return nil, nil
		},
	},
}

// disksWith lists the datacenters that have a text anywhere in their nodes' files. The text is random, so it is not compressed.
func (w *world) disksWith(text string) (found []string) {
	for _, dc := range []string{usEast, usWest, euWest, euCentral, apNortheast} {
		for _, node := range w.processes("node", dc) {
			_ = filepath.WalkDir(node.Data, func(path string, _ fs.DirEntry, _ error) error { // files come and go meanwhile
				if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) && !slices.Contains(found, dc) {
					found = append(found, dc)
				}
				return nil
			})
		}
	}
	return found
}

// file writes a new text to a dossier, and returns it.
func (w *world) file(from, key string) string {
	w.Helper()
	text := rand.Text() + rand.Text()
	c := w.client(from)
	w.until("a dossier is written", func() bool {
		_, err := w.call(c.Actor("default", "dossier", key), "put", []byte(text))
		return err == nil
	})
	return text
}

// fileInANewNamespace is file for a namespace that has no list. It needs tokens, unlike the default one.
func (w *world) fileInANewNamespace(dc string) string {
	w.Helper()
	w.run(0, "namespace create free")
	kind, manifest := dossier, w.cluster.Manifest()
	kind.Namespace = "free"
	token := func(role auth.Scope) string { return w.sign(manifest, "test", role, time.Hour) }
	hosts, callers := token(auth.Scope{Role: auth.RoleHost, Namespace: "free"}), token(auth.Scope{Role: auth.RoleClient, Namespace: "free"})
	ctx, stop := context.WithCancel(w.ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		cfg := actor.Config{Nodes: w.addresses(dc), CAFile: manifest.CA, Log: slog.New(slog.DiscardHandler)}
		cfg.Token = func(context.Context) (string, error) { return hosts, nil }
		if err := actor.Serve(ctx, cfg, kind); err != nil {
			w.Error(err)
		}
	})
	defer func() { stop(); serving.Wait() }()
	text, url := rand.Text()+rand.Text(), w.processes("node", dc)[0].URL+"/v1/namespaces/free/actors/dossier/k/call/put"
	w.until("a dossier is written", func() bool {
		return fetch("POST", url, text, "Authorization", "Bearer "+callers).Status == http.StatusOK
	})
	return text
}

func (w *world) wantOnDisksOf(text string, dcs ...string) {
	w.Helper()
	w.until(fmt.Sprint("the text is in ", dcs), func() bool {
		found := w.disksWith(text)
		if slices.ContainsFunc(found, func(dc string) bool { return !slices.Contains(dcs, dc) }) {
			w.Fatalf("the text is in %v, and may be only in %v", found, dcs)
		}
		return len(found) == len(dcs)
	})
}

func (w *world) wantRefusal(line, reason string) {
	w.Helper()
	if code, out, notes := w.try(line); code == 0 || !strings.Contains(notes, reason) {
		w.Errorf("berth %s exited with %d; want %q\n%s%s", line, code, reason, out, notes)
	}
}

// The two datacenters are not each other's nearest, so neither would be the other's standby by chance.
func TestStateStaysInItsNamespacesDatacenters(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Standby: new(true)})
	inside := []string{euWest, apNortheast}
	for _, dc := range []string{usEast, euWest, apNortheast} {
		w.host(dc, dossier)
	}
	w.wantRefusal("namespace set default --datacenters eu-west", "the standby needs a second datacenter")
	w.wantRefusal("namespace set default --datacenters eu-west,mars", `no datacenter named "mars"`)
	w.wantRefusal("namespace set default --datacenters=", "takes names")

	// Actors that are outside move in while they are being called.
	writers, stop := w.startWriters(usEast, "early", "local", 8)
	w.file(usEast, "early")
	w.timed("moving in", func() { w.run(0, "namespace set default --datacenters eu-west,ap-northeast") })
	stop()
	for _, r := range writers {
		a := w.do(http.StatusOK, usEast, "POST", r.key+"/call/get", "")
		if !slices.Contains(inside, a.Home) || a.ID != r.id || a.Count < len(r.answered) || a.Count > len(r.answered)+1 {
			t.Errorf("%s is %s in %s and counts %d; it was %s, and had answered %d", r.key, a.ID, a.Home, a.Count, r.id, len(r.answered))
		}
	}
	w.wantOnDisksOf(w.file(usEast, "early"), inside...)
	w.wantOnDisksOf(w.file(usWest, "late"), inside...)
	w.wantRefusal("actor move dossier late us-east", "may be only in eu-west or ap-northeast")
	if a := w.do(http.StatusBadRequest, euWest, "POST", "named/call/add?home=us-east", ""); a.Code != "unknown_home" {
		t.Errorf("a create that names a home outside: %s", a.Body)
	}
	// Beside it, a namespace with no list is copied to one of the near datacenters, by its key's shard.
	free := w.fileInANewNamespace(euWest)
	w.until("the text is in a near datacenter too", func() bool {
		found := w.disksWith(free)
		if slices.Contains(found, apNortheast) || slices.Contains(found, usWest) {
			t.Fatalf("the text is in %v", found)
		}
		return len(found) > 1 && slices.Contains(found, euWest)
	})
	w.wantRefusal("namespace create solo --datacenters eu-west", "the standby needs a second datacenter")
	if out := w.run(0, "namespace set default --limit connections=5000"); !strings.Contains(out, "eu-west,ap-northeast") {
		t.Errorf("another change dropped the list:\n%s", out)
	}

	// With the link between the two cut, calls go round it, and state does not.
	w.do(http.StatusOK, euWest, "POST", "cut/call/add", "", "Berth-Durability", "replicated")
	w.must(w.Cut(w.ctx, []string{euWest}, []string{apNortheast}, false))
	w.add(apNortheast, "cut", 2)
	held := w.file(euWest, "in-a-cut")
	time.Sleep(3 * time.Second)
	w.wantOnDisksOf(held, euWest)
	w.must(w.Heal(w.ctx))
	w.wantOnDisksOf(held, inside...)

	// The survivor adopts, whoever calls.
	w.must(w.Lose(w.ctx, euWest))
	w.declareLost(euWest)
	if a := w.do(http.StatusOK, usEast, "POST", "cut/call/get", ""); a.Home != apNortheast {
		t.Errorf("an orphan went to %s", a.Home)
	}
	w.untilReported(usEast, "has no second copy, since only ap-northeast is left")
	w.wantOnDisksOf(w.file(usEast, "in-a-cut"), apNortheast)
	w.wantRefusal("namespace set default --datacenters eu-west,eu-central", "eu-west has been declared lost")

	w.run(0, "namespace set default --datacenters any")
	if a := w.add(usEast, "free", 1); a.Home != usEast {
		t.Errorf("with no list, an actor that is called from us-east is created in %s", a.Home)
	}
}

func TestAListOfDatacentersFailsUntilItIsMet(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Standby: new(true)})
	const set = "namespace set default --datacenters eu-west,eu-central"
	w.host(usEast, dossier)
	w.file(usEast, "stuck")

	w.isolate(apNortheast)
	w.wantRefusal(set, "ap-northeast may not obey")
	w.must(w.Heal(w.ctx))
	w.untilReported(usEast, "has ever run default/dossier")

	w.host(euCentral, dossier)
	w.run(0, set)
	w.wantOnDisksOf(w.file(usEast, "stuck"), europe...)
}

func TestStateLeavesTheFilesOutsideAList(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{NodesPerDC: 1, Shards: 1, Standby: new(true)})
	for _, dc := range []string{usEast, euWest, apNortheast} {
		w.host(dc, dossier)
	}
	text := w.file(usEast, "early")
	w.run(0, "namespace set default --datacenters eu-west,ap-northeast")
	for end := time.Now().Add(time.Minute); slices.Contains(w.disksWith(text), usEast); time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatal("a minute after the list was met, the text is still in the files of us-east")
		}
	}
}
