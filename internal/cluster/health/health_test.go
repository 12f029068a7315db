package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const (
	ms   = time.Millisecond
	step = 100 * ms
)

// machine is a node whose share of time paused, and whose disk, a test sets.
type machine struct {
	*Monitor
	paused float64
	sync   time.Duration // 0 if it writes nothing
	down   bool
	totals Totals
}

// datacenter has each machine hear the others one step late.
type datacenter struct {
	machines []*machine
	now      time.Duration
	changes  int // of any machine's verdict
}

func newDatacenter(nodes int) *datacenter {
	d := new(datacenter)
	for i := range nodes {
		d.machines = append(d.machines, &machine{Monitor: NewMonitor(wire.NodeAddr(0, i)), sync: ms})
	}
	d.run(15 * time.Second)
	return d
}

func (d *datacenter) run(length time.Duration) {
	for range length / step {
		d.now += step
		var heard []Peer
		for _, m := range d.machines {
			if !m.down {
				heard = append(heard, Peer{m.self, m.Health()})
			}
		}
		for _, m := range d.machines {
			m.totals.Stalled += time.Duration(m.paused * float64(step))
			if m.sync > 0 {
				m.totals.Syncs++
				m.totals.Syncing += m.sync
			}
			before := m.Reason()
			m.Sample(d.now, m.totals)
			m.Judge(d.now, len(d.machines), slices.DeleteFunc(slices.Clone(heard), func(p Peer) bool { return p.Addr == m.self }))
			if m.Reason() != before {
				d.changes++
			}
		}
	}
}

func (d *datacenter) slow() (slow []int) {
	for i, m := range d.machines {
		if m.Reason() != "" {
			slow = append(slow, i)
		}
	}
	return slow
}

func (d *datacenter) want(t *testing.T, when string, slow ...int) {
	t.Helper()
	if !slices.Equal(d.slow(), slow) {
		t.Fatalf("%s, the slow nodes are %v; want %v", when, d.slow(), slow)
	}
}

func (d *datacenter) timeToRecover() time.Duration {
	began := d.now
	for len(d.slow()) > 0 && d.now-began < time.Hour {
		d.run(step)
	}
	return d.now - began
}

func TestOneBadMachineIsSlowUntilItIsWell(t *testing.T) {
	for name, strike := range map[string]func(*machine){
		"paused":    func(m *machine) { m.paused = 0.4 },
		"slow disk": func(m *machine) { m.sync = 25 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDatacenter(3)
			strike(d.machines[1])
			d.run(2500 * ms)
			d.want(t, "after 2.5 s", 1)
			d.run(10 * time.Minute)
			d.machines[1].paused, d.machines[1].sync = 0, ms
			if took := d.timeToRecover(); took < firstProbation || took > 20*time.Second || d.changes != 2 {
				t.Fatalf("it recovered after %v, with %d changes in all", took, d.changes)
			}
		})
	}
}

func TestPausesCountOnlyIfTheyRecur(t *testing.T) {
	d := newDatacenter(3)
	pauseEvery := func(period time.Duration) {
		for range 10 {
			d.machines[0].totals.Stalled += 200 * ms
			d.run(period)
		}
	}
	d.machines[0].totals.Stalled += time.Minute
	d.run(15 * time.Second)
	pauseEvery(4 * time.Second)
	if d.changes > 0 {
		t.Fatal("a rare pause moved leaders")
	}
	pauseEvery(2 * time.Second)
	d.want(t, "with a pause every 2 s", 0)
}

func TestAnOverloadedDatacenterHasNoSlowNode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	d := newDatacenter(3)
	for _, m := range d.machines { // it reaches them one after another
		m.paused, m.sync = 0.5, 50*ms
		d.run(400 * ms)
	}
	for range 7200 {
		for _, m := range d.machines {
			m.paused, m.sync = random.Float64()*random.Float64(), time.Duration(random.ExpFloat64()*float64(30*ms))
		}
		d.run(sampleEvery)
	}
	if d.changes > 0 {
		t.Fatalf("%d changes under a load that all nodes share", d.changes)
	}
}

