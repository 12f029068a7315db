package node

import (
	"log/slog"
	"strings"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

func TestAFailoverIsLoggedOnceWithItsReason(t *testing.T) {
	c := &cluster.Cluster{Datacenters: []cluster.Datacenter{{Name: "here"}}}
	before := &wire.FailoverReport{Lease: 1}
	for _, step := range []struct {
		report *wire.FailoverReport
		want   string
	}{
		{&wire.FailoverReport{Lease: 1, Stopped: true}, `are stopped" shard=7`},
		{&wire.FailoverReport{Lease: 1}, "has the failover lease again"},
		{&wire.FailoverReport{Lease: 2, Last: &wire.Failover{Actors: 3}}, `shard=7 home=here actors=3 because="it was silent"`},
		{&wire.FailoverReport{Lease: 3, Last: &wire.Failover{Heard: true}}, "got no lease"},
		{&wire.FailoverReport{Lease: 3, Last: &wire.Failover{Heard: true}}, ""},
	} {
		var logged strings.Builder
		logFailovers(slog.New(slog.NewTextHandler(&logged, nil)), 7, c, []*wire.FailoverReport{before}, []*wire.FailoverReport{step.report})
		if got := logged.String(); !strings.Contains(got, step.want) || strings.Count(got, "\n") != min(1, len(step.want)) {
			t.Errorf("%v after %v logged %q", step.report, before, got)
		}
		before = step.report
	}
}
