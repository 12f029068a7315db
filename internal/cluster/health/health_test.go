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
	paused   float64
	denied   float64       // the time that it waits for a core, as a share of the time that it computes
	sync     time.Duration // 0 if it writes nothing
	link     time.Duration // added to its round trips
	down     bool
	readings Readings
}

// datacenter has each machine hear the others one step late.
type datacenter struct {
	machines []*machine
	now      time.Duration
	changes  int     // of any machine's verdict
	least    float64 // speed that any has had
}

func newDatacenter(nodes int) *datacenter {
	d := &datacenter{least: 1}
	for range nodes {
		d.machines = append(d.machines, &machine{Monitor: NewMonitor(), sync: ms})
	}
	d.run(15 * time.Second)
	return d
}

func (d *datacenter) run(length time.Duration) {
	for range length / step {
		d.now += step
		heard := make([]*wire.Health, len(d.machines))
		for i, m := range d.machines {
			if !m.down {
				heard[i] = m.Health()
			}
		}
		for i, m := range d.machines {
			r := &m.readings
			r.Stalled += time.Duration(m.paused * float64(step))
			r.Computed, r.Denied = r.Computed+step, r.Denied+time.Duration(m.denied*float64(step))
			if m.sync > 0 {
				r.Syncs.Add(m.sync)
			}
			if (d.now+time.Duration(i)*step)%SampleEvery != 0 {
				continue
			}
			r.RoundTrips = map[wire.Addr]time.Duration{}
			for j, peer := range d.machines {
				if j != i && !peer.down {
					r.RoundTrips[wire.NodeAddr(0, j)] = ms + m.link + peer.link
				}
			}
			before := m.Reason()
			m.Sample(d.now, *r, slices.Delete(slices.Clone(heard), i, i+1))
			if d.least = min(d.least, m.speed()); m.Reason() != before {
				d.changes++
			}
		}
	}
}

func (m *machine) speed() float64 { return Speed(m.Health()) }

func (d *datacenter) wantSpeeds(t *testing.T, when string, want ...float64) {
	t.Helper()
	var speeds []float64
	for _, m := range d.machines {
		speeds = append(speeds, m.speed())
	}
	if !slices.EqualFunc(speeds, want, func(got, most float64) bool { return got == 1 && most == 1 || most < 1 && got <= most }) {
		t.Fatalf("%s, the speeds are %.2f; want 1 or at most %v", when, speeds, want)
	}
}

// timeToRegain returns how long the first machine takes to have most of its speed again.
func (d *datacenter) timeToRegain() time.Duration {
	began := d.now
	for d.machines[0].speed() < 0.8 && d.now-began < time.Hour {
		d.run(step)
	}
	return d.now - began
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
		"slow link": func(m *machine) { m.link = 50 * ms },
		"no cores":  func(m *machine) { m.denied = 3 },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDatacenter(3)
			strike(d.machines[1])
			d.run(2500 * ms)
			d.want(t, "after 2.5 s", 1)
			m := d.machines[1]
			if d.run(9 * time.Minute); m.Health().Lasting {
				t.Fatal("its replicas are to leave after only 9 minutes")
			}
			if d.run(time.Minute); !m.Health().Lasting {
				t.Fatal("its replicas are to stay after 10 minutes")
			}
			d.wantSpeeds(t, "after 10 minutes", 1, 0.1, 1)
			m.paused, m.denied, m.sync, m.link = 0, 0, ms, 0
			if took := d.timeToRecover(); took < 8*time.Second || took > 20*time.Second || d.changes != 2 {
				t.Fatalf("it recovered after %v, with %d changes in all", took, d.changes)
			}
			d.wantSpeeds(t, "as it ceases to be slow", 1, 0.3, 1)
			d.run(30 * time.Second)
			d.wantSpeeds(t, "30 s later", 1, 1, 1)
		})
	}
}

func TestPausesCountOnlyIfTheyRecur(t *testing.T) {
	d := newDatacenter(3)
	pauseEvery := func(period time.Duration) {
		for range 10 {
			d.machines[0].readings.Stalled += 200 * ms
			d.run(period)
		}
	}
	d.machines[0].readings.Stalled += time.Minute
	d.run(15 * time.Second)
	pauseEvery(4 * time.Second)
	if d.changes > 0 {
		t.Fatal("a rare pause made a node slow")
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
		d.run(SampleEvery)
	}
	if d.changes > 0 {
		t.Fatalf("%d changes under a load that all nodes share", d.changes)
	}
}

