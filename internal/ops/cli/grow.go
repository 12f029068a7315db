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

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

const growthPoll = 250 * time.Millisecond

// AddDatacenter adds one to a cluster that serves. Under `berth dev` it takes a name, and starts the processes.
// Otherwise it takes a file, and writes the nodes' folders. It returns the datacenter's name.
func (s *Session) AddDatacenter(ctx context.Context, nameOrFile string) (string, error) {
	manifest, err := s.manifest()
	if err != nil {
		return "", fmt.Errorf("name the folder of `berth init`, or of a running `berth dev`, with --dir: %w", err)
	}
	if manifest.Control != "" {
		return nameOrFile, dev.NewControl(manifest.Control).AddDatacenter(ctx, nameOrFile)
	}
	planned, err := provision.ReadPlannedDatacenter(nameOrFile)
	if err != nil {
		return "", err
	}
	nodes, err := planned.Check(s.dir())
	if err != nil {
		return "", err
	}
	c := new(cluster.Cluster)
	if err := s.postJSON(ctx, httpapi.DatacentersPath, httpapi.DescribeDatacenter(planned.Name, nodes), c); err != nil {
		return "", err
	}
	certified, err := planned.Write(s.dir(), c)
	if err != nil {
		return "", fmt.Errorf("%s is added, but its folders are not all written, so repeat this command: %w", planned.Name, err)
	}
	fmt.Fprintf(s.Notes, "%s is added, and %s has a folder for each of its %d nodes.\n", planned.Name, s.dir(), len(nodes))
	if c.Voters().Present.Len() == 1 {
		fmt.Fprintf(s.Notes, "First copy the new node.json of each node of %s to its machine. They need no restart.\n", c.Datacenters[0].Name)
	}
	if !certified {
		fmt.Fprintf(s.Notes, "Run `berth cert issue NODE --dir %s` for each new node.\n", s.dir())
	}
	fmt.Fprintln(s.Notes, "Copy each new folder to its machine, start the node there without --create, and then start hosts.")
	return planned.Name, nil
}

func (s *Session) postJSON(ctx context.Context, path string, question, answer any) error {
	body, err := json.Marshal(question)
	if err == nil {
		_, err = s.decode(ctx, request{method: http.MethodPost, path: path, body: body}, answer)
	}
	return err
}

// AwaitDatacenter returns once an added datacenter serves, and has its vote if it is the second.
func (s *Session) AwaitDatacenter(ctx context.Context, name string) error {
	var voters status.VotersProgress
	err := s.follow(ctx, func() (string, error) {
		c, err := s.Cluster(ctx)
		if err != nil {
			return "", err
		}
		if lacking := s.lacksToServe(&c, name); lacking != "" {
			return lacking, nil
		}
		voters = status.VotersProgress{}
		if _, err := s.decode(ctx, request{method: http.MethodGet, path: httpapi.VotersPath}, &voters); err != nil {
			return "", err
		}
		if len(voters.Voters) == 1 || slices.Contains(voters.Voters, name) && voters.ShardsDone < voters.Shards {
			return fmt.Sprintf("%s serves, and is being given its vote", name), nil
		}
		return "", nil
	})
	if err == nil {
		fmt.Fprintf(s.Notes, "%s serves. The voters are %s; `berth dc voters` changes them.\n", name, strings.Join(voters.Voters, ", "))
	}
	return err
}

func (s *Session) lacksToServe(c *status.Status, name string) string {
	manifest, _ := s.manifest()
	serving, why := 0, ""
	for _, shard := range c.Shards {
		if shard.DC == name && shard.State == status.Serving {
			serving++
		} else if _, awaited, found := strings.Cut(shard.Waiting, "waits to hear from "); shard.DC == name && found {
			why = ": it is reading the bindings of " + awaited
		}
	}
	switch d, shards := c.Named(name), len(c.Shards)/len(c.Datacenters); {
	case d.State != status.OK && d.State != status.Degraded:
		return "Waiting for the nodes of " + name + " to start"
	case serving < shards:
		return fmt.Sprintf("%d of %d shards serve in %s%s", serving, shards, name, why)
	case d.Joining || slices.ContainsFunc(c.Nodes, func(n status.Node) bool { return n.DC == name && n.State != status.Ready }):
		return "Waiting for every node of " + name + " to be ready"
	case manifest.Control != "" && !slices.ContainsFunc(c.Hosts, func(h status.Host) bool { return h.DC == name }):
		return "Waiting for a host in " + name
	}
	return ""
}

// ChangeVoters returns once every datacenter that is not lost knows that these vote, and no others.
func (s *Session) ChangeVoters(ctx context.Context, names []string) error {
	var p status.VotersProgress
	request := httpapi.Voters{Voters: names}
	err := s.follow(ctx, func() (string, error) {
		p = status.VotersProgress{}
		if err := s.postJSON(ctx, httpapi.VotersPath, request, &p); err != nil || p.ShardsDone == p.Shards {
			return "", err
		}
		request.Begun = p.Begun
		lacking := fmt.Sprintf("%d of %d shards have the new voters", p.ShardsDone, p.Shards)
		if len(p.WaitingFor) > 0 {
			lacking += ". The rest wait for " + strings.Join(p.WaitingFor, ", ")
		}
		return lacking, nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(s.Notes, "The voters are %s.\n", strings.Join(p.Voters, ", "))
	switch manifest, _ := s.manifest(); { // there need be none
	case s.url() != "" || manifest.ID == "":
		return nil
	case manifest.Control != "":
		return dev.NewControl(manifest.Control).NoteVoters(ctx, p.Voters)
	}
	return provision.NoteVoters(s.dir(), p.Voters)
}

// follow repeats a step until nothing is lacking, and says what is whenever that changes. It outlasts an error that may pass,
// unless the cluster has never answered.
func (s *Session) follow(ctx context.Context, step func() (lacking string, _ error)) error {
	if _, err := s.Cluster(ctx); err != nil {
		return err
	}
	var (
		told   string
		toldAt time.Time
	)
	for {
		lacking, err := step()
		if problem, ok := errors.AsType[*Problem](err); ok && problem.Retryable {
			if lacking = "Waiting: " + problem.Detail; problem.Code == wire.CodeNoMajority {
				lacking += ". If only that datacenter is cut off, ask another"
			}
		} else if err != nil || lacking == "" {
			return err
		}
		if lacking != told && time.Since(toldAt) >= time.Second {
			fmt.Fprintln(s.Notes, lacking+".")
			told, toldAt = lacking, time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("what has begun goes on, so repeat this command to see it through: %w", ctx.Err())
		case <-time.After(growthPoll):
		}
	}
}
