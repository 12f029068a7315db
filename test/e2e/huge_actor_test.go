package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/ops/dev"
)

var (
	hugeMiB     = flag.Int("huge-mib", 1024, "the size of the actor in each TestAHuge…, which takes up to four times as much disk")
	hugeDir     = flag.String("huge-dir", "", "where TestTimeHugeWakes keeps its cluster, so that only the first of several runs fills it")
	hugeHostMiB = flag.Int("huge-host-mib", 256, "the memory budget of each host in those tests")
)

func hugeHostMemory() memory.Size { return memory.Size(*hugeHostMiB) << 20 }

const (
	hugeKey = "k"
	// With its key and its charge, an entry then takes 4 KiB.
	hugeValue, hugeKeysPerMiB = 4072, 256
	hugeRowsPerMiB            = 1010 // of 1,000 bytes, four to a page

	// These do not depend on the actor's size. The last is for a starved machine: see the log for what was seen.
	hugeNodeMemory, hugeCommandMemory memory.Size = 1 << 30, 256 << 20
	longestNeighbourWait                          = 3 * time.Second
)

// huge is a story about one actor that is many times as large as any process's memory.
type huge struct {
	*story
	languages []language
	hosts     []*probeHost
}

// startHuge makes one shard, so that every other actor is the large one's neighbour.
func startHuge(t *testing.T, datacenters, nodes int) *huge {
	soak(t)
	w := startWith(t, dev.Options{Datacenters: datacenters, NodesPerDC: nodes, HostsPerDC: 1, Shards: 1, NodeMemory: hugeNodeMemory})
	h := &huge{story: &story{world: w, kind: "huge", dc: usEast}, languages: buildProbes(t)}
	h.env = []string{"PROBE_LAZY=1", "BERTH_HOST_MEMORY=" + hugeHostMemory().String()}
	h.firstLanguage = h.languages[0]
	h.allowSize()
	for _, dc := range everywhere[:datacenters] {
		h.addHost(dc)
	}
	h.first = h.hosts[0]
	return h
}

func (h *huge) allowSize() {
	h.succeed("namespace", "set", "default", "--limit", fmt.Sprint("actor_bytes=", (*hugeMiB+1024)<<20))
}

func (h *huge) addHost(dc string, env ...string) *probeHost {
	host := h.host(h.firstLanguage, dc, env...)
	h.serves(host, dc, hugeKey)
	h.hosts = append(h.hosts, host)
	return host
}

// replaceHost gives the actor's home another host.
func (h *huge) replaceHost(l language, env ...string) {
	h.first.stop()
	h.firstLanguage = l
	h.first = h.addHost(h.dc, env...)
}

// peakMemory returns the most that a process has had resident, or 0 if it has ended or this is not Linux.
func peakMemory(pid int) memory.Size {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	found := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		return 0
	}
	kib, _ := strconv.Atoi(string(found[1]))
	return memory.Size(kib) << 10
}

// repeatedly calls do until the function that it returns is called, which tells how long the slowest call took.
func repeatedly(pause time.Duration, do func()) (stop func() time.Duration) {
	done, slowest := make(chan struct{}), make(chan time.Duration)
	go func() {
		for longest := time.Duration(0); ; {
			began := time.Now()
			do()
			longest = max(longest, time.Since(began))
			select {
			case <-done:
				slowest <- longest.Round(time.Millisecond)
				return
			case <-time.After(pause):
			}
		}
	}()
	return sync.OnceValue(func() time.Duration {
		close(done)
		return <-slowest
	})
}

// step does something while a small actor is written in each given datacenter, and then checks all memory.
func (h *huge) step(name string, do func(), datacenters ...string) {
	var stops []func() time.Duration
	for _, dc := range datacenters {
		there, key := *h.story, unique()
		there.dc = dc
		write := func() {
			if a := there.ask("POST", key+"/call/fill", `{"keys": 1, "bytes": 100}`, unique()); a.Status != http.StatusOK {
				h.Errorf("during %s a neighbour in %s got %d %s", name, dc, a.Status, a.Body)
			}
		}
		write()
		stop := repeatedly(50*time.Millisecond, write)
		defer stop()
		stops = append(stops, stop)
	}
	began := time.Now()
	do()
	took := time.Since(began).Round(100 * time.Millisecond)

	var waited time.Duration
	var node, host memory.Size
	for _, stop := range stops {
		waited = max(waited, stop())
	}
	for _, p := range h.processes("node", "") {
		node = max(node, peakMemory(p.PID))
	}
	for _, p := range h.hosts {
		host = max(host, peakMemory(p.command.Process.Pid))
	}
	h.Logf("%s took %v; a neighbour's slowest write %v; peak memory so far: node %d MiB, host %d MiB", name, took, waited, node>>20, host>>20)
	if waited > longestNeighbourWait || node > hugeNodeMemory || host > hugeHostMemory() {
		h.Errorf("%s stalled a neighbour, or took a process past its budget", name)
	}
}

