package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
)

// textWidth is where sentences are wrapped.
const textWidth = 100

// Detail says which tables to print besides those of the datacenters and their links.
type Detail struct{ Nodes, Shards, Hosts bool }

type unhealthy struct{}

func (unhealthy) Error() string { return "the cluster cannot serve some requests" }

func (unhealthy) ExitCode() int { return exitUnhealthy }

// Cluster fetches the cluster's status.
func (s *Session) Cluster(ctx context.Context) (cluster status.Status, _ error) {
	err := s.get(ctx, httpapi.StatusPath, &cluster)
	return cluster, err
}

// Status prints the cluster's status, with its problems last, where they stay in sight.
func (s *Session) Status(ctx context.Context, d Detail) error {
	cluster, err := s.Cluster(ctx)
	if err == nil && s.JSON {
		err = s.printJSON(cluster)
	} else if err == nil {
		t := slices.Concat(datacenters(&cluster), table{nil}, links(&cluster), table{nil})
		if d.Nodes {
			t = slices.Concat(t, nodes(&cluster), table{nil}, memoryUse(&cluster))
		}
		if d.Shards {
			t = slices.Concat(t, shards(&cluster), table{nil})
		}
		if d.Hosts {
			t = slices.Concat(t, hosts(&cluster), table{nil})
		}
		err = t.print(s.Out)
		printFailovers(s.Out, &cluster)
		printSetAside(s.Out, &cluster)
		printArchives(s.Out, &cluster)
		printProblems(s.Out, &cluster)
	}
	if err == nil && slices.ContainsFunc(cluster.Problems, func(p status.Problem) bool { return p.Severity == status.Error }) {
		return unhealthy{}
	}
	return err
}

func count[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}

func datacenters(s *status.Status) table {
	t := table{{"DATACENTER", "STATE", "NODES READY", "SHARDS SERVING", "HOSTS", "AWAKE ACTORS", "VOTES", "STANDBY"}}
	for _, d := range s.Datacenters {
		votes := "no"
		if d.Voter {
			votes = "yes"
		}
		if d.State == status.Unreachable || d.State == status.Lost {
			t.add(d.Name, d.State, "?", "?", "?", "?", votes, "?")
			continue
		}
		var hosts, awake uint64
		for _, h := range s.Hosts {
			if h.DC == d.Name {
				hosts, awake = hosts+1, awake+h.Awake
			}
		}
		t.add(d.Name, d.State,
			fmt.Sprintf("%d/%d",
				count(s.Nodes, func(n status.Node) bool { return n.DC == d.Name && n.State == status.Ready }),
				count(s.Nodes, func(n status.Node) bool { return n.DC == d.Name })),
			fmt.Sprintf("%d/%d",
				count(s.Shards, func(s status.Shard) bool { return s.DC == d.Name && s.State == status.Serving }),
				len(s.Shards)/len(s.Datacenters)),
			hosts, awake, votes, standbyOf(d.Standby))
	}
	return t
}

func standbyOf(s *status.Standby) string {
	if s == nil {
		return "none"
	}
	where := cmp.Or(strings.Join(s.Datacenters, " and "), "none in reach")
	if s.SeededPercent != nil && len(s.Datacenters) > 0 {
		return fmt.Sprintf("%s, %d%% seeded", where, *s.SeededPercent)
	}
	if s.UnknownShards > 0 {
		return where + ", lag unknown"
	}
	if s.BacklogActors > 0 && s.LagSeconds >= s.SteadyLagSeconds+1 {
		return fmt.Sprintf("%s, %.1f s behind for a backlog of %d actors, %.1f s for the rest", where, s.LagSeconds, s.BacklogActors, s.SteadyLagSeconds)
	}
	return fmt.Sprintf("%s, %.1f s behind", where, s.LagSeconds)
}

func links(s *status.Status) table {
	cells := map[[2]string]string{}
	for _, l := range s.Links {
		cell := l.State
		if l.State == status.Unknown {
			cell = "?"
		} else if l.RoundTripMS > 0 {
			cell = fmt.Sprintf("%.0f ms", l.RoundTripMS)
		}
		cells[[2]string{l.A, l.B}], cells[[2]string{l.B, l.A}] = cell, cell
	}
	t := table{{"ROUND TRIP"}}
	for _, from := range s.Datacenters {
		t[0] = append(t[0], from.Name)
		row := []any{from.Name}
		for _, to := range s.Datacenters {
			row = append(row, cmp.Or(cells[[2]string{from.Name, to.Name}], "-"))
		}
		t.add(row...)
	}
	return t
}

