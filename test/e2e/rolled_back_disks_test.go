package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// promisesAtOnce makes a fault in several processes side by side.
func promisesAtOnce(w *world, fault func(context.Context, string) error, processes ...dev.Process) {
	var all sync.WaitGroup
	for _, p := range processes {
		all.Go(func() {
			if err := fault(w.ctx, p.Name); err != nil {
				w.Error(err)
			}
		})
	}
	all.Wait()
}

// promisesProxy forwards connections to a node, and loses all that they carry while lossy is set.
func promisesProxy(w *world, target string, lossy *atomic.Bool) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	w.Cleanup(func() { l.Close() })
	pipe := func(to, from net.Conn) {
		defer to.Close()
		defer from.Close()
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			if !lossy.Load() {
				_, _ = to.Write(buffer[:n])
			}
		}
	}
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go pipe(far, near)
			go pipe(near, far)
		}
	}()
	return l.Addr().String()
}

// promisesStartWithLossyLinks returns us-east's nodes, whose third reaches the other two through proxies, and a switch for those.
func promisesStartWithLossyLinks(t *testing.T) (*world, []dev.Process, *atomic.Bool) {
	w, lossy := startWith(t, dev.Options{Shards: 3, HostsPerDC: 1}), new(atomic.Bool)
	nodes := w.processes("node", usEast)
	w.each(w.Kill, nodes...)
	reroute := func(from, to dev.Process) {
		path := filepath.Join(filepath.Dir(from.Data), "node.json")
		config, err := os.ReadFile(path)
		w.must(err)
		config = bytes.ReplaceAll(config, []byte(`"`+to.Address+`"`), []byte(`"`+promisesProxy(w, to.Address, lossy)+`"`))
		w.must(os.WriteFile(path, config, 0o600))
	}
	for _, other := range nodes[:2] {
		reroute(other, nodes[2])
		reroute(nodes[2], other)
	}
	w.each(w.Start, nodes...)
	w.ready(nodes...)
	return w, nodes, lossy
}

// promisesChangeAndRollBack has the first two nodes acknowledge a change to some counters during a hiccup of the third's links.
// Their disks then go back to the start of that, under a second ago. They restart in a cut, beside the third, which never stopped.
// It returns the IDs of the counters, by key, whose change was acknowledged.
func promisesChangeAndRollBack(t *testing.T, method, suffix, body string) (*world, map[string]string) {
	w, nodes, lossy := promisesStartWithLossyLinks(t)
	c := w.counters(usEast)
	time.Sleep(2500 * time.Millisecond) // destroys and moves wait for 2 s after a change of leader
	promisesAtOnce(w, w.Pause, nodes[:2]...)
	promisesAtOnce(w, w.Snapshot, nodes[:2]...)
	lossy.Store(true)
	promisesAtOnce(w, w.Resume, nodes[:2]...)

	var mu sync.Mutex
	var requests sync.WaitGroup
	changed := map[string]string{}
	for key, last := range c.last {
		requests.Go(func() {
			if fetch(method, nodes[0].URL+"/v1/namespaces/default/actors/counter/"+key+suffix, body).Status == http.StatusOK {
				mu.Lock()
				defer mu.Unlock()
				changed[key] = last.ID
			}
		})
	}
	time.Sleep(550 * time.Millisecond)
	promisesAtOnce(w, w.Kill, append(w.processes("host", usEast), nodes[:2]...)...)
	w.isolate(usEast)
	promisesAtOnce(w, w.Rollback, nodes[:2]...)
	lossy.Store(false)
	promisesAtOnce(w, w.Start, append(w.processes("host", usEast), nodes[:2]...)...)
	if requests.Wait(); len(changed) == 0 {
		t.Skip("the machine is too slow: no change was acknowledged within 550 ms")
	}
	return w, changed
}

