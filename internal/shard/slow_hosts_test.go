package shard

import (
	"testing"
	"time"
)

// partOfCalls returns how many of the next calls go to some hosts.
func (s *fleetStage) partOfCalls(some []*worker) float64 {
	for _, w := range s.workers {
		w.calls = 0
	}
	s.run(10 * time.Second)
	var theirs, all float64
	for _, w := range some {
		theirs += float64(w.calls)
	}
	for _, w := range s.workers {
		all += float64(w.calls)
	}
	s.Logf("%.2f of the calls", theirs/all)
	return theirs / all
}

func freeze(hosts []*worker, mean time.Duration) {
	for _, w := range hosts {
		w.freeze = mean
	}
}

func TestActorsLeaveSlowMachinesAndStayAway(t *testing.T) {
	for name, slow := range map[string]int{"a third are slow": 2, "most are slow": 4} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStage(t)
			hosts := s.addHosts(6, 8)
			s.createAsleep(1200)
			s.load(0, 1200, 660, 0)
			s.run(20 * time.Second)
			freeze(hosts[:slow], 30*tick)
			s.run(40 * time.Second)
			if part := s.partOfCalls(hosts[:slow]); part > float64(slow)/6/2 {
				t.Errorf("the slow hosts still have %.2f of the calls", part)
			}
			freeze(hosts, 0)
			s.wantSettled()
		})
	}
}

func TestAHotKeyLeavesASlowMachine(t *testing.T) {
	s := newFleetStage(t)
	s.addHosts(2, 8)
	s.createAsleep(1)
	s.load(0, 1, 400, 0)
	s.run(10 * time.Second)
	s.workers[s.routes[kind+"0"]].freeze = 30 * tick
	if s.run(time.Minute); len(s.moves) != 1 {
		t.Error("it has stayed")
	}
	s.wantSettled()
}

// An even split would overload the small ones.
func TestSmallHostsGetWhatTheyCanDoAndAreNotGivenTheRestBack(t *testing.T) {
	for name, c := range map[string]struct{ small, cores int }{"one of one core": {1, 1}, "two of two cores": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStage(t)
			small := s.addHosts(c.small, c.cores)
			s.addHosts(3-c.small, 8)
			s.createAsleep(900)
			s.load(0, 900, 650, 10*tick)
			s.run(5 * time.Minute)
			s.failed = 0
			clear(s.moves)
			for range 60 {
				if used := s.partOfCalls(small) * 650 * 0.010 / float64(c.small*c.cores); used > 0.8 {
					t.Errorf("their cores are %.2f full", used)
				}
			}
			if s.Logf("%d moved", len(s.moves)); s.failed > 0 || len(s.moves) > 0 {
				t.Errorf("back and forth: %d actors moved in ten minutes, and %d calls failed", len(s.moves), s.failed)
			}
		})
	}
}

func TestNothingLeavesAMachineThatIsNoSlowerThanTheOthers(t *testing.T) {
	for name, story := range map[string]func(s *fleetStage, hosts []*worker){
		"all are slow": func(_ *fleetStage, hosts []*worker) { freeze(hosts, 10*tick) },
		"one is paused now and then": func(s *fleetStage, hosts []*worker) {
			s.homeEvery(20*time.Second, func() { hosts[0].thawsAt = s.now + 700*tick })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStage(t)
			hosts := s.addHosts(6, 8)
			s.createAsleep(1200)
			s.load(0, 1200, 660, 0)
			story(s, hosts)
			if s.run(5 * time.Minute); len(s.moves) > 0 {
				t.Errorf("needless: %d actors moved", len(s.moves))
			}
		})
	}
}

// Each one's queue is now and then far longer than the others', by chance. One that has a little too much must still be relieved.
func TestEqualHostsThatAreNearlyFullComeToRest(t *testing.T) {
	for name, c := range map[string]struct {
		hosts int
		rate  float64
	}{"two at 80%": {2, 160}, "two at 95%": {2, 190}, "three at 93%": {3, 280}} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStage(t)
			s.addHosts(c.hosts, 1)
			s.createAsleep(300)
			s.load(0, 300, c.rate, 10*tick)
			s.run(5 * time.Minute)
			s.wantSettled()
		})
	}
}