func nodes(s *status.Status) table {
	t := table{{"NODE", "STATE", "LEADS", "SPEED", "COST", "UP", "DISK", "VERSION", "WAITING"}}
	for _, n := range s.Nodes {
		if n.State == status.Unreachable {
			t.add(n.Name, n.State, "?", "?", "?", "?", "?", "?", "")
			continue
		}
		leads := count(s.Shards, func(s status.Shard) bool { return s.Leader == n.Name })
		var speed, cost any = n.Speed, n.Cost
		if n.Speed == 0 { // its release tells neither
			speed, cost = "-", "-"
		}
		t.add(n.Name, n.State, leads, speed, cost, s.Time.Sub(n.Started).Round(time.Second), size(n.DiskBytes), n.Version, n.Waiting)
	}
	return t
}

// memoryUse has a row of MiB for each node that answered, and ends with an empty row unless there are none.
func memoryUse(s *status.Status) (t table) {
	for _, n := range s.Nodes {
		if n.Memory == nil {
			continue
		}
		heading := []string{"MEMORY, MiB", "IN ALL"}
		row := []any{n.Name, fmt.Sprintf("%d/%d", n.Memory.ResidentBytes>>20, n.Memory.BudgetBytes>>20)}
		for _, share := range n.Memory.Shares {
			heading = append(heading, strings.ToUpper(strings.ReplaceAll(share.Name, "_", " ")))
			row = append(row, fmt.Sprintf("%d/%d", share.UsedBytes>>20, share.Bytes>>20))
		}
		if t == nil {
			t = table{heading}
		}
		t.add(row...)
	}
	if t != nil {
		t = append(t, nil)
	}
	return t
}

func shards(s *status.Status) table {
	t := table{{"DATACENTER", "SHARD", "STATE", "LEADER", "TERM", "REPLICAS", "WAITING"}}
	for _, shard := range s.Shards {
		var term any = "-"
		if shard.Leader != "" {
			term = shard.Term
		}
		t.add(shard.DC, shard.Shard, shard.State, cmp.Or(shard.Leader, "-"), term, strings.Join(shard.Replicas, ","), shard.Waiting)
	}
	return t
}

func hosts(s *status.Status) table {
	t := table{{"HOST", "DATACENTER", "VERSION", "STATE", "AWAKE ACTORS", "KINDS"}}
	for _, h := range s.Hosts {
		state := status.Serving
		if h.Silent {
			state = "silent"
		} else if h.Draining {
			state = "draining"
		} else if h.Full {
			state = "full"
		} else if h.Slow {
			state = status.Slow
		}
		t.add(h.Name, h.DC, h.Version, state, h.Awake, strings.Join(h.Kinds, ","))
	}
	return t
}

// printFailovers tells of each home's last failover, unless a problem does.
func printFailovers(w io.Writer, s *status.Status) {
	for _, d := range s.Datacenters {
		if f := d.Failover; f != nil && f.Last != nil && !slices.ContainsFunc(s.Problems, func(p status.Problem) bool { return p.Summary == f.Last.Summary }) {
			wrap(w, "NOTE", f.Last.Summary)
			fmt.Fprintln(w)
		}
	}
}

func printProblems(w io.Writer, s *status.Status) {
	if len(s.Problems) == 0 {
		fmt.Fprintf(w, "All is well, as seen from %s.\n", s.Node)
		return
	}
	fmt.Fprintf(w, "As seen from %s:\n", s.Node)
	for _, p := range s.Problems {
		fmt.Fprintln(w)
		wrap(w, strings.ToUpper(p.Severity), p.Summary)
		wrap(w, "", p.Advice)
	}
}

// unbroken matches a word, or a command to be copied.
var unbroken = regexp.MustCompile("\\S*`[^`]*`\\S*|\\S+")

// wrap prints a paragraph beside a label.
func wrap(w io.Writer, label, text string) {
	const margin = "%-8s"
	line := fmt.Sprintf(margin, label)
	for i, word := range unbroken.FindAllString(text, -1) {
		if i > 0 && len(line)+1+len(word) > textWidth {
			fmt.Fprintln(w, line)
			line = fmt.Sprintf(margin, "")
		}
		line += " " + printable(word)
	}
	fmt.Fprintln(w, line)
}
