package e2e

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/node/httpapi"
)

// keepCalling calls a URL, one call at a time, until stop is called.
func keepCalling(url string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var calling sync.WaitGroup
	calling.Go(func() {
		for ctx.Err() == nil {
			fetch("POST", url, "")
		}
	})
	return func() {
		cancel()
		calling.Wait()
	}
}

func TestTopNamesTheBusiestActorsOfEveryDatacenter(t *testing.T) {
	w := start(t, 3)
	w.host(euWest, actor.Spec[int]{Name: "sloth", Methods: actor.Methods[int]{
		"nap": func(*actor.Context, *int, []byte) ([]byte, error) {
			time.Sleep(300 * time.Millisecond)
			return nil, nil
		},
	}})
	at := func(dc string) string { return w.processes("node", dc)[0].URL + "/v1/namespaces/default/actors/" }
	w.until("the sloth answers", func() bool { return fetch("POST", at(euWest)+"sloth/s/call/nap", "").Status == 200 })
	w.add(usWest, "often", 1)
	defer keepCalling(at(apNortheast) + "sloth/s/call/nap")() // from abroad, so that two gateways have each call
	defer keepCalling(at(usWest) + "counter/often/call/get")()

	_, out, notes := w.try("actor top --json --dc us-east --seconds 3")
	top := decoded[[]httpapi.BusyActor](w, out)
	if len(top) != 2 || notes != "" {
		t.Fatalf("got %+v, and %q", top, notes)
	}
	// Each of its calls takes 300 ms, and a round trip of 150. If both gateways counted it, there would be twice as many.
	if a := top[0]; a.Key != "s" || a.Home != euWest || a.Host == "" || a.HandlerMS < 300 || a.Calls > 2.5 || a.Busy == 0 {
		t.Errorf("the first by time is %+v", a)
	}
	_, out, _ = w.try("actor top --by calls --limit 1")
	if lines := strings.Split(strings.TrimSpace(out), "\n"); len(lines) != 2 || !strings.Contains(lines[1], "often") || !strings.Contains(lines[1], usWest) {
		t.Errorf("the first by calls:\n%s", out)
	}
}
