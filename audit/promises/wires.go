//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A wire carries the connections that one node makes to another of its datacenter, which `berth dev` cannot cut.
// It refuses them just while that node is down, as its machine would.
type wire struct {
	from, to, address, target string

	mu       sync.Mutex
	listener net.Listener
	conns    []net.Conn
}

// rewire has the nodes of some datacenters reach each other through wires. It restarts them, so it comes before the load.
// Hosts learn their addresses from nodes, so unless nodesOnly is set some of their connections pass through wires too.
func (r *run) rewire(datacenters ...string) {
	for _, dc := range datacenters {
		r.do("kill", nodesOf(dc)...)
		for _, from := range nodesOf(dc) {
			path := r.dir + "/cluster/nodes/" + from + "/node.json"
			config, err := os.ReadFile(path)
			must(err)
			for _, to := range nodesOf(dc) {
				if from != to {
					w := &wire{from: from, to: to, address: fmt.Sprint("127.0.0.1:", r.port+200+len(r.wires)), target: r.nodes[to].Address}
					if r.wires = append(r.wires, w); r.nodesOnly {
						config = dialledAt(config, to, dc, w.address)
					} else {
						config = bytes.ReplaceAll(config, []byte(`"`+w.target+`"`), []byte(`"`+w.address+`"`))
					}
				}
			}
			must(os.WriteFile(path, config, 0o600))
		}
		r.do("start", nodesOf(dc)...)
	}
	for _, dc := range datacenters {
		within(40*sec, func() bool { return r.allReady(dc) })
	}
	r.rec.Faults = nil
}

// dialledAt changes a node's file so that it reaches a peer at another address, which it does not pass on to hosts.
func dialledAt(config []byte, peer, dc, address string) []byte {
	var file map[string]any
	must(json.Unmarshal(config, &file))
	for _, datacenter := range file["cluster"].(map[string]any)["datacenters"].([]any) {
		for _, n := range datacenter.(map[string]any)["nodes"].([]any) {
			if n := n.(map[string]any); n["name"] == peer {
				if n["address_from"] == nil {
					n["address_from"] = map[string]any{}
				}
				n["address_from"].(map[string]any)[dc] = address
			}
		}
	}
	config, err := json.Marshal(file)
	must(err)
	return config
}

func (r *run) holds(from, to string) *atomic.Int32 {
	count, _ := r.held.LoadOrStore(from+" "+to, new(atomic.Int32))
	return count.(*atomic.Int32)
}

// isolate holds back what a node sends to its two peers, or what they send to it, or both. Like TCP, it delivers that later, unless an end has died.
func (r *run) isolate(node string, peers []string, out, in bool) (mend func()) {
	f := r.note("isolate", node, never)
	add := func(n int32) {
		for _, peer := range peers {
			if out {
				r.holds(node, peer).Add(n)
			}
			if in {
				r.holds(peer, node).Add(n)
			}
		}
	}
	add(1)
	return func() { add(-1); r.locked(func() { f.To = min(f.To, now()) }) }
}

// plug tells the wires that a node has started, or has ended.
func (r *run) plug(node string, up bool) {
	for _, w := range r.wires {
		w.mu.Lock()
		switch {
		case up && w.to == node && w.listener == nil:
			var err error
			w.listener, err = net.Listen("tcp", w.address)
			must(err)
			go r.serve(w, w.listener)
		case !up && (w.to == node || w.from == node):
			if w.to == node && w.listener != nil {
				w.listener.Close()
				w.listener = nil
			}
			for _, c := range w.conns {
				c.Close()
			}
			w.conns = nil
		}
		w.mu.Unlock()
	}
}

func (r *run) serve(w *wire, l net.Listener) {
	pipe := func(to, from net.Conn, held *atomic.Int32) {
		defer to.Close()
		defer from.Close()
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			for held.Load() > 0 {
				time.Sleep(2 * ms)
			}
			if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", w.target)
		if err != nil {
			near.Close()
			continue
		}
		w.mu.Lock()
		w.conns = append(w.conns, near, far)
		w.mu.Unlock()
		go pipe(far, near, r.holds(w.from, w.to))
		go pipe(near, far, r.holds(w.to, w.from))
	}
}

