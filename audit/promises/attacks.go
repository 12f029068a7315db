//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

var longPrefix = strings.Repeat("k", 1000)

// supervise starts any node that has ended by itself, for some time. That it ended is found in the logs.
func (r *run) supervise(lasts T) {
	for end := now() + lasts; now() < end; time.Sleep(500 * ms) {
		for _, p := range r.manifest().Processes {
			if n := r.nodes[p.Name]; n != nil && p.State == "down" && !n.down.Load() {
				must(r.order("start", p.Name))
			}
		}
	}
}

// longKeys creates thousands of actors at once, whose keys have 1 KiB and belong to one shard. Berth may refuse them. It needs the Go client.
func longKeys(r *run, d T) {
	how := r.variant("at a cut", "from everywhere")
	o := r.begin(1)
	var keys []string
	for i := 0; len(keys) < 12_000; i++ {
		if key := fmt.Sprint("b/", longPrefix, i); xxhash.Sum64String("default/"+key)%uint64(r.shards) == 1 {
			keys = append(keys, key)
		}
	}
	from, uncut := dcs, func() {}
	r.phase(Phase{Name: "long keys, " + how}, 0, nil)
	if how == "at a cut" {
		from, uncut = o[:1], r.cut(o[:1], nil, false)
	}
	each(upTo(len(from)), func(i int) {
		share := keys[i*len(keys)/len(from) : (i+1)*len(keys)/len(from)]
		body, _ := json.Marshal(share)
		resp, err := client.Post("http://"+r.bridge(from[i])+"/"+from[i]+"/burst", "application/json", bytes.NewReader(body))
		must(err)
		defer resp.Body.Close()
		var attempts []*Attempt
		must(json.NewDecoder(resp.Body).Decode(&attempts))
		for j, a := range attempts {
			a.Op, a.Kind, a.Class, a.Key, a.DC, a.Node = r.ops.Add(1), "create", "long", share[j], from[i], "sdk"
			r.keep(a)
		}
	})
	r.supervise(d)
	uncut()
	r.supervise(d / 2)
	r.heal("long keys", "S8", nil)
}

// hostile runs a host of another namespace that lies (see host/hostile.go), and tries the doors that must be shut.
func hostile(r *run, _ T) {
	o := r.begin(1)
	_, err := r.cli("namespace", "create", "evil")
	must(err)
	token, err := r.cli("token", "host", "-n", "evil")
	must(err)
	token = strings.TrimSpace(token)
	if r.rec.TypeScript {
		must(fmt.Errorf("only the Go host can be hostile"))
	}
	evil := r.spawn("hostile.txt", []string{"BERTH_TOKEN=" + token, "BERTH_NODES=" + r.addresses(o[0])}, r.host, "hostile")
	r.note("hostile", "a host in "+o[0], 0)
	r.phase(Phase{Name: "a hostile host", Owed: "S3"}, 3*sec, nil)
	for _, dc := range o {
		address := strings.TrimPrefix(r.nodes[r.pickNode(dc, false)].URL, "http://")
		for range 2 {
			each(upTo(2), func(int) {
				if conn, err := net.DialTimeout("tcp", address, sec); err == nil {
					fmt.Fprintf(conn, "GET /v1/namespaces/evil/actors/a/0/connect?berth-token=%s HTTP/1.1\r\nHost: %s\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
						"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n", token, address)
					time.Sleep(1500 * ms)
					conn.Close()
				}
			})
		}
	}
	r.doors(o[0], token)
	_ = evil.Process.Kill()
	_ = evil.Wait()
	said, _ := os.ReadFile(r.dir + "/hostile.txt")
	for line := range strings.Lines(string(said)) {
		if promise, what, _ := strings.Cut(strings.TrimSpace(line), " "); promise == "S3" || promise == "S6" {
			r.saw(promise, "%s", what)
		}
	}
	if !bytes.Contains(said, []byte("answered two connects")) {
		must(fmt.Errorf("the hostile host was sent no connects: %.300s", said))
	}
	r.supervise(sec)
	r.heal("a hostile host", "S8", nil)
}

