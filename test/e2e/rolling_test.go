package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"berth.dev/berth/client"
)

func TestARollingRestartAndDeploy(t *testing.T) {
	w := start(t, 3)
	a := agents{w, w.client(euWest), map[string]*os.Process{}}
	w.hostAgents(usEast, "a")
	a.create("streaming", usEast)

	request, err := http.NewRequestWithContext(w.ctx, http.MethodPost, a.url("streaming"), strings.NewReader(`{"Parts": 100000, "Gap": 100000000}`))
	w.must(err)
	request.Header.Set("Accept", "text/event-stream")
	stream, err := http.DefaultClient.Do(request)
	w.must(err)
	defer stream.Body.Close()

	done, finish := context.WithCancel(w.ctx)
	defer finish()
	var callers errgroup.Group
	for _, c := range []*client.Client{w.client(usWest), a.far} {
		for range 4 {
			ref := c.Actor("default", "counter", unique())
			callers.Go(func() error { return countUntil(done, w.ctx, ref) })
		}
	}
	var rolls errgroup.Group
	for _, command := range []string{"fault roll --in us-west", "fault deploy 7 --in us-west"} {
		rolls.Go(func() error {
			if out, err := w.berth("", strings.Fields(command)...); err != nil {
				return fmt.Errorf("berth %s: %w: %s", command, err, out)
			}
			return nil
		})
	}
	w.must(rolls.Wait())
	finish()
	w.must(callers.Wait())

	if events, err := io.ReadAll(stream.Body); err != nil || !strings.Contains(string(events), "the node is stopping") {
		t.Errorf("a stream through a node that stopped ended with %v, after %q", err, events[max(0, len(events)-300):])
	}
	status := fetch("GET", w.processes("node", usWest)[0].URL+"/v1/admin/status", "", bearing(w.cluster.Manifest().Token)...)
	if strings.Count(status.Body, `"version":7`) != 2 {
		t.Errorf("the status does not show two hosts of version 7: %s", status.Body)
	}
}

// countUntil requires every call to a counter in us-west to succeed, and to count once.
func countUntil(done, ctx context.Context, ref client.Ref) error {
	for want := 1; done.Err() == nil; want++ {
		var got struct{ Count int }
		if err := ref.CallJSON(ctx, "add", nil, &got, client.Home(usWest)); err != nil {
			return err
		}
		if got.Count != want {
			return fmt.Errorf("a counter is at %d; want %d", got.Count, want)
		}
		select {
		case <-done.Done():
		case <-time.After(20 * time.Millisecond): // only to spare a small machine
		}
	}
	return nil
}
