package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/encoding/prototext"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// A scene is three datacenters, a to c, of four nodes and four shards each. All is well until a line of the test says otherwise.
type scene struct {
	cluster *cluster.Cluster
	reports map[wire.Addr]*wire.Report
}

func newScene() *scene {
	s := &scene{cluster: &cluster.Cluster{Shards: 4}, reports: map[wire.Addr]*wire.Report{}}
	for _, dc := range []string{"a", "b", "c"} {
		nodes := []cluster.Node{{Name: dc + "1"}, {Name: dc + "2"}, {Name: dc + "3"}, {Name: dc + "4"}}
		s.cluster.Datacenters = append(s.cluster.Datacenters, cluster.Datacenter{Name: dc, Nodes: nodes})
	}
	for _, node := range s.cluster.Nodes() {
		r := &wire.Report{
			Omens: &wire.Omens{}, Version: "v1", Versions: &wire.Versions{Newest: 1, Floor: 1, Active: 1}, Leaders: []*wire.LeaderReport{{Shard: uint32(node.Index()), Term: 1}},
			Hosts: []*wire.HostReport{{Host: 1, Name: s.cluster.Datacenters[node.DC()].Name + "-host"}},
		}
		for _, other := range s.cluster.Nodes() {
			r.Links = append(r.Links, &wire.LinkReport{Node: uint32(other), RoundTripUs: 1_600_000})
		}
		s.reports[node] = r
	}
	return s
}

// named lists the nodes whose names start with a word.
func (s *scene) named(word string) []wire.Addr {
	return slices.DeleteFunc(s.cluster.Nodes(), func(a wire.Addr) bool { return !strings.HasPrefix(s.cluster.Node(a).Name, word) })
}

func (s *scene) apply(t *testing.T, line string) {
	words := append(strings.SplitN(line, " ", 3), "")
	for _, node := range s.named(words[0]) {
		switch r, rest := s.reports[node], words[2]; words[1] {
		case "down":
			delete(s.reports, node)
			for _, other := range s.reports {
				other.Links = slices.DeleteFunc(other.Links, func(l *wire.LinkReport) bool { return wire.Addr(l.Node) == node })
			}
		case "late":
			delete(s.reports, node)
		case "omens":
			if err := prototext.Unmarshal([]byte(rest), r.Omens); err != nil {
				t.Fatal(err)
			}
		case "loss":
			loss := new(wire.Loss)
			if err := prototext.Unmarshal([]byte(rest), loss); err != nil {
				t.Fatal(err)
			}
			r.Leaders[0].Losses = append(r.Leaders[0].Losses, loss)
		case "standby":
			r.Leaders[0].Standby = new(wire.StandbyReport)
			if err := prototext.Unmarshal([]byte(rest), r.Leaders[0].Standby); err != nil {
				t.Fatal(err)
			}
		case "doubts":
			r.Leaders[0].DoubtedAt = 700_000
		case "leads":
			r.Leaders = append(r.Leaders, &wire.LeaderReport{Shard: uint32(rest[0] - '0'), Term: 2})
		case "deposed":
			r.Leaders = nil
		case "deaf":
			r.Links = slices.DeleteFunc(r.Links, func(l *wire.LinkReport) bool { return slices.Contains(s.named(rest), wire.Addr(l.Node)) })
		case "store":
			r.Waiting, r.StoreWaits, r.DiskFull = rest, true, strings.Contains(rest, "full")
			r.NoRoomForSnapshot = strings.Contains(rest, "no room for a snapshot")
		case "leader":
			r.Leaders[0].Waiting = rest
		case "lost":
			r.Leaders[0].Lost = 1 << s.named(rest)[0].DC()
		case "silence":
			r.Hosts[0].Silent = true
		case "leaving":
			s.cluster.Datacenters[node.DC()].Nodes[node.Index()].Standing = cluster.Leaving
		case "members": // of every shard; or with a learner, of the first
			m := &wire.Members{Term: 1}
			voters, learner, _ := strings.Cut(rest, " and ")
			for name := range strings.FieldsSeq(voters) {
				m.Voters = append(m.Voters, uint32(s.named(name)[0]))
			}
			if r.Members = slices.Repeat([]*wire.Members{m}, s.cluster.Shards); learner != "" {
				m.Learner, r.Members = uint32(s.named(learner)[0]), r.Members[:1]
			}
		case "suspended", "demoted": // by every shard that it holds; one that is demoted is the learner too
			r.Members = nil
			for shard := range wire.Shard(s.cluster.Shards) {
				m := &wire.Members{Term: 1}
				for _, voter := range s.cluster.Replicas(node.DC(), shard) {
					m.Voters = append(m.Voters, uint32(voter))
					if voter == s.named(rest)[0] {
						m.Absent = uint32(voter)
					}
				}
				if words[1] == "demoted" {
					m.Learner = m.Absent
				}
				r.Members = append(r.Members, m)
			}
		case "vouched":
			r.Leaders[0].Vouched = true
		case "versions":
			if err := prototext.Unmarshal([]byte(rest), r.Versions); err != nil {
				t.Fatal(err)
			}
		case "unversioned":
			r.Versions = nil
		case "refuses":
			r.Outdated = append(r.Outdated, uint32(s.named(rest)[0]))
		case "runs":
			r.Version = rest
		default:
			t.Fatalf("cannot read %q", line)
		}
	}
}

// Rewrite with: go test ./internal/node/status -rewrite
func TestProblems(t *testing.T) {
	datadriven.RunTest(t, "testdata/problems.txt", func(t *testing.T, d *datadriven.TestData) string {
		s := newScene()
		for line := range strings.Lines(d.Input) {
			s.apply(t, strings.TrimSpace(line))
		}
		status := Assemble(s.cluster, wire.NodeAddr(0, 0), time.UnixMilli(1_000_000), s.reports)
		var states []struct{ name, state string }
		for _, d := range status.Datacenters {
			states = append(states, struct{ name, state string }{d.Name, d.State})
		}
		text := fmt.Sprintln(states)
		for _, p := range status.Problems {
			text += fmt.Sprintf("%s: %s\n  %s\n", p.Severity, p.Summary, p.Advice)
		}
		return text
	})
}