// command runs the command line, and checks its memory.
func (h *huge) command(args ...string) {
	command := exec.CommandContext(h.ctx, binary, append(args, "--dir", h.options.Dir)...)
	if out, err := command.CombinedOutput(); err != nil {
		h.Fatalf("berth %v: %v: %s", args, err, out)
	}
	peak := memory.Size(command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss) << 10
	if h.Logf("berth %s took %d MiB", args[0], peak>>20); peak > hugeCommandMemory && peakMemory(os.Getpid()) > 0 { // only Linux counts in KiB
		h.Error("that is too much")
	}
}

// eventually is until for what takes time in proportion to the actor's size.
func (h *huge) eventually(what string, happened func() bool) {
	deadline := time.Now().Add(patience + time.Duration(*hugeMiB)*time.Second/5)
	for ; !happened(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.logProblems()
			h.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (h *huge) awaitAnswer(headers ...string) {
	h.eventually("the actor answers", func() bool { return h.try(hugeKey, "get", "", headers...).Status == http.StatusOK })
}

func markOf(mib int) int { return 1 + mib%251 }

// fillKeys gives its calls no idempotency keys, whose receipts would be part of each wake for ten minutes.
func (h *huge) fillKeys(key string, size int) {
	for mib := range size {
		order := fmt.Sprintf(`{"from": %d, "keys": %d, "bytes": %d, "mark": %d}`, mib*hugeKeysPerMiB, hugeKeysPerMiB, hugeValue, markOf(mib))
		h.expect(h.admitted(key, "fill", order), strconv.Itoa(hugeKeysPerMiB))
	}
}

func (h *huge) fillDatabase(key string, size int) {
	fill := "create table if not exists t(id integer primary key, v);" + endlessRows + "insert into t(v) select randomblob(1000) from r limit "
	for range size {
		h.expect(h.admitted(key, "sql", h.sqlOrder(fmt.Sprint(fill, hugeRowsPerMiB))), "[[]]")
	}
}

// requireMiB reads each key of so many MiB.
func (h *huge) requireMiB(key string, first, size int) answer {
	from, count, sum := first*hugeKeysPerMiB, size*hugeKeysPerMiB, 0
	for mib := range size {
		sum += hugeKeysPerMiB * markOf(first+mib)
	}
	return h.call(key, "sum", fmt.Sprintf(`{"from": %d, "keys": %d}`, from, count), fmt.Sprintf(`"%d %d %08d"`, count, sum, from+count-1))
}

func anyHugeKey(size int) (order, want string) {
	key := rand.IntN(size * hugeKeysPerMiB)
	return fmt.Sprintf(`{"from": %d}`, key), strconv.Itoa(markOf(key / hugeKeysPerMiB))
}

// requireKeys reads every key that the actor was filled with.
func (h *huge) requireKeys() {
	for mib := 0; mib < *hugeMiB; mib += 16 {
		h.requireMiB(hugeKey, mib, min(16, *hugeMiB-mib))
	}
}

// moveUnderWrites returns a function that checks that the actor has those writes.
func (h *huge) moveUnderWrites(to string) (require func()) {
	const keys = 4
	first, written, home := *hugeMiB*hugeKeysPerMiB, 0, h.dc
	stop := repeatedly(0, func() {
		order := fmt.Sprintf(`{"from": %d, "keys": %d, "bytes": %d, "mark": 1}`, first+written, keys, hugeValue)
		began := time.Now()
		a := h.try(hugeKey, "fill", order, "Berth-Durability", "replicated", "Idempotency-Key", unique())
		took := time.Since(began)
		if took > time.Second && written > 0 { // the first also waits for the standby to apply the fill's backlog
			h.Errorf("during the move a write took %v", took)
		}
		if took > time.Second/2 || a.Home != home {
			h.Logf("write %d took %v, in %s", written/keys, took.Round(time.Millisecond), a.Home)
			home = a.Home
		}
		if a.Status == http.StatusOK {
			written += keys
		} else {
			h.Errorf("during the move a write got %d %s", a.Status, a.Body)
		}
	})
	defer stop()
	h.command("actor", "move", h.kind, hugeKey, to)
	time.Sleep(3 * time.Second) // its first writes there need a copy too
	slowest := stop()
	h.Logf("the slowest of %d replicated writes took %v", written/keys, slowest)
	h.dc = to
	return func() {
		h.call(hugeKey, "sum", fmt.Sprintf(`{"from": %d}`, first), fmt.Sprintf(`"%d %[1]d %08d"`, written, first+written-1))
	}
}

// Each operation starts from what the last has left, so reading every key at the end checks them all.
func TestAHugeActorIsCopiedMovedRecoveredAndRestored(t *testing.T) {
	h := startHuge(t, 3, 1)
	h.step("filling", func() { h.fillKeys(hugeKey, *hugeMiB) }, usEast, usWest)
	h.step("the rest of the standby copy", func() { h.awaitAnswer("Berth-Durability", "replicated") }, usEast, usWest)
	var requireLater func()
	h.step("a move", func() { requireLater = h.moveUnderWrites(usWest) }, usEast, usWest)
	h.step("a recovery", func() {
		h.must(h.Lose(h.ctx, usWest))
		h.declareLost(usWest)
		h.dc = usEast
		h.awaitAnswer()
		h.dc = h.call(hugeKey, "get", "", "").Home
	}, usEast, euWest)
	requireLater()
	h.succeed("namespace", "set", "default", "--standby", "off") // to spare the disk
	file := filepath.Join(t.TempDir(), "backup")
	h.step("a backup", func() { h.command("backup", file, "--dc", h.dc, "--rate", "1000") }, h.dc)

	h.must(h.cluster.Stop())
	h.must(os.RemoveAll(h.options.Dir))
	h.options.Datacenters, h.dc = 1, usEast
	h.up()
	h.addHost(usEast)
	h.step("a restore into another cluster", func() { h.command("restore", file, "--rate", "1000") })
	h.step("reading it all", h.requireKeys, usEast)
	requireLater()
}

// The two nodes that have been refilled end as the only ones.
func TestAHugeDatabaseOutlastsARefill(t *testing.T) {
	h := startHuge(t, 1, 3)
	h.step("filling", func() { h.fillDatabase(hugeKey, *hugeMiB) }, usEast)
	nodes := h.processes("node", usEast)
	refill := func(node dev.Process) {
		h.each(h.Wipe, node)
		h.each(h.Start, node)
		h.eventually(node.Name+" is ready", func() bool { return fetch("GET", node.URL+"/readyz", "").Status == http.StatusOK })
	}
	h.step("a refill", func() { refill(nodes[2]) }, usEast)
	h.step("a second refill", func() { refill(nodes[1]) }, usEast)
	h.each(h.Kill, nodes[0])
	h.awaitAnswer()
	h.step("reading it all", func() {
		const rows = 16 * hugeRowsPerMiB
		for from, all := 0, *hugeMiB*hugeRowsPerMiB; from < all; from += rows {
			query := fmt.Sprintf("select count(*), sum(length(v)) from t where id > %d and id <= %d", from, from+rows)
			h.call(hugeKey, "sql", h.sqlOrder(query), fmt.Sprintf("[[[%d,%[1]d000]]]", min(rows, all-from)))
		}
	}, usEast)
}

// A statement that Node.js does not await may be unable to read this much.
func TestAwaitedSQLReadsAndDropsALargeTable(t *testing.T) {
	const size = 100
	h := startHuge(t, 1, 3)
	h.fillDatabase(hugeKey, size)
	h.replaceHost(h.languages[1])
	await := func(sql, want string) { h.call(hugeKey, "awaited", h.inJSON(sql), want) }
	h.step("reading and dropping", func() {
		await("select count(*), sum(length(v)) from t", fmt.Sprintf("[[%d,%[1]d000]]", size*hugeRowsPerMiB))
		await("pragma integrity_check", `[["ok"]]`)
		await("create table counted as select max(id) from t; drop table t", "[]")
	}, usEast)
	h.first.kill()
	h.firstLanguage = h.languages[0]
	h.addHost(usEast)
	check := h.sqlOrder("pragma integrity_check", "select * from counted", "select name from sqlite_schema")
	h.call(hugeKey, "sql", check, fmt.Sprintf(`[[["ok"]],[[%d]],[["counted"]]]`, size*hugeRowsPerMiB))
}

const hugeDatabase, hugeCrowd = "database", 1000

func crowdMember(i int) string { return fmt.Sprint("crowd-", i) }

// fillCrowd makes a huge actor of keys, a huge database, and a crowd of actors of 1 MiB.
func (h *huge) fillCrowd() {
	var all sync.WaitGroup
	all.Go(func() { h.fillKeys(hugeKey, *hugeMiB) })
	all.Go(func() { h.fillDatabase(hugeDatabase, *hugeMiB) })
	all.Wait()
	for i := range hugeCrowd {
		h.fillKeys(crowdMember(i), 1)
	}
}

// Four actors take turns to wake, while their host serves a crowd in which a few are far busier than the rest.
func TestTimeHugeWakes(t *testing.T) {
	if *hugeDir == "" {
		t.Skip("it only measures: see the flag -huge-dir")
	}
	_, unfilled := os.Stat(*hugeDir)
	h := startHuge(t, 1, 1)
	h.first.stop()
	h.must(h.cluster.Stop())
	h.options.Dir = *hugeDir
	h.up()
	h.first = h.addHost(usEast)
	if unfilled != nil {
		h.allowSize()
		h.step("filling", h.fillCrowd)
		h.fillKeys("small", 1)
		h.fillDatabase("small-database", 1)
		time.Sleep(32 * time.Second) // a wake loads the receipts of the last 30 s in which the actor was awake
	}
	anyRow := func(size int) (order, want string) { return h.anyRow(size * hugeRowsPerMiB), "[[[1000]]]" }
	for _, l := range h.languages {
		h.replaceHost(l, "PROBE_SLEEP_MS=1")
		sleepers := []*struct {
			key, method string
			size        int
			draw        func(size int) (order, want string)
			generation  int
			took        []time.Duration
		}{
			{key: "small", method: "mark", size: 1, draw: anyHugeKey},
			{key: hugeKey, method: "mark", size: *hugeMiB, draw: anyHugeKey},
			{key: "small-database", method: "sql", size: 1, draw: anyRow},
			{key: hugeDatabase, method: "sql", size: *hugeMiB, draw: anyRow},
		}
		busy := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, hugeCrowd-1)
		stop := repeatedly(5*time.Millisecond, func() {
			order, want := anyHugeKey(1)
			h.call(crowdMember(int(busy.Uint64())), "mark", order, want)
		})
		for round := range 1 + *wakeRounds {
			for _, s := range sleepers {
				time.Sleep(350 * time.Millisecond / 4) // each round allows for a tick, the sleep's commit and the word to the gateways
				order, want := s.draw(s.size)
				last := s.generation
				if s.generation = h.timed(&s.took, s.key, s.method, order, want).generation(); s.generation == last || round == 0 {
					s.took = s.took[:len(s.took)-1]
				}
				if s.method == "sql" { // an error closes the connection, whose cache would otherwise outlast the sleep
					s.generation = h.call(s.key, "sql", h.sqlOrder("fail"), `["error"]`).generation()
				}
			}
		}
		stop()
		for _, s := range sleepers {
			h.report(fmt.Sprintf("%d MiB: %d wakes for %s", s.size, len(s.took), s.method), s.took)
		}
	}
}

// A thousand actors of a gigabyte would need a terabyte of disk. So the crowd is small, and shares its host with two that are huge.
func TestAHugeActorFitsACrowdedHost(t *testing.T) {
	h := startHuge(t, 1, 1)
	h.step("filling", h.fillCrowd)
	for _, l := range h.languages {
		h.replaceHost(l, "PROBE_SLEEP_MS=600000")
		h.step("a crowd in "+l.name, func() {
			generations, slept := make([]int, hugeCrowd), 0
			for i := range hugeCrowd {
				generations[i] = h.requireMiB(crowdMember(i), 0, 1).generation()
				h.requireMiB(hugeKey, rand.IntN(*hugeMiB), 1)
				for range 10 {
					order, want := anyHugeKey(*hugeMiB)
					h.call(hugeKey, "mark", order, want)
				}
				h.call(hugeDatabase, "sql", h.anyRow(*hugeMiB*hugeRowsPerMiB), "[[[1000]]]")
			}
			for i, generation := range generations {
				if order, want := anyHugeKey(1); h.call(crowdMember(i), "mark", order, want).generation() != generation {
					slept++
				}
			}
			h.Logf("%d of %d slept, and their host took %d MiB", slept, hugeCrowd, peakMemory(h.first.command.Process.Pid)>>20)
		})
		h.timeInserts(hugeDatabase, *hugeMiB*hugeRowsPerMiB)
	}
}
