package cli

import (
	"context"
	"fmt"
	"time"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
)

const (
	// askAgainAfter is long, since a node logs each request.
	askAgainAfter   = 5 * time.Second
	awaitingReports = "Waiting for the shards to report"
)

// Evacuate returns once a datacenter is home to no actor, and holds no copy that another could hold.
func (s *Session) Evacuate(ctx context.Context, dc string) error {
	var last *status.Evacuation
	err := s.followEvacuation(ctx, httpapi.Evacuate{Name: dc}, func(d status.Datacenter) (string, error) {
		switch last = d.Evacuation; {
		case last == nil || last.Done && last.Counting:
			return awaitingReports, nil
		case last.Done:
			return "", nil
		case d.State == status.Lost:
			return "", fmt.Errorf("%s has been declared lost, so the others take over its actors by themselves", dc)
		}
		return last.Progress, nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintln(s.Notes, last.Progress+".")
	if last.CopiesKept > 0 {
		fmt.Fprintf(s.Notes, "It keeps %d copies that no other datacenter may hold. While it is off, their actors' replicated calls fail.\n", last.CopiesKept)
	}
	if last.CopiesSetAside > 0 {
		fmt.Fprintf(s.Notes, "It keeps %d copies that were set aside. `berth backup salvage` reads them from its disks, and `berth backup discard` erases them.\n", last.CopiesSetAside)
	}
	return nil
}

// CancelEvacuation returns once every datacenter in reach knows that one takes actors again.
func (s *Session) CancelEvacuation(ctx context.Context, dc string) error {
	err := s.followEvacuation(ctx, httpapi.Evacuate{Name: dc, Cancel: true}, func(d status.Datacenter) (string, error) {
		if d.Evacuation != nil {
			return "Waiting for every shard to hear of it", nil
		}
		return "", nil
	})
	if err == nil {
		fmt.Fprintf(s.Notes, "%s takes actors again. Those that have left stay where they are.\n", dc)
	}
	return err
}

// followEvacuation makes its request only until that succeeds, since a repeat could undo another operator's. From then on it asks
// whether the request still stands. A status cannot say that: its reports may be old, or missing.
func (s *Session) followEvacuation(ctx context.Context, e httpapi.Evacuate, lacks func(status.Datacenter) (string, error)) error {
	decided, askAt := false, time.Now()
	return s.follow(ctx, func() (string, error) {
		var answer httpapi.Evacuating
		if !decided || e.Begun && !time.Now().Before(askAt) {
			if err := s.postJSON(ctx, httpapi.EvacuatePath, e, &answer); err != nil {
				return "", err
			}
			decided, e.Begun, askAt = true, answer.Begun, time.Now().Add(askAgainAfter)
		}
		c, err := s.Cluster(ctx)
		if err != nil {
			return "", err
		}
		lacking, err := lacks(c.Named(e.Name))
		if lacking == "" && e.Begun && !e.Cancel && !answer.Emptied { // a node of an earlier release does not say Begun
			lacking, askAt = awaitingReports, time.Now()
		}
		return lacking, err
	})
}
