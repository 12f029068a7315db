package e2e

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/wire"
)

// filling is a datacenter with small disks, and what its callers know that its actors hold.
type filling struct {
	*story
	nodes  []dev.Process
	actors []*filled

	written, refused, reads atomic.Int64
	doubtful                atomic.Int64 // refusals that said "maybe"
	grown                   atomic.Int64 // what was written, less overwrites
}

// filled is one actor, which one goroutine at a time writes to.
type filled struct {
	key     string
	entries map[string]int // the length of each entry whose write was acknowledged
	writes  int
}

const fillEntryBytes = 128 << 10

// limitDisks restarts nodes with disks of some sizes, in MiB.
func (w *world) limitDisks(nodes []dev.Process, diskMB ...int) {
	for i, node := range nodes {
		path := filepath.Join(node.Data, "..", "node.json")
		text, err := os.ReadFile(path)
		w.must(err)
		w.each(w.Stop, node)
		w.must(os.WriteFile(path, []byte(strings.Replace(string(text), "{", fmt.Sprintf(`{"disk_mb": %d,`, diskMB[i]), 1)), 0o600))
		w.each(w.Start, node)
		w.ready(node)
	}
}

// newFilling gives the nodes of a datacenter disks of some sizes, in MiB, and starts a host in each language.
func newFilling(t *testing.T, diskMB ...int) *filling {
	w := start(t, 3)
	f := &filling{story: &story{world: w, kind: "filling", dc: usEast}, nodes: w.processes("node", usEast)}
	w.limitDisks(f.nodes, diskMB...)
	probe := filepath.Join(t.TempDir(), "probe")
	run(t, ".", "go", append(append([]string{"build"}, buildFlags...), "-o", probe, "./probe")...)
	f.first = f.host(language{"go", []string{probe}}, usEast)
	f.next = language{"typescript", []string{"node", filepath.Join(typescript(t), "dist/e2e/probe.js")}}
	for i := range 32 {
		f.actors = append(f.actors, &filled{key: fmt.Sprint("k", i), entries: map[string]int{}})
		f.serves(f.first, usEast, f.actors[i].key)
	}
	f.second()
	for _, a := range f.actors {
		f.call(a.key, "add", "", "1")
	}
	return f
}

// send repeats a request until it has succeeded, or is known not to have.
func (f *filling) send(method, path, body string) (a answer) {
	key := unique()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		node := f.nodes[rand.IntN(len(f.nodes))]
		a = fetch(method, node.URL+"/v1/namespaces/default/actors/"+f.kind+"/"+path, body, "Idempotency-Key", key)
		// A repeat of a call that was saved is answered from its receipt, so a plain no settles earlier attempts too.
		if !a.Retryable || a.Code == wire.CodeDiskFull && a.Executed == "no" {
			break
		}
		if a.Code == wire.CodeDiskFull {
			f.Errorf("%s was refused and left in doubt: %s", path, a.Body)
		}
		if a.Executed == "maybe" && strings.Contains(a.Body, "destroy actors") { // such a refusal has another code
			f.doubtful.Add(1)
			f.Logf("%s got %s", path, a.Body)
		}
	}
	if a.Code == wire.CodeDiskFull && (a.Status != http.StatusInsufficientStorage || !a.Retryable || a.Executed != "no" ||
		!strings.Contains(a.Body, "the disk of "+usEast) || !strings.Contains(a.Body, "destroy actors")) {
		f.Errorf("a refusal is unclear: %d %s", a.Status, a.Body)
	}
	return a
}

// write adds an entry to an actor, or every other time overwrites one, with bytes that do not compress.
func (f *filling) write(a *filled) answer {
	a.writes++
	name, length := fmt.Sprint("new", a.writes), fillEntryBytes
	if a.writes%2 == 0 {
		name, length = "over", fillEntryBytes-a.writes // its length says which write it was
	}
	random := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%016d%016d", rand.Uint32(), rand.Uint32())))).Read(random)
	got := f.send("POST", a.key+"/call/put", fmt.Sprintf(`{%q: "%s"}`, name, base64.StdEncoding.EncodeToString(random)[:length]))
	switch {
	case got.Status == http.StatusOK:
		a.entries[name] = length
		f.written.Add(int64(length))
		if name != "over" {
			f.grown.Add(int64(length))
		}
	case got.Code == wire.CodeDiskFull:
		f.refused.Add(1)
		time.Sleep(100 * time.Millisecond)
	default:
		f.Errorf("a write to %s got %d %s", a.key, got.Status, got.Body)
	}
	return got
}

