package cli

import (
	"context"
	"fmt"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
)

// Evacuate returns once a datacenter is home to no actor, and holds no copy that another could hold.
func (s *Session) Evacuate(ctx context.Context, dc string) error {
	var last *status.Evacuation
	err := s.followEvacuation(ctx, httpapi.Evacuate{Name: dc}, func(d status.Datacenter) (string, error) {
		switch was := last; {
		case d.Evacuation == nil && was == nil:
			return "Waiting for the shards to report", nil
		case d.Evacuation == nil:
			return "", fmt.Errorf("the evacuation of %s has been cancelled", dc)
		case d.State == status.Lost && !d.Evacuation.Done:
			return "", fmt.Errorf("%s has been declared lost, so the others take over its actors by themselves", dc)
		}
		if last = d.Evacuation; last.Done {
			return "", nil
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
		fmt.Fprintf(s.Notes, "It keeps %d copies that were set aside, for up to 7 days. `berth backup salvage` reads them from its disks.\n", last.CopiesSetAside)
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

// followEvacuation makes its request only until that succeeds. A repeat could undo another operator's.
func (s *Session) followEvacuation(ctx context.Context, e httpapi.Evacuate, lacks func(status.Datacenter) (string, error)) error {
	decided := false
	return s.follow(ctx, func() (string, error) {
		if !decided {
			if err := s.postJSON(ctx, httpapi.EvacuatePath, e, new(httpapi.Evacuate)); err != nil {
				return "", err
			}
			decided = true
		}
		c, err := s.Cluster(ctx)
		if err != nil {
			return "", err
		}
		return lacks(c.Named(e.Name))
	})
}
