package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"berth.dev/berth/actor"
)

type oneOldDiskState struct{ Count, Told int }

// oneOldDiskKind keeps its state when it is told of a loss, so that a reply shows what was lost, and whether that was told.
var oneOldDiskKind = actor.Spec[oneOldDiskState]{
	Name: "score",
	Methods: actor.Methods[oneOldDiskState]{
		"add": func(_ *actor.Context, s *oneOldDiskState, _ []byte) ([]byte, error) {
			s.Count++
			return json.Marshal(s)
		},
		"get": func(_ *actor.Context, s *oneOldDiskState, _ []byte) ([]byte, error) { return json.Marshal(s) },
	},
	OnStateLost: func(_ *actor.Context, s *oneOldDiskState) error {
		s.Told++
		return nil
	},
}

// "Faults cost time, never a right answer. Not even a disk that comes back old or empty."
//
// One node misses a write, which the other two acknowledge. One of those comes back on an older copy of its disk, and the
// other is away for a while. The shards may wait for it. They must not answer without the write, then or afterwards.
func TestOneOldDiskAndOneAbsentNodeLoseNoWrite(t *testing.T) {
	soak(t)
	w, _, nodes := startSmall(t)
	whole, old, behind := nodes[0], nodes[1], nodes[2]
	w.host(usEast, oneOldDiskKind)
	c := w.client(usEast)
	var keys []string
	for i := range 24 {
		keys = append(keys, fmt.Sprint("k", i))
	}
	addToAll := func(want int) {
		for _, key := range keys {
			var s oneOldDiskState
			reply, err := w.call(c.Actor("default", "score", key), "add", nil)
			w.must(err)
			if w.must(json.Unmarshal(reply.Body, &s)); s.Count != want {
				t.Fatalf("%s counts %d, want %d", key, s.Count, want)
			}
		}
	}
	get := func(key, timeoutMs string) (s oneOldDiskState, answered bool) {
		a := fetch("POST", behind.URL+"/v1/namespaces/default/actors/score/"+key+"/call/get", "", "Berth-Timeout-Ms", timeoutMs)
		return s, a.Status == http.StatusOK && json.Unmarshal([]byte(a.Body), &s) == nil
	}
	wantKept := func(when string, answers map[string]oneOldDiskState) {
		lost, untold := 0, 0
		for _, s := range answers {
			if s.Count != 2 {
				lost++
				untold += 1 - min(1, s.Told)
			}
		}
		if lost > 0 {
			t.Errorf("%s, %d of %d actors answered without an acknowledged write, and %d of those had not been told", when, lost, len(keys), untold)
		}
	}

	addToAll(1)
	w.each(w.Kill, old)
	w.each(w.Snapshot, old)
	w.each(w.Start, old)
	w.ready(nodes...)
	w.untilThreeVoters()
	w.each(w.Kill, behind)
	addToAll(2)
	w.each(w.Kill, whole, old)
	w.each(w.Rollback, old)
	w.each(w.Start, old, behind)

	answers := map[string]oneOldDiskState{}
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end) && len(answers) < len(keys); time.Sleep(100 * time.Millisecond) {
		for _, key := range keys {
			if s, answered := get(key, "300"); answered {
				answers[key] = s
			}
		}
	}
	wantKept("while the only whole disk was away", answers)

	w.each(w.Start, whole)
	w.ready(nodes...)
	for _, key := range keys {
		w.until(key+" answers", func() (answered bool) {
			answers[key], answered = get(key, "3000")
			return answered
		})
	}
	wantKept("with every node back", answers)
	if !t.Failed() {
		w.reportsNoLoss(usEast)
	}
}
