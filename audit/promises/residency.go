//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// resident confines the namespace to datacenters that are not each other's nearest, calls it from everywhere, and destroys one of them.
func resident(r *run, _ T) {
	allowed := strings.Fields(r.variant("ap-northeast eu-west eu-central", "us-east ap-northeast"))
	dc, outside := allowed[0], except(allowed...)
	_, err := r.cli("namespace", "set", "default", "--datacenters", strings.Join(allowed, ","))
	must(err)
	r.focus, r.rec.Allowed = allowed, allowed
	each(upTo(ownKeys), func(i int) {
		r.insist("R8", patience, Attempt{Kind: "add", Class: "setup", Key: ownKey(dc, i), DC: dc})
	})
	r.every(200, func() {
		key := pick([]string{ownKey(dc, rand.N(ownKeys)), fmt.Sprint("q/warm-", rand.N(60)), fmt.Sprint("r/waits-", rand.N(20)), r.freshKey()})
		r.repeat(Attempt{Order: Order{Relation: fmt.Sprint("q/inner-", rand.N(20))}, Kind: pick([]string{"add", "add", "add", "relay"}), Class: "hot", Key: key,
			DC: pick(dcs), Keyed: chance(0.5), Replicated: chance(0.3), Node: viaSDK(0.25)})
	})
	r.every(8, func() {
		key := fmt.Sprint("q/warm-", rand.N(60))
		r.repeat(Attempt{Kind: "move", Class: "hot", Key: key, DC: pick(dcs), To: pick(allowed)})
		if status, text := r.ask(r.pickNode(pick(dcs), false), "", "POST", actorsPath+key+"/move", `{"home":"`+pick(outside)+`"}`); status == 200 {
			r.saw("Y15", "%s was moved out: %s", key, text)
		}
	})
	r.phase(Phase{Name: "only in " + strings.Join(allowed, ", ")}, 5*sec, nil)
	k := r.entrust(dc, 15*sec)
	time.Sleep(2 * sec)
	from, uncut := now(), r.cut(allowed[:1], allowed[1:], false) // only the others could relay its copies
	time.Sleep(8 * sec)
	uncut()
	time.Sleep(r.between(sec, 3*sec))
	l := r.demolish(dc, from)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, outside) })
	r.reclaim(k, "Y4", outside[0], r.recovered(l, dc, outside[1]))
	r.replaceAll(dc)
	var heads [][]byte
	for _, e := range r.execs() {
		if !slices.Contains(allowed, e.DC) {
			r.saw("Y15", "a handler ran outside: %v", e)
		}
		if e.What == "add" && chance(0.01) {
			heads = append(heads, []byte(e.Head))
		}
	}
	if r.fileWith(allowed[1], heads) == "" {
		must(fmt.Errorf("the disks of %s show no state, so those of the others prove nothing", allowed[1]))
	}
	each(outside, func(dc string) {
		if path := r.fileWith(dc, heads); path != "" {
			r.saw("Y15", "%s has an actor's state", path)
		}
	})
}

// fileWith returns a file of a datacenter's nodes that has any of some texts.
func (r *run) fileWith(dc string, texts [][]byte) (found string) {
	for _, n := range nodesOf(dc) {
		_ = filepath.WalkDir(r.dir+"/cluster/nodes/"+n+"/data", func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); slices.ContainsFunc(texts, func(text []byte) bool { return bytes.Contains(data, text) }) {
				found = path
				return fs.SkipAll
			}
			return nil
		})
	}
	return found
}
