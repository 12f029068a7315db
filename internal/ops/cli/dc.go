package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
)

const (
	// A vouch holds for about 15 s, and a shard that starts at the end of that waits a few more for old leases to lapse.
	vouchWait = 25 * time.Second
	pollEvery = 250 * time.Millisecond
)

// declared is what DeclareLost prints for a script.
type declared struct {
	Name        string    `json:"name"`
	CopiedUntil time.Time `json:"copied_until,omitzero"`
}

// Outlook describes a datacenter as the others see it, so that an operator knows what to expect of declaring it lost.
func (s *Session) Outlook(ctx context.Context, dc string) (status.Datacenter, error) {
	s.except = dc
	cluster, err := s.Cluster(ctx)
	return cluster.Named(dc), err
}

// DeclareLost has the other datacenters take over one's actors.
func (s *Session) DeclareLost(ctx context.Context, dc string) error {
	s.except = dc
	body, err := json.Marshal(httpapi.Confirmation{Name: dc})
	if err != nil {
		return err
	}
	_, _, err = s.do(ctx, request{method: http.MethodPost, path: httpapi.DeclareLostPath, body: body})
	if p, ok := errors.AsType[*Problem](err); ok && p.inDoubt() {
		return fmt.Errorf("some shards may have gone ahead, so run this again: %w", repeatable(err))
	} else if err != nil {
		return err
	}
	lost, err := s.Outlook(ctx, dc)
	outlook := lost.Outlook()
	if err != nil { // the declaration stands
		outlook = "`berth status` says how far its actors' state is copied."
	}
	return s.report(declared{dc, lost.CopiedUntil}, `%s is declared lost. %s
Each actor that has a copy comes back by itself, under the same ID. Any others are held, and their calls fail as retryable. For those:
  berth restore FILE... --dc DC
      brings them back in DC, from the backups that you have
  berth restore release %[1]s --afresh --dc DC
      then starts the rest in DC without their state; with no backup, run only this`, dc, outlook)
}

// Vouch gives an operator's word about a datacenter, and waits until that datacenter serves. Only its own nodes can be asked.
func (s *Session) Vouch(ctx context.Context, word httpapi.Vouch) error {
	dc := word.Name
	if s.url() == "" {
		s.DC = dc
	}
	body, err := json.Marshal(word)
	if err != nil {
		return err
	}
	var vouched httpapi.Vouched
	_, err = s.decode(ctx, request{method: http.MethodPost, path: httpapi.VouchPath, body: body}, &vouched)
	if err != nil {
		return err
	}
	if others := slices.DeleteFunc(slices.Clone(vouched.Missing), func(name string) bool { return slices.Contains(word.Off, name) }); len(others) > 0 {
		fmt.Fprintf(s.Notes, "These nodes did not answer, and --off does not name them, so shards may wait for them: %s.\n", strings.Join(others, ", "))
	}
	if err := s.awaitServing(ctx, dc, vouchWait); err != nil {
		return err
	}
	return s.report(vouched, "Every shard of %s serves.", dc)
}

// awaitServing polls until every shard of a datacenter serves. If the time runs out, it prints what is still wrong there.
func (s *Session) awaitServing(ctx context.Context, dc string, limit time.Duration) error {
	deadline := time.Now().Add(limit)
	for {
		cluster, err := s.Cluster(ctx)
		if err != nil {
			return fmt.Errorf("the nodes have taken your word, but their status is unknown: %w", err)
		}
		waiting := count(cluster.Shards, func(shard status.Shard) bool { return shard.DC == dc && shard.State != status.Serving })
		if waiting == 0 {
			return nil
		}
		if time.Now().After(deadline) {
			cluster.Problems = slices.DeleteFunc(cluster.Problems, func(p status.Problem) bool { return p.DC != dc })
			printProblems(s.Notes, &cluster)
			return fmt.Errorf("%w: %d of the shards of %s still wait", unhealthy{}, waiting, dc)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollEvery):
		}
	}
}
