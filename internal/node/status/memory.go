package status

import (
	"fmt"

	"berth.dev/berth/internal/base/memory"
	"berth.dev/berth/internal/wire"
)

func memoryOf(report *wire.MemoryReport) *Memory {
	if report == nil {
		return nil
	}
	m := &Memory{BudgetBytes: report.Budget, ResidentBytes: report.Resident}
	for _, share := range report.Shares {
		m.Shares = append(m.Shares, Share{Name: share.Name, Bytes: share.Size, UsedBytes: share.Used})
	}
	return m
}

// diagnoseMemory names a datacenter's nodes and hosts that refuse work for lack of memory.
func (a *assembly) diagnoseMemory(dc wire.DC) {
	var nodes, hosts []string
	for _, node := range a.cluster.NodesOf(dc) {
		if memory.Pressure(a.reports[node].GetMemory().GetPressure()) >= memory.Tight {
			nodes = append(nodes, a.cluster.Node(node).Name)
		}
	}
	for _, h := range a.Hosts {
		if h.Full && h.DC == a.dcName(dc) {
			hosts = append(hosts, h.Name)
		}
	}
	if len(nodes) > 0 {
		a.report(Error, a.dcName(dc), fmt.Sprintf("%s %s short of memory, and refusing new clients and wakes.", list(nodes), are(nodes)),
			"See which share is full with `berth status --nodes`. If this lasts, raise the budget or add nodes.")
	}
	if len(hosts) > 0 {
		a.report(Warning, a.dcName(dc), fmt.Sprintf("%s %s short of memory, and getting no new actors.", list(hosts), are(hosts)),
			"If this lasts, raise the budget or add hosts.")
	}
}