// promisesAnswering returns the counters that us-east serves under the given IDs within some seconds.
func promisesAnswering(w *world, ids map[string]string) map[string]answer {
	served := map[string]answer{}
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end) && len(served) < len(ids); time.Sleep(100 * time.Millisecond) {
		for key, id := range ids {
			if _, known := served[key]; !known && time.Now().Before(end) {
				if a := w.once(usEast, "POST", key+"/call/add", "", "Berth-Actor-Id", id, "Berth-Timeout-Ms", "300"); a.Status == http.StatusOK {
					served[key] = a
				}
			}
		}
	}
	return served
}

// "After its acknowledgement, nothing executes against the old ID", and "not even a disk that comes back old" changes that.
func TestADestroyIsFinalThoughTwoDisksGoBack(t *testing.T) {
	soak(t)
	w, destroyed := promisesChangeAndRollBack(t, "DELETE", "", "")
	if served := promisesAnswering(w, destroyed); len(served) > 0 {
		t.Errorf("%d of %d actors whose destroy was acknowledged took a write afterwards", len(served), len(destroyed))
	}
}

// "Two copies of one whiteboard never wake … whatever has failed."
func TestAMovedActorHasOneCopyThoughTwoDisksGoBack(t *testing.T) {
	soak(t)
	w, moved := promisesChangeAndRollBack(t, "POST", "/move", `{"home":"us-west"}`)
	for key, old := range promisesAnswering(w, moved) {
		if there := w.once(usWest, "POST", key+"/call/add", "", "Berth-Actor-Id", old.ID); there.Status == http.StatusOK {
			t.Errorf("%s (%s) acknowledged write %d in %s, and write %d in %s", key, old.ID, old.Count, old.Home, there.Count, there.Home)
		}
	}
}

// promisesKeptOrTold adds to each counter. One that is told of a loss starts afresh, so any count but the next or 1 is a silent loss.
func promisesKeptOrTold(c *counters) {
	c.w.Helper()
	silent, example := 0, ""
	for key := range c.last {
		if a := c.w.do(http.StatusOK, usEast, "POST", key+"/call/add", ""); a.Count != c.count+1 && a.Count != 1 {
			silent, example = silent+1, fmt.Sprintf("%s had counted %d, and now counts %d", key, c.count, a.Count)
		}
	}
	if silent > 0 {
		c.w.Errorf("%d of %d actors ran without acknowledged writes, and were not told: %s; the status reports a loss: %v",
			silent, len(c.last), example, c.w.reports(usEast, "lost data"))
	}
}

// "Faults cost time, never a right answer. Not even a disk that comes back old or empty."
func TestWritesMadeInACutAreKeptOrTheirLossIsTold(t *testing.T) {
	knownBug(t, "unwitnessed-rollback", "ran without acknowledged writes, and were not told")
	w, c, nodes := startSmall(t)
	w.isolate(usEast)
	time.Sleep(time.Second)
	w.each(w.Snapshot, nodes...)
	for range 3 {
		c.add(usEast)
		time.Sleep(time.Second)
	}
	promisesAtOnce(w, w.Kill, w.processes("", usEast)...)
	w.each(w.Rollback, nodes...)
	w.each(w.Start, w.processes("", usEast)...)
	w.must(w.Heal(w.ctx))
	promisesKeptOrTold(c)
}

// One disk is replaced and one machine is slow to boot. It has every write, but the others serve without waiting for it or telling anybody.
func TestNoActorRunsUntoldWhileTheBestDiskIsAway(t *testing.T) {
	soak(t)
	w, c, nodes := startSmallUncopied(t)
	best, emptied, behind := nodes[0], nodes[1], nodes[2]
	w.isolate(usEast)
	time.Sleep(time.Second)
	w.each(w.Stop, behind)
	for range 3 {
		c.add(usEast)
	}
	promisesAtOnce(w, w.Kill, w.processes("", usEast)...)
	w.each(w.Wipe, emptied)
	w.must(w.Heal(w.ctx))
	w.each(w.Start, append(w.processes("host", usEast), emptied, behind)...)
	// The shards may wait for the best disk, so it comes back if they have not served by then.
	for end := time.Now().Add(20 * time.Second); w.once(usEast, "POST", "us-east-0/call/get", "").Status != http.StatusOK; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			w.each(w.Start, best)
		}
	}
	promisesKeptOrTold(c)
}