// configure changes a node's file, which takes effect when it starts.
func (r *run) configure(node string, settings map[string]any) (path string) {
	path = r.dir + "/cluster/nodes/" + node + "/node.json"
	text, err := os.ReadFile(path)
	must(err)
	var config map[string]any
	must(json.Unmarshal(text, &config))
	for name, value := range settings {
		config[name] = value
	}
	text, err = json.Marshal(config)
	must(err)
	must(os.WriteFile(path, text, 0o600))
	return path
}

// copyNode copies the folder of a node, with or without its disk, for a second process that listens on other ports.
func (r *run) copyNode(node, as, listen string, disk bool) (config string) {
	from, to := r.dir+"/cluster/nodes/"+node, r.dir+"/cluster/nodes/"+as
	must(os.Mkdir(to, 0o700))
	entries, err := os.ReadDir(from)
	must(err)
	for _, entry := range entries {
		if disk || !entry.IsDir() {
			must(exec.Command("cp", "-a", from+"/"+entry.Name(), to).Run())
		}
	}
	must(os.MkdirAll(to+"/data", 0o700))
	return r.configure(as, map[string]any{"listen": fmt.Sprint(listen, ":", r.port+490), "http": fmt.Sprint(listen, ":", r.port+491), "data": to + "/data"})
}

// doors sends junk to every port, asks as a foreign page would, opens an open namespace to the world, and looks for a token in errors and logs.
func (r *run) doors(dc, token string) {
	for _, name := range nodesOf(dc) {
		for _, address := range []string{r.nodes[name].Address, strings.TrimPrefix(r.nodes[name].URL, "http://")} {
			each(upTo(50), func(int) {
				if conn, err := net.DialTimeout("tcp", address, sec); err == nil {
					junk := make([]byte, rand.N(100_000))
					for i := range junk {
						junk[i] = byte(rand.Uint32())
					}
					_ = conn.SetDeadline(time.Now().Add(sec))
					_, _ = conn.Write(junk)
					conn.Close()
				}
			})
		}
	}
	node := r.nodes[r.pickNode(dc, false)].URL
	refuses := func(what, url, header, value string) {
		req, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(`{"do":"nothing"}`))
		req.Header.Set(header, value)
		resp, err := client.Do(req)
		if err != nil {
			return
		}
		defer resp.Body.Close()
		var answer bytes.Buffer
		if _, _ = answer.ReadFrom(resp.Body); resp.StatusCode < 400 || strings.Contains(answer.String(), token) {
			r.saw("S7", "%s was answered with %s, or with a token", what, resp.Status)
		}
	}
	refuses("a foreign page", node+"/v1/namespaces/default/actors/a/apart-page/call/add", "Origin", "https://foreign.example")
	refuses("a foreign page that guesses at the controls", r.control[:strings.LastIndex(r.control, "/")]+"/guess", "Origin", "https://foreign.example")
	refuses("a token that has been changed", node+"/v1/namespaces/evil/actors/a/0/call/m", "Authorization", "Bearer "+token+"x")
	refuses("a tenant's token", node+"/v1/admin/restore/hold", "Authorization", "Bearer "+token)

	r.phase(Phase{Name: "a node is told to listen beyond loopback"}, 0, func() { r.do("stop", nodeName(dc, 1)) }) // or its copy would end as a second process
	defer r.do("start", nodeName(dc, 1))
	ctx, cancel := context.WithTimeout(context.Background(), 5*sec)
	defer cancel()
	out, _ := exec.CommandContext(ctx, r.berth, "node", "--config", r.copyNode(nodeName(dc, 1), "exposed", "0.0.0.0", false)).CombinedOutput()
	if !bytes.Contains(out, []byte("loopback")) {
		r.saw("S7", "a node with an open namespace did not refuse to listen beyond loopback: %.300s", out)
	}
	logs, _ := filepath.Glob(r.dir + "/cluster/logs/*.log")
	for _, path := range logs {
		if log, _ := os.ReadFile(path); bytes.Contains(log, []byte(token)) || bytes.Contains(log, []byte(r.token)) {
			r.saw("S7", "%s has a token", filepath.Base(path))
		}
	}
}
