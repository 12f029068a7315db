package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// maxRefusedVoters outlasts the age of a status.
const maxRefusedVoters = 5

// Retire returns once a datacenter has been emptied, has lost its vote, and is out of the cluster for good.
func (s *Session) Retire(ctx context.Context, dc string) error {
	s.except = dc
	var (
		setAside uint64
		refusals int
	)
	request := httpapi.Retire{Name: dc}
	err := s.follow(ctx, func() (string, error) {
		var p httpapi.Progress
		if err := s.postJSON(ctx, httpapi.RetirePath, request, &p); err != nil || p.Done {
			return "", err
		}
		request.Begun = true
		c, err := s.Cluster(ctx)
		d := c.Named(dc)
		if d.Evacuation != nil {
			setAside = max(setAside, d.Evacuation.CopiesSetAside)
		}
		if empty := d.State == status.Lost || d.Evacuation != nil && d.Evacuation.Done; err == nil && empty && d.Voter {
			// The voters were chosen from a status. Another command may since have named others, or begun to retire one of them.
			if err = s.takeVote(ctx, &c, dc); errors.As(err, new(*Problem)) && refusals < maxRefusedVoters {
				refusals, err = refusals+1, nil
			}
		}
		return "Waiting: " + p.Waiting, err
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(s.Notes, "%s is retired. Its nodes stop by themselves. Stop its hosts, and erase its disks and their snapshots.\n", dc)
	fmt.Fprintln(s.Notes, "First run `berth backup salvage` on those disks, and on any folder set aside in them: they may have the only copy of some writes.")
	fmt.Fprintln(s.Notes, "Back up the other datacenters now, and keep its last backup until then: their earlier ones lack its actors.")
	if setAside > 0 {
		fmt.Fprintf(s.Notes, "Those disks have %d copies that were set aside, which `berth backup salvage` reads.\n", setAside)
	}
	switch manifest, _ := s.manifest(); { // there need be none
	case s.url() != "" || manifest.ID == "":
		return nil
	case manifest.Control != "":
		return dev.NewControl(manifest.Control).ForgetDatacenter(ctx, dc)
	}
	return provision.ForgetDatacenter(s.dir(), dc)
}

func (s *Session) takeVote(ctx context.Context, c *status.Status, dc string) error {
	var now status.VotersProgress
	if err := s.get(ctx, httpapi.VotersPath, &now); err != nil {
		return err
	}
	return s.ChangeVoters(ctx, votersWithout(c, now.Voters, dc))
}

// votersWithout gives a datacenter's vote to the one that is nearest to the other voters, if there is any that could vote.
// So it does with the vote of any that is lost or being retired, since no new set may have one.
func votersWithout(c *status.Status, voters []string, dc string) []string {
	next := slices.DeleteFunc(slices.Clone(voters), func(voter string) bool {
		d := c.Named(voter)
		return voter == dc || d.State == status.Lost || d.Evacuation != nil && d.Evacuation.Retiring
	})
	distance := map[string]float64{}
	for _, l := range c.Links {
		if slices.Contains(next, l.A) {
			distance[l.B] += l.RoundTripMS
		}
		if slices.Contains(next, l.B) {
			distance[l.A] += l.RoundTripMS
		}
	}
	var others []string
	for _, d := range c.Datacenters {
		if serves := d.State == status.OK || d.State == status.Degraded; serves && d.Evacuation == nil && !slices.Contains(voters, d.Name) {
			others = append(others, d.Name)
		}
	}
	slices.SortStableFunc(others, func(a, b string) int { return cmp.Compare(distance[a], distance[b]) })
	return append(next, others[:min(len(others), max(0, min(len(voters), quorum.MaxVoters)-len(next)))]...)
}
