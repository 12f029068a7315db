package bench

import (
	"context"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"berth.dev/berth/client"
	"berth.dev/berth/internal/ops/bench/testactor"
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

const someID = "0123456789abcdefghjk"

// echo answers at once as an actor in eu-west would, but for what spoil does to a call's reply.
type echo struct{ spoil func(*testactor.Reply) }

func (e echo) close() {}

func (e echo) start(_ context.Context, _, _ string, req client.Request, done func(client.Result, error)) {
	result := client.Result{ID: someID, Home: "eu-west"}
	if req.Op == client.OpCall {
		reply := testactor.Reply{
			Number: binary.LittleEndian.Uint64(req.Body), Checksum: binary.LittleEndian.Uint32(req.Body[len(req.Body)-4:]),
			ID: []byte(someID), Datacenter: []byte("eu-west"), Generation: 2, Count: 3,
		}
		e.spoil(&reply)
		result.Body = reply.Encode(len(req.Body))
	}
	done(result, nil)
}

func echoedGenerator(t testing.TB, keys int, spoil func(*testactor.Reply)) *generator {
	t.Helper()
	w, err := workload.Load("../../../workloads/peak.json")
	if err != nil {
		t.Fatal(err)
	}
	g := &generator{w: w, plan: workload.Plan{Population: w.Population, Touched: keys, NewKeys: keys}, cluster: &target{}, zero: time.Now()}
	g.Progress = io.Discard
	g.begin()
	for dc := range g.callers {
		g.callers[dc] = echo{spoil}
	}
	return g
}

func TestEveryReplyIsChecked(t *testing.T) {
	for what, spoil := range map[string]func(*testactor.Reply){
		"nothing":         func(*testactor.Reply) {},
		"another call's":  func(r *testactor.Reply) { r.Number++ },
		"another actor's": func(r *testactor.Reply) { r.ID = []byte("other") },
		"from nowhere":    func(r *testactor.Reply) { r.Datacenter = nil },
		"damaged state":   func(r *testactor.Reply) { r.Damaged = true },
	} {
		g := echoedGenerator(t, 1, spoil)
		f := g.newFlight(t.Context(), workload.Op{Number: 1, Verb: workload.Call, Write: true}, "", time.Hour)
		f.run()
		r, right := f.record, what == "nothing"
		if (g.facts.WrongAnswers == 0) != right || r.Failed() == right || !r.Has(check.Write) {
			t.Errorf("%s: recorded %+v and %q", what, r, g.facts.WrongExamples)
		}
		if right && (r.Home != 2 || r.Generation != 2 || r.Count != 3 || g.seen.pin(0, 0) != someID) {
			t.Errorf("recorded %+v", r)
		}
	}
}

// BenchmarkGenerator draws, builds, checks and records peak.json's operations at full size, with no client.
func BenchmarkGenerator(b *testing.B) {
	g := echoedGenerator(b, 3_000_000, func(*testactor.Reply) {})
	b.ReportAllocs()
	b.ResetTimer()
	for n := 0; n < b.N; {
		for op := range g.w.Schedule() {
			g.send(b.Context(), op, nil)
			if n++; n == b.N {
				break
			}
		}
	}
}