// isolated cuts nodes off from their peers, though not from hosts, clients or other datacenters. So deposed leaders go on running.
// Meanwhile hosts pause, and other nodes die.
func isolated(r *run, d T) {
	r.order0 = r.shuffled()
	r.rewire(r.order0[:2]...)
	o := r.begin(2)
	r.phase(Phase{Name: "isolated nodes"}, 0, nil)
	r.overlap(d, sec, func() (string, func()) {
		dc := o[r.rng.IntN(2)]
		n := r.nodesAtRandom(dc)
		switch kind := r.rng.IntN(8); kind {
		case 0:
			return r.upset(dc)
		case 1, 2:
			h, lasts := hostName(dc, 1+r.rng.IntN(hostsPerDC)), r.between(800*ms, 3*sec)
			return dc + " hosts", func() { r.do("pause", h); time.Sleep(lasts); r.do("resume", h) }
		default:
			lasts, peers := r.between(300*ms, []T{1500 * ms, 4 * sec, 8 * sec}[r.rng.IntN(3)]), slices.Clone(n[1:2+min(1, r.rng.IntN(4))])
			return dc + " wires", func() {
				mend := r.isolate(n[0], peers, kind != 3, kind != 4)
				time.Sleep(lasts)
				mend()
				time.Sleep(sec)
			}
		}
	})
	r.heal("isolated nodes", "R8", nil)
}

// mayhem overlaps every fault that may lose nothing, in two datacenters, with storms, many moves and backups.
func mayhem(r *run, d T) {
	r.order0 = r.shuffled()
	r.rewire(r.order0[:2]...)
	o := r.begin(2)
	r.snapshots()
	r.shuttle(8)
	r.every(1.5, func() { r.storm(15) })
	r.phase(Phase{Name: "mayhem"}, 0, nil)
	r.overlap(d, 900*ms, func() (string, func()) {
		dc := o[r.rng.IntN(2)]
		n, h, lasts := r.nodesAtRandom(dc), hostName(dc, 1+r.rng.IntN(hostsPerDC)), r.between(200*ms, []T{1500 * ms, 3 * sec, 7 * sec}[r.rng.IntN(3)])
		if nodesPerDC > 3 {
			n = append(slices.DeleteFunc(n, func(name string) bool { return name == nodeName(dc, nodesPerDC) }), nodeName(dc, nodesPerDC))
		}
		process := func(verb, undo string, names ...string) func() {
			return func() { r.do(verb, names...); time.Sleep(lasts); r.do(undo, names...) }
		}
		switch kind := r.rng.IntN(16); kind {
		case 0, 1, 2:
			if nodesPerDC > 3 { // long enough for its replicas to be rebuilt elsewhere, while other faults go on
				lasts += 4 * sec
				return dc + " long", process([]string{"kill", "kill", "pause"}[kind], []string{"start", "start", "resume"}[kind], nodeName(dc, nodesPerDC))
			}
			return r.upset(dc)
		case 3, 4, 5:
			return h, process("pause", "resume", h)
		case 6:
			return h, process([]string{"kill", "stop"}[r.rng.IntN(2)], "start", h)
		case 7, 8, 9:
			return dc + " wires", func() {
				mend := r.isolate(n[0], n[1:], kind != 7, kind != 8)
				time.Sleep(lasts)
				mend()
				time.Sleep(sec)
			}
		case 10, 11:
			others := slices.DeleteFunc(r.shuffled(), func(other string) bool { return other == dc })
			return "links", r.menu(append([]string{dc}, others...))[r.rng.IntN(5)].lasting(lasts)
		case 12:
			return dc, process("pause", "resume", n[:2+r.rng.IntN(2)]...)
		case 13:
			return dc, process("kill", "start", n[:2+r.rng.IntN(2)]...)
		case 14:
			damage := process([]string{"wipe", "rollback"}[r.rng.IntN(2)], "start", n[0])
			return dc, func() {
				if r.allReady(dc) {
					damage()
				}
			}
		}
		return "backup", func() { _, _ = r.cli("backup", "take", r.dir+"/mayhem.backup", "--dc", dc) }
	})
	r.phase(Phase{Name: "recovering"}, 3*sec, nil)
	r.heal("mayhem", "R8", nil)
}