func TestOnlyAMinorityIsSlow(t *testing.T) {
	d := newDatacenter(5)
	for i, m := range d.machines[:4] {
		m.paused = 0.5
		for range 30 {
			if d.run(step); len(d.slow()) > 2 {
				t.Fatalf("the slow nodes are %v, which is no minority", d.slow())
			}
		}
		if i == 1 {
			d.want(t, "after two nodes in a row went bad", 0, 1)
		}
	}

	d = newDatacenter(3)
	d.machines[1].paused, d.machines[2].sync = 0.9, 90*ms
	d.run(time.Minute)
	if len(d.slow()) > 1 {
		t.Fatalf("two went bad in different ways, and the slow nodes are %v, which is no minority", d.slow())
	}
	d.wantSpeeds(t, "after two went bad in different ways", 1, 0.1, 0.1)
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

func TestSpeedComesBackMoreSlowlyAfterEachRelapse(t *testing.T) {
	d := newDatacenter(3)
	relapse := func() time.Duration {
		d.machines[0].paused = 0.5
		d.run(3 * time.Second)
		d.machines[0].paused = 0
		return d.timeToRegain()
	}
	first, second := relapse(), relapse()
	if first > 25*time.Second || second < first+5*time.Second {
		t.Fatalf("it took %v, and then %v", first, second)
	}
	// The memory fades while the node recovers, so the time levels off, and does not grow at every relapse.
	var later []time.Duration
	for range 5 {
		later = append(later, relapse())
	}
	if slices.Min(later) < time.Minute || slices.Max(later) < 2*time.Minute || slices.Max(later) > 3*time.Minute {
		t.Fatalf("after further relapses it took %v", later)
	}
	d.run(10 * time.Minute)
	if forgotten := relapse(); forgotten > first+time.Second {
		t.Fatalf("it took %v at first, and %v after ten good minutes", first, forgotten)
	}
}

func TestSpeedSettlesThoughStolenCoresComeAndGo(t *testing.T) {
	d := newDatacenter(4)
	recoveries := 0
	for range 20 {
		d.machines[0].denied = 0.6
		d.run(10 * time.Second)
		d.machines[0].denied = 0
		if d.run(30 * time.Second); d.machines[0].speed() > 0.9 {
			recoveries++
		}
	}
	if recoveries > 2 || d.least < 0.5 {
		t.Fatalf("it had its speed back after %d of 20 bouts, and its least was %.2f", recoveries, d.least)
	}
}

func TestANodeThatKeepsLosingItsShardsLosesSpeed(t *testing.T) {
	d := newDatacenter(3)
	loseShards := func() {
		for range 4 { // it hears of them one by one
			d.machines[0].readings.Unseated++
			d.run(300 * ms)
		}
	}
	loseShards()
	d.wantSpeeds(t, "after one outage", 1, 1, 1)
	d.run(7 * time.Second)
	loseShards()
	d.wantSpeeds(t, "after the second", 0.35, 1, 1)
	d.run(7 * time.Second)
	loseShards()
	if took := d.timeToRegain(); took < time.Minute || d.changes > 0 {
		t.Fatalf("after the third it had its speed back in %v, and was called slow or well %d times", took, d.changes)
	}
}

// One write in thousands takes long, and too seldom for the window.
func TestAStutteringDiskLosesSpeedUnlessAllStutter(t *testing.T) {
	for _, stuttering := range []int{1, 4} {
		d := newDatacenter(4)
		for range 12 {
			for i, m := range d.machines {
				for range 1000 {
					m.readings.Syncs.Add(ms / 10)
				}
				if i < stuttering {
					m.readings.Syncs.Add(300 * ms)
				}
				d.run(3 * time.Second)
			}
		}
		if stuttering == 1 {
			d.wantSpeeds(t, "with one disk that stutters", 0.3, 1, 1, 1)
		} else if d.least < 1 {
			t.Fatalf("all disks stutter, and one's speed fell to %.2f", d.least)
		}
	}
}

func TestABadLinkBetweenTwoNodesIsTheFaultOfNeither(t *testing.T) {
	m, peers := NewMonitor(), []*wire.Health{{RoundTrip: int64(ms)}, {RoundTrip: int64(ms)}}
	for i := range 40 {
		trips := map[wire.Addr]time.Duration{wire.NodeAddr(0, 1): 200 * ms, wire.NodeAddr(0, 2): ms}
		m.Sample(time.Duration(i)*SampleEvery, Readings{RoundTrips: trips}, peers)
	}
	if speed := Speed(m.Health()); speed != 1 {
		t.Fatalf("one bad link of two gave a speed of %.2f", speed)
	}
}

func TestADiskIsNotBlamedForWhatTheNetworkHides(t *testing.T) {
	d := newDatacenter(3)
	for _, m := range d.machines {
		m.link = 30 * ms
	}
	d.run(15 * time.Second)
	d.machines[0].sync = 12 * ms
	d.run(15 * time.Second)
	d.wantSpeeds(t, "with syncs of 12 ms beside round trips of 60", 1, 1, 1)
}

func TestNoiseNearTheFloorCostsNoSpeed(t *testing.T) {
	d := newDatacenter(4)
	for _, m := range d.machines {
		m.paused = 0.06
	}
	d.run(15 * time.Second)
	d.machines[0].paused = 0.11
	if d.run(15 * time.Second); d.least < 1 {
		t.Fatalf("pauses of 11%% beside the others' 6%% gave a speed of %.2f", d.least)
	}
}

func TestCapacityFallsForCoresAndNotForLinks(t *testing.T) {
	d := newDatacenter(5)
	d.machines[0].link, d.machines[1].paused = 15*ms, 0.5
	for range 10 {
		d.machines[2].readings.Refused++
		d.run(SampleEvery)
	}
	late, paused, full := d.machines[0].Health(), d.machines[1].Health(), d.machines[2].Health()
	if late.Capacity != 1 || late.Speed > 0.5 || paused.Capacity > 0.1 || !full.Full || late.Full {
		t.Fatalf("a late node says %v, a paused one %v, and one that refuses calls %v", late, paused, full)
	}
}

func TestANodeThatIsWellAgainTakesOverFromTheNextWhoseCoresAreStolen(t *testing.T) {
	d := newDatacenter(4)
	first, next := d.machines[0], d.machines[1]
	for range 3 {
		first.denied = 2
		d.run(20 * time.Second)
		first.denied = 0
		d.run(20 * time.Second)
	}
	if h := first.Health(); h.Capacity > 0.5 {
		t.Fatalf("after its third relapse, with the others well, a node says %v", h)
	}
	next.denied = 2
	d.run(8 * time.Second)
	if was, is := first.Health(), next.Health(); was.Capacity < troubledBelow || is.Capacity > 0.5 {
		t.Fatalf("the node that is well says %v, and the next %v", was, is)
	}
}

func TestALateNodeIsNotSlowWhileItsNeighboursAreFull(t *testing.T) {
	d := newDatacenter(4)
	d.machines[0].link = 30 * ms
	d.run(15 * time.Second)
	d.want(t, "while the others have room", 0)
	if h := d.machines[0].Health(); h.Capacity > slowBelow {
		t.Fatalf("a slow node says %v", h)
	}
	for range 10 {
		d.machines[1].readings.Refused++
		d.run(SampleEvery)
	}
	d.run(time.Minute)
	d.want(t, "after another was full")
	d.machines[0].link = 300 * ms
	d.run(5 * time.Second)
	d.want(t, "once it is far later still", 0)
}

func TestHalfOfTheNodesMayLoseSpeedButNoMore(t *testing.T) {
	d := newDatacenter(4)
	for _, m := range d.machines {
		m.denied = 0.5 // all are noisy
	}
	d.machines[0].denied, d.machines[1].denied = 1.5, 1.5
	d.run(5 * time.Second)
	d.wantSpeeds(t, "with two of four half stolen", 0.6, 0.6, 1, 1)
	d.want(t, "with no majority that is faster")

	d = newDatacenter(4)
	for _, m := range d.machines[:3] {
		m.denied = 1.5
	}
	if d.run(time.Minute); d.least < 1 {
		t.Fatalf("three of four are half stolen, and one's speed fell to %.2f", d.least)
	}
}

// The others are paused because they have its shards. It is as bad as they are with none.
func TestSpeedDoesNotComeBackBecauseTheOthersAreLoaded(t *testing.T) {
	d := newDatacenter(4)
	d.machines[0].paused = 0.6
	d.run(5 * time.Second)
	for _, m := range d.machines {
		m.paused = 0.6
	}
	d.run(45 * time.Second)
	d.wantSpeeds(t, "while it is no better", 0.2, 1, 1, 1)
	d.machines[0].paused = 0.3
	d.run(45 * time.Second)
	d.wantSpeeds(t, "once it is clearly better than they are", 1, 1, 1, 1)
}

func TestPeersThatHaveJustStartedAreNoStandard(t *testing.T) {
	d := newDatacenter(3)
	for _, m := range d.machines {
		m.paused = 0.3
	}
	d.run(15 * time.Second)
	for _, m := range d.machines[1:] {
		m.Monitor = NewMonitor()
	}
	d.run(15 * time.Second)
	if d.changes > 0 {
		t.Fatal("a node took itself for slow, under a load that all share, because its peers had no samples")
	}
}

// Only one of the two may call itself slow, if it is far worse than the other.
func TestTwoNodesThatGoBadInDifferentWaysDoNotTakeTurns(t *testing.T) {
	for _, paused := range []float64{0.2, 0.5, 0.9} {
		for _, sync := range []time.Duration{12 * ms, 25 * ms, 90 * ms} {
			for delay := time.Duration(0); delay < time.Second; delay += step {
				d := newDatacenter(3)
				d.run(delay)
				d.machines[1].paused, d.machines[2].sync = paused, sync
				d.run(5 * time.Second)
				slow, changes := d.slow(), d.changes
				d.wantSpeeds(t, "after 5 s", 1, 0.25, 0.25)
				d.run(2 * time.Minute)
				d.wantSpeeds(t, "after 2 minutes", 1, 0.25, 0.25)
				if len(slow) > 1 || d.changes != changes {
					t.Fatalf("paused %v, sync %v: the slow nodes were %v, and then changed %d times", paused, sync, slow, d.changes-changes)
				}
			}
		}
	}
}
