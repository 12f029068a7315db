package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/node/status"
)

const (
	// residencyPoll outlasts the age of a leader's figures, so that two polls in a row see two different moments.
	residencyPoll = 500 * time.Millisecond
	// The command gives up once nothing has changed for knownStall, if the status says why. Otherwise it may only be that a
	// large namespace takes long to search.
	knownStall, unknownStall = 20 * time.Second, 10 * time.Minute
	progressEvery            = 2 * time.Second
)

// anyDatacenter stands for no list.
const anyDatacenter = "any"

// datacenterList returns the list that a flag names. An empty flag, as from a variable that is not set, must not clear the list.
func datacenterList(flag string) ([]string, error) {
	var names []string
	for name := range strings.SplitSeq(flag, ",") {
		names = append(names, strings.TrimSpace(name))
	}
	switch {
	case slices.Equal(names, []string{anyDatacenter}):
		return names[:0], nil
	case slices.Contains(names, ""):
		return nil, fmt.Errorf("--datacenters takes names with commas between them, or %q", anyDatacenter)
	}
	return names, nil
}

// awaitResidency returns once none of a namespace's state is outside its list. One status is not enough for that: its reports
// are from different moments, and an actor could leave a copy in a shard between that shard's report and its proposer's.
func (s *Session) awaitResidency(ctx context.Context, n namespace) error {
	var last status.Residency
	changedAt, toldAt := time.Now(), time.Now()
	for {
		cluster, err := s.Cluster(ctx)
		if err != nil {
			return fmt.Errorf("the list of datacenters is in force, but some state may still be outside it: %w", err)
		}
		now := status.Residency{Namespace: n.Name, Datacenters: n.Datacenters}
		if i := slices.IndexFunc(cluster.Residency, func(r status.Residency) bool {
			return r.Namespace == n.Name && slices.Equal(r.Datacenters, n.Datacenters)
		}); i >= 0 {
			now = cluster.Residency[i]
		}
		if now.Met && last.Met {
			return nil
		}
		if now.Met || now.Outside() != last.Outside() {
			changedAt = time.Now()
		}
		last = now
		explained := now.Obstacle != "" || len(now.Unconfirmed) > 0
		if waited := time.Since(changedAt); waited > unknownStall || explained && waited > knownStall {
			return stalled(now)
		}
		if now.ActorsOutside+now.CopiesOutside > 0 && time.Since(toldAt) >= progressEvery {
			fmt.Fprintf(s.Notes, "%s. They are being moved in, even if this command is stopped.\n", now.Outside())
			toldAt = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("some state may still be outside the list, and `berth status` shows how much: %w", ctx.Err())
		case <-time.After(residencyPoll):
		}
	}
}

func stalled(r status.Residency) error {
	const sequel = "The list stays in force, and Berth goes on moving what is outside it. Repeat the command to wait for that"
	switch {
	case len(r.Unconfirmed) > 0:
		return fmt.Errorf("%s may not obey the list of datacenters yet. %s", strings.Join(r.Unconfirmed, " and "), sequel)
	case r.Obstacle != "":
		return fmt.Errorf("%s, and some cannot leave: %s. %s", r.Outside(), r.Obstacle, sequel)
	case r.ActorsOutside+r.CopiesOutside > 0:
		return fmt.Errorf("%s. %s", r.Outside(), sequel)
	}
	return fmt.Errorf("the shards are still searching for state outside the list. %s", sequel)
}