// writeUntil writes to all actors at once.
func (f *filling) writeUntil(what string, happened func() bool) {
	f.writeDuring(what, func() { f.until(what, happened) })
}

func (f *filling) writeDuring(what string, wait func()) {
	var (
		writers sync.WaitGroup
		done    atomic.Bool
	)
	for _, a := range f.actors {
		writers.Go(func() {
			for !done.Load() && !f.Failed() {
				f.write(a)
			}
		})
	}
	defer writers.Wait()
	defer done.Store(true)
	defer func() {
		f.Logf("%s: %d MiB written, %d writes refused, disks of %v MiB", what, f.written.Load()>>20, f.refused.Load(), f.diskMB())
	}()
	wait()
}

// keepReading reads one actor that stays awake, and one that must be woken each time. No read may be refused for space.
func (f *filling) keepReading() (stop func()) {
	var (
		reader sync.WaitGroup
		done   atomic.Bool
	)
	f.call("awake", "add", "", "1")
	f.call("asleep", "add", "", "1")
	reader.Go(func() {
		var slowest time.Duration
		for ; !done.Load(); time.Sleep(20 * time.Millisecond) {
			for _, path := range []string{"awake/call/get", "asleep/call/get", "asleep/call/nap"} {
				began := time.Now()
				a := f.send("POST", path, "")
				if a.Status/100 != 2 || strings.HasSuffix(path, "get") && a.Count != 1 {
					f.Errorf("%s got %d %s", path, a.Status, a.Body)
					return
				}
				f.reads.Add(1)
				slowest = max(slowest, time.Since(began))
			}
		}
		f.Logf("%d reads, of which the slowest took %v", f.reads.Load(), slowest)
	})
	return func() { done.Store(true); reader.Wait() }
}

// verify requires that each actor has every write that was acknowledged, and none that was refused.
func (f *filling) verify() {
	f.Helper()
	for _, a := range f.actors {
		var listing string
		f.must(json.Unmarshal([]byte(f.call(a.key, "scan", `""`, "").Body), &listing))
		got := map[string]int{}
		for entry := range strings.SplitSeq(listing, ";") {
			if name, length, ok := strings.Cut(entry, "="); ok && (name == "over" || strings.HasPrefix(name, "new")) {
				got[name], _ = strconv.Atoi(length)
			}
		}
		if !maps.Equal(got, a.entries) {
			f.Fatalf("%s holds %v; want %v", a.key, got, a.entries)
		}
	}
}

func (f *filling) diskMB() (sizes []int64) {
	for _, node := range f.nodes {
		var size int64
		_ = filepath.WalkDir(node.Data, func(_ string, entry fs.DirEntry, _ error) error { // files come and go meanwhile
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
			return nil
		})
		sizes = append(sizes, size>>20)
	}
	return sizes
}

// gauge adds up a metric over some nodes.
func gauge(name string, nodes ...dev.Process) (sum float64) {
	for _, node := range nodes {
		_, rest, _ := strings.Cut(fetch("GET", node.URL+"/metrics", "").Body, "\n"+name+" ")
		text, _, _ := strings.Cut(rest, "\n")
		value, _ := strconv.ParseFloat(text, 64)
		sum += value
	}
	return sum
}

// destroy destroys all actors but the first few.
func (f *filling) destroy(keep int) {
	for _, a := range f.actors[keep:] {
		f.change("DELETE", a.key, "")
	}
	f.actors = f.actors[:keep]
}

