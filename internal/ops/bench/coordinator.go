package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"berth.dev/berth/internal/ops/bench/report"
	"berth.dev/berth/internal/ops/check"
)

const (
	// joinTimeout is how long the machines of a run may take to be started. In a series of runs,
	// the others wait that long for the coordinator to finish checking the last one.
	joinTimeout = 15 * time.Minute
	// silenceTimeout is how long a machine may then be out of reach. It is longer than any cut in a workload.
	silenceTimeout = 3 * time.Minute
)

// coordinator is where the machines of a run meet. It tells the time, holds each machine at a barrier until
// all have reached it, and collects their records. It gives no orders: each machine works out from the
// layout and the workload what to do.
type coordinator struct {
	name  string // of the run
	epoch time.Time
	fail  context.CancelCauseFunc

	mu        sync.Mutex
	deadlines map[string]time.Time // by when each machine that has yet to finish must next be heard from
	processes map[string]string    // the ID of each machine's process
	barriers  map[string]*barrier
	facts     []report.Facts
	histories []*check.History
}

type barrier struct {
	agreement string // what every machine must say on arrival
	missing   map[string]bool
	opened    chan struct{}
	anyYes    bool
	release   release // once opened
}

// arrival is what a machine says at a barrier.
type arrival struct {
	Agreement string // the run fails unless all give the same
	Yes       bool
}

// release is what every machine is told when a barrier opens.
type release struct {
	Run    string        `json:"run"`
	At     time.Duration `json:"at"` // on the coordinator's clock
	Wall   time.Time     `json:"wall"`
	AnyYes bool          `json:"any_yes"`
}

func newCoordinator(machines []string, fail context.CancelCauseFunc) *coordinator {
	c := &coordinator{
		name: newRunName(), epoch: time.Now(), fail: fail, deadlines: map[string]time.Time{},
		processes: map[string]string{}, barriers: map[string]*barrier{},
	}
	for _, machine := range machines {
		c.deadlines[machine] = c.epoch.Add(joinTimeout)
	}
	return c
}

// routes answers every request with the cause once ctx has ended, so that one machine's failure stops all.
func (c *coordinator) routes(ctx context.Context) http.Handler {
	mux := http.NewServeMux()
	handle := func(path string, do func(machine string, r *http.Request) (any, error)) {
		mux.HandleFunc("POST /{machine}/{process}/"+path, func(w http.ResponseWriter, r *http.Request) {
			if !c.admit(r.PathValue("machine"), r.PathValue("process")) {
				http.Error(w, "the previous run has not ended", http.StatusServiceUnavailable)
				return
			}
			answer, err := do(r.PathValue("machine"), r)
			if err != nil {
				c.fail(fmt.Errorf("%s: %w", r.PathValue("machine"), err))
			}
			if ctx.Err() != nil {
				http.Error(w, context.Cause(ctx).Error(), http.StatusGone)
				return
			}
			_ = json.NewEncoder(w).Encode(answer) // the machine asks again if this is lost
		})
	}
	handle("clock", func(machine string, _ *http.Request) (any, error) {
		c.heardFrom(machine)
		return time.Since(c.epoch), nil
	})
	handle("barrier/{name}", func(machine string, r *http.Request) (any, error) {
		query := r.URL.Query()
		b, err := c.arrive(machine, r.PathValue("name"), arrival{query.Get("agreement"), query.Get("yes") == "true"})
		if err != nil {
			return nil, err
		}
		select {
		case <-b.opened:
			return b.release, nil
		case <-ctx.Done():
			return nil, nil
		}
	})
	handle("part", func(machine string, r *http.Request) (any, error) { return true, c.receive(machine, r.Body) })
	handle("failure", func(_ string, r *http.Request) (any, error) {
		why, err := io.ReadAll(r.Body)
		if err == nil {
			err = fmt.Errorf("%s", why)
		}
		return nil, err
	})
	return mux
}

// admit accepts only the first process that it hears from on each machine. A machine that has handed in its part may
// start the next run of a series while this one goes on, and would otherwise follow its clock and pass its open barriers.
func (c *coordinator) admit(machine, process string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.processes[machine] == "" {
		c.processes[machine] = process
	}
	return c.processes[machine] == process
}

func (c *coordinator) heardFrom(machine string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, unfinished := c.deadlines[machine]; unfinished {
		c.deadlines[machine] = time.Now().Add(silenceTimeout)
	}
}