func TestOnlyAMinorityIsSlow(t *testing.T) {
	d := newDatacenter(5)
	for _, m := range d.machines[:4] {
		m.paused = 0.5
		d.run(3 * time.Second)
	}
	d.want(t, "after four nodes in a row went bad", 0, 1)

	d = newDatacenter(3)
	d.machines[1].paused, d.machines[2].sync = 0.9, 90*ms
	d.run(time.Minute)
	d.want(t, "after two went bad at once, in different ways", 1)
}

func TestASlowNodeReturnsIfTheOthersBecomeAsBad(t *testing.T) {
	d := newDatacenter(3)
	d.machines[0].paused = 0.5
	d.run(5 * time.Second)
	d.machines[1].paused, d.machines[2].paused = 0.5, 0.5
	d.run(15 * time.Second)
	d.want(t, "when all are bad")
}

func TestASlowNodeStaysSlowNearTheLimitAndWhileAPeerRestarts(t *testing.T) {
	d := newDatacenter(3)
	for range 5 {
		d.machines[0].paused = 0.2
		d.run(time.Minute)
		d.machines[0].paused = 0.1
		d.run(time.Minute)
	}
	d.machines[1].down = true
	d.run(time.Minute)
	if d.changes != 1 {
		t.Fatalf("it flapped: %d changes", d.changes)
	}
}

func TestNodesThatWriteNothingAreNoStandard(t *testing.T) {
	d := newDatacenter(3)
	d.machines[1].sync, d.machines[2].sync = 0, 0
	d.run(15 * time.Second)
	d.machines[0].sync = 20 * ms
	d.run(15 * time.Second)
	d.want(t, "with only one disk in use")
}

func TestProbationGrowsWithEachRelapse(t *testing.T) {
	d := newDatacenter(3)
	relapse := func() time.Duration {
		d.machines[0].paused = 0.5
		d.run(3 * time.Second)
		d.machines[0].paused = 0
		return d.timeToRecover().Truncate(10 * time.Second)
	}
	var took []time.Duration
	for range 7 {
		took = append(took, relapse()/time.Second)
	}
	d.run(forgetAfter + time.Second)
	took = append(took, relapse()/time.Second)
	if want := []time.Duration{10, 20, 40, 80, 160, 320, 320, 10}; !slices.Equal(took, want) {
		t.Fatalf("the probations were %d s; want %d", took, want)
	}
}

func TestPeersThatHaveJustStartedAreNoStandard(t *testing.T) {
	d := newDatacenter(3)
	for _, m := range d.machines {
		m.paused = 0.3
	}
	d.run(15 * time.Second)
	for _, m := range d.machines[1:] {
		m.Monitor = NewMonitor(m.self)
	}
	d.run(15 * time.Second)
	if d.changes > 0 {
		t.Fatal("a node took itself for slow, under a load that all share, because its peers had no samples")
	}
}

// Which of the two is slow depends on which crosses its limit first. It must be only one, and stay that one.
func TestTwoNodesThatGoBadInDifferentWaysDoNotTakeTurns(t *testing.T) {
	for _, paused := range []float64{0.2, 0.5, 0.9} {
		for _, sync := range []time.Duration{12 * ms, 25 * ms, 90 * ms} {
			for delay := time.Duration(0); delay < time.Second; delay += step {
				d := newDatacenter(3)
				d.run(delay)
				d.machines[1].paused, d.machines[2].sync = paused, sync
				d.run(5 * time.Second)
				slow, changes := d.slow(), d.changes
				d.run(2 * time.Minute)
				if len(slow) != 1 || d.changes != changes {
					t.Fatalf("paused %v, sync %v: the slow nodes were %v, and then changed %d times", paused, sync, slow, d.changes-changes)
				}
			}
		}
	}
}
