package bench

import (
	"context"
	"encoding/binary"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// failingHome answers for actors of us-east, and sends all of them to us-west just before one of its calls.
type failingHome struct {
	sync.Mutex
	failAt, calls int
	count         uint32
	homes         map[string]string
}

func (h *failingHome) start(_ context.Context, key, _ string, req client.Request, done func(client.Result, error)) {
	h.Lock()
	defer h.Unlock()
	if h.homes[key] == "" || req.Op == client.OpMove {
		h.homes[key] = "us-east"
	}
	result := client.Result{ID: key}
	if req.Op == client.OpCall {
		if h.calls++; h.calls == h.failAt {
			for key := range h.homes {
				h.homes[key] = "us-west"
			}
		}
		result.Body = replyTo(req.Body, key, h.count)
	}
	result.Home = h.homes[key]
	done(result, nil)
}

func (*failingHome) close() {}

const setupKeys = 10

func setUpOn(t *testing.T, home *failingHome, failoverShare float64) (*generator, error) {
	g := &generator{
		Slice: Slice{Origins: []workload.DC{0}, Share: Share{Nth: 1, Of: 1}}, history: check.NewHistory(check.Run{}),
		w: &workload.Workload{
			Population: setupKeys, Awake: setupKeys, SleepAfterS: 90, StateBytes: workload.Sizes{1, 1},
			FailoverShare: failoverShare, Phases: []workload.Phase{{Weights: []float64{1}}},
		},
		plan: workload.Plan{Population: setupKeys, Touched: setupKeys, ColdEnds: []workload.Key{setupKeys}},
		uses: make([]use, setupKeys), seen: newSightings(setupKeys), cluster: new(target),
	}
	home.homes = map[string]string{}
	g.Concurrency, g.Progress, g.callers[0] = 1, io.Discard, home
	return g, g.setUp(t.Context())
}

// Setup calls each actor once to seed it, and once to wake it.
func TestSetupLeavesEveryActorAtHomeWheneverItFailsOver(t *testing.T) {
	for failAt := 1; failAt <= 2*setupKeys; failAt++ {
		synctest.Test(t, func(t *testing.T) {
			home := &failingHome{failAt: failAt}
			g, err := setUpOn(t, home, 1)
			if made := g.facts.Setup; err != nil || made.MovedBack != min(failAt, setupKeys) || made.Awake != setupKeys || len(g.facts.Notes) != 1 {
				t.Errorf("with a failover at call %d: %+v, notes %q, error %v", failAt, made, g.facts.Notes, err)
			}
			for key, at := range home.homes {
				if at != "us-east" {
					t.Errorf("with a failover at call %d, %s was left in %s", failAt, key, at)
				}
			}
		})
	}
}

func TestSetupRefusesWhatNoFailoverExplains(t *testing.T) {
	if _, err := setUpOn(t, &failingHome{failAt: 1}, 0); err == nil || !strings.Contains(err.Error(), "does not fail over") {
		t.Errorf("an ordinary actor left its home, and setup gave %v", err)
	}
	if _, err := setUpOn(t, &failingHome{count: 1}, 1); err == nil || !strings.Contains(err.Error(), "used before") {
		t.Errorf("a new actor had counted, and setup gave %v", err)
	}
}

// replyTo relies on a request's beginning with its number, and ending with its checksum.
func replyTo(request []byte, id string, count uint32) []byte {
	number, checksum := binary.LittleEndian.Uint64(request), binary.LittleEndian.Uint32(request[len(request)-4:])
	return testactor.Reply{Number: number, Checksum: checksum, Count: count, ID: []byte(id)}.Encode(0)
}
