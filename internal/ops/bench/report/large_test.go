package report

import (
	"bytes"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

var (
	largeFile   = flag.String("workload", "../../../../workloads/peak.json", "the workload whose record BenchmarkLargeRecord makes up")
	largeScale  = flag.Float64("scale", 0.05, "its scale")
	largeReport = flag.String("report", "", "a file for its report, to compare two builds by")
)

// BenchmarkLargeRecord times what the coordinator does after a run: it decodes the record, and reports on it.
func BenchmarkLargeRecord(b *testing.B) {
	full, err := workload.Load(*largeFile)
	if err != nil {
		b.Fatal(err)
	}
	w, err := full.Scaled(*largeScale)
	if err != nil {
		b.Fatal(err)
	}
	facts, history := makeUp(b, w)
	defer debug.SetGCPercent(debug.SetGCPercent(25)) // as the generator leaves it
	timed := func(unit string, do func() error) {
		began := time.Now()
		if err := do(); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	var r *Report
	var text []byte
	for b.Loop() {
		var sent bytes.Buffer
		timed("encode-s", func() error { return history.Encode(&sent) })
		b.ReportMetric(float64(sent.Len())/float64(facts.Plan.Ops), "sent-B/operation")
		timed("decode-s", func() (err error) { history, err = check.Decode(&sent); return err })
		sent = bytes.Buffer{}
		timed("report-s", func() (err error) { r, err = New(facts, history); return err })
		timed("json-s", func() (err error) { text, err = json.MarshalIndent(r, "", " "); return err })
	}
	b.ReportMetric(float64(r.Check.Ops), "operations")
	b.ReportMetric(float64(r.Violations), "violations")
	if *largeReport != "" {
		if err := os.WriteFile(*largeReport, text, 0o600); err != nil {
			b.Fatal(err)
		}
	}
}

// madeUpActor is a key's actor in a made-up run.
type madeUpActor struct {
	id         check.ID // 0 if the key has none
	generation uint64
	count      uint32
	home       check.DC
}

// makeUp records a run on a cluster that refuses a twentieth of all operations, and that now and then forgets a write or answers wrongly.
func makeUp(t testing.TB, w *workload.Workload) (Facts, *check.History) {
	t.Helper()
	history := check.NewHistory(check.Run{Datacenters: []string{"a", "b", "c", "d", "e"}, NodesPerDC: 3})
	for _, f := range w.Faults {
		if kind := check.FaultKind(f.Do); kind == check.Cut || kind == check.Lose {
			history.AddFault(check.Fault{Kind: kind, Start: f.Start(), End: f.End(), In: check.SetOf(check.DC(f.In[0]))})
		}
	}
	var outline workload.Outline
	random, actors := rand.New(rand.NewPCG(1, 2)), map[workload.Key]*madeUpActor{}
	plan, err := w.Plan(func(op workload.Op) {
		outline.Add(op)
		a := actors[op.Key]
		if a == nil {
			a = &madeUpActor{generation: 1}
			if actors[op.Key] = a; int(op.Key) < w.Population {
				a.id, a.home = check.ID(random.Uint64()), check.DC(op.Key.FirstHome(w.DCs()))
				history.AddActor(check.Actor{ID: a.id, Key: check.Key(op.Key), Home: a.home})
			}
		}
		if op.Verb.ByID() && a.id == 0 {
			return
		}
		record := a.answer(op, random)
		if random.IntN(20_000) == 0 {
			falsify(&record, random)
		}
		if record.Failed() {
			history.AddAttempt(check.Attempt{Op: op.Number, Key: record.Key, Sent: record.Sent, Answered: record.Answered, Code: record.Code})
		}
		history.Add(record)
	})
	if err != nil {
		t.Fatal(err)
	}
	return Facts{Workload: w, Plan: plan, RoundTrips: roundTrips, Schedule: outline.All()}, history
}

// answer carries out an operation at the instant when it is sent.
func (a *madeUpActor) answer(op workload.Op, random *rand.Rand) check.Op {
	kinds := [workload.Verbs]check.Kind{
		workload.Call: check.Call, workload.CallID: check.Call, workload.GetOrCreate: check.GetOrCreate, workload.Lookup: check.Lookup,
		workload.LookupAuth: check.LookupAuth, workload.Destroy: check.Destroy, workload.Reschedule: check.Reschedule, workload.Move: check.Move,
	}
	r := check.Op{Number: op.Number, Kind: kinds[op.Verb], Key: check.Key(op.Key), Origin: check.DC(op.Origin), To: check.DC(op.To), Sent: op.Due + ms/2}
	r.Answered = r.Sent + roundTrips[r.Origin][a.home] + time.Duration(random.ExpFloat64()*float64(20*ms))
	if op.Verb.ByID() {
		r.Pin = a.id
	}
	if op.Write {
		r.Flags = check.Write
	}
	switch {
	case random.IntN(20) == 0:
		r.Code = check.Overloaded
		return r
	case a.id == 0 && mayCreate(&r):
		*a = madeUpActor{id: check.ID(random.Uint64()), generation: 1, home: r.Origin}
		r.Flags |= check.Created
	case a.id == 0:
		r.Code = check.NotFound
		return r
	}
	r.ID, r.Home = a.id, a.home
	switch r.Kind {
	case check.Call:
		r.Generation, r.Count = a.generation, a.count
		if op.Write {
			if r.Count++; random.IntN(100_000) > 0 {
				a.count++
			}
		}
	case check.Destroy:
		a.id = 0
	case check.Move:
		a.generation, a.home = a.generation+1, r.To
	case check.Reschedule:
		a.generation++
	default:
	}
	return r
}

func falsify(r *check.Op, random *rand.Rand) {
	switch random.IntN(7) {
	case 0:
		r.ID = check.ID(random.IntN(100))
	case 1:
		r.Home = (r.Home + 1) % 5
	case 2:
		r.Generation++
	case 3:
		r.Count++
	case 4:
		r.Code = check.NotFound
	case 5:
		r.Flags |= check.Created
	case 6:
		r.Flags |= check.WantsReplicated
	}
}
