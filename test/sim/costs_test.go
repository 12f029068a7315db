package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

var writeCeilings = flag.Bool("ceilings", false, "have TestCostsStayUnderTheirCeilings write its file anew, from today's costs")

const (
	ceilingsFile = "testdata/ceilings.txt"
	// A ceiling that is this much over what a new one would be must be lowered, so that a gain is kept.
	loosest = 1.4
)

var (
	measures = []string{"packets", "sent-bytes", "commits", "logged-bytes", "syncs", "allocations"}
	// The cost of an idle cluster is subtracted, which leaves this much noise even in what an operation needs none of.
	noise = []float64{0.05, 10, 0.05, 10, 0.05, 1}
)

// pricings each give a calm cluster a load, and return what each of its operations has cost in all datacenters, by measures.
// Any change to Berth gives a seed another course. A new ceiling's headroom covers how much the costs differ between courses.
var pricings = []struct {
	name     string
	headroom float64
	price    func(*world) []float64
}{
	{"read", 1.1, func(w *world) []float64 { return w.priceCalls(0, 500*time.Microsecond) }},
	{"write", 1.1, func(w *world) []float64 { return w.priceCalls(check.Write, 5*time.Millisecond) }},
	{"write-among-many", 1.1, func(w *world) []float64 { return w.priceCalls(check.Write, 100*time.Microsecond) }},
	{"create", 1.1, (*world).priceCreates},
	{"recovered-actor", 1.4, (*world).priceRecoveries},
}

