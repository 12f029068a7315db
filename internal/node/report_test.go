package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestNoTenantsHostsFillAReport(t *testing.T) {
	hostsOf := func(namespace string, count, kindCount int) (hosts []listedHost) {
		var kinds []string
		bytes := 0
		for i := range kindCount {
			kinds = append(kinds, fmt.Sprintf("%s/%0100d", namespace, i))
			bytes += len(kinds[i]) + fieldOverhead
		}
		for i := range count {
			h := &wire.HostReport{Host: uint64(i + 1), Name: namespace + strings.Repeat(".", 200)}
			hosts = append(hosts, listedHost{h, new(wire.Heartbeat), kinds, bytes})
		}
		return hosts
	}
	hosts, abridged := listHosts(map[string][]listedHost{
		"wordy": hostsOf("wordy", 100, 2000), "crowded": hostsOf("crowded", 20_000, 1), "modest": hostsOf("modest", 500, 3),
	})
	if size := (&wire.Report{Hosts: hosts}).SizeVT(); size > maxHostsBytes {
		t.Errorf("the hosts take %d bytes of a report", size)
	}
	if slices.Sort(abridged); !slices.Equal(abridged, []string{"crowded", "wordy"}) {
		t.Errorf("the report says that it has abridged %v", abridged)
	}
	listed, kinds := map[string]int{}, map[string]int{}
	for _, h := range hosts {
		namespace := strings.TrimRight(h.Name, ".")
		listed[namespace]++
		kinds[namespace] += len(h.Kinds)
	}
	if listed["modest"] != 500 || kinds["modest"] != 1500 || listed["wordy"] != 100 || listed["crowded"] < 1000 {
		t.Errorf("the report has the hosts %v, and the kinds %v", listed, kinds)
	}
}