func TestDisksThatAllFillRefuseWritesUntilDeletesMakeRoom(t *testing.T) {
	size := 512
	if os.Getenv("BERTH_SOAK") != "" {
		size = 1536
	}
	f := newFilling(t, size, size, size)
	f.serves(f.host(f.next, usWest), usWest, "mover")
	f.call("mover", "add?home="+usWest, "", "1")
	defer f.keepReading()()

	// The files may grow until only the reserve is free, which is 384 MiB and a sixteenth of the files.
	// All but 56 MiB of them must be state.
	wantState := int64((size-384)*16/17-56) << 20
	// Writes are refused now and then while garbage is being freed, so wait until they have been for a while.
	lastRoom := time.Now()
	full := func() bool {
		if gauge("berth_disk_full", f.nodes...) > 0 {
			f.Error("a node ran out of its reserve")
		}
		if gauge("berth_disk_refusing", f.nodes...) < 3 || f.awaitUsage("anything", func(wire.Use) bool { return true }).StateBytes < wantState {
			lastRoom = time.Now()
		}
		return f.Failed() || time.Since(lastRoom) > 3*time.Second
	}
	f.writeDuring("the disks are full", func() {
		// One limit on all of this would be a demand for speed, which a busy machine cannot meet. The bytes are bounded instead.
		for done := false; !done; {
			grown := f.grown.Load()
			if grown > int64(size)<<20 {
				f.Fatalf("the disks are not full with %d MiB of state", grown>>20)
			}
			f.until("the disks are full, or the state has grown by 8 MiB", func() bool {
				done = full()
				return done || f.grown.Load() > grown+8<<20
			})
		}
	})
	f.writeUntil("creates are refused, and the status says why", func() bool {
		status, _ := f.berth("", "status")
		return strings.Contains(status, "fail with `disk_full`: the disk of "+usEast) && f.send("PUT", unique(), "").Code == wire.CodeDiskFull
	})

	writers := len(f.actors)
	f.each(f.Kill, f.nodes[0])
	f.each(f.Start, f.nodes[0])
	f.writeUntil("a node has restarted", func() bool { return fetch("GET", f.nodes[0].URL+"/readyz", "").Status == http.StatusOK })
	f.verify()

	f.call("k0", "put", `{"new1": null}`, "")
	delete(f.actors[0].entries, "new1")
	before, began := f.diskMB(), time.Now()
	f.destroy(4)
	defer func() { f.Logf("the disks end with %v MiB", f.diskMB()) }()
	f.until("the space is free again, with no further writes", func() bool {
		now := f.diskMB()
		return now[0] < before[0]/2 && now[1] < before[1]/2 && now[2] < before[2]/2
	})
	f.Logf("the disks went from %v to %v MiB in %v", before, f.diskMB(), time.Since(began))
	goal := f.written.Load() + 16<<20
	f.writeUntil("writes have resumed", func() bool { return f.written.Load() > goal })
	f.until("creates have resumed", func() bool { return f.send("PUT", "after", "").Status/100 == 2 })
	f.change("POST", "mover/move", `{"home": "`+usEast+`"}`)
	f.verify()
	if doubtful := f.doubtful.Load(); doubtful > int64(writers) {
		t.Errorf("%d refusals said maybe, although the one kill cut off at most %d writes", doubtful, writers)
	}
}

func TestOneDiskThatFillsDropsOutAndComesBackAfterDeletes(t *testing.T) {
	f := newFilling(t, 448, 1<<20, 1<<20)
	small := f.nodes[0]
	defer f.keepReading()()
	f.writeDuring("the small disk is full", func() {
		// One limit on all of this would be a demand for speed, which a busy machine cannot meet.
		for written := f.written.Load(); written <= 700<<20 && !f.Failed(); written = f.written.Load() {
			f.until("another 16 MiB have been written", func() bool { return f.written.Load() > min(written+16<<20, 700<<20) })
		}
		f.until("the small disk is full", func() bool { return gauge("berth_disk_full", small) == 1 })
	})
	if refused := f.refused.Load() + f.doubtful.Load(); refused > 0 {
		t.Errorf("%d writes were refused, although two disks had room", refused)
	}
	f.destroy(2)
	f.ready(small)
	f.Logf("the disks have %v MiB", f.diskMB())
	f.each(f.Kill, f.nodes[1])
	f.verify()
}