// A change that makes Berth slower passes every other test. These counts do not depend on the machine, so they can have ceilings.
// It is not parallel, since it counts the whole process's allocations.
func TestCostsStayUnderTheirCeilings(t *testing.T) {
	table := "# What an operation may cost a whole cluster. TestCostsStayUnderTheirCeilings checks this, and with -ceilings writes it.\n"
	table += fmt.Sprintf("%-18s", "#") + row("%14s", measures)
	ceilings := readCeilings(t)
	for _, p := range pricings {
		costs := priceIn(t, *first, p.price)
		t.Logf("%-18s%s", p.name, row("%14.2f", costs))
		fresh := make([]float64, len(costs))
		for i, cost := range costs {
			fresh[i] = max(cost, 0)*p.headroom + noise[i]
			switch ceiling := ceilings[p.name+" "+measures[i]]; {
			case *writeCeilings:
			case cost > ceiling:
				t.Errorf("%s: %.2f %s, over the ceiling of %v. Find what has become dearer. If that is worth it, raise the ceiling, and say why in the commit.",
					p.name, cost, measures[i], ceiling)
			case ceiling > fresh[i]*loosest+noise[i]:
				t.Errorf("%s: only %.2f %s, under a ceiling of %v. Lower that to keep the gain.", p.name, cost, measures[i], ceiling)
			}
		}
		table += fmt.Sprintf("%-18s", p.name) + row("%14.2f", fresh)
	}
	if t.Failed() {
		t.Logf("go test ./test/sim -run %s -ceilings would write:\n%s", t.Name(), table)
	} else if *writeCeilings {
		if err := os.WriteFile(ceilingsFile, []byte(table), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func row[T any](format string, cells []T) (text string) {
	for _, cell := range cells {
		text += fmt.Sprintf(format, cell)
	}
	return text + "\n"
}

func readCeilings(t *testing.T) map[string]float64 {
	text, err := os.ReadFile(ceilingsFile)
	if err != nil {
		t.Fatal(err)
	}
	ceilings := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if cells := strings.Fields(line); len(cells) == 1+len(measures) && cells[0] != "#" {
			for i, measure := range measures {
				if ceilings[cells[0]+" "+measure], err = strconv.ParseFloat(cells[1+i], 64); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	return ceilings
}

// priceIn makes a cluster of five datacenters with the real store and the standby, which no fault strikes.
func priceIn(t *testing.T, seed uint64, price func(*world) []float64) (perOp []float64) {
	w := newWorld(seed, nil)
	w.plan = plan{
		datacenters: 5, nodes: 3, hosts: 2, shards: 2, commitTime: time.Millisecond, sleepAfter: time.Hour, callTimeout: wire.MaxTimeout,
		restores: true, quickHandlers: true, realStore: true, logWrites: 1 << 16, rebuildAfter: time.Hour, standby: standbyPlan{used: true},
	}
	w.costs = &costs{lastPacket: map[[2]int]time.Duration{}}
	defer w.closeStores()
	err := func() (err error) {
		defer w.catch(&err)
		w.setStandby(true, 0)
		w.found()
		for a := range w.datacenters { // or the seed would choose them, and with them how much is batched
			for b := range a {
				w.network.delay[a][b] = time.Duration(20+10*(a-b)) * time.Millisecond
				w.network.delay[b][a] = w.network.delay[a][b]
			}
		}
		w.runFor(30 * time.Second) // until a new cluster has its leases, and has ended the fences of its start
		perOp = price(w)
		return nil
	}()
	if err != nil {
		t.Fatal(err)
	}
	return perOp
}

// drain is how long the work that follows an operation may take, such as its copy to the standby.
const drain = time.Second

// each makes one operation on each key, a gap apart, and requires them all to have succeeded a moment after the last.
func (w *world) each(keys []*key, from *datacenter, kind wire.Op, flags check.Flags, gap time.Duration) {
	answered := 0
	for _, k := range keys {
		op := w.newOperation(from, k, kind)
		if op.keepsReceipt() { // as some numbers do. That is for a caller's own idempotency key, under which even a read saves.
			op = w.newOperation(from, k, kind)
		}
		op.Flags |= flags
		w.perform(op, func(reply *wire.Reply) {
			if answered++; reply.Error != nil {
				w.failf("an operation failed: %v", reply.Error)
			}
		})
		w.runFor(gap)
	}
	for w.runFor(drain); answered < len(keys); {
		w.runFor(drain)
	}
}

func (w *world) newKeys(count int) (keys []*key) {
	for range count {
		keys = append(keys, w.newKey())
	}
	return keys
}

// priceCalls is for awake actors of the caller's datacenter, whose routes every node has cached.
func (w *world) priceCalls(flags check.Flags, gap time.Duration) []float64 {
	home, keys := w.datacenters[0], w.newKeys(50)
	w.each(keys, home, wire.Op_CALL, check.Write, time.Millisecond)
	w.each(slices.Repeat(keys, 15), home, wire.Op_CALL, 0, time.Millisecond)
	calls := slices.Repeat(keys, 12)
	return w.price(len(calls), func() { w.each(calls, home, wire.Op_CALL, flags, gap) })
}

func (w *world) priceCreates() []float64 {
	keys := w.newKeys(150)
	return w.price(len(keys), func() { w.each(keys, w.datacenters[0], wire.Op_GET_OR_CREATE, 0, 5*time.Millisecond) })
}

// priceRecoveries runs from the declaration of a loss until every actor of that datacenter has been read in another.
func (w *world) priceRecoveries() []float64 {
	lost, survivor, keys := w.datacenters[0], w.datacenters[1], w.newKeys(150)
	w.each(keys, lost, wire.Op_CALL, check.Write, time.Millisecond)
	l := w.destroy(lost)
	w.runFor(30 * time.Second)
	return w.price(len(keys), func() {
		for _, g := range lost.groups {
			w.declareAt(survivor, lost, l, g.shard, 0)
		}
		for l.declared < len(lost.groups) {
			w.runFor(10 * time.Millisecond)
		}
		w.each(keys, survivor, wire.Op_CALL, 0, time.Millisecond)
	})
}

// price returns what a load has cost for each of its operations, beyond what the cluster would have spent on idling meanwhile.
func (w *world) price(ops int, load func()) []float64 {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection empties pools, and comes when it will
	spent := func(during func()) (totals []float64, seconds float64) {
		before, began := w.totals(), w.now
		during()
		totals = w.totals()
		for i := range totals {
			totals[i] -= before[i]
		}
		return totals, (w.now - began).Seconds()
	}
	idle, idleSeconds := spent(func() { w.runFor(2 * drain) })
	perOp, seconds := spent(load)
	for i := range perOp {
		perOp[i] = (perOp[i] - idle[i]*seconds/idleSeconds) / float64(ops)
	}
	return perOp
}

// totals is in the order of measures.
func (w *world) totals() (totals []float64) {
	c := w.costs
	for _, total := range []int{c.packets, c.sentBytes, c.commits, c.loggedBytes, c.syncs, berthsAllocations()} {
		totals = append(totals, float64(total))
	}
	return totals
}

// berthsAllocations counts those in the memory profile that a real process would make too.
func berthsAllocations() (count int) {
	runtime.GC() // which brings the profile up to date
	n, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*n+100)
	n, _ = runtime.MemProfile(records, true)
	for _, r := range records[:n] {
		if isBerths(r.Stack()) {
			count += int(r.AllocObjects)
		}
	}
	return count
}

// entries are where the simulator calls Berth as a real driver does. Its checks call other functions, to read disks and frames.
var entries = []string{"gateway.", "shard.(*Leader)", "store.(*Stepper)", "sdkcore/", "cluster/mesh.(*Mesh)", "wire.ParseFrame"}

// isBerths goes by the function that the simulator called last. A stack that is too deep to show one is Berth's if any of it is.
func isBerths(stack []uintptr) bool {
	const module = "berth.dev/berth/"
	var outermost string
	for frames, more := runtime.CallersFrames(stack), len(stack) > 0; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if strings.HasPrefix(frame.Function, module+"test/") {
			return slices.ContainsFunc(entries, func(entry string) bool { return strings.HasPrefix(outermost, entry) })
		}
		if frame.Function == "runtime.goexit" { // another goroutine, such as Pebble's pacer, which allocates more the longer the test takes
			return false
		}
		if strings.Contains(frame.Function, "(*Stepper).observe") { // it reads the log again, only for the simulator
			return false
		}
		if name, ok := strings.CutPrefix(frame.Function, module+"internal/"); ok {
			outermost = name
		}
	}
	return outermost != ""
}