// An inspection "never shows one lower than a caller has seen", and "while it is asleep, its next will be higher".
func TestAnInspectionShowsNoLowerGenerationAfterALoss(t *testing.T) {
	w, _, nodes := startSmallUncopied(t)
	w.add(usEast, "k", 1)
	w.each(w.Snapshot, nodes...)
	var seen answer
	for count := 2; count < 6; count++ {
		w.do(http.StatusOK, usEast, "POST", "k/reschedule", "")
		seen = w.add(usEast, "k", count)
	}
	time.Sleep(time.Second)
	promisesAtOnce(w, w.Kill, nodes...)
	w.each(w.Rollback, nodes...)
	w.each(w.Start, nodes...)
	var shown struct{ Generation int }
	w.until("the actor can be inspected", func() bool {
		a := fetch("GET", nodes[0].URL+"/v1/admin/namespaces/default/actors/counter/k", "")
		return a.Status == http.StatusOK && json.Unmarshal([]byte(a.Body), &shown) == nil
	})
	if shown.Generation < seen.generation() {
		t.Errorf("a caller saw generation %d, and an inspection then showed %d", seen.generation(), shown.Generation)
	}
}

// promisesComesBack starts nodes again and again, as a supervisor would, and reports whether they are all ready within 30 s.
func promisesComesBack(w *world, nodes ...dev.Process) bool {
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		w.each(w.Start, nodes...)
		if !slices.ContainsFunc(nodes, func(p dev.Process) bool { return fetch("GET", p.URL+"/readyz", "").Status != http.StatusOK }) {
			return true
		}
	}
	return false
}

func promisesLastWords(p dev.Process) string {
	log, _ := os.ReadFile(p.Log)
	log = bytes.TrimSpace(log)
	return p.Name + ": " + string(log[bytes.LastIndexByte(log, '\n')+1:])
}

// "A node that returns with an old, empty or corrupt disk catches up", and "one node restarts, on any disk: the other two serve, and refill it."
func TestANodeWithADamagedOriginsFileCatchesUp(t *testing.T) {
	soak(t)
	w, c, nodes := startSmall(t)
	w.each(w.Kill, nodes[0])
	w.must(os.WriteFile(filepath.Join(nodes[0].Data, "origins.json"), make([]byte, 100), 0o600))
	if !promisesComesBack(w, nodes[0]) {
		t.Fatal(promisesLastWords(nodes[0]))
	}
	c.add(usEast)
}

// The same, in a datacenter that was once replaced. One bit of one disk must not stop the two healthy nodes, nor have them ask to be emptied.
func TestOneDamagedDiskDoesNotStopItsPeers(t *testing.T) {
	soak(t)
	w, _, nodes := startSmall(t)
	w.must(w.Lose(w.ctx, usEast))
	w.until("us-east is declared lost", func() bool {
		_, err := w.berth("", "dc", "declare-lost", usEast, "--yes")
		return err == nil
	})
	w.must(w.Replace(w.ctx, usEast))
	w.each(w.Start, w.processes("", usEast)...)
	w.ready(nodes...)
	w.add(usEast, "k", 1)

	w.each(w.Kill, nodes[0])
	path := filepath.Join(nodes[0].Data, "origins.json")
	text, err := os.ReadFile(path)
	w.must(err)
	if found := regexp.MustCompile(`"replaces":\s*(\d)`).FindSubmatchIndex(text); found != nil {
		digit := &text[found[2]]
		*digit |= *digit + 1 // sets its lowest clear bit
	} else {
		text[len(text)/2] ^= 1
	}
	w.must(os.WriteFile(path, text, 0o600))
	w.each(w.Start, nodes[0])
	time.Sleep(5 * time.Second)
	for _, p := range w.processes("node", usEast)[1:] {
		if p.State != "running" {
			t.Errorf("a healthy node has stopped: %s", promisesLastWords(p))
		}
	}
	if !t.Failed() && promisesComesBack(w, nodes...) {
		w.add(usEast, "k", 2)
	}
}