// arrive may be repeated, as it is when an answer is lost.
func (c *coordinator) arrive(machine, name string, a arrival) (*barrier, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.barriers[name]
	if b == nil {
		b = &barrier{agreement: a.Agreement, missing: map[string]bool{}, opened: make(chan struct{})}
		for machine := range c.deadlines {
			b.missing[machine] = true
		}
		c.barriers[name] = b
	}
	if a.Agreement != b.agreement {
		return nil, fmt.Errorf("it was given %s, and another machine %s", a.Agreement, b.agreement)
	}
	b.anyYes = b.anyYes || a.Yes
	if b.missing[machine] && len(b.missing) == 1 {
		b.release = release{Run: c.name, At: time.Since(c.epoch), Wall: time.Now().Round(0), AnyYes: b.anyYes}
		close(b.opened)
	}
	delete(b.missing, machine)
	return b, nil
}

// receive reads a machine's facts as JSON, and then its record.
func (c *coordinator) receive(machine string, body io.Reader) error {
	var facts report.Facts
	decoder := json.NewDecoder(body)
	if err := decoder.Decode(&facts); err != nil {
		return err
	}
	history, err := check.Decode(io.MultiReader(decoder.Buffered(), body))
	if err == nil {
		c.finish(machine, facts, history)
	}
	return err
}

func (c *coordinator) finish(machine string, facts report.Facts, history *check.History) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, unfinished := c.deadlines[machine]; unfinished {
		delete(c.deadlines, machine)
		if swept := c.barriers["swept"]; swept != nil {
			for i := range facts.Readings {
				facts.Readings[i].AddStep("Handing in the record", time.Since(c.epoch)-swept.release.At)
			}
		}
		c.facts, c.histories = append(c.facts, facts), append(c.histories, history)
	}
}

// watch returns once every machine has finished, or the run has failed. It fails the run if a machine falls silent.
func (c *coordinator) watch(ctx context.Context) {
	for pause(ctx, 100*time.Millisecond) {
		c.mu.Lock()
		late := maps.Clone(c.deadlines)
		c.mu.Unlock()
		if len(late) == 0 {
			return
		}
		maps.DeleteFunc(late, func(_ string, deadline time.Time) bool { return time.Now().Before(deadline) })
		if len(late) > 0 {
			c.fail(fmt.Errorf("nothing was heard from %v", slices.Sorted(maps.Keys(late))))
		}
	}
}

// merge makes one run of all the parts. The check allows for the two least certain clocks being wrong in opposite directions.
func (c *coordinator) merge() (report.Facts, *check.History, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := slices.IndexFunc(c.facts, func(f report.Facts) bool { return f.Generators > 0 })
	facts, history := c.facts[first], c.histories[first]
	var uncertainties []time.Duration
	for i, part := range c.facts {
		if part.Generators > 0 && !reflect.DeepEqual(part.Plan, facts.Plan) {
			return facts, nil, fmt.Errorf("%s and %s drew different schedules", part.Machines[0].Address, facts.Machines[0].Address)
		}
		if part.Generators > 0 {
			uncertainties = append(uncertainties, time.Duration(part.Machines[0].ClockUncertaintyMS*float64(time.Millisecond)))
		}
		if i != first {
			facts.Add(part)
			history.Merge(c.histories[i])
		}
	}
	slices.Sort(uncertainties)
	history.Run.Skew = uncertainties[len(uncertainties)-1] + uncertainties[len(uncertainties)-2]
	facts.ClockSkewMS = milliseconds(history.Run.Skew)
	err := judgeSkew(&facts, history.Run.Skew)
	return facts, history, err
}

const (
	// usualSkew is far more than clocks on a working network need.
	usualSkew = 50 * time.Millisecond
	// maxSkew is well under the time between the last answer and the sweep.
	maxSkew = (settle - report.MaxWait) / 4
)

// judgeSkew keeps bad clocks from making the check lenient unnoticed. The check cannot order operations that are closer than
// the skew, so a large one hides stale reads. One that reached from the last write to the sweep would hide a lost edit.
func judgeSkew(facts *report.Facts, skew time.Duration) error {
	if skew > maxSkew {
		return fmt.Errorf("the generators' clocks may have been %v apart, so the record cannot be checked", skew)
	}
	if skew > usualSkew {
		facts.Notes = append(facts.Notes, fmt.Sprintf("the generators' clocks may have been %v apart, so the check would miss a read that was stale by less", skew))
	}
	return nil
}

func newRunName() string { return strconv.FormatInt(time.Now().UnixMilli(), 36) }

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
